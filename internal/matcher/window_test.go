package matcher

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow/escrowtest"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
)

// firstWindowChunks full chunks fill the first window of a gateway.
const firstWindowChunks = 4

// buildFloodChain returns full chunks of gateway 1, whose envelopes are cheap to reject.
func (c *testCluster) buildFloodChain(chunkCount int) (chain []*protocol.Chunk) {
	invalid := signature.Signature(bytes.Repeat([]byte{0xff}, len(signature.Signature{})))
	header := protocol.ChunkHeader{Gateway: 1, Incarnation: 1 << 40}
	for range chunkCount {
		envelopes := make([]protocol.Envelope, protocol.MaxChunkEnvelopes)
		for index := range envelopes {
			envelopes[index] = protocol.Envelope{Nonce: header.Sequence*protocol.MaxChunkEnvelopes + uint64(index), Signature: invalid}
		}
		chunk := protocol.NewCommitChunk(c.network, c.gateways[1].key, header, envelopes)
		chain, header.Sequence, header.Previous = append(chain, chunk), header.Sequence+1, chunk.Digest
	}
	return chain
}

// isToFlooder selects the notices of chunks that the stub has not sent.
func isToFlooder(packet *nodetest.Packet) bool { return packet.To == node.Gateway(1) }

// waitForFirstInclusion returns the number of chunks in the first cut that has any of gateway 1.
func (c *testCluster) waitForFirstInclusion() int {
	getHead := func() sequencer.Head { return c.matchers[2].orderer.Finalized().GetHead(1) }
	c.waitUntil("a cut includes the flood", func() bool { return getHead().NextSequence > 0 })
	return int(getHead().NextSequence)
}

func TestChunksBeyondTheWindowWaitAndAreNotLost(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	c.dropPackets(isToFlooder)
	chain := c.buildFloodChain(3 * firstWindowChunks)
	for _, chunk := range chain {
		c.gateways[1].sendToMatchers(node.Message{Kind: node.KindChunk, Payload: chunk.Encoded})
	}
	require.Equal(t, firstWindowChunks, c.waitForFirstInclusion())
	require.False(t, c.matchers[2].store.Chunks.Contains(sequencer.NewReference(chain[firstWindowChunks])))
	c.settleBatches(3)
	require.EqualValues(t, len(chain), c.matchers[2].orderer.Finalized().GetHead(1).NextSequence)
	require.Zero(t, c.getCounter(2, "requested_chunks"))
}

// The gateway sends its chunks only to two liars, which list and serve all of them.
func TestTwoLiarsCannotLiftAGatewaysWindow(t *testing.T) {
	t.Parallel()
	c := newTestCluster(t)
	var references []sequencer.Reference
	for _, chunk := range c.buildFloodChain(4 * firstWindowChunks) {
		references = append(references, sequencer.NewReference(chunk))
		for _, liar := range c.matchers[:2] {
			liar.store.Chunks.Put(sequencer.NewReference(chunk), chunk.Encoded)
		}
	}
	c.dropPackets(func(packet *nodetest.Packet) bool {
		c.rewriteReports(packet, func(id sequencer.MarkerID) []sequencer.Reference {
			if id.Phase == sequencer.PhaseCut {
				return references
			}
			return nil
		})
		return isToFlooder(packet)
	})
	require.LessOrEqual(t, c.waitForFirstInclusion(), firstWindowChunks)
	require.LessOrEqual(t, c.getCounter(2, "requested_chunks"), uint64(2*firstWindowChunks))
}

func TestRevealChunksCountAgainstTheWindowOnlyUnderEscrow(t *testing.T) {
	t.Parallel()
	const chunkCount, windowChunks = 8, 5
	for expectedCount, c := range map[int]*testCluster{chunkCount: newTestCluster(t), windowChunks: startCluster(t, escrowtest.NewGenesis(7))} {
		c.settleBatches(3)
		var references []sequencer.Reference
		for nonce := range uint64(chunkCount) {
			reveals := make([]protocol.Reveal, 10)
			for index := range reveals {
				reveals[index] = protocol.Reveal{Nonce: nonce, Body: make([]byte, protocol.MaxBodyBytesPerSlot*protocol.MaxBodyOperations)}
			}
			chunk := protocol.NewRevealChunk(c.network, c.gateways[1].key, protocol.ChunkHeader{Gateway: 1, Batch: c.settledBatch + 3}, reveals)
			references = append(references, sequencer.NewReference(chunk))
			c.gateways[1].sendToMatchers(node.Message{Kind: node.KindChunk, Payload: chunk.Encoded})
		}
		c.RunFor(10 * nodetest.MessageDelay)
		for index, reference := range references {
			require.Equal(t, index < expectedCount, c.matchers[2].store.Chunks.Contains(reference), "chunk %d of %d", index, expectedCount)
		}
	}
}
