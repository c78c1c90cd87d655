package exchange

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func generateOperation(random *rand.Rand, trader protocol.TraderID, timeMS int64) protocol.Operation {
	const orderIDCount = 400
	account, instrument := protocol.AccountID(2*int(trader)+random.IntN(2)), protocol.InstrumentID(random.IntN(2))
	switch choice := random.IntN(1000); {
	case choice < 2:
		return protocol.Operation{
			Kind: protocol.OperationCancelAll, Account: account, Instrument: instrument,
			FilterByAccount: random.IntN(4) > 0, FilterByInstrument: random.IntN(4) > 0,
		}
	case choice < 4:
		return protocol.Operation{Kind: protocol.OperationSetDeadManSwitch, TimeoutMS: random.Int64N(2000)}
	case choice < 6:
		return protocol.Operation{Kind: protocol.OperationCreateAccount}
	case choice < 40:
		return protocol.Operation{
			Kind: protocol.OperationTransfer + protocol.OperationKind(random.IntN(3)), Account: account,
			Destination: protocol.AccountID(random.IntN(40)), Asset: protocol.AssetID(random.IntN(3)), Amount: random.Int64N(1000),
		}
	case choice < 250:
		return cancelOrder(random.Uint64N(orderIDCount))
	}
	// Each account quotes around its own price, so accounts cross each other more often than themselves.
	side := protocol.Side(random.IntN(2))
	price := 100 + int64(account) - market.ToRank(side, random.Int64N(20)-1)
	operation := setInstrument(instrument, placeOrder(random.Uint64N(orderIDCount), account, side, 1+random.Int64N(20), price))
	operation.Order.TimeInForce, operation.Order.ExpiryMS = protocol.TimeInForce(random.IntN(3)), timeMS+random.Int64N(2000)
	if random.IntN(4) == 0 {
		return replaceOrder(random.Uint64N(orderIDCount), operation)
	}
	return operation
}

func (h *harness) submitRandomEnvelopes(random *rand.Rand, count int) {
	for range count {
		trader, operations := protocol.TraderID(random.IntN(protocoltest.TraderCount)), make([]protocol.Operation, 1+random.IntN(16))
		for i := range operations {
			operations[i] = generateOperation(random, trader, h.exchange.Header().TimeMS)
		}
		h.submit(trader, operations...).Revealed = random.IntN(20) > 0
	}
}

// The observer checks the primary. The replica runs with other core counts and is restored at random batches.
func TestResultsAndSnapshotsDoNotDependOnCoresOrRestores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			h := newHarness(t, func(genesis *protocol.Genesis) {
				genesis.Allocations[0].Amount, genesis.Parameters.MaxUnsettledBatches = 10_000<<seed, 2
			}, useRules1)
			h.upgradeRulesAt(1 + seed%3*10)
			protocoltest.Amend(h.exchange.batch.Network, 2+seed%3*10+seed%2*5, protocol.SetParameters("rules_version", "3"))
			replica, fillCount := h.restoreReplica(seed), 0
			for range 30 {
				runtime.GOMAXPROCS(1)
				h.submitRandomEnvelopes(random, []int{0, 5, 50, 50, 1000}[random.IntN(5)])
				h.submitRules2Operations(random)
				expectedSnapshot, snapshot := h.exchange.Snapshot().Append(nil), replica.Snapshot()
				input := h.clearBatch()

				runtime.GOMAXPROCS(2 + random.IntN(7))
				var err error
				if random.IntN(4) == 0 {
					replica, err = Restore(h.genesis, h.exchange.batch.Network, expectedSnapshot, 2)
					require.NoError(t, err)
					replica.batch.Thresholds = h.exchange.batch.Thresholds
				}
				var encoder sync.WaitGroup
				if random.IntN(2) == 0 {
					encoder.Go(func() { snapshot.Append(nil) })
				}
				result, err := replica.ApplyBatch(input)
				encoder.Wait()
				require.NoError(t, err)
				require.Equal(t, h.result, result)
				require.Equal(t, expectedSnapshot, snapshot.Append(nil), "a snapshot is not affected by later batches")
				require.Equal(t, h.exchange.batch.CountBalances(), replica.batch.BalanceCount)
				fillCount += result.FillCount
			}
			require.Greater(t, fillCount, 100)
		})
	}
}

func TestHeadersFormAChain(t *testing.T) {
	h := newHarness(t)
	h.clearBatch()
	first := h.result.Header
	require.Equal(t, h.exchange.batch.Network.ID, first.Previous)

	admitted := h.submit(1, cancelOrder(1))
	admitted.Revealed = false
	h.submit(1, cancelOrder(1)).Verdict = protocol.VerdictOverQuota
	h.clearBatch()
	require.Equal(t, first.Digest(h.exchange.batch.Network), h.result.Header.Previous)
	require.Equal(t, h.exchange.batch.Network.Digest(protocol.DomainInput, admitted.ID[:]), h.result.Header.InputDigest)
}

func TestInvalidInputLeavesTheStateUnchanged(t *testing.T) {
	h := newHarness(t)
	h.clearBatch()
	admitted := protocol.BatchEnvelope{Trader: 1, Verdict: protocol.VerdictAdmitted}
	for expected, input := range map[string]protocol.BatchInput{
		"batch is 3":                 {Batch: 3, TimeMS: batchIntervalMS},
		"time_ms is 0":               {Batch: 2},
		"has trader 8":               {Envelopes: []protocol.BatchEnvelope{{Trader: 8, Verdict: protocol.VerdictAdmitted}}},
		"envelope 1 does not follow": {Envelopes: []protocol.BatchEnvelope{admitted, admitted}},
	} {
		_, err := h.exchange.ApplyBatch(&input)
		require.ErrorContains(t, err, expected)
		require.Equal(t, h.result.Header, h.exchange.Header())
	}
}

func TestCorruptedStateFailsTheBatch(t *testing.T) {
	for expected, corrupt := range map[string]func(*book.Entry, *portfolio.Holding){
		"sum to 2000":       func(entry *book.Entry, _ *portfolio.Holding) { entry.Side = sell },
		"has balance -":     func(_ *book.Entry, h *portfolio.Holding) { h.Balance = 0 },
		"and reservation -": func(_ *book.Entry, h *portfolio.Holding) { h.Reserved = 0 },
	} {
		h := newHarness(t)
		h.expectResults("ok", 1, placeOrder(1, 2, buy, 10, 100))
		buyer := &h.exchange.batch.Traders[1]
		corrupt(h.exchange.batch.Books[0].Entries.At(1), &buyer.Balances.Holdings[buyer.Orders.Slots.At(1).Holding])
		h.submit(2, placeOrder(1, 4, sell, 10, 100))
		_, err := h.exchange.ApplyBatch(h.takeInput())
		require.ErrorContains(t, err, expected)
	}
}

func newSnapshotFixture(t testing.TB) (*harness, []byte) {
	h := newHarness(t)
	h.exchange = New(h.genesis, protocoltest.NewFixtureNetwork(), 1)
	h.submit(2, placeOrder(9, 4, sell, 4, 100), protocol.Operation{Kind: protocol.OperationSetDeadManSwitch, TimeoutMS: 1000})
	h.submit(3, cancelOrder(1)).Revealed = false
	h.expectResults("ok ok ok", 1, placeOrder(1, 2, buy, 10, 100), setExpiry(5000, setInstrument(1, placeOrder(2, 3, sell, 1, 7))),
		protocol.Operation{Kind: protocol.OperationCreateAccount})
	return h, h.exchange.Snapshot().Append(nil)
}

func TestSnapshotFixture(t *testing.T) {
	h, snapshot := newSnapshotFixture(t)
	fixture.CheckBytes(t, "snapshot", snapshot)
	for length := range snapshot {
		_, err := Restore(h.genesis, h.exchange.batch.Network, snapshot[:length], 2)
		require.Error(t, err, "length %d", length)
	}
}

func FuzzRestoredStateCanBeRestoredAgain(f *testing.F) {
	h, snapshot := newSnapshotFixture(f)
	f.Add(snapshot)
	f.Fuzz(func(t *testing.T, data []byte) {
		if restored, err := Restore(h.genesis, h.exchange.batch.Network, data, 2); err == nil {
			_, err = Restore(h.genesis, h.exchange.batch.Network, restored.Snapshot().Append(nil), 2)
			require.NoError(t, err)
		}
	})
}

func FuzzNoBodyViolatesAnInvariant(f *testing.F) {
	f.Add(uint8(1), protocol.AppendBody(nil, placeOrder(5, 3, sell, 7, 90), replaceOrder(1, placeOrder(1, 2, buy, 9, 95)), reduceUSDBalance(3, 0)))
	f.Add(uint8(0), protocol.AppendBody(nil, moveUSD(protocol.OperationIssue, 0, 1, 1<<62), protocol.Operation{Kind: protocol.OperationSetHalt}))
	f.Fuzz(func(t *testing.T, trader uint8, body []byte) {
		h, _ := newSnapshotFixture(t)
		for range 2 {
			envelope := h.submit(protocol.TraderID(trader%protocoltest.TraderCount), cancelOrder(1))
			envelope.SizeClass, envelope.Body = protocol.MaxSizeClass, body
			h.clearBatch()
		}
	})
}

func TestUncoveredReservationGivesNoResult(t *testing.T) {
	h := newHarness(t)
	holdings := h.exchange.batch.Traders[2].Balances.Holdings
	for i := range holdings {
		holdings[i].Reserved = holdings[i].Balance + 1000
	}
	h.submit(1, transferWithID(0, 2, 4, 1))
	result, err := h.exchange.ComputeResult(h.takeInput())
	require.ErrorContains(t, err, "reservation")
	require.Nil(t, result)
}
