package matcher

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// stubCore is a node.Core that ignores everything but messages.
type stubCore struct {
	environment node.Environment
	cluster     *testCluster
}

func (stubCore) Start()                         {}
func (stubCore) HandleConnection(node.ID, bool) {}
func (stubCore) Status() node.Status            { return node.Status{} }

func (s stubCore) sendToMatchers(message node.Message) {
	for index := range s.cluster.matchers {
		s.environment.Send(node.Matcher(index), message)
	}
}

// stubLedger records the certified results and announces them as durable.
type stubLedger struct{ stubCore }

func (l *stubLedger) Start() {
	l.sendProgress()
	l.environment.After(50*time.Millisecond, l.Start)
}

func (l *stubLedger) HandleConnection(node.ID, bool) { l.sendProgress() }

func (l *stubLedger) sendProgress() {
	batch, shards := l.cluster.settledBatch, l.cluster.network.GenesisPlacement().ListShards(0)
	l.sendToMatchers(ledgerrpc.Progress{DurableBatch: batch, CertifiedBatch: batch, Subscribed: true, IsWitness: true, Shards: shards}.Message())
}

func (l *stubLedger) HandleMessage(from node.ID, message node.Message) {
	c := l.cluster
	if message.Kind == ledgerrpc.KindFetch {
		l.environment.Send(from, c.certificates[c.settledBatch].Message())
		return
	}
	if message.Kind == ledgerrpc.KindStateCertificate {
		return
	}
	entry, err := ledgerrpc.DecodeEntry(message.Payload)
	require.NoError(c.t, err)
	for _, slice := range entry.Slices {
		require.NoError(c.t, protocol.VisitRecords(slice.Data, func(_ *protocol.Section, record *protocol.Record) {
			if record.Kind == protocol.RecordOutcome {
				c.outcomes[record.Outcome.Nonce] = record.Outcome.Status
			}
			if record.Kind == protocol.RecordOrderOpened {
				c.placedOrderIDs[record.Order.ClientOrderID] = true
			}
		}))
	}
	if !entry.HasSignatures() {
		return
	}
	if header, exists := c.results[entry.Batch()]; exists {
		require.Equal(c.t, header, entry.Certificate.Header, "a certified result changed")
		return
	}
	require.NoError(c.t, entry.Certificate.Verify(c.network))
	c.results[entry.Batch()], c.certificates[entry.Batch()] = entry.Certificate.Header, entry.SelectShards(nil)
	for c.results[c.settledBatch+1].Batch != 0 {
		c.settledBatch++
	}
}

// testOrder is one envelope in a commit chunk of its own.
type testOrder struct {
	envelope protocol.Envelope
	reveal   protocol.Reveal
	// isWithheld keeps the gateway from revealing on the acknowledgment.
	isWithheld bool
	// verdict is zero until the acknowledgment.
	verdict protocol.Verdict
}

// stubGateway acts for one trader. It sends each chunk once.
type stubGateway struct {
	stubCore
	key *signature.PrivateKey
	// header is that of the next commit chunk, and orders is indexed by chunk sequence.
	header protocol.ChunkHeader
	orders []*testOrder
	// copyCount is the number of copies of the envelope in each commit chunk.
	copyCount int
	// cuts holds the header of each batch's first notice.
	cuts      map[uint64]protocol.CutHeader
	collector *escrow.Collector
	subkeys   *escrow.Subkeys
}

func newStubGateway(core stubCore, index int) *stubGateway {
	return &stubGateway{
		stubCore: core, key: protocoltest.DeriveKey("gateway", index), copyCount: 1,
		header: protocol.ChunkHeader{Gateway: uint16(index), Incarnation: 1}, cuts: map[uint64]protocol.CutHeader{},
	}
}

// placeOrder commits to a resting order whose client order ID is its nonce.
func (g *stubGateway) placeOrder() *testOrder { return g.commitEnvelope(g.sealOrder()) }

// sealOrder returns the next order, which is escrowed if the gateway has subkeys.
func (g *stubGateway) sealOrder() (protocol.Envelope, protocol.Reveal) {
	trader := 1 + int(g.header.Gateway)
	nonce := uint64(1000*trader + len(g.orders))
	body := protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
		ClientOrderID: nonce, Account: protocol.AccountID(trader * protocoltest.AccountsPerTrader),
		Side: protocol.SideBuy, TimeInForce: protocol.GoodTillCancelled, Price: 100, Quantity: 1,
	}})
	reveal := protocol.Reveal{Trader: protocol.TraderID(trader), Nonce: nonce, Body: body}
	envelope := protocol.Envelope{
		Trader: reveal.Trader, Nonce: nonce, ExpiryBatch: g.cluster.settledBatch + 40, Commitment: reveal.Commitment(g.cluster.network),
	}
	if g.subkeys != nil {
		g.subkeys.Seal(&envelope, reveal.Salt, reveal.Body)
	}
	return g.signEnvelope(envelope), reveal
}

func (g *stubGateway) signEnvelope(envelope protocol.Envelope) protocol.Envelope {
	envelope.Sign(g.cluster.network, protocoltest.DeriveKey("trader", int(envelope.Trader)))
	return envelope
}

// fetchSubkeys waits for epoch, and obtains the trader's subkeys from the matchers.
func (g *stubGateway) fetchSubkeys(epoch uint32) {
	c, trader := g.cluster, 1+int(g.header.Gateway)
	c.waitUntil("the epoch", func() bool { return g.cuts[uint64(len(g.cuts))].Epoch == epoch })
	g.collector = escrow.NewCollector(c.network, epoch, protocol.TraderID(trader), protocoltest.DeriveKey("trader", trader), [32]byte{1})
	g.sendToMatchers(node.Message{Kind: node.KindSubkeyRequests, Payload: g.collector.Request.Append(nil)})
	c.waitUntil("subkeys", func() bool { return g.collector.GetSubkeys() != nil })
	g.subkeys = g.collector.GetSubkeys()
}

func (g *stubGateway) commitEnvelope(envelope protocol.Envelope, reveal protocol.Reveal) *testOrder {
	chunk := protocol.NewCommitChunk(g.cluster.network, g.key, g.header, slices.Repeat([]protocol.Envelope{envelope}, g.copyCount))
	g.sendToMatchers(node.Message{Kind: node.KindChunk, Payload: chunk.Encoded})
	g.header.Sequence, g.header.Previous = g.header.Sequence+1, chunk.Digest
	g.orders = append(g.orders, &testOrder{envelope: envelope, reveal: reveal})
	return g.orders[len(g.orders)-1]
}

func (g *stubGateway) revealOrder(order *testOrder) {
	header := protocol.ChunkHeader{Gateway: g.header.Gateway, Batch: order.verdict.Batch}
	chunk := protocol.NewRevealChunk(g.cluster.network, g.key, header, []protocol.Reveal{order.reveal})
	g.sendToMatchers(node.Message{Kind: node.KindChunk, Payload: chunk.Encoded})
}

func (g *stubGateway) HandleMessage(_ node.ID, message node.Message) {
	t := g.cluster.t
	if message.Kind == node.KindSubkeyResponses {
		responses, err := escrow.DecodeSubkeyResponses(message.Payload)
		require.NoError(t, err)
		require.NoError(t, g.collector.Add(g.cluster.network, g.cluster.settledBatch, &responses[0]))
	}
	if message.Kind != node.KindCutNotice {
		return
	}
	notice, err := protocol.DecodeCutNotice(message.Payload)
	require.NoError(t, err)
	header := notice.Certificate.Header
	if first, exists := g.cuts[header.Batch]; exists {
		require.Equal(t, first, header, "a certified cut changed")
		return
	}
	require.NoError(t, notice.Verify(g.cluster.network))
	g.cuts[header.Batch] = header
	end := int(notice.Cut.Head.NextSequence)
	for i, order := range g.orders[end-int(notice.Cut.ChunkCount) : end] {
		if order.verdict = notice.Verdicts[i*g.copyCount]; !order.isWithheld && header.Epoch == 0 {
			g.revealOrder(order)
		}
	}
}
