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

func startLongVectorCluster(t *testing.T, rules protocol.RulesVersion) *testCluster {
	genesis := escrowtest.NewGenesis(7)
	genesis.Parameters.RulesVersion, genesis.Parameters.TraderQuotaSlots = rules, longVectorChunks*protocol.MaxChunkEnvelopes
	c := startCluster(t, genesis)
	c.gateways[0].fetchSubkeys(1)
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

func TestLongVectorsGoToThreePeersAndTheirDigestsToAll(t *testing.T) {
	t.Parallel()
	const partCount, matcherCount = 2, 7
	flipLastBit := func(packet *nodetest.Packet) bool {
		packet.Payload = slices.Clone(packet.Payload)
		packet.Payload[len(packet.Payload)-1] ^= 1
		return true
	}
	for name, test := range map[string]struct {
		rules protocol.RulesVersion
		// editFaulty gets the shares and digests of matchers 0 and 1.
		editFaulty func(packet *nodetest.Packet) (isDelivered bool)
		// expectedReceivers is that of each vector, or 0 if some vectors are requested.
		expectedReceivers int
		maxDelay          time.Duration
	}{
		"rules 2":                  {protocol.Rules2, nil, 6, 20 * nodetest.MessageDelay},
		"correct":                  {protocol.Rules3, nil, 3, 20 * nodetest.MessageDelay},
		"wrong shares and digests": {protocol.Rules3, flipLastBit, 0, 30 * nodetest.MessageDelay},
		"wrong shares": {protocol.Rules3, func(packet *nodetest.Packet) bool {
			return packet.Kind == peers.KindShareDigest || flipLastBit(packet)
		}, 0, 30 * nodetest.MessageDelay},
		"silent": {protocol.Rules3, func(*nodetest.Packet) bool { return false }, 0, 150 * nodetest.MessageDelay},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startLongVectorCluster(t, test.rules)
			counts := map[node.Kind]int{}
			c.Intercept = func(packet *nodetest.Packet) bool {
				counts[packet.Kind]++
				isVector := packet.Kind == peers.KindShares || packet.Kind == peers.KindShareDigest
				return !isVector || test.editFaulty == nil || !isMatcherIn(packet.From, 0, 1) || test.editFaulty(packet)
			}
			last, delay := c.clearLongVector()
			require.LessOrEqual(t, delay, test.maxDelay)
			require.True(t, c.waitUntilSettled(last))
			require.Equal(t, test.rules >= protocol.Rules3, counts[peers.KindShareDigest] > 0)
			require.Equal(t, test.expectedReceivers == 0, counts[peers.KindVectorRequest] > 0)
			if test.expectedReceivers > 0 {
				require.Equal(t, matcherCount*partCount*test.expectedReceivers, counts[peers.KindShares])
			}
			for index := range c.matchers {
				require.Equal(t, c.readLoggedKeys(0, last.verdict.Batch), c.readLoggedKeys(index, last.verdict.Batch))
			}
		})
	}
}

func TestTwoMatchersThatWithholdTheirSharesDelayOnlyOneBatch(t *testing.T) {
	t.Parallel()
	c := startLongVectorCluster(t, protocol.Rules3)
	c.dropPackets(func(packet *nodetest.Packet) bool {
		return packet.Kind == peers.KindShares && isMatcherIn(packet.From, 0, 1)
	})
	first, _ := c.clearLongVector()
	require.True(t, c.waitUntilSettled(first))
	_, delay := c.clearLongVector()
	require.LessOrEqual(t, delay, 20*nodetest.MessageDelay)
}
