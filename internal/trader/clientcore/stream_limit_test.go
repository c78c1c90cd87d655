package clientcore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestStreamThatEveryGatewayRefusesWaitsOnItsLink(t *testing.T) {
	const retryDelay = 500 * time.Millisecond
	h, request := newHarness(t, Config{}), &kiwarav1.Subscribe{Instruments: []uint32{1}}
	_, err := h.core.Subscribe(request, func(*kiwarav1.SettledBatch) {}, func(err error) { require.NoError(t, err) })
	require.NoError(t, err)
	refuseStream := func() {
		failure := &kiwarav1.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: uint32(retryDelay.Milliseconds())}
		h.deliverMessages(&kiwarav1.ServerMessage{RequestId: h.core.requests.streams[1].id, Body: &kiwarav1.ServerMessage_Error{Error: failure}})
	}
	refuseStream()
	require.Equal(t, []int{0, 1}, h.dialed)
	h.acceptConnection()
	refuseStream()
	h.sent = nil
	h.advanceTime(retryDelay - time.Millisecond)
	require.Empty(t, collectSent(h, (*kiwarav1.ClientMessage).GetSubscribe))
	h.advanceTime(retryDelay + time.Millisecond)
	require.Len(t, collectSent(h, (*kiwarav1.ClientMessage).GetSubscribe), 1)
	require.Equal(t, []int{0, 1}, h.dialed)
}

func TestIdleTimeFitsTheTimeoutsAndTheExpiry(t *testing.T) {
	for _, test := range []struct {
		intervalMS int
		expectedMS uint32
		config     Config
	}{
		{200, 0, Config{}},
		{50, 1400, Config{}},
		{50, 500 + 50, Config{StallTimeout: 650 * time.Millisecond}},
		{50, 0, Config{ExpiryBatches: 20}},
	} {
		genesis := protocoltest.NewGenesis()
		genesis.Parameters.BatchIntervalMS, genesis.Parameters.MaxExpiryBatches = test.intervalMS, 200
		test.config.Network = protocoltest.NewNetwork(genesis)
		require.Equal(t, test.expectedMS, dialHarness(t, test.config, 0).core.settlements.request.MaxIdleMs, "%+v", test)
	}
}
