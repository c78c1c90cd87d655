package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func newBookSubscription(afterBatch uint64) *kiwarav1.Subscribe {
	return &kiwarav1.Subscribe{AfterBatch: &afterBatch, Instruments: []uint32{0}, Books: true}
}

func isLevelChangeQuery(packet *nodetest.Packet) bool {
	query, err := ledgerrpc.DecodeQuery(packet.Payload)
	return packet.Kind == ledgerrpc.KindQuery && err == nil && query.Kind == ledgerrpc.QueryLevelChanges
}

// Streams open at every millisecond of a batch, on a gateway that has had none, and are enough to activate its cache of whole batches.
func TestResumedBookStreamEqualsLiveStream(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	live := connectClient(t, cluster, 0, 1, 2)
	liveStream := live.sendRequest(newBookSubscription(0))
	bids, asks := live.placeBook()
	cluster.StartGateway(1)
	var clients []*testClient
	for range 5 {
		clients = append(clients, connectClient(t, cluster, 1))
	}
	sealed := live.submitEnvelope(live.sealOperations(1, newCancel(bidLevelCount-1), newCancel(bidLevelCount)))
	live.revealEnvelope(sealed, live.waitForVerdict(sealed).Batch)
	streamIDs := make([]uint64, 200)
	for i := range streamIDs {
		streamIDs[i] = clients[i%len(clients)].sendRequest(newBookSubscription(0))
		cluster.RunFor(time.Millisecond)
	}
	cluster.RunFor(time.Second)

	batches := live.listBatches(liveStream)
	require.Len(t, batches, 3)
	require.Equal(t, []int{len(bids), len(asks)}, []int{len(batches[1].Markets[0].Book.Bids), len(batches[1].Markets[0].Book.Asks)})
	requireEqualMessages(t, &kiwarav1.BookChanges{
		Bids: []*kiwarav1.LevelChange{{Price: 1, AddedQuantity: -1}}, Asks: []*kiwarav1.LevelChange{{Price: asks[0].Price, AddedQuantity: -1}},
	}, batches[2].Markets[0].Book)
	for i, streamID := range streamIDs {
		requireEqualMessages(t, &kiwarav1.History{Batches: batches}, &kiwarav1.History{Batches: clients[i%len(clients)].listBatches(streamID)})
	}
}

func TestBookStreamMarksTheChangesThatTheLedgerNoLongerHas(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	client.settleOperations(1, newOrder(1, 1, protocol.SideBuy))
	cluster.RunFor(3 * ledgerrpc.ReadableBatches * cluster.Network.Parameters.BatchInterval())
	client.settleOperations(1, newCancel(1))
	streamID := client.sendRequest(newBookSubscription(0))
	cluster.RunFor(time.Second)
	batches := client.listBatches(streamID)
	require.Len(t, batches, 2)
	requireEqualMessages(t, &kiwarav1.BookChanges{Omitted: true}, batches[0].Markets[0].Book)
	requireEqualMessages(t, &kiwarav1.BookChanges{Bids: []*kiwarav1.LevelChange{{Price: 100, AddedQuantity: -10}}}, batches[1].Markets[0].Book)
}

func TestFailedReadOfChangesDelaysOnlyBookStreams(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	bookStream, marketStream := client.sendRequest(newBookSubscription(0)), client.sendRequest(&kiwarav1.Subscribe{Instruments: []uint32{0}})
	cluster.RunFor(time.Second)
	cluster.Intercept = func(packet *nodetest.Packet) bool { return !isLevelChangeQuery(packet) }
	client.settleOperations(1, newOrder(1, 1, protocol.SideBuy))
	cluster.RunFor(5 * time.Second)
	require.Empty(t, client.listBatches(bookStream))
	require.Nil(t, client.listBatches(marketStream)[0].Markets[0].Book)

	cluster.Intercept = nil
	cluster.WaitUntil("the book stream has the batch", func() bool { return len(client.listBatches(bookStream)) == 1 })
	book := client.listBatches(bookStream)[0].Markets[0].Book
	require.True(t, book.Omitted || len(book.Bids) == 1, "%v", book)
}

func TestChangesAreReadOnlyWhileABookIsSubscribed(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0)
	countQueries := func() (queryCount int) {
		cluster.Intercept = func(packet *nodetest.Packet) bool {
			if isLevelChangeQuery(packet) {
				queryCount++
			}
			return true
		}
		cluster.RunFor(5 * time.Second)
		return queryCount
	}
	require.Zero(t, countQueries())
	replacement := wrapBody(&kiwarav1.Subscribe{Instruments: []uint32{0}})
	replacement.RequestId = client.sendRequest(newBookSubscription(0))
	require.Positive(t, countQueries())
	client.sendBytes(cluster.EncodeFrame(replacement))
	countQueries()
	require.Zero(t, countQueries())
}

func TestInvalidBookSubscriptionsAreRefused(t *testing.T) {
	client := connectClient(t, gatewaytest.StartCluster(t), 0, 1)
	require.Contains(t, client.callGateway(&kiwarav1.Subscribe{Books: true, Traders: []uint32{1}}).GetError().GetMessage(), "books excludes traders")
	require.Contains(t, client.callGateway(&kiwarav1.Subscribe{Books: true, Instruments: []uint32{1 << 20}}).GetError().GetMessage(), "instruments is 1048576")
	client = connectClient(t, gatewaytest.StartCluster(t, func(p *protocol.Parameters) { p.RulesVersion = protocol.Rules2 }), 0)
	require.Contains(t, client.callGateway(newBookSubscription(0)).GetError().GetMessage(), "books needs rules version 3")
	require.False(t, client.callGateway(newBookSubscription(0)).GetError().IsTransient())
	require.True(t, client.callGateway(newBookSubscription(1000)).GetError().IsTransient(), "an amendment may precede a batch that this gateway has not reached")
}
