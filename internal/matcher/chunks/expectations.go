package chunks

import (
	"slices"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// expectedVectorCopies covers the broadcast of a vector and two repeated requests.
	expectedVectorCopies = 3
	// envelopesPerExpectedPart is far below the length of a part, because the count is rounded down for each chunk.
	envelopesPerExpectedPart = 512
	// expectedReferenceBytes covers the reference to a chunk in two reports.
	expectedReferenceBytes = 80
	// maxReportedChunks keeps the expectation of a view timeout near the largest report.
	maxReportedChunks = 2048
	// unseenChunksPerGateway covers the chunks of the batches that are open at a start.
	unseenChunksPerGateway = 512
)

// Expectations raises the limits of the other matchers by what chunks make them send.
type Expectations struct {
	Limits  node.PeerLimits
	Network *protocol.Network
	// Index is that of this matcher.
	Index int
}

// ExpectReports must be called twice per view timeout. It raises the peers' limits in proportion to
// the pool, which each of them reports and proposes repeatedly while no marker is finalized.
func (c *Cache) ExpectReports() {
	c.expectations.expectReferences(min(c.pool.Len(), maxReportedChunks))
}

// ExpectUnseenChunks covers what the peers send because of the chunks from before this process started.
// It must precede the reading of the disk, because a peer that is done with its own sends shares meanwhile.
func (e Expectations) ExpectUnseenChunks() {
	chunkCount := unseenChunksPerGateway * e.Network.CountGateways()
	e.expectReferences(chunkCount)
	e.expectChecks(chunkCount, 0)
	e.expectVectors(e.Network.Parameters.GatewayBatchEnvelopes)
}

// ExpectStoredChunks covers the shares of every batch that may be unsettled, which a restarted peer
// repeats before this matcher has loaded their chunks.
func (e Expectations) ExpectStoredChunks(stored []sequencer.Reference) {
	envelopeCount, parameters := 0, &e.Network.Parameters
	for _, chunk := range stored {
		if chunk.Kind == protocol.ChunkCommit {
			envelopeCount += chunk.Size
		}
	}
	e.expectVectors(min(envelopeCount, int(parameters.MaxUnsettledBatches)*parameters.GatewayBatchEnvelopes))
}

// expectPeerMessages raises the peers' limits by the checks, shares and keys of chunk.
func (e Expectations) expectPeerMessages(chunk *verdict.CheckedChunk) {
	envelopeCount := len(chunk.Envelopes)
	if envelopeCount >= MinSharedEnvelopes {
		e.expectChecks(1, envelopeCount)
	}
	if slices.ContainsFunc(chunk.Envelopes, func(envelope protocol.Envelope) bool { return envelope.IsEscrowed() }) {
		e.expectVectors(envelopeCount)
	}
}

func (e Expectations) expectReferences(chunkCount int) {
	reportBytes := chunkCount * expectedReferenceBytes
	e.expectFromPeers(peers.KindReport, 0, reportBytes)
	// A correct leader's block can hold f reports that are as large as their limit.
	e.expectFromPeers(peers.KindConsensus, 0, (e.Network.MaxFaulty()+1)*reportBytes)
}

func (e Expectations) expectChecks(chunkCount, envelopeCount int) {
	e.expectFromPeers(peers.KindSignatureCheck, chunkCount, chunkCount*checkPrefixBytes+envelopeCount*checkIndexBytes)
}

func (e Expectations) expectVectors(envelopeCount int) {
	e.expectFromPeers(peers.KindShares, envelopeCount/envelopesPerExpectedPart, expectedVectorCopies*escrow.KeyBytes*envelopeCount)
	e.expectFromPeers(peers.KindEnvelopeKeys, 0, expectedVectorCopies*escrow.KeyBytes*envelopeCount)
}

func (e Expectations) expectFromPeers(kind node.Kind, messageCount, byteCount int) {
	for matcher := range e.Network.Matchers {
		if matcher != e.Index {
			e.Limits.ExpectMessages(node.Matcher(matcher), kind, messageCount, byteCount)
		}
	}
}
