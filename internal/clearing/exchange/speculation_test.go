package exchange

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// speculateRandomly speculates with reveals that are added and withdrawn, and then restores those of input.
func speculateRandomly(t *testing.T, e *Exchange, input *protocol.BatchInput, random *rand.Rand) {
	final := slices.Clone(input.Envelopes)
	for range random.IntN(6) {
		wrongShare, wrongTraders := []float64{0, 0.05, 0.5, 1}[random.IntN(4)], random.Uint32()&random.Uint32()
		for i := range input.Envelopes {
			isWrong := wrongTraders>>final[i].Trader&1 == 1 && random.Float64() < wrongShare
			input.Envelopes[i].Revealed = final[i].Revealed != isWrong
			input.Envelopes[i].Excused = final[i].Excused && wrongShare == 0
		}
		for range 1 + random.IntN(2) {
			if selectedTraders := random.Uint32(); random.IntN(3) > 0 {
				require.NoError(t, e.SpeculateTraders(input, func(id protocol.TraderID) bool { return selectedTraders>>id&1 == 1 }))
			} else {
				require.NoError(t, e.SpeculateResult(input))
			}
		}
	}
	copy(input.Envelopes, final)
}

func TestSpeculationChangesNoResultOrSnapshot(t *testing.T) {
	t.Parallel()
	reusedCount, rebuiltCount := 0, 0
	for seed := range uint64(80) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random, h := rand.New(rand.NewPCG(seed, 2)), newScarceHarness(t, seed)
			h.upgradeRulesAt(1 + seed%3*10)
			h.exchange.batch.Network.ParametersAt(30).KeyReplacementDelayMS = 2 * batchIntervalMS
			if seed%5 < 3 {
				protocoltest.Amend(h.exchange.batch.Network, 2+seed%3*10, protocol.SetParameters("rules_version", "3"))
			}
			protocoltest.Amend(h.exchange.batch.Network, 22+seed%3/2, protocol.ReplaceTraderKey("1", protocoltest.DeriveKey("spare", 0).PublicKey().String()))
			replica := h.restoreReplica(seed)
			if seed%4 == 0 {
				h.exchange.batch.BalanceCount, replica.batch.BalanceCount = 2*rules.Rules1BaseBalanceLimit, 2*rules.Rules1BaseBalanceLimit
			}
			for range 25 {
				if seed%2 == 1 {
					replica = h.restoreReplica(seed)
				}
				h.submitRandomBatch(random)
				h.submitRules2Operations(random)
				input := h.takeInput()
				for i := range input.Envelopes {
					input.Envelopes[i].Excused = !input.Envelopes[i].Revealed && i%2 == 0
				}
				expected, err := h.exchange.ApplyBatch(input)
				require.NoError(t, err)

				speculateRandomly(t, replica, input, random)
				speculated := replica.result
				result, err := replica.ApplyBatch(input)
				require.NoError(t, err)
				require.Equal(t, expected, result)
				require.Equal(t, h.exchange.Snapshot().Append(nil), replica.Snapshot().Append(nil))
				for id := range replica.batch.Traders {
					require.Equal(t, h.exchange.batch.Traders[id].Balances.Holdings, replica.batch.Traders[id].Balances.Holdings, "a snapshot has no reservations")
					require.Equal(t, h.exchange.batch.Traders[id].Balances.EmptyCount, replica.batch.Traders[id].Balances.EmptyCount)
				}
				if speculated == result {
					reusedCount++
				} else if speculated != nil {
					rebuiltCount++
				}
			}
		})
	}
	require.Greater(t, min(reusedCount, rebuiltCount), 50)
}

// submitSweepBatch submits many small resting orders in every eighth batch, and a few large opposite ones in the others.
func submitSweepBatch(h *harness, random *rand.Rand, batch int) (orderCount int) {
	side := protocol.Side(batch / 8 % 2)
	count, quantity := 60, int64(2)
	if batch%8 > 0 {
		side, count, quantity = side.Opposite(), random.IntN(3), 25
	}
	for range count {
		trader := 1 + 3*protocol.TraderID(side) + protocol.TraderID(random.IntN(3))
		order := placeOrder(h.lastNonce, protocol.AccountID(2*trader), side, 1+random.Int64N(quantity), 100+random.Int64N(3))
		if random.IntN(4) == 0 {
			order.Order.TimeInForce = protocol.OneBatch
		}
		h.submit(trader, setInstrument(protocol.InstrumentID(random.IntN(2)), order))
	}
	return count
}

func TestSweepsAreIndependentOfSpeculationAndRestores(t *testing.T) {
	t.Parallel()
	crossedCount := 0
	for seed := range uint64(30) {
		random, h := rand.New(rand.NewPCG(seed, 4)), newHarness(t, useRules(protocol.Rules2))
		h.exchange.batch.Thresholds.SharedFillLimit = 6
		for batch := range 40 {
			count := submitSweepBatch(h, random, batch)
			replica := h.restoreReplica(seed)
			input := h.clearBatch()
			speculateRandomly(t, replica, input, random)
			result, err := replica.ApplyBatch(input)
			require.NoError(t, err)
			require.Equal(t, h.result, result)
			require.Equal(t, h.exchange.Snapshot().Append(nil), replica.Snapshot().Append(nil))
			require.LessOrEqual(t, result.FillCount, 2*(6+2*rules.BaseFillLimit+rules.FillLimitPerNewOrder*count))
			if h.exchange.batch.Instruments[0].IsCrossed {
				crossedCount++
			}
		}
	}
	require.Greater(t, crossedCount, 10)
}

func TestRollbackKeepsRestoredWithdrawnOrders(t *testing.T) {
	h := newHarness(t)
	h.exchange.batch.Thresholds.MassCloseOrders = 1
	h.expectResults("ok ok", 1, placeOrder(1, 2, buy, 1, 100), placeOrder(2, 2, buy, 1, 100))
	h.expectResults("ok", 1, protocol.Operation{Kind: protocol.OperationCancelAll})
	replica := h.restoreReplica(2)
	h.submit(1, cancelOrder(3))
	input := h.clearBatch()

	input.Envelopes[0].Revealed = false
	require.NoError(t, replica.SpeculateResult(input))
	input.Envelopes[0].Revealed = true
	result, err := replica.ApplyBatch(input)
	require.NoError(t, err)
	require.Equal(t, h.result.Header, result.Header)
}

func TestLateRevealRepeatsOnlyItsTrader(t *testing.T) {
	h := newHarness(t)
	h.submit(1, cancelOrder(1)).Revealed = false
	h.submit(2, cancelOrder(1))
	input := h.takeInput()
	require.NoError(t, h.exchange.SpeculateResult(input))
	input.Envelopes[0].Revealed = true
	result, err := h.exchange.ApplyBatch(input)
	require.NoError(t, err)
	require.Equal(t, 2, result.OperationCount)
	var repeated []protocol.TraderID
	for _, task := range h.exchange.traderStep.Tasks {
		for _, p := range task.Selected {
			repeated = append(repeated, p.ID)
		}
	}
	require.Equal(t, []protocol.TraderID{1}, repeated)
}

func TestRunningBatchIsNotObservable(t *testing.T) {
	h := newHarness(t)
	h.submit(1, placeOrder(1, 2, buy, 1, 100))
	require.ErrorContains(t, h.exchange.Commit(), "no computed result")
	require.NoError(t, h.exchange.SpeculateResult(h.takeInput()))

	require.Zero(t, h.exchange.Header())
	require.Panics(t, func() { h.exchange.Snapshot() })
	require.ErrorContains(t, h.exchange.Commit(), "no computed result")
	_, err := h.exchange.ApplyBatch(&protocol.BatchInput{Batch: 2})
	require.ErrorContains(t, err, "batch 1 is not committed")
}

// The order of a book's entries is in no result or snapshot, and shows only when a later sweep ends inside a group.
func TestLaterBatchesAreIndependentOfSpeculationAndRestores(t *testing.T) {
	for rulesVersion := protocol.Rules1; rulesVersion <= protocol.LatestRules; rulesVersion++ {
		for seed := range uint64(10) {
			random, h := rand.New(rand.NewPCG(seed, 5)), newHarness(t, useRules(rulesVersion))
			h.exchange.batch.Thresholds.SharedFillLimit = 6
			speculating := h.restoreReplica(seed)
			for batch := range 24 {
				submitSweepBatch(h, random, batch)
				restored := h.restoreReplica(seed)
				input := h.clearBatch()
				speculateRandomly(t, speculating, input, random)
				for _, replica := range []*Exchange{speculating, restored} {
					result, err := replica.ApplyBatch(input)
					require.NoError(t, err)
					require.Equal(t, h.result.Header, result.Header, "rules %d, seed %d, batch %d", rulesVersion, seed, batch)
				}
			}
		}
	}
}

func TestWithdrawnOrdersOfRules2CloseFirstUnderRules4(t *testing.T) {
	for version, expected := range map[string][]uint64{"3": {12, 13}, "4": {2, 3}} {
		h := newHarness(t, useRules(protocol.Rules2))
		h.exchange.batch.Thresholds.MassCloseOrders = 1
		protocoltest.Amend(h.exchange.batch.Network, 2, protocol.SetParameters("rules_version", version))
		h.expectResults("ok ok ok", 1, placeOrder(11, 2, buy, 1, 100), placeOrder(12, 2, buy, 1, 100), placeOrder(13, 2, buy, 1, 100))
		h.expectResults("ok ok ok", 1, placeOrder(1, 2, buy, 1, 100), placeOrder(2, 2, buy, 1, 100), placeOrder(3, 2, buy, 1, 100))
		h.expectResults("ok", 1, protocol.Operation{Kind: protocol.OperationCancelAll})
		for range 3 {
			replica := h.restoreReplica(2)
			h.submit(1, cancelOrder(99))
			input := h.clearBatch()
			input.Envelopes[0].Revealed = false
			require.NoError(t, replica.SpeculateResult(input))
			input.Envelopes[0].Revealed = true
			result, err := replica.ApplyBatch(input)
			require.NoError(t, err)
			require.Equal(t, h.result.Header, result.Header)
		}
		require.ElementsMatch(t, expected, h.listOpenOrderIDs())
	}
}
