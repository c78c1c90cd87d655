package matcher

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/daemon/limits/limitstest"
	"kiwara.example/kiwara/internal/matcher/chunks"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// limitedEnvironment passes a matcher's expectations and requests to the real limits.
type limitedEnvironment struct {
	*nodetest.Environment
	receiver limitstest.Receiver
}

func (e limitedEnvironment) PeerLimits() node.PeerLimits { return e }

func (e limitedEnvironment) ExpectMessages(from node.ID, kind node.Kind, messageCount, byteCount int) {
	e.receiver.ExpectMessages(from, kind, messageCount, byteCount)
}

func (e limitedEnvironment) Send(to node.ID, message node.Message) {
	e.receiver.RecordSent(to, message)
	e.Environment.Send(to, message)
}

// limitedMatcher counts, by kind, the other matchers' messages that the limits would delay or discard.
type limitedMatcher struct {
	*Matcher
	receiver      limitstest.Receiver
	limitedCounts map[node.Kind]int
	receivedBytes map[node.Kind]int
}

func (m *limitedMatcher) HandleMessage(from node.ID, message node.Message) {
	if from.Role == node.RoleMatcher {
		m.receivedBytes[message.Kind] += len(message.Payload)
		if !m.receiver.IsReadAtOnce(from, message) {
			m.limitedCounts[message.Kind]++
		}
	}
	m.Matcher.HandleMessage(from, message)
}

// restartWithLimits restarts a matcher, and runs the cluster until the expectations of a start have expired.
func (c *testCluster) restartWithLimits(index int) *limitedMatcher {
	limited := &limitedMatcher{limitedCounts: map[node.Kind]int{}, receivedBytes: map[node.Kind]int{}}
	c.stopMatchers(index)
	c.StartNode(node.Matcher(index), func(environment *nodetest.Environment) node.Core {
		config := c.matchers[index].config
		config.FS = c.disks[index].Crash(nil).Root()
		limited.receiver = limitstest.NewReceiver(environment, node.RoleMatcher, c.network)
		limited.Matcher = New(config, limitedEnvironment{environment, limited.receiver})
		c.matchers[index] = limited.Matcher
		return limited
	})
	c.settleBatches(2)
	limited.expireExpectations(c)
	clear(limited.receivedBytes)
	return limited
}

// expireExpectations lets the time pass after which the limits forget the shares that they expect.
func (m *limitedMatcher) expireExpectations(c *testCluster) {
	const expectationPeriod = 5 * time.Second
	for range 2 {
		c.RunFor(expectationPeriod)
		for matcher := range c.matchers {
			m.receiver.ExpectMessages(node.Matcher(matcher), peers.KindShares, 0, 0)
		}
	}
}

// useUpShareBurst leaves each peer no allowance for shares but what the matcher expects.
func (m *limitedMatcher) useUpShareBurst(c *testCluster) {
	for matcher := range c.matchers {
		m.receiver.IsReadAtOnce(node.Matcher(matcher), node.Message{Kind: peers.KindShares, Payload: make([]byte, 160<<10)})
	}
}

// commitLargeChunk sends a chunk of distinct escrowed envelopes that follow first.
func (g *stubGateway) commitLargeChunk(first protocol.Envelope, envelopeCount int) {
	envelopes := []protocol.Envelope{first}
	for range envelopeCount {
		envelope, _ := g.sealOrder()
		envelopes, g.orders = append(envelopes, envelope), append(g.orders, &testOrder{isWithheld: true})
	}
	chunk := protocol.NewCommitChunk(g.cluster.network, g.key, g.header, envelopes)
	g.sendToMatchers(node.Message{Kind: node.KindChunk, Payload: chunk.Encoded})
	g.header.Sequence, g.header.Previous = g.header.Sequence+1, chunk.Digest
}

func TestChunkThatStartsWithAnUnescrowedEnvelopeRaisesTheLimitOfShares(t *testing.T) {
	t.Parallel()
	c := newEscrowCluster(t, 7)
	c.dropPackets(func(packet *nodetest.Packet) bool { return packet.Kind == peers.KindReport })
	gateway, expectedBytes := c.gateways[0], c.GetEnvironment(node.Matcher(0)).ExpectedBytes
	initialBytes := expectedBytes[peers.KindShares]
	unescrowed := gateway.signEnvelope(protocol.Envelope{Trader: 1, ExpiryBatch: c.settledBatch + 40})
	gateway.commitLargeChunk(unescrowed, chunks.MinSharedEnvelopes)
	c.RunFor(10 * nodetest.MessageDelay)
	require.Greater(t, expectedBytes[peers.KindShares], initialBytes)
}

func TestSharesOfChunksFromBeforeAnOutageAreReadAtOnce(t *testing.T) {
	t.Parallel()
	const envelopeCount = 1000
	c := newLargeQuotaEscrowCluster(t)
	limited := c.restartWithLimits(0)
	c.dropPackets(func(packet *nodetest.Packet) bool { return packet.Kind == peers.KindConsensus })
	first, _ := c.gateways[0].sealOrder()
	c.gateways[0].commitLargeChunk(first, envelopeCount)
	limited.expireExpectations(c)

	// The burst is used up when the shares are sent, which a larger batch would do by itself.
	useUpBurst := sync.OnceFunc(func() { limited.useUpShareBurst(c) })
	c.dropPackets(func(packet *nodetest.Packet) bool {
		if packet.Kind == peers.KindShares {
			useUpBurst()
		}
		return false
	})
	c.settleBatches(3)
	require.Greater(t, limited.receivedBytes[peers.KindShares], envelopeCount*escrow.KeyBytes)
	require.Empty(t, limited.limitedCounts)
}

func newLargeQuotaEscrowCluster(t *testing.T) *testCluster {
	c := startCluster(t, escrowtest.NewGenesis(7))
	c.gateways[0].fetchSubkeys(1)
	return c
}

// A close selects what any one report lists, so a lying leader can propose a false size for a real chunk.
func TestFalseSizeInAProposalMakesNoResponseUnexpected(t *testing.T) {
	t.Parallel()
	for name, isStored := range map[string]bool{"stored": true, "only at the peers": false} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			limited := c.restartWithLimits(0)
			// The chunk is for a batch that the network does not reach, so it stays in the pools.
			c.dropPackets(func(packet *nodetest.Packet) bool {
				return packet.Kind == peers.KindReport || !isStored && packet.From.Role == node.RoleGateway && isMatcherIn(packet.To, 0)
			})
			gateway := c.gateways[0]
			_, reveal := gateway.sealOrder()
			chunk := protocol.NewRevealChunk(c.network, gateway.key, protocol.ChunkHeader{Batch: c.settledBatch + 3}, []protocol.Reveal{reveal})
			gateway.sendToMatchers(node.Message{Kind: node.KindChunk, Payload: chunk.Encoded})
			c.RunFor(10 * nodetest.MessageDelay)

			forged := sequencer.NewReference(chunk)
			forged.Size = 0
			matcher := limited.Matcher
			matcher.fetcher = chunks.NewFetcher(matcher.environment, c.network, matcher.peers, matcher.store.Chunks, matcher.windows, func() chunks.Demand {
				return chunks.Demand{Proposed: []sequencer.Reference{forged}}
			})
			matcher.fetcher.ScheduleScan()
			c.RunFor(5 * time.Second)
			require.Empty(t, limited.limitedCounts)
			require.LessOrEqual(t, limited.receivedBytes[node.KindChunk], len(chunk.Encoded), "the chunk was fetched repeatedly")
			require.Equal(t, isStored, limited.receivedBytes[node.KindChunk] == 0)
		})
	}
}

func TestRepeatedReportsOfALongBacklogAreReadAtOnce(t *testing.T) {
	t.Parallel()
	const backlogBatches = 60
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.MaxUnsettledBatches, genesis.Parameters.MaxExpiryBatches = 100, 1000
	c := startClusterWithOwnParameters(t, genesis)
	limited := c.restartWithLimits(0)
	clear(limited.limitedCounts)
	blockedBatch, isBlocked := c.settledBatch+3, true
	c.dropPackets(func(packet *nodetest.Packet) bool {
		report, err := sequencer.DecodeReport(c.network, packet.Payload)
		return isBlocked && packet.Kind == peers.KindReport && err == nil && report.MarkerID == sequencer.CloseOf(blockedBatch)
	})
	c.RunFor(backlogBatches * genesis.Parameters.BatchInterval())
	require.Equal(t, blockedBatch-1, c.settledBatch)
	require.Zero(t, limited.limitedCounts[peers.KindReport])

	isBlocked = false
	c.settleBatches(backlogBatches)
}
