package byzantine

import (
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// ChunkFlood is the behavior of a gateway that ignores flow control. It sends valid chunks of envelopes with invalid
// signatures, and none of its clients' envelopes.
const ChunkFlood = "chunk-flood"

// ChunkFlooder sends the matchers a new chain of commit chunks in each batch interval.
type ChunkFlooder struct {
	Environment node.Environment
	Network     *protocol.Network
	Gateway     int
	Key         *signature.PrivateKey
	// ChunkCount is the length of each chain, and ChunkEnvelopes that of each chunk.
	ChunkCount, ChunkEnvelopes int
	// Signature is that of every envelope. It decides how long a matcher takes to reject one.
	Signature signature.Signature

	incarnation, nonce uint64
	cancelTimer        func()
}

// Start begins with an incarnation above that of any correct process, and of any flood that started before batch.
func (f *ChunkFlooder) Start(batch uint64) {
	const firstStartCount, suffixBits = 1 << 30, 32
	f.incarnation = (firstStartCount + batch) << suffixBits
	f.sendChain()
}

// Stop ends the flood.
func (f *ChunkFlooder) Stop() { f.cancelTimer() }

func (f *ChunkFlooder) sendChain() {
	f.incarnation++
	header := protocol.ChunkHeader{Gateway: uint16(f.Gateway), Incarnation: f.incarnation}
	for range f.ChunkCount {
		envelopes := make([]protocol.Envelope, f.ChunkEnvelopes)
		for index := range envelopes {
			f.nonce++
			envelopes[index] = protocol.Envelope{Key: f.Key.PublicKey(), Nonce: f.nonce, Signature: f.Signature}
		}
		chunk := protocol.NewCommitChunk(f.Network, f.Key, header, envelopes)
		header.Sequence, header.Previous = header.Sequence+1, chunk.Digest
		for matcher := range f.Network.Matchers {
			f.Environment.Send(node.Matcher(matcher), node.Message{Kind: node.KindChunk, Payload: chunk.Encoded})
		}
	}
	f.Environment.Metrics().AddCounter("fault_flood_messages", uint64(f.ChunkCount))
	f.cancelTimer = f.Environment.After(f.Network.Parameters.BatchInterval(), f.sendChain)
}
