package matcher

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/opening/reveal"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestFullyRevealedBatchClosesEarly(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	order := c.gateways[0].placeOrder()
	c.waitUntilAcknowledged(order)
	acknowledgedAt := c.Now()
	require.True(t, c.waitUntilSettled(order))
	require.Less(t, c.Now()-acknowledgedAt, c.network.Parameters.RevealWindow()/2)
	require.Zero(t, c.getCounter(0, "requested_chunks"))
}

func TestRevealWindowSeparatesTimelyFromLateReveals(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	window := c.network.Parameters.RevealWindow()
	c.RunFor(reveal.GraceWindows * window)
	timely, late := c.gateways[0].placeOrder(), c.gateways[0].placeOrder()
	timely.isWithheld, late.isWithheld = true, true
	c.waitUntilAcknowledged(late)
	c.RunFor(window - 5*time.Millisecond)
	c.gateways[0].revealOrder(timely)
	c.RunFor(5 * time.Millisecond)
	c.gateways[0].revealOrder(late)
	require.True(t, c.waitUntilSettled(timely))
	require.False(t, c.waitUntilSettled(late))
}

func TestBatchIntervalHoldsBetweenDistantSites(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.Intercept = func(packet *nodetest.Packet) bool {
		if from, to := packet.From.Index%3, packet.To.Index%3; from != to {
			packet.Delay = time.Duration(4+12*(from+to)) * time.Millisecond
		}
		return true
	}
	c.settleBatches(5)
	require.InEpsilon(t, 20*c.network.Parameters.BatchInterval(), c.settleBatches(20), 0.03)
}

func TestCutsStopAtTheBacklogLimitAndResumeWithoutABurst(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.dropPackets(func(packet *nodetest.Packet) bool { return packet.From.Role == node.RoleLedger })
	c.RunFor(3 * time.Second)
	stalled := c.matchers[0].collectDetails()
	require.Equal(t, stalled.Watermark+c.network.Parameters.MaxUnsettledBatches, stalled.CutBatch)
	c.Intercept = nil
	require.Greater(t, c.settleBatches(4), 3*c.network.Parameters.BatchInterval())
}

// rewriteReports lets matchers 0 and 1 list the chunks that listChunks returns.
func (c *testCluster) rewriteReports(packet *nodetest.Packet, listChunks func(id sequencer.MarkerID) []sequencer.Reference) {
	if signer := packet.From.Index; packet.Kind == peers.KindReport && isMatcherIn(packet.From, 0, 1) {
		report, err := sequencer.DecodeReport(c.network, packet.Payload)
		require.NoError(c.t, err)
		key := protocoltest.DeriveKey("matcher", signer)
		packet.Payload = sequencer.NewReport(c.network, key, signer, report.MarkerID, 0, listChunks(report.MarkerID)).Encoded
	}
}

func TestBrokenLinkAndTwoLyingReportersDoNotCensor(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.dropPackets(func(packet *nodetest.Packet) bool {
		c.rewriteReports(packet, func(id sequencer.MarkerID) []sequencer.Reference {
			if id.Phase == sequencer.PhaseCut {
				return nil
			}
			return []sequencer.Reference{{ChunkHeader: protocol.ChunkHeader{Kind: protocol.ChunkReveal}, Digest: protocol.Hash{1}}}
		})
		isLiarVote := packet.Kind == peers.KindConsensus && isMatcherIn(packet.From, 0, 1)
		return isLiarVote || (packet.From == node.Gateway(0) && packet.To == node.Matcher(2))
	})
	for range 3 {
		lastBatch, order := c.matchers[3].orderer.ProposedCut(), c.gateways[0].placeOrder()
		require.True(t, c.waitUntilSettled(order))
		require.LessOrEqual(t, order.verdict.Batch, lastBatch+2)
	}
}

// Each request lets its target send the chunk's bytes, outside every rate.
func TestReplacingReportsBeforeTheTimeoutRenewsNoFetchBudget(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	const reportCount, reportInterval = 80, 25 * time.Millisecond
	sendReport := func(id sequencer.MarkerID, chunks []sequencer.Reference) {
		c.matchers[0].peers.Send(2, peers.KindReport, sequencer.NewReport(c.network, c.matchers[0].config.Key, 0, id, 0, chunks).Encoded)
	}
	for reportIndex := range reportCount {
		id, invented := sequencer.CloseOf(c.matchers[2].orderer.Finalized().CutBatch+3), make([]sequencer.Reference, 16)
		for i := range invented {
			invented[i] = sequencer.Reference{ChunkHeader: protocol.ChunkHeader{Kind: protocol.ChunkReveal}, Size: protocol.MaxChunkBytes, Digest: protocol.Hash{byte(reportIndex), byte(i)}}
		}
		sendReport(sequencer.CloseOf(id.Batch-1), nil)
		sendReport(id, invented)
		c.RunFor(reportInterval)
	}
	// The first attempt takes the whole budget, and each later timeout allows one chunk.
	const budgetChunks = 8
	requestedCount, timeoutCount := c.getCounter(2, "requested_chunks"), reportCount*reportInterval/c.network.Parameters.ViewTimeout()
	require.Greater(t, requestedCount, uint64(budgetChunks))
	require.LessOrEqual(t, requestedCount, uint64(budgetChunks+timeoutCount))
}

func TestRestartedMatcherLetsPeersFetchItsFinalizedChunks(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.requireTrading()
	storedBytes := c.getCounter(0, "recorded_chunk_bytes")
	require.Positive(t, storedBytes)
	c.restartMatchers(0)
	require.GreaterOrEqual(t, c.getCounter(0, "recorded_chunk_bytes"), storedBytes)
}

func TestTwoMatchersCannotCutOrCloseEarly(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	order := c.gateways[0].placeOrder()
	order.isWithheld = true
	c.waitUntilAcknowledged(order)
	for signer := range 2 {
		for _, id := range []sequencer.MarkerID{sequencer.CloseOf(order.verdict.Batch), sequencer.CutOf(order.verdict.Batch + 1)} {
			report := sequencer.NewReport(c.network, c.matchers[signer].config.Key, signer, id, 0, nil)
			c.matchers[signer].peers.Broadcast(peers.KindReport, report.Encoded)
		}
	}
	before := c.matchers[2].orderer.Finalized()
	c.RunFor(c.network.Parameters.RevealWindow() - 5*time.Millisecond)
	require.Equal(t, before, c.matchers[2].orderer.Finalized())
}

func TestChunkThatReachedOneMatcherIsIncluded(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.dropPackets(func(packet *nodetest.Packet) bool { return packet.To != node.Matcher(6) })
	order := c.gateways[0].placeOrder()
	c.Intercept = nil
	require.True(t, c.waitUntilSettled(order))
}

func TestSettlementContinuesUnderMessageLossAndReordering(t *testing.T) {
	t.Parallel()
	c, random := newTestCluster(t), rand.New(rand.NewPCG(1, 1))
	c.dropPackets(func(packet *nodetest.Packet) bool {
		packet.Delay = time.Duration(random.IntN(20)) * time.Millisecond
		return packet.To.Role == node.RoleMatcher && random.IntN(5) == 0
	})
	for range 4 {
		order := c.gateways[0].placeOrder()
		c.waitUntilSettled(order)
		require.Equal(t, protocol.VerdictAdmitted, order.verdict.Code)
	}
}

func TestOutvotedMatcherStopsAndItsPeersKeepEvidence(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	divergent := *c.genesis
	divergent.Allocations = nil
	c.startMatcher(6, memoryfs.New(), func(config *Config) { config.Genesis = &divergent })
	var failure error
	c.GetEnvironment(node.Matcher(6)).OnFail = func(err error) { failure = err }
	c.requireTrading()
	c.settleBatches(1)
	require.ErrorContains(t, failure, "diverged at the result of batch")
	opened, err := replay.OpenDirectory(c.genesis, c.network, c.disks[6].Root())
	require.NoError(t, err)
	require.NotEqual(t, c.results[opened.DivergedResult.Batch()], opened.DivergedResult.Certificate.Header)

	c.restartMatchers(0)
	evidence := c.matchers[0].collectDetails().Evidence
	require.NotEmpty(t, evidence)
	require.Equal(t, node.Matcher(6), evidence[0].Node)
	require.Contains(t, evidence[0].Description, "differs from the certified one")
}

func TestInvalidMessagesAreCountedAndIgnored(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	wrongKey, header := protocoltest.DeriveKey("matcher", 2), protocol.CutHeader{Batch: 3}
	messages := []node.Message{
		{Kind: node.KindChunk, Payload: protocol.NewCommitChunk(c.network, wrongKey, protocol.ChunkHeader{Incarnation: 9}, nil).Encoded},
		{Kind: peers.KindReport, Payload: sequencer.NewReport(c.network, wrongKey, 1, sequencer.CutOf(3), 0, nil).Encoded},
		{Kind: peers.KindAttestation, Payload: certify.NewAttestation(c.network, wrongKey, 1, certify.SubjectCut, header.Append(nil)).Append(nil)},
		{Kind: peers.KindAttestation, Payload: certify.NewAttestation(c.network, wrongKey, 2, certify.SubjectCut, header.Append(nil)).Append(nil)},
	}
	for kind := peers.KindConsensus; kind <= peers.KindSignatureCheck+1; kind++ {
		messages = append(messages, node.Message{Kind: kind, Payload: []byte{1}})
	}
	for _, message := range messages {
		c.SendMessage(node.Matcher(1), node.Matcher(0), message)
	}
	c.requireInService(0)
	require.EqualValues(t, len(messages), c.getCounter(0, "invalid_messages"))
}
