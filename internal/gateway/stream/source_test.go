package stream

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/platform/handshake"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// subscribeFrom opens anonymous streams of instrumentCount instruments on one connection, and keeps the replies.
func (h *harness) subscribeFrom(sourceIndex, streamCount, instrumentCount int) *sessiontest.Connection {
	client, connection := h.OpenSession()
	client.Source = handshake.ParseSource(fmt.Sprintf("192.0.2.%d:1", sourceIndex))
	request := &kiwarav1.Subscribe{Instruments: make([]uint32, instrumentCount)}
	for instrument := range request.Instruments {
		request.Instruments[instrument] = uint32(instrument)
	}
	for id := range streamCount {
		h.publisher.OpenStream(client, uint64(id), request)
	}
	return connection
}

func TestSubscriptionsOfOtherSourcesRefuseNoLighterOne(t *testing.T) {
	const instrumentCount = kiwarav1.MaxConnectionTraders - streamWeight
	h := newHarness(t)
	var lastConnections []*sessiontest.Connection
	for source := range maxLightOwnerWeight / maxOwnerWeight {
		for range maxOwnerWeight/kiwarav1.MaxConnectionTraders - 1 {
			h.subscribeFrom(source, 1, instrumentCount)
		}
		lastConnections = append(lastConnections, h.subscribeFrom(source, 1, instrumentCount))
		require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, h.listMessages(h.subscribeFrom(source, 1, 3000))[0].GetError().GetCode())
	}
	require.NotNil(t, h.listMessages(h.subscribeFrom(100, 1, 3000))[0].GetSubscribed())
	require.LessOrEqual(t, h.publisher.registry.anonymous.GetTotalWeight(), maxLightOwnerWeight)
	endedCount := 0
	for _, connection := range lastConnections {
		if messages := h.listMessages(connection); messages[len(messages)-1].GetError().GetCode() == kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED {
			endedCount++
		}
	}
	require.Equal(t, 1, endedCount)
}

func TestThousandsOfAnonymousStreamsStayLiveBesideATradersMarkets(t *testing.T) {
	const subscriberCount, instrumentCount = 900, 10
	h := newHarness(t)
	for range subscriberCount {
		h.subscribeFrom(1, instrumentCount, instrumentCount)
	}
	trader := h.subscribe(1, &kiwarav1.Subscribe{Tickers: true}, session.NewTrader(0))
	for batchIndex := range 3 {
		h.settleBatch(instrumentCount)
		require.Len(t, h.listMessages(trader), batchIndex+1)
	}
	require.Zero(t, h.Environment.Counters["deferred_stream_batches"])
}

func TestCheapStreamsOfOneSourceDelayNoOtherSource(t *testing.T) {
	const marketCount = 100
	h := newHarness(t)
	for range 32 {
		h.subscribeFrom(1, kiwarav1.MaxConnectionStreams, 1)
	}
	other := h.subscribeFrom(2, 1, marketCount)
	other.Frame = nil
	for batchIndex := range 3 {
		h.settleBatch(marketCount)
		require.Len(t, h.listMessages(other), batchIndex+1)
	}
}
