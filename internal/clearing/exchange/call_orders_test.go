package exchange

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// placeCallOrder returns an order at 100 for the call that ends at the time of endBatch.
func placeCallOrder(endBatch int64, id uint64, account protocol.AccountID, side protocol.Side, quantity int64) protocol.Operation {
	return setExpiry(protocol.ComputeCallExpiry(endBatch*batchIntervalMS), placeOrder(id, account, side, quantity, 100))
}

func TestCallOrderTakesPartInExactlyOneAuction(t *testing.T) {
	t.Parallel()
	const endBatch = 5
	for name, disturb := range map[string]func(*harness){
		"schedule":   func(*harness) {},
		"outage":     func(h *harness) { h.skippedMS = hourMS },
		"extension":  func(h *harness) { h.expectResults("ok", 0, startCall(40)) },
		"shortening": func(h *harness) { h.expectResults("ok", 0, startCall(0)) },
		"halt": func(h *harness) {
			h.expectResults("ok", 0, setHalt(true))
			h.skippedMS = hourMS
			h.clearBatch()
			h.expectResults("ok", 0, setHalt(false))
		},
		"next call": func(h *harness) {
			h.clearBatch()
			h.clearBatch()
			h.submit(0, startCall(endBatch+1))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.expectResults("ok", 0, startCall(endBatch))
			h.submit(1, placeCallOrder(endBatch, 1, 2, sell, 1000), placeOrder(2, 2, sell, 1, 105))
			h.expectResults("ok", 2, placeCallOrder(endBatch, 3, 4, buy, 600))
			disturb(h)
			for len(h.observer.records[protocol.RecordCallEnded]) == 0 {
				h.clearBatch()
			}
			h.expectCallEnd("{Price:100 Volume:600 LotsBetweenTraders:600 IsOfficialClose:false}")

			h.exchange = h.restoreReplica(2)
			h.expectResults("invalid_time ok", 2, placeCallOrder(endBatch, 4, 4, buy, 1), placeOrder(5, 4, buy, 1, 100))
			require.Zero(t, h.result.FillCount)
			require.Equal(t, []uint64{2, 5}, h.listOpenOrderIDs())
		})
	}
}

// Bug 3626.
func TestOverdueCallKeepsItsAuctionDuringTheCalendarsNextCall(t *testing.T) {
	const openingEnd, closingStart, closingEnd = 6, 9, 20
	h := newHarness(t)
	h.expectResults("ok ok ok ok ok", 0, setMarket(protocol.SettingCalendar, 1), schedulePhase(2, call),
		schedulePhase(openingEnd, continuous), schedulePhase(closingStart, call), schedulePhase(closingEnd, closed))
	h.submit(1, placeCallOrder(openingEnd, 1, 2, sell, 1000))
	h.expectResults("ok", 2, placeCallOrder(openingEnd, 2, 4, buy, 600))
	h.expectResults("ok", 0, setHalt(true))
	for h.exchange.Header().Batch <= closingStart {
		h.clearBatch()
	}
	h.expectResults("ok", 0, setHalt(false))
	h.clearBatch()
	h.expectCallEnd("{Price:100 Volume:600 LotsBetweenTraders:600 IsOfficialClose:false}")
	h.expectResults("invalid_time ok", 2, placeCallOrder(openingEnd, 3, 4, buy, 1), placeCallOrder(closingEnd, 4, 4, buy, 1))
	require.Equal(t, []uint64{4}, h.listOpenOrderIDs())
}

func TestCallOrderNamesTheRunningCall(t *testing.T) {
	h := newHarness(t)
	h.expectResults("invalid_time", 1, placeCallOrder(20, 1, 2, buy, 1))
	h.expectResults("ok", 0, startCall(20))
	h.expectResults("ok invalid_time", 1, placeCallOrder(20, 1, 2, buy, 1), placeCallOrder(21, 2, 2, buy, 1))
	h.expectResults("ok", 0, startCall(30))
	h.exchange = h.restoreReplica(2)
	h.expectResults("ok ok", 1, placeCallOrder(20, 2, 2, buy, 1), placeCallOrder(30, 3, 2, buy, 1))
	h.expectResults("ok", 0, startCall(40))
	h.expectResults("invalid_time ok ok ok", 1, placeCallOrder(20, 4, 2, buy, 1),
		amendOrder(1, "2", "1", ""), amendOrder(1, "3", "1", ""), replaceOrder(2, placeCallOrder(20, 5, 2, buy, 1)))

	// The next call accepts no order for this one.
	h.expectResults("ok", 0, startCall(0))
	h.expectResults("ok", 0, startCall(50))
	h.expectResults("invalid_time ok", 1, placeCallOrder(40, 6, 2, buy, 1), placeCallOrder(50, 7, 2, buy, 1))
	require.Equal(t, []uint64{7}, h.listOpenOrderIDs())
}

func TestCallExpiryIsATimeUnderRules5(t *testing.T) {
	h := newHarness(t, useRules(protocol.Rules5))
	h.submit(0, startCall(2))
	h.expectResults("ok", 1, placeCallOrder(9, 1, 2, buy, 1))
	h.clearBatch()
	h.clearBatch()
	require.Equal(t, []uint64{1}, h.listOpenOrderIDs())
}

func TestRules6AgreeUnderSpeculationRestartsAndRebuilding(t *testing.T) {
	t.Parallel()
	var digests strings.Builder
	for seed := range uint64(8) {
		random, h := rand.New(rand.NewPCG(seed, 11)), newRequestHarness(t, seed, 4)
		protocoltest.Amend(h.exchange.batch.Network, 5+seed, protocol.SetParameters("rules_version", "6"))
		speculating, rebuilder, source := h.restoreReplica(seed), NewRebuilder(h.restoreReplica(seed)), protocoltest.OperationSource{Random: random}
		for range 50 {
			h.submitRandomBatch(random)
			if seed%2 == 1 {
				h.submitAdministration(random)
			}
			for range 30 {
				trader := protocol.TraderID(random.IntN(protocoltest.TraderCount))
				h.submit(trader, source.DrawCallOperations(trader, h.exchange.Header().TimeMS)...)
			}
			h.submit(1, source.DrawAccountControl(1, h.exchange.Header().TimeMS))
			h.clearOnReplicas(speculating, rebuilder, random)
		}
		h.finishRebuilding(rebuilder)
		fmt.Fprintf(&digests, "seed %d: state %x, snapshot %x\n", seed, h.result.Header.StateDigest[:], sha256.Sum256(h.exchange.Snapshot().Append(nil)))
	}
	fixture.CheckText(t, "rules6_random_batches.txt", digests.String())
}

func TestRules6SnapshotFixture(t *testing.T) {
	h := newHarness(t, useRules(protocol.Rules6))
	h.exchange.batch.Network = newFixtureNetwork(t, h.genesis)
	startOtherCall, extendOtherCall := startCall(9), startCall(10)
	startOtherCall.Instrument, extendOtherCall.Instrument = 1, 1
	h.expectResults("ok ok", 0, startCall(2), startOtherCall)
	h.submit(0, extendOtherCall)
	h.expectResults("ok", 1, placeCallOrder(2, 1, 2, buy, 1))
	fixture.CheckBytes(t, "rules6_snapshot", h.exchange.Snapshot().Append(nil))
}
