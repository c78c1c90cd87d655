package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestGatewayReceivesOnlyTheSectionsOfItsStreams(t *testing.T) {
	cluster, receivedTraders := gatewaytest.StartCluster(t), map[uint32]bool{}
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == ledgerrpc.KindExcerpt && packet.To == node.Gateway(1) {
			excerpt, err := ledgerrpc.DecodeExcerpt(packet.Payload)
			require.NoError(t, err)
			for _, slice := range excerpt.Slices {
				for sections := protocol.NewSliceReader(slice.Data); sections.Next(); {
					require.Equal(t, protocol.SectionTrader, sections.Kind)
					receivedTraders[sections.ID] = true
				}
			}
		}
		return true
	}
	trading, observer := connectClient(t, cluster, 0, 1, 2), connectClient(t, cluster, 1, 2)
	batch := trading.settleTrade(1)
	require.Equal(t, map[uint32]bool{2: true}, receivedTraders)
	cluster.RunFor(time.Second)
	recent := observer.callGateway(&kiwarav1.GetNetworkStatus{}).GetNetworkStatus().Batches
	require.EqualValues(t, 2, recent[batch-recent[0].Batch].GetFillCount(), "the summary covers every trader")

	observer.session.Close()
	cluster.RunFor(5 * time.Second)
	clear(receivedTraders)
	trading.settleTrade(2)
	require.Empty(t, receivedTraders)
}

func TestStreamMissesNothingWhileTheLedgerHasAnOldFilter(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		cluster := gatewaytest.StartCluster(t)
		trading := connectClient(t, cluster, 0, 1, 2)
		connectClient(t, cluster, 1, 3)
		cluster.RunFor(time.Second)
		cluster.Intercept = dropFilterChanges
		if isRestarted {
			cluster.StartGateway(1)
		}
		observer := connectClient(t, cluster, 1, 2)
		trading.settleTrade(1)
		cluster.RunFor(time.Second)
		require.Len(t, observer.listBatches(observer.lastRequestID), 2, "isRestarted is %t", isRestarted)
	}
}

func TestStreamsThatResumeTogetherShareTheirReads(t *testing.T) {
	cluster, queryCount := gatewaytest.StartCluster(t), 0
	client := connectClient(t, cluster, 0, 1, 2)
	fillBatch := client.settleTrade(1)
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == ledgerrpc.KindQuery {
			queryCount++
		}
		return true
	}
	streamIDs := make([]uint64, 60)
	for i := range streamIDs {
		streamIDs[i] = client.sendRequest(&kiwarav1.Subscribe{AfterBatch: new(uint64(i%2) * (fillBatch - 1)), Traders: []uint32{2}})
	}
	cluster.RunFor(time.Second)
	for i, streamID := range streamIDs {
		require.Len(t, client.listBatches(streamID), 2-i%2)
	}
	require.Less(t, queryCount, len(streamIDs)/2)
}

func TestManyOutcomeQueriesReadEachBatchOnce(t *testing.T) {
	cluster, queryCount := gatewaytest.StartCluster(t), 0
	client := connectClient(t, cluster, 0, 1, 2)
	client.settleTrade(1)
	lastBatch := client.settleTrade(2)
	var requests []*kiwarav1.GetHistory
	var expected []*kiwarav1.History
	for index := range 4 {
		requests = append(requests, &kiwarav1.GetHistory{
			Trader: uint32(1 + index%2), LastBatch: lastBatch, NewestFirst: index < 2, Kinds: []kiwarav1.RecordKind{kiwarav1.RecordKind_RECORD_KIND_OUTCOME},
		})
		expected = append(expected, &kiwarav1.History{Batches: client.callGateway(requests[index]).GetHistory().Batches})
		require.Len(t, expected[index].Batches, 2)
	}
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.Kind == ledgerrpc.KindQuery {
			queryCount++
		}
		return true
	}
	for wave := range 2 {
		queryCount = 0
		requestIDs := make([]uint64, 32)
		for i := range requestIDs {
			requestIDs[i] = client.sendRequest(requests[i%len(requests)])
		}
		for i, requestID := range requestIDs {
			page := client.waitForReply(requestID).GetHistory()
			page.Batch = 0
			requireEqualMessages(t, expected[i%len(requests)], page)
		}
		require.Equal(t, wave == 0, queryCount > 0)
	}
}

func TestStreamsOfALostGatewayReadEachBatchOnce(t *testing.T) {
	cluster, queryCount := gatewaytest.StartCluster(t), 0
	clients := []*testClient{connectClient(t, cluster, 0, 1, 2), connectClient(t, cluster, 0, 2), connectClient(t, cluster, 0, 2), connectClient(t, cluster, 0, 2)}
	liveID := clients[0].sendRequest(&kiwarav1.Subscribe{Traders: []uint32{2}})
	request := &kiwarav1.Subscribe{AfterBatch: &clients[0].waitForReply(liveID).GetSubscribed().AfterBatch, Traders: []uint32{2}}
	fillBatch := clients[0].settleTrade(1)
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if query, err := ledgerrpc.DecodeQuery(packet.Payload); packet.Kind == ledgerrpc.KindQuery && err == nil && query.Shard == 0 && query.FirstBatch <= fillBatch && fillBatch <= query.Batch {
			queryCount++
		}
		return true
	}
	for wave, arrivals := range [][]*testClient{clients[1:3], clients[3:]} {
		queryCount = 0
		for _, client := range arrivals {
			for range 60 {
				client.sendRequest(request)
			}
		}
		cluster.RunFor(time.Second)
		require.Equal(t, wave == 0, queryCount > 0)
	}
	expected := clients[0].listBatches(liveID)
	require.NotEmpty(t, expected)
	for _, client := range clients[1:] {
		replayed := client.listBatches(client.lastRequestID)
		require.Len(t, replayed, len(expected))
		for i := range expected {
			requireEqualMessages(t, expected[i], replayed[i])
		}
	}
}

func TestNewStreamGetsTheTickersOfABatchThatAnOlderFilterSelected(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	trading, observer := connectClient(t, cluster, 0, 1, 2), connectClient(t, cluster, 1)
	cluster.RunFor(time.Second)
	cluster.Intercept = dropFilterChanges
	streamID := observer.sendRequest(&kiwarav1.Subscribe{Tickers: true})
	trading.settleTrade(1)
	cluster.RunFor(time.Second)
	require.Len(t, observer.listBatches(streamID), 1)
	require.Len(t, observer.listBatches(streamID)[0].Tickers, 1)
}

func dropFilterChanges(packet *nodetest.Packet) bool {
	subscription, _ := ledgerrpc.DecodeSubscription(packet.Payload)
	return packet.Kind != ledgerrpc.KindSubscription || subscription.Batch != 0
}
