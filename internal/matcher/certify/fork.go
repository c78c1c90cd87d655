package certify

import (
	"errors"
	"fmt"
	"maps"

	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// ForkDetector finds two commit chunks at one position of a gateway's chain.
//
// A leader can choose between them only if a correct matcher lists each. That matcher must also
// obtain the chunk that the cut selects, so at least one correct matcher stores both.
type ForkDetector struct {
	chunks   *store.Chunks
	evidence *EvidenceLog
	// digests holds the first stored chunk at each position.
	digests map[protocol.ChunkHeader]protocol.Hash
}

// NewForkDetector returns a detector that knows the stored chunks.
func NewForkDetector(chunks *store.Chunks, evidence *EvidenceLog) *ForkDetector {
	d := &ForkDetector{chunks: chunks, evidence: evidence, digests: map[protocol.ChunkHeader]protocol.Hash{}}
	for _, chunk := range chunks.List() {
		if chunk.Kind == protocol.ChunkCommit {
			d.digests[getChainPosition(chunk.ChunkHeader)] = chunk.Digest
		}
	}
	return d
}

func getChainPosition(header protocol.ChunkHeader) protocol.ChunkHeader {
	header.Previous = protocol.Hash{}
	return header
}

// HandleChunk takes each stored chunk whose signature is valid.
func (d *ForkDetector) HandleChunk(chunk *protocol.Chunk) {
	if chunk.Kind != protocol.ChunkCommit {
		return
	}
	position, gateway := getChainPosition(chunk.ChunkHeader), node.Gateway(int(chunk.Gateway))
	first, exists := d.digests[position]
	if !exists {
		d.digests[position] = chunk.Digest
		return
	}
	if first == chunk.Digest || !d.evidence.hasCapacity(gateway) {
		return
	}
	var proof []byte
	d.chunks.Read(first, func(encoded []byte) { proof = encodeFork(encoded, chunk.Encoded) }, func() {
		if proof != nil {
			d.evidence.addProof(gateway, proof)
		}
	})
}

// Prune forgets the positions that are obsolete at base, whose chunks the store discards.
func (d *ForkDetector) Prune(base sequencer.State) {
	maps.DeleteFunc(d.digests, func(position protocol.ChunkHeader, _ protocol.Hash) bool { return base.IsObsolete(&position) })
}

func encodeFork(firstChunk, secondChunk []byte) []byte {
	return codec.AppendBytes(codec.AppendBytes([]byte{proofOfFork}, firstChunk), secondChunk)
}

func verifyFork(network *protocol.Network, proof []byte) (Evidence, error) {
	decoder := codec.NewDecoder(proof[1:])
	first, firstErr := protocol.DecodeChunk(network, decoder.Bytes(protocol.MaxChunkBytes))
	second, secondErr := protocol.DecodeChunk(network, decoder.Bytes(protocol.MaxChunkBytes))
	if err := errors.Join(decoder.Finish(), firstErr, secondErr); err != nil {
		return Evidence{}, fmt.Errorf("decode evidence: %w", err)
	}
	if first.Kind != protocol.ChunkCommit || getChainPosition(first.ChunkHeader) != getChainPosition(second.ChunkHeader) || first.Digest == second.Digest {
		return Evidence{}, fmt.Errorf("chunks %s and %s are not different commit chunks at one chain position", first.Digest, second.Digest)
	}
	description := fmt.Sprintf("signed two commit chunks at sequence %d of incarnation %d", first.Sequence, first.Incarnation)
	return newEvidence(node.Gateway(int(first.Gateway)), description, proof), errors.Join(first.Verify(network), second.Verify(network))
}
