package chunks

import (
	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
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

// ExpectReports must be called twice per view timeout. It raises the peers' limits in proportion to
// the pool, which each of them reports and proposes repeatedly while no marker is finalized.
func (c *Cache) ExpectReports() { c.expectReferences(min(c.pool.Len(), maxReportedChunks)) }

// expectUnseenChunks covers what the peers send because of the chunks from before this process started.
func (c *Cache) expectUnseenChunks() {
	chunkCount := unseenChunksPerGateway * c.network.CountGateways()
	c.expectReferences(chunkCount)
	c.expectChecks(chunkCount, 0)
	c.expectVectors(c.network.Parameters.GatewayBatchEnvelopes)
}

// expectPeerMessages raises the peers' limits by the checks, shares and keys of chunk.
func (c *Cache) expectPeerMessages(chunk *verdict.CheckedChunk) {
	envelopeCount := len(chunk.Envelopes)
	if envelopeCount >= MinSharedEnvelopes {
		c.expectChecks(1, envelopeCount)
	}
	if envelopeCount > 0 && chunk.Envelopes[0].IsEscrowed() {
		c.expectVectors(envelopeCount)
	}
}

func (c *Cache) expectReferences(chunkCount int) {
	reportBytes := chunkCount * expectedReferenceBytes
	c.expectFromPeers(peers.KindReport, 0, reportBytes)
	// A correct leader's block can hold f reports that are as large as their limit.
	c.expectFromPeers(peers.KindConsensus, 0, (c.network.MaxFaulty()+1)*reportBytes)
}

func (c *Cache) expectChecks(chunkCount, envelopeCount int) {
	c.expectFromPeers(peers.KindSignatureCheck, chunkCount, chunkCount*checkPrefixBytes+envelopeCount*checkIndexBytes)
}

func (c *Cache) expectVectors(envelopeCount int) {
	c.expectFromPeers(peers.KindShares, envelopeCount/envelopesPerExpectedPart, expectedVectorCopies*escrow.KeyBytes*envelopeCount)
	c.expectFromPeers(peers.KindEnvelopeKeys, 0, expectedVectorCopies*escrow.KeyBytes*envelopeCount)
}

func (c *Cache) expectFromPeers(kind node.Kind, messageCount, byteCount int) {
	for matcher := range c.network.Matchers {
		if matcher != c.peers.Index() {
			c.environment.PeerLimits().ExpectMessages(node.Matcher(matcher), kind, messageCount, byteCount)
		}
	}
}
