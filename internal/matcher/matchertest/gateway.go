package matchertest

import (
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Gateway stands in for a gateway with one trader. It commits one order in the
// middle of each batch interval, and reveals it on the first cut notice that
// includes it. The orders of gateways 0 and 1 cross.
type Gateway struct {
	// Unacknowledged holds the openings of the orders that no cut has included.
	Unacknowledged []protocol.Reveal

	environment node.Environment
	network     *protocol.Network
	key         *signature.PrivateKey
	// header is that of the next commit chunk. Its sequence is also the order's nonce.
	header   protocol.ChunkHeader
	cutBatch uint64
}

func newGateway(environment node.Environment, network *protocol.Network, index int) *Gateway {
	return &Gateway{
		environment: environment, network: network, key: protocoltest.DeriveKey("gateway", index),
		header: protocol.ChunkHeader{Gateway: uint16(index), Incarnation: 1},
	}
}

// Start implements node.Core.
func (g *Gateway) Start() { g.environment.After(g.network.Parameters.BatchInterval()/2, g.commitOrder) }

// HandleConnection implements node.Core.
func (g *Gateway) HandleConnection(node.ID, bool) {}

// Status implements node.Core.
func (g *Gateway) Status() node.Status { return node.Status{Ready: true, Batch: g.cutBatch} }

func (g *Gateway) commitOrder() {
	trader, nonce := 1+int(g.header.Gateway), g.header.Sequence
	body := protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
		ClientOrderID: nonce, Account: protocol.AccountID(trader * protocoltest.AccountsPerTrader),
		Side: protocol.Side(trader % 2), Price: 100, Quantity: 1,
	}})
	reveal := protocol.Reveal{Trader: protocol.TraderID(trader), Nonce: nonce, Body: body}
	envelope := protocol.Envelope{
		Trader: reveal.Trader, Nonce: nonce, Commitment: reveal.Commitment(g.network),
		ExpiryBatch: g.cutBatch + g.network.Parameters.MaxExpiryBatches,
	}
	envelope.Sign(g.network, protocoltest.DeriveKey("trader", trader))
	chunk := protocol.NewCommitChunk(g.network, g.key, g.header, []protocol.Envelope{envelope})
	g.sendChunk(chunk)
	g.header.Sequence, g.header.Previous = nonce+1, chunk.Digest
	g.Unacknowledged = append(g.Unacknowledged, reveal)
	g.environment.After(g.network.Parameters.BatchInterval(), g.commitOrder)
}

// HandleMessage implements node.Core.
func (g *Gateway) HandleMessage(_ node.ID, message node.Message) {
	notice, err := protocol.DecodeCutNotice(message.Payload)
	if message.Kind != node.KindCutNotice || err != nil || notice.Certificate.Header.Batch <= g.cutBatch {
		return
	}
	g.cutBatch = notice.Certificate.Header.Batch
	var reveals []protocol.Reveal
	for len(g.Unacknowledged) > 0 && g.Unacknowledged[0].Nonce < notice.Cut.Head.NextSequence {
		reveals, g.Unacknowledged = append(reveals, g.Unacknowledged[0]), g.Unacknowledged[1:]
	}
	if len(reveals) > 0 {
		g.sendChunk(protocol.NewRevealChunk(g.network, g.key, protocol.ChunkHeader{Gateway: g.header.Gateway, Batch: g.cutBatch}, reveals))
	}
}

func (g *Gateway) sendChunk(chunk *protocol.Chunk) {
	for index := range g.network.Matchers {
		g.environment.Send(node.Matcher(index), node.Message{Kind: node.KindChunk, Payload: chunk.Encoded})
	}
}
