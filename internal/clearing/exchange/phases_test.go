package exchange

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

const continuous, call, closed = protocol.PhaseContinuous, protocol.PhaseCall, protocol.PhaseClosed

// schedulePhase starts phase in calendar 1 at the time of batch.
func schedulePhase(batch int64, phase protocol.Phase) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationSchedulePhase, Transition: &protocol.PhaseTransition{Calendar: 1, TimeMS: batch * batchIntervalMS, Phase: phase}}
}

func startCall(endBatch int64) protocol.Operation {
	return setMarket(protocol.SettingCallUntilMS, endBatch*batchIntervalMS)
}

func (h *harness) expectPhase(phase protocol.Phase, endBatch int64, next protocol.Phase) {
	h.t.Helper()
	require.Equal(h.t, protocol.MarketPhase{Phase: phase, NextPhase: next, PhaseEndMS: endBatch * batchIntervalMS}, h.exchange.batch.Instruments[0].Settings.MarketPhase)
}

// expectCallEnd takes the payload of the last batch's call_ended, or "".
func (h *harness) expectCallEnd(expected string) {
	h.t.Helper()
	require.Equal(h.t, expected, strings.TrimPrefix(strings.Join(h.observer.records[protocol.RecordCallEnded], ""), "call_ended "))
}

func TestOfferingFillsAtOnePrice(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.expectResults("ok", 0, startCall(4))
	h.expectPhase(call, 4, continuous)
	h.submit(1, placeOrder(1, 2, sell, 1000, 10))
	h.expectResults("ok", 2, placeOrder(2, 4, buy, 600, 12))
	oneBatch := placeOrder(3, 6, buy, 5, 99)
	oneBatch.Order.TimeInForce = protocol.OneBatch
	h.expectResults("ok", 3, oneBatch)
	require.Equal(t, []uint64{1, 2}, h.listOpenOrderIDs())
	h.expectCallEnd("")

	h.expectResults("ok", 3, placeOrder(4, 6, buy, 600, 11))
	h.expectCallEnd("{Price:11 Volume:1000 LotsBetweenTraders:1000 IsOfficialClose:false}")
	h.expectPhase(continuous, 0, continuous)
	require.EqualValues(t, 200, h.observer.orders[orderKey{3, 4}].Quantity)
}

func TestCalendarRunsATradingDay(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.expectResults("ok ok ok ok ok ok ok", 0, setMarket(protocol.SettingCalendar, 1), schedulePhase(2, closed),
		schedulePhase(3, call), schedulePhase(4, closed), schedulePhase(5, call), schedulePhase(9, continuous), schedulePhase(6, closed))
	h.expectPhase(continuous, 2, closed)
	h.expectResults("instrument_halted", 1, placeOrder(1, 2, sell, 5, 100))
	h.expectResults("ok ok", 1, placeOrder(1, 2, sell, 5, 100), placeOrder(2, 3, buy, 2, 100))
	h.clearBatch()
	h.expectCallEnd("{Price:100 Volume:2 LotsBetweenTraders:0 IsOfficialClose:false}")
	h.expectPhase(closed, 5, call)
	h.expectResults("ok", 2, placeOrder(3, 4, buy, 1, 100))
	h.clearBatch()
	h.expectCallEnd("{Price:100 Volume:1 LotsBetweenTraders:1 IsOfficialClose:true}")
	h.expectPhase(closed, 0, continuous)
	settings := h.exchange.batch.Instruments[0].Settings
	require.Equal(t, []int64{100, 6}, []int64{settings.ClosePrice, int64(settings.CloseBatch)})
	h.expectResults("ok", 1, cancelOrder(1))
}

func TestOutageSkipsNoCall(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.expectResults("ok ok ok", 0, setMarket(protocol.SettingCalendar, 1), schedulePhase(10, call), schedulePhase(20, closed))
	h.skippedMS = 100 * batchIntervalMS
	h.expectResults("ok", 1, placeOrder(1, 2, sell, 1, 100))
	h.expectPhase(call, 20, closed)
	h.expectResults("ok", 2, placeOrder(2, 4, buy, 1, 100))
	h.expectCallEnd("{Price:100 Volume:1 LotsBetweenTraders:1 IsOfficialClose:true}")
}

func TestHaltProlongsACall(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.expectResults("ok", 0, startCall(3))
	h.expectResults("ok", 0, protocol.Operation{Kind: protocol.OperationSetHalt, Halted: true})
	h.expectResults("ok", 0, protocol.Operation{Kind: protocol.OperationSetHalt})
	h.expectCallEnd("")
	h.expectPhase(call, 3, continuous)
	h.clearBatch()
	h.expectCallEnd("{Price:0 Volume:0 LotsBetweenTraders:0 IsOfficialClose:false}")
}

// This is bug 1234.
func TestDustCannotBlockAMarketThatOpensWithACallOrAReference(t *testing.T) {
	t.Parallel()
	listing := protocol.Operation{Kind: protocol.OperationListInstrument, NewInstrument: &protocol.Instrument{Symbol: "NEW", Base: 1, LotUnits: 1, TickUnits: 1}}
	for dustResult, opening := range map[string]protocol.Operation{"ok": startCall(4), "price_outside_band": setMarket(protocol.SettingBandReference, 10_000)} {
		h := newHarness(t)
		opening.Instrument = protocol.NewestInstrument
		h.expectResults("unknown_instrument ok ok duplicate_symbol unknown_instrument", 0, opening, listing, opening, listing, opening)
		h.submit(2, setInstrument(2, placeOrder(2, 4, buy, 1, 1)))
		h.expectResults(dustResult, 1, setInstrument(2, placeOrder(1, 2, sell, 1, 1)))
		h.expectResults("ok", 3, setInstrument(2, placeOrder(3, 6, buy, 100, 10_000)))
		h.expectResults("ok", 4, setInstrument(2, placeOrder(4, 8, sell, 100, 10_000)))
		require.EqualValues(t, 10_000, h.exchange.batch.Bands[2].Reference)
	}
}

func TestCallBoundsLimitsByTheReferenceAlone(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.expectResults("ok ok ok", 0, setMarket(protocol.SettingBandPPM, 100_000), setMarket(protocol.SettingBandReference, 100), startCall(9))
	h.expectResults("price_outside_band ok", 1, placeOrder(1, 2, sell, 1, 49), placeOrder(1, 2, sell, 1, 50))
	h.expectResults("price_outside_band ok", 2, placeOrder(2, 4, buy, 1, 151), placeOrder(2, 4, buy, 1, 150))
}

func TestSchedulePhaseChecksItsValues(t *testing.T) {
	t.Parallel()
	h, noCalendar := newHarness(t), schedulePhase(9, call)
	noCalendar.Transition.Calendar = 0
	h.expectResults("not_authorized", 1, schedulePhase(9, call))
	h.expectResults("invalid_amount invalid_time invalid_time", 0, noCalendar, schedulePhase(2, call), schedulePhase(protocol.MaxPhaseTimeMS, call))
	var operations []protocol.Operation
	for index := range int64(protocol.MaxCalendarTransitions + 1) {
		operations = append(operations, schedulePhase(100+index, call))
	}
	h.expectResults(strings.Repeat("ok ", protocol.MaxCalendarTransitions)+"limit_exceeded ok", 0, append(operations, schedulePhase(355, closed))...)
}

// This is bug 1234, for a listing without a call or a reference.
func TestDustDoesNotBoundLargerOrdersWithoutAReference(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		dustSide, side     protocol.Side
		dustPrice, mistake int64
	}{{sell, buy, 1, 90_000}, {buy, sell, 100_000, 10}} {
		h := newHarness(t)
		h.expectResults("ok", 0, setMarket(protocol.SettingBandPPM, 100_000))
		h.expectResults("ok", 1, placeOrder(1, 2, test.dustSide, 1, test.dustPrice))
		h.expectResults("ok", 2, placeOrder(2, 4, test.dustSide, 4, 10_000))
		h.expectResults("price_outside_band price_outside_band ok", 3,
			placeOrder(3, 6, test.side, 2, 10_000), placeOrder(3, 6, test.side, 10, test.mistake), placeOrder(3, 6, test.side, 3, 10_000))
		require.EqualValues(t, 10_000, h.exchange.batch.Bands[0].Reference)

		h = newHarness(t)
		h.expectResults("ok", 0, setMarket(protocol.SettingBandPPM, 100_000))
		h.expectResults("ok", 1, placeOrder(1, 2, test.dustSide, 1, test.dustPrice))
		h.expectResults("ok", 3, placeOrder(3, 6, test.side, 3, 10_000))
		require.EqualValues(t, 10_000, h.exchange.batch.Bands[0].Reference)
	}
}

// This is bug 2002: trader 1 crosses with itself at price, and buys one lot from trader 2.
func TestOfficialCloseIsWithinTheBand(t *testing.T) {
	t.Parallel()
	for price, isOfficialClose := range map[int64]bool{110: true, 111: false, 149: false} {
		h := newHarness(t)
		h.expectResults("ok ok ok ok ok", 0, setMarket(protocol.SettingBandPPM, 100_000), setMarket(protocol.SettingBandReference, 100),
			setMarket(protocol.SettingCalendar, 1), schedulePhase(2, call), schedulePhase(3, closed))
		h.expectResults("ok", 2, placeOrder(1, 4, sell, 1, 101))
		h.expectResults("ok ok", 1, placeOrder(2, 2, buy, 10, price), placeOrder(3, 3, sell, 9, price))
		h.expectCallEnd(fmt.Sprintf("{Price:%d Volume:10 LotsBetweenTraders:1 IsOfficialClose:%t}", price, isOfficialClose))
	}
}
