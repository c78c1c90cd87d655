package store

import (
	"fmt"

	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/protocol"
)

// VerifyChunk decodes a chunk, and checks its reference and its gateway's signature.
func VerifyChunk(network *protocol.Network, reference sequencer.Reference, encoded []byte) (*protocol.Chunk, error) {
	chunk, err := protocol.DecodeChunk(network, encoded)
	if err != nil {
		return nil, err
	}
	if actual := sequencer.NewReference(chunk); actual != reference {
		return nil, fmt.Errorf("stored chunk is %+v, expected %+v", actual, reference)
	}
	return chunk, chunk.Verify(network)
}
