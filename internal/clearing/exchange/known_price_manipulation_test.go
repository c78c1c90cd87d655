package exchange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

// A first trade of 1,000 units is expected not to make the band refuse a bid of 10,000 times that value.
func TestSmallFirstTradeDoesNotBlockAMuchLargerBid(t *testing.T) {
	t.Parallel()
	h := newHarness(t, func(genesis *protocol.Genesis) { genesis.BandPPM = protocol.DefaultBandPPM })
	h.crossOrders(4, 100, 10)
	require.Equal(t, 2, h.result.FillCount)
	bid := h.submit(3, placeOrder(1, 6, buy, 1000, 10_000))
	h.clearBatch()
	results := h.observer.outcomes[bid.Nonce].Results
	require.Len(t, results, 1)
	knownissue.ExpectFailure(t, 1234, func(t testing.TB) { require.Equal(t, "ok", results[0].String()) })
}

// One lot is offered at 101, and one trader crosses 999 lots with itself at 110, which is expected not to be the official close.
func TestSelfCrossDoesNotMoveTheOfficialCloseWithinTheBand(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.expectResults("ok ok ok ok ok", 0, setMarket(protocol.SettingBandPPM, 100_000), setMarket(protocol.SettingBandReference, 100),
		setMarket(protocol.SettingCalendar, 1), schedulePhase(2, call), schedulePhase(3, closed))
	h.expectResults("ok", 2, placeOrder(1, 4, sell, 1, 101))
	h.expectResults("ok ok", 1, placeOrder(2, 2, buy, 1000, 110), placeOrder(3, 3, sell, 999, 110))
	callEnds := h.observer.records[protocol.RecordCallEnded]
	require.Len(t, callEnds, 1)
	knownissue.ExpectFailure(t, 2002, func(t testing.TB) { require.NotRegexp(t, `Price:110 .*IsOfficialClose:true`, callEnds[0]) })
}
