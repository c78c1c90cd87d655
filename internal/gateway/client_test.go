package gateway_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// testClient is a session.Connection that records and checks what it receives.
type testClient struct {
	t       testing.TB
	cluster *gatewaytest.Cluster
	session *gateway.Session

	closed      bool
	queuedBytes int
	hello       *kiwarav1.Hello
	// replies holds the messages of each request ID, those of 0 included.
	replies map[uint64][]*kiwarav1.ServerMessage
	// verdicts holds the verified acknowledgments.
	verdicts map[protocol.Hash]protocol.Verdict
	refusals map[protocol.Hash]*kiwarav1.Error
	outcomes map[protocol.EnvelopeIDPrefix]*kiwarav1.Outcome

	lastRequestID, lastNonce uint64
	flushedVerdictCount      int
	// frameCount counts the calls of Send, and frameAt is the time of the last.
	frameCount int
	frameAt    time.Duration
	// writeDelay and readDelay are what the gateway takes to serve the socket.
	writeDelay, readDelay time.Duration
}

// connectClient opens a session that is authenticated as, and subscribed to, traders.
func connectClient(t testing.TB, cluster *gatewaytest.Cluster, gatewayIndex int, traders ...uint32) *testClient {
	c := &testClient{
		t: t, cluster: cluster, replies: map[uint64][]*kiwarav1.ServerMessage{}, verdicts: map[protocol.Hash]protocol.Verdict{},
		refusals: map[protocol.Hash]*kiwarav1.Error{}, outcomes: map[protocol.EnvelopeIDPrefix]*kiwarav1.Outcome{},
		lastNonce: uint64(cluster.Now()),
	}
	c.session = cluster.Gateways[gatewayIndex].OpenSession(c)
	for _, id := range traders {
		trader := protocol.TraderID(id)
		reply := c.callGateway(cluster.NewAuthenticate(c.hello, trader, gatewaytest.DeriveTraderKey(trader)).GetAuthenticate())
		require.NotNil(t, reply.GetAuthenticated(), "%v", reply)
		require.Empty(t, reply.GetAuthenticated().Failures)
	}
	if len(traders) > 0 {
		require.NotNil(t, c.callGateway(&kiwarav1.Subscribe{Traders: traders}).GetSubscribed())
	}
	return c
}

func (c *testClient) IsWritable() bool { return c.queuedBytes == 0 }

func (c *testClient) Flush(done func()) {
	c.flushedVerdictCount = len(c.verdicts)
	c.callAfter(c.writeDelay, done)
}

func (c *testClient) PollInput(done func()) { c.callAfter(c.readDelay, done) }

func (c *testClient) callAfter(delay time.Duration, done func()) {
	c.cluster.GetEnvironment(node.Gateway(int(c.hello.Gateway))).After(delay, done)
}

func (c *testClient) Close() { c.closed = true }

func (c *testClient) Send(frame []byte) {
	require.False(c.t, c.closed, "frame sent after Close")
	c.frameCount, c.frameAt = c.frameCount+1, c.cluster.Now()
	for _, message := range c.cluster.DecodeFrame(frame) {
		c.replies[message.RequestId] = append(c.replies[message.RequestId], message)
		if message.GetHello() != nil {
			c.hello = message.GetHello()
		}
		if message.GetAcknowledgments() != nil {
			c.verifyAcknowledgments(message.GetAcknowledgments())
		}
		for _, id := range splitHashes(message.GetRefusal().GetEnvelopeIds()) {
			c.refusals[id] = message.GetRefusal().Error
		}
		for _, trader := range message.GetSettledBatch().GetTraders() {
			for _, record := range trader.Records {
				if outcome := record.GetOutcome(); outcome != nil {
					c.outcomes[protocol.EnvelopeIDPrefix(outcome.EnvelopeIdPrefix)] = outcome
				}
			}
		}
	}
}

func splitHashes(data []byte) (hashes []protocol.Hash) {
	for hash := range slices.Chunk(data, len(protocol.Hash{})) {
		hashes = append(hashes, protocol.Hash(hash))
	}
	return hashes
}

func (c *testClient) verifyAcknowledgments(message *kiwarav1.Acknowledgments) {
	proof, err := protocol.DecodeGatewayProof(message.GatewayProof)
	require.NoError(c.t, err)
	require.NoError(c.t, proof.Verify(c.cluster.Network))
	var leaves []merkle.Leaf
	for i, id := range splitHashes(message.EnvelopeIds) {
		c.verdicts[id] = protocol.Verdict{Code: protocol.VerdictCode(message.Verdicts[i]), Batch: message.VerdictBatches[i]}
		leaves = append(leaves, merkle.Leaf{Index: int(message.LeafIndexes[i]), Hash: protocol.CutLeaf(c.cluster.Network, id, c.verdicts[id])})
	}
	require.NoError(c.t, merkle.Verify(proof.Cut.Root, int(proof.Cut.EnvelopeCount), leaves, splitHashes(message.Proof)))
}

// wrapBody returns the ClientMessage whose body is the given message.
func wrapBody(body proto.Message) *kiwarav1.ClientMessage {
	message := &kiwarav1.ClientMessage{}
	fields := message.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		if fields.Get(i).Message() == body.ProtoReflect().Descriptor() {
			message.ProtoReflect().Set(fields.Get(i), protoreflect.ValueOfMessage(body.ProtoReflect()))
		}
	}
	return message
}

func (c *testClient) sendBytes(frame []byte) {
	c.session.HandleFrame(gateway.DecodeFrame(c.cluster.Network, frame), nil)
}

// sendMessages sends one frame, and returns the request ID of its last message.
func (c *testClient) sendMessages(messages ...*kiwarav1.ClientMessage) uint64 {
	for _, message := range messages {
		c.lastRequestID++
		message.RequestId = c.lastRequestID
	}
	c.sendBytes(c.cluster.EncodeFrame(messages...))
	return c.lastRequestID
}

func (c *testClient) sendRequest(body proto.Message) uint64 { return c.sendMessages(wrapBody(body)) }

func (c *testClient) waitForReply(requestID uint64) *kiwarav1.ServerMessage {
	c.cluster.WaitUntil("the reply arrives", func() bool { return len(c.replies[requestID]) > 0 })
	return c.replies[requestID][0]
}

func (c *testClient) callGateway(body proto.Message) *kiwarav1.ServerMessage {
	return c.waitForReply(c.sendRequest(body))
}

// waitForClose returns the code of the error that preceded the close.
func (c *testClient) waitForClose() kiwarav1.ErrorCode {
	c.cluster.WaitUntil("the session is closed", func() bool { return c.closed })
	return c.replies[0][len(c.replies[0])-1].GetError().GetCode()
}

type sealedEnvelope struct {
	protocol.Envelope
	id     protocol.Hash
	reveal protocol.Reveal
}

func (c *testClient) sealOperations(trader protocol.TraderID, operations ...protocol.Operation) *sealedEnvelope {
	c.lastNonce++
	sealed := &sealedEnvelope{reveal: protocol.Reveal{Trader: trader, Nonce: c.lastNonce, Body: protocol.AppendBody(nil, operations...)}}
	sealed.Envelope = protocol.Envelope{
		Trader: trader, Nonce: c.lastNonce, ExpiryBatch: getDetails(c.cluster, int(c.hello.Gateway)).CutBatch + 40,
		SizeClass: protocol.SizeClassFor(len(operations)), CancelOnly: operations[0].Kind.IsCancel(), Commitment: sealed.reveal.Commitment(c.cluster.Network),
	}
	sealed.id = sealed.Sign(c.cluster.Network, gatewaytest.DeriveTraderKey(trader))
	return sealed
}

// newOrder returns a resting order for ten lots of instrument 0 at 100 ticks.
func newOrder(trader protocol.TraderID, clientOrderID uint64, side protocol.Side) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
		ClientOrderID: clientOrderID, Account: protocol.AccountID(trader * protocoltest.AccountsPerTrader),
		Side: side, TimeInForce: protocol.GoodTillCancelled, Price: 100, Quantity: 10,
	}}
}

func newCancel(clientOrderID uint64) protocol.Operation {
	return protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: clientOrderID}
}

func (c *testClient) sealBuy(trader protocol.TraderID) *sealedEnvelope {
	return c.sealOperations(trader, newOrder(trader, c.lastNonce, protocol.SideBuy))
}

func (c *testClient) submitEnvelope(sealed *sealedEnvelope) *sealedEnvelope {
	delete(c.refusals, sealed.id)
	delete(c.verdicts, sealed.id)
	c.sendRequest(&kiwarav1.Submit{Envelopes: sealed.Append(nil)})
	return sealed
}

// raiseForwardingRate settles ever larger batches of trader, until the gateway forwards envelopeCount full envelopes at once.
func (c *testClient) raiseForwardingRate(trader protocol.TraderID, envelopeCount int) {
	cancels := slices.Repeat([]protocol.Operation{newCancel(9)}, protocol.MaxBodyOperations)
	for count := 4; count <= 4*envelopeCount; count *= 2 {
		for range min(count, envelopeCount) {
			c.submitEnvelope(c.sealOperations(trader, cancels...))
		}
		c.cluster.RunFor(time.Second)
	}
}

func (c *testClient) waitForVerdict(sealed *sealedEnvelope) protocol.Verdict {
	c.cluster.WaitUntil("the envelope is answered", func() bool { return c.verdicts[sealed.id].Code != 0 || c.refusals[sealed.id] != nil })
	require.Nil(c.t, c.refusals[sealed.id])
	return c.verdicts[sealed.id]
}

func (c *testClient) revealEnvelope(sealed *sealedEnvelope, batch uint64) {
	c.sendRequest(&kiwarav1.Reveal{Batch: batch, Reveals: sealed.reveal.Append(nil)})
}

func (c *testClient) waitForOutcome(sealed *sealedEnvelope) *kiwarav1.Outcome {
	prefix := protocol.EnvelopeIDPrefix(sealed.id[:])
	c.cluster.WaitUntil("the envelope settles", func() bool { return c.outcomes[prefix] != nil })
	return c.outcomes[prefix]
}

// requireApplied waits until every operation of sealed has succeeded.
func (c *testClient) requireApplied(sealed *sealedEnvelope) {
	outcome := c.waitForOutcome(sealed)
	require.Equal(c.t, kiwarav1.OutcomeStatus_OUTCOME_STATUS_APPLIED, outcome.Status)
	require.Equal(c.t, make([]kiwarav1.ResultCode, len(outcome.Results)), outcome.Results)
}

// settleOperations takes operations through every stage, and returns their batch.
func (c *testClient) settleOperations(trader protocol.TraderID, operations ...protocol.Operation) uint64 {
	sealed := c.submitEnvelope(c.sealOperations(trader, operations...))
	batch := c.waitForVerdict(sealed).Batch
	c.revealEnvelope(sealed, batch)
	c.requireApplied(sealed)
	return batch
}

// listBatches returns a stream's batches that have content, and requires all to be increasing.
func (c *testClient) listBatches(streamID uint64) (batches []*kiwarav1.SettledBatch) {
	position := c.replies[streamID][0].GetSubscribed().AfterBatch
	for _, message := range c.replies[streamID][1:] {
		batch := message.GetSettledBatch()
		require.Greater(c.t, batch.GetBatch(), position)
		if position = batch.Batch; len(batch.Traders)+len(batch.Markets)+len(batch.Tickers) > 0 {
			batches = append(batches, batch)
		}
	}
	return batches
}

func newFloodReveals(trader protocol.TraderID) []byte {
	reveal := protocol.Reveal{Trader: trader, Body: make([]byte, 1000)}
	return bytes.Repeat(reveal.Append(nil), 900)
}

func getDetails(cluster *gatewaytest.Cluster, gatewayIndex int) gateway.Details {
	return cluster.Gateways[gatewayIndex].Status().Details.(gateway.Details)
}

// getCounter returns a counter of gateway 0.
func getCounter(cluster *gatewaytest.Cluster, name string) uint64 {
	return cluster.GetEnvironment(node.Gateway(0)).Counters[name]
}

func requireEqualMessages(t *testing.T, expected, actual proto.Message) {
	t.Helper()
	require.True(t, proto.Equal(expected, actual), "expected %v\nactual   %v", expected, actual)
}
