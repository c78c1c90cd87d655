package recover

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/lab/knownissue"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// lostRecordsReader is a session of trader 1 at a real gateway, after a recovery that has lost the records of lostRange.
type lostRecordsReader struct {
	cluster    *testCluster
	lostRange  inputarchive.Range
	session    *gateway.Session
	connection sessiontest.Connection
}

func startLostRecordsReader(t *testing.T) *lostRecordsReader {
	lostRange := inputarchive.Range{FirstBatch: 29, LastBatch: 40}
	c, ids := stopClusterWithStaleSurvivor(t, lostRange.FirstBatch-1)
	plan := buildSignedPlan(t, c.newRequest(LostLedger, append(listMatchers(1, 3), node.Ledger(0))...), FormatRange(lostRange))
	c.installAndStart(plan, ids)
	c.waitForReadyLedgers(plan.Plan.GetResumeBatch(), lostRange)
	var started *gateway.Gateway
	c.StartNode(node.Gateway(1), func(environment *nodetest.Environment) node.Core {
		started = gateway.New(environment, gateway.Config{Network: c.Network, Index: 1, Key: protocoltest.DeriveKey("gateway", 1)})
		return started
	})
	require.True(t, c.RunUntil(time.Minute, func() bool { return started.Status().Ready }))

	r := &lostRecordsReader{cluster: c, lostRange: lostRange}
	r.session = started.OpenSession(&r.connection)
	hello := r.findLastMessage(0).GetHello()
	login := (&gatewaytest.Cluster{Network: c.Network}).NewAuthenticate(hello, 1, gatewaytest.DeriveTraderKey(1))
	login.RequestId = 1
	reply := r.callGateway(login)
	require.NotNil(t, reply.GetAuthenticated(), "the reply is %v", reply)
	require.Empty(t, reply.GetAuthenticated().Failures)
	return r
}

// findLastMessage returns nil if the gateway has sent no message with requestID.
func (r *lostRecordsReader) findLastMessage(requestID uint64) (last *kiwarav1.ServerMessage) {
	var frame kiwarav1.ServerFrame
	require.NoError(r.cluster.t, frame.UnmarshalVT(r.connection.Frame))
	for _, message := range frame.Messages {
		if message.RequestId == requestID {
			last = message
		}
	}
	return last
}

func (r *lostRecordsReader) callGateway(request *kiwarav1.ClientMessage) *kiwarav1.ServerMessage {
	frame, err := (&kiwarav1.ClientFrame{Messages: []*kiwarav1.ClientMessage{request}}).MarshalVT()
	require.NoError(r.cluster.t, err)
	r.session.HandleFrame(gateway.DecodeFrame(r.cluster.Network, frame), nil)
	require.True(r.cluster.t, r.cluster.RunUntil(time.Minute, func() bool { return r.findLastMessage(request.RequestId) != nil }))
	return r.findLastMessage(request.RequestId)
}

// The latest trade and the latest fills should be readable, because they follow the lost records.
func TestNewestRecordsAreReadableAfterLostRecords(t *testing.T) {
	t.Parallel()
	r := startLostRecordsReader(t)
	trades := r.callGateway(&kiwarav1.ClientMessage{RequestId: 2, Body: &kiwarav1.ClientMessage_GetTrades{GetTrades: &kiwarav1.GetTrades{Limit: 1}}})
	knownissue.ExpectFailure(t, 3008, func(t testing.TB) { require.Len(t, trades.GetTrades().GetTrades(), 1, "the reply is %v", trades) })

	readFills := func(requestID, firstBatch uint64) *kiwarav1.ServerMessage {
		request := &kiwarav1.GetHistory{Trader: 1, FirstBatch: firstBatch, NewestFirst: true, Kinds: []kiwarav1.RecordKind{kiwarav1.RecordKind_RECORD_KIND_FILL}}
		reply := r.callGateway(&kiwarav1.ClientMessage{RequestId: requestID, Body: &kiwarav1.ClientMessage_GetHistory{GetHistory: request}})
		// The first page can end at the batches that the recovery has skipped.
		for reply.GetHistory().GetNextBatch() != 0 && len(reply.GetHistory().GetBatches()) == 0 {
			requestID++
			request.LastBatch = reply.GetHistory().GetNextBatch()
			reply = r.callGateway(&kiwarav1.ClientMessage{RequestId: requestID, Body: &kiwarav1.ClientMessage_GetHistory{GetHistory: request}})
		}
		return reply
	}
	require.NotEmpty(t, readFills(100, r.lostRange.LastBatch+1).GetHistory().GetBatches())
	fills := readFills(200, 0)
	knownissue.ExpectFailure(t, 3008, func(t testing.TB) { require.NotEmpty(t, fills.GetHistory().GetBatches(), "the reply is %v", fills) })
}

// A stream whose next batch is lost should end with an error that its client does not retry.
func TestStreamThatNeedsLostRecordsEndsWithAnError(t *testing.T) {
	t.Parallel()
	const streamID = 2
	r := startLostRecordsReader(t)
	request := &kiwarav1.Subscribe{Traders: []uint32{1}, AfterBatch: new(r.lostRange.FirstBatch - 1)}
	r.callGateway(&kiwarav1.ClientMessage{RequestId: streamID, Body: &kiwarav1.ClientMessage_Subscribe{Subscribe: request}})
	r.cluster.RunFor(5 * time.Second)
	last := r.findLastMessage(streamID)
	knownissue.ExpectFailure(t, 3009, func(t testing.TB) {
		require.NotNil(t, last.GetError(), "the stream's last message is %v", last)
		require.False(t, last.GetError().IsTransient(), "the error is %v", last)
	})
}
