package exchange

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/snapshot"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func placeUniqueOrder(id uint64, quantity int64) protocol.Operation {
	operation := placeOrder(id, 2, buy, quantity, 100)
	operation.Kind = protocol.OperationPlaceUniqueOrder
	return operation
}

// amendOrder takes an empty openQuantity for any.
func amendOrder(id uint64, quantity, price, openQuantity string) protocol.Operation {
	revision := &protocol.OrderRevision{}
	revision.Quantity, _ = protocol.ParseDecimal(quantity)
	revision.Price, _ = protocol.ParseDecimal(price)
	revision.OpenQuantity, _ = protocol.ParseDecimal(openQuantity)
	return protocol.Operation{Kind: protocol.OperationAmendOrder, TargetOrderID: id, Revision: revision}
}

func openSession(id, generation uint64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationOpenSession, SessionID: id, Generation: generation}
}

func guardOperations(generation uint64, count int) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationSessionRequest, Generation: generation, GuardedCount: count, Reference: "r"}
}

func (h *harness) expectRecords(kind protocol.RecordKind, payloads ...string) {
	h.t.Helper()
	var expected []string
	for _, payload := range payloads {
		expected = append(expected, fmt.Sprintf("%s {%s}", kind, payload))
	}
	require.Equal(h.t, expected, h.observer.records[kind])
}

func TestUniqueOrderOpensOncePerHour(t *testing.T) {
	h, order := newHarness(t), placeUniqueOrder(7, 1)
	h.expectResults("invalid_quantity ok ok already_applied", 1, placeUniqueOrder(7, 0), order, cancelOrder(7), placeUniqueOrder(7, 2))
	h.expectRecords(protocol.RecordOrderIDUsed, "ClientOrderID:7 FirstBatch:1", "ClientOrderID:7 FirstBatch:1")
	h.expectRecords(protocol.RecordOrderRejected, "ClientOrderID:7 Operation:place_order Code:invalid_quantity")

	h.exchange, h.skippedMS = h.restoreReplica(3), protocol.UniqueOrderIDRetentionMS-batchIntervalMS-1
	h.expectResults("already_applied ok ok", 1, order, placeOrder(7, 2, buy, 1, 100), cancelOrder(7))
	h.expectRecords(protocol.RecordOrderIDUsed, "ClientOrderID:7 FirstBatch:1")
	h.expectResults("ok", 1, order)
	h.expectRecords(protocol.RecordOrderIDUsed, "ClientOrderID:7 FirstBatch:3")
}

func TestFullOrderIDLogRefusesAndForgetsNothing(t *testing.T) {
	h := newHarness(t)
	h.expectResults("ok", 0, setLimit(1, protocol.LimitUniqueOrderIDs, 2))
	h.expectResults("ok", 1, placeUniqueOrder(1, 1))
	h.exchange = h.restoreReplica(3)
	h.expectResults("ok limit_exceeded already_applied ok", 1, placeUniqueOrder(2, 1), placeUniqueOrder(3, 1), placeUniqueOrder(1, 1), placeOrder(3, 2, buy, 1, 100))
	h.expectResults("ok", 1, protocol.Operation{Kind: protocol.OperationCancelAll})
	bytesWithIDs := h.result.StateBytes
	h.skippedMS = protocol.UniqueOrderIDRetentionMS
	h.clearBatch()
	require.Nil(t, h.exchange.batch.Traders[1].IDLogs[portfolio.UniqueOrderIDs])
	require.EqualValues(t, 3*512, bytesWithIDs-h.result.StateBytes, "only the orders count, because the limit of the IDs is provisioned")
}

func TestAmendedOrderKeepsItsOtherFields(t *testing.T) {
	h, oneBatch := newHarness(t), placeOrder(3, 2, buy, 1, 100)
	oneBatch.Order.TimeInForce = protocol.OneBatch
	h.expectResults("ok", 1, setInstrument(1, setExpiry(9000, placeOrder(1, 3, sell, 4, 100))))
	h.expectResults("ok ok ok ok ok", 1,
		amendOrder(1, "50", "0.505", "40"), setExpiry(8000, placeOrder(2, 2, buy, 1, 100)), amendOrder(2, "2", "0.99", ""), oneBatch, amendOrder(3, "3", "0.98", "1"))
	require.Subset(t, h.observer.records[protocol.RecordOrderOpened], []string{
		"order_opened {ClientOrderID:1 Account:3 Instrument:1 Side:sell TimeInForce:good_till_time PostOnly:false Price:101 Quantity:5 ExpiryMS:9000}",
		"order_opened {ClientOrderID:2 Account:2 Instrument:0 Side:buy TimeInForce:good_till_time PostOnly:false Price:99 Quantity:2 ExpiryMS:8000}",
		"order_opened {ClientOrderID:3 Account:2 Instrument:0 Side:buy TimeInForce:one_batch PostOnly:false Price:98 Quantity:3 ExpiryMS:0}",
	})
	h.expectResults("unknown_order replace_mismatch replace_mismatch invalid_quantity invalid_price", 1, amendOrder(3, "1", "1", ""),
		amendOrder(1, "50", "0.5", "40"), amendOrder(1, "50", "0.5", "55"), amendOrder(1, "55", "0.5", ""), amendOrder(1, "50", "0.501", ""))
	require.Equal(t, "order_rejected {ClientOrderID:3 Operation:replace_order Code:unknown_order}", h.observer.records[protocol.RecordOrderRejected][0])
	require.Equal(t, []uint64{1, 2}, h.listOpenOrderIDs())
}

func TestNewGenerationFencesTheEarlierOne(t *testing.T) {
	h, order := newHarness(t), placeOrder(1, 2, buy, 1, 100)
	h.expectResults("invalid_time invalid_time ok ok ok unknown_order unknown_order", 1,
		openSession(9, 0), openSession(9, 2), openSession(9, 1), guardOperations(1, 1), order, guardOperations(1, 1), cancelOrder(2))
	h.exchange = h.restoreReplica(3)
	h.expectResults("invalid_time ok not_authorized not_authorized ok unknown_order ok", 1,
		openSession(8, 1), openSession(9, 2), guardOperations(1, 1), cancelOrder(1), guardOperations(2, 2), cancelOrder(2), cancelOrder(1))
	h.expectRecords(protocol.RecordSessionOpened, "ID:9 Generation:2 RequestCount:2")
	h.expectRecords(protocol.RecordSessionRequest, "SessionID:9 RequestCount:3 OperationCount:2 Reference:r")
	h.expectRecords(protocol.RecordOrderRejected, "ClientOrderID:2 Operation:cancel_order Code:unknown_order")
	h.expectResults("not_authorized not_authorized", 2, guardOperations(2, 1), cancelOrder(1))
}

func TestLeastRecentlyUsedSessionIsEvicted(t *testing.T) {
	h := newHarness(t)
	for id := uint64(1); id <= protocol.MaxSessionsPerTrader; id++ {
		h.expectResults("ok", 1, openSession(id, id))
	}
	cancelAll := protocol.Operation{Kind: protocol.OperationCancelAll}
	h.expectResults("ok ok ok", 1, guardOperations(1, 1), cancelAll, openSession(100, protocol.MaxSessionsPerTrader+1))
	h.expectResults("ok ok not_authorized not_authorized invalid_time", 1, guardOperations(1, 1), cancelAll, guardOperations(2, 1), cancelAll, openSession(2, 2))
}

func TestRules4RejectsRules5Bodies(t *testing.T) {
	h := newHarness(t, useRules(protocol.Rules4))
	for _, operations := range [][]protocol.Operation{
		{placeUniqueOrder(1, 1)}, {amendOrder(1, "1", "1", "")}, {openSession(1, 1)}, {guardOperations(1, 1), cancelOrder(1)},
		{setLimit(1, protocol.LimitUniqueOrderIDs, 1)},
	} {
		require.Equal(t, protocol.OutcomeMalformed, h.expectResults("", 0, operations...).Status)
	}
}

// newRequestHarness returns a scarce harness with rules 4 from batch 3, and rules 5 from firstBatch.
func newRequestHarness(t *testing.T, seed, firstBatch uint64) *harness {
	h := newScarceHarness(t, seed)
	h.exchange.batch.Network = newFixtureNetwork(t, h.genesis)
	h.upgradeRulesAt(2)
	protocoltest.Amend(h.exchange.batch.Network, 3, protocol.SetParameters("rules_version", "4"))
	protocoltest.Amend(h.exchange.batch.Network, firstBatch, protocol.SetParameters("rules_version", "5"))
	return h
}

// submitRules5Batch also lets unique order IDs expire every few batches.
func (h *harness) submitRules5Batch(random *rand.Rand) {
	h.submitRandomBatch(random)
	h.submitRules2Operations(random)
	source, header := protocoltest.OperationSource{Random: random}, h.exchange.Header()
	for range []int{0, 10, 60}[random.IntN(3)] {
		trader := protocol.TraderID(random.IntN(protocoltest.TraderCount))
		h.submit(trader, source.DrawRules5Operations(trader, header.Batch+1, header.TimeMS)...)
	}
	for _, envelope := range h.pending {
		if keys := h.exchange.batch.Traders[envelope.Trader].Keys; keys[len(keys)-1].Scope != nil && random.IntN(3) == 0 {
			envelope.Key = keys[len(keys)-1].Key
		}
	}
	if random.IntN(8) == 0 {
		h.skippedMS += protocol.UniqueOrderIDRetentionMS / 2
	}
}

func TestRules5AgreeUnderSpeculationAndRestarts(t *testing.T) {
	t.Parallel()
	var digests strings.Builder
	for seed := range uint64(8) {
		random, h := rand.New(rand.NewPCG(seed, 8)), newRequestHarness(t, seed, 4+seed)
		speculating, expected := h.restoreReplica(seed), map[*snapshot.Snapshot][]byte{}
		for range 50 {
			h.submitRules5Batch(random)
			restored, input := h.restoreReplica(seed), h.clearBatch()
			speculateRandomly(t, speculating, input, random)
			encoded := h.exchange.Snapshot().Append(nil)
			for _, replica := range []*Exchange{speculating, restored} {
				_, err := replica.ApplyBatch(input)
				require.NoError(t, err)
			}
			require.Equal(t, encoded, restored.Snapshot().Append(nil), "seed %d, batch %d", seed, input.Batch)
			expected[speculating.Snapshot()] = encoded
		}
		for pending, encoded := range expected {
			require.Equal(t, encoded, pending.Append(nil), "seed %d", seed)
		}
		fmt.Fprintf(&digests, "seed %d: state %x, snapshot %x\n", seed, h.result.Header.StateDigest[:], sha256.Sum256(h.exchange.Snapshot().Append(nil)))
	}
	fixture.CheckText(t, "rules5_random_batches.txt", digests.String())
}

func TestRebuiltStateHasTheOrderIDsAndSessions(t *testing.T) {
	t.Parallel()
	for seed := range uint64(16) {
		random, h := rand.New(rand.NewPCG(seed, 9)), newRequestHarness(t, seed, 6)
		var rebuilder *snapshot.Rebuilder
		for batch := range uint64(50) {
			if batch == 2*seed {
				rebuilder = NewRebuilder(h.restoreReplica(seed))
			}
			h.submitRules5Batch(random)
			h.clearBatch()
			if rebuilder != nil {
				require.NoError(t, rebuilder.ApplyResult(h.result.Header, h.result.Slices), "seed %d", seed)
			}
		}
		header := h.exchange.Header()
		state, _ := rebuilder.Finish(header)
		rebuilt, err := Restore(h.genesis, h.exchange.batch.Network, state.Append(nil), seed)
		require.NoError(t, err)
		rebuilt.batch.ExpireUsedIDs(header.TimeMS) // The next batch would start with this.
		require.Equal(t, h.exchange.batch.Calendars.Append(nil), rebuilt.batch.Calendars.Append(nil), "seed %d", seed)
		for id := range h.exchange.batch.Traders {
			expected, actual := &h.exchange.batch.Traders[id], &rebuilt.batch.Traders[id]
			require.Equal(t, expected.Sessions, actual.Sessions, "seed %d", seed)
			require.Equal(t, listUniqueOrders(expected), listUniqueOrders(actual), "seed %d", seed)
		}
	}
}

func listUniqueOrders(trader *portfolio.Trader) (used []portfolio.UsedID) {
	entries := trader.IDLogs[portfolio.UniqueOrderIDs].GetEntries()
	for index := range entries.GetLength() {
		used = append(used, *entries.At(index))
	}
	return used
}

func TestRules5SnapshotFixture(t *testing.T) {
	h := newHarness(t, useRules(protocol.Rules5))
	h.exchange.batch.Network = newFixtureNetwork(t, h.genesis)
	h.expectResults("ok ok", 0, setLimit(1, protocol.LimitUniqueOrderIDs, 300), schedulePhase(9, protocol.PhaseCall))
	h.expectResults("ok ok ok", 1, openSession(9, 2), guardOperations(2, 1), placeUniqueOrder(7, 1))
	h.expectResults("ok", 1, placeUniqueOrder(8, 1))
	fixture.CheckBytes(t, "rules5_snapshot", h.exchange.Snapshot().Append(nil))
}
