package matcher

import (
	"fmt"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/protocol"
)

// newStoreVerifier accepts a corrected record on its digests and signatures.
func newStoreVerifier(network *protocol.Network) store.Verifier {
	config := newConsensusConfig(network, NewConsensusSigner(network, nil))
	return store.Verifier{
		IsValidVoteRecord: func(record []byte) bool { return consensus.IsAuthenticRecord(config, record) },
		IsValidChunk: func(reference sequencer.Reference, encoded []byte) bool {
			_, err := verifyStoredChunk(network, reference, encoded)
			return err == nil
		},
	}
}

// verifyStoredChunk decodes a chunk, and checks its reference and its gateway's signature.
func verifyStoredChunk(network *protocol.Network, reference sequencer.Reference, encoded []byte) (*protocol.Chunk, error) {
	chunk, err := protocol.DecodeChunk(network, encoded)
	if err != nil {
		return nil, err
	}
	if actual := sequencer.NewReference(chunk); actual != reference {
		return nil, fmt.Errorf("stored chunk is %+v, expected %+v", actual, reference)
	}
	return chunk, chunk.Verify(network)
}
