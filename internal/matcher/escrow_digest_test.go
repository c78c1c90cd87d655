package matcher

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
)

// longVectorChunks full chunks give a vector of two parts.
const longVectorChunks = 9

// commitFullChunk returns the first order of a chunk of distinct envelopes. The others are cancels.
func (g *stubGateway) commitFullChunk() *testOrder {
	first, reveal := g.sealOrder()
	envelopes := slices.Repeat([]protocol.Envelope{first}, protocol.MaxChunkEnvelopes)
	body := protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationCancelOrder})
	for i := 1; i < len(envelopes); i++ {
		cancel := protocol.Reveal{Trader: first.Trader, Nonce: first.Nonce<<16 + uint64(i), Body: body}
		envelopes[i] = protocol.Envelope{Trader: first.Trader, Nonce: cancel.Nonce, ExpiryBatch: first.ExpiryBatch, Commitment: cancel.Commitment(g.cluster.network)}
		g.subkeys.Seal(&envelopes[i], cancel.Salt, body)
		envelopes[i] = g.signEnvelope(envelopes[i])
	}
	chunk := protocol.NewCommitChunk(g.cluster.network, g.key, g.header, envelopes)
	g.sendToMatchers(node.Message{Kind: node.KindChunk, Payload: chunk.Encoded})
	g.header.Sequence, g.header.Previous, g.copyCount = g.header.Sequence+1, chunk.Digest, len(envelopes)
	g.orders = append(g.orders, &testOrder{envelope: first, reveal: reveal})
	return g.orders[len(g.orders)-1]
}

func startLongVectorCluster(t *testing.T) *testCluster {
	genesis := escrowtest.NewGenesis(7)
	genesis.Parameters.TraderQuotaSlots = longVectorChunks * protocol.MaxChunkEnvelopes
	c := startCluster(t, genesis)
	c.gateways[0].fetchSubkeys(1)
	// A timely batch of two chunks raises the gateway's window above longVectorChunks.
	c.gateways[0].commitFullChunk()
	c.waitUntilSettled(c.gateways[0].commitFullChunk())
	return c
}

// clearLongVector returns an order of a batch with a long vector, and the time from its acknowledgment until every matcher has the result.
func (c *testCluster) clearLongVector() (last *testOrder, delay time.Duration) {
	for range longVectorChunks {
		last = c.gateways[0].commitFullChunk()
	}
	c.waitUntilAcknowledged(last)
	acknowledgedAt := c.Now()
	c.waitUntil("every result", func() bool {
		return !slices.ContainsFunc(c.matchers, func(m *Matcher) bool { return m.Status().Batch < last.verdict.Batch })
	})
	return last, c.Now() - acknowledgedAt
}

func TestLongVectorsGoToFourPeersAndTwoFaultyOnesCauseNoRequest(t *testing.T) {
	t.Parallel()
	const partCount, matcherCount, receiverCount = 2, 7, 4
	flipLastBit := func(packet *nodetest.Packet) bool {
		packet.Payload = slices.Clone(packet.Payload)
		packet.Payload[len(packet.Payload)-1] ^= 1
		return true
	}
	// Each gets the shares and digests of matchers 0 and 1, and reports whether they are delivered.
	for name, editFaulty := range map[string]func(packet *nodetest.Packet) bool{
		"correct":                  func(*nodetest.Packet) bool { return true },
		"wrong shares and digests": flipLastBit,
		"wrong shares":             func(packet *nodetest.Packet) bool { return packet.Kind == peers.KindShareDigest || flipLastBit(packet) },
		"only digests":             func(packet *nodetest.Packet) bool { return packet.Kind == peers.KindShareDigest },
		"silent":                   func(*nodetest.Packet) bool { return false },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLongVectorCluster(t)
			require.True(t, c.waitUntilSettled(c.gateways[0].placeOrder())) // Later vectors are encrypted.
			counts := map[node.Kind]int{}
			c.Intercept = func(packet *nodetest.Packet) bool {
				counts[packet.Kind]++
				isVector := packet.Kind == peers.KindShares || packet.Kind == peers.KindShareDigest
				return !isVector || !isMatcherIn(packet.From, 0, 1) || editFaulty(packet)
			}
			last, delay := c.clearLongVector()
			require.LessOrEqual(t, delay, 20*nodetest.MessageDelay)
			require.True(t, c.waitUntilSettled(last))
			require.Zero(t, counts[peers.KindVectorRequest])
			require.Equal(t, matcherCount*(matcherCount-1), counts[peers.KindShareDigest])
			require.Equal(t, matcherCount*partCount*receiverCount, counts[peers.KindShares])
			for index := range c.matchers {
				require.Equal(t, c.readLoggedKeys(0, last.verdict.Batch), c.readLoggedKeys(index, last.verdict.Batch))
			}
		})
	}
}
