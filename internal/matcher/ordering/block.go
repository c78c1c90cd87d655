package ordering

import (
	"errors"
	"fmt"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/protocol"
)

// Position is a block and the state after its markers.
type Position struct {
	BlockID consensus.BlockID
	State   sequencer.State
}

// Block is the outcome of applying a block's markers to its parent's state.
type Block struct {
	Position
	Payload   []byte
	markers   []sequencer.Marker
	Decisions []sequencer.Decision
	source    *consensus.Block
	// finalization is nil until the block is finalized, and if only that of a descendant is known.
	finalization *consensus.Certificate
	// err is not nil if the block is invalid.
	err error
}

func evaluateBlock(network *protocol.Network, parent sequencer.State, block *consensus.Block) *Block {
	evaluated := &Block{Position: Position{BlockID: block.BlockID}, Payload: block.Payload, source: block}
	var payload []byte
	if parent, payload, evaluated.err = parent.ApplyAmendment(network, block.Payload); evaluated.err != nil {
		return evaluated
	}
	if evaluated.markers, evaluated.err = sequencer.DecodePayload(network, payload); evaluated.err == nil {
		evaluated.State, evaluated.Decisions, evaluated.err = parent.Apply(network, evaluated.markers)
	}
	return evaluated
}

// VerifyBlock applies block to the state after its parent, and verifies every report.
func VerifyBlock(network *protocol.Network, parent sequencer.State, block *consensus.Block) (*Block, error) {
	evaluated := evaluateBlock(network, parent, block)
	if err := errors.Join(evaluated.err, sequencer.NewReportSet(network).VerifyMarkers(evaluated.markers)); err != nil {
		return nil, fmt.Errorf("block %s: %w", block.BlockID, err)
	}
	return evaluated, nil
}

// ReadFinalizedBlocks returns the blocks after base in the records of a vote log. It
// verifies their finalization and every report.
func ReadFinalizedBlocks(network *protocol.Network, base Position, voteRecords [][]byte) ([]*Block, error) {
	finalized, err := consensus.ReadFinalizedBlocks(newConsensusConfig(network, NewConsensusSigner(network, nil)), base.BlockID, voteRecords)
	if err != nil {
		return nil, err
	}
	blocks, state := make([]*Block, len(finalized)), base.State
	for i, block := range finalized {
		if blocks[i], err = VerifyBlock(network, state, block); err != nil {
			return nil, err
		}
		state = blocks[i].State
	}
	return blocks, nil
}

// NewStoreVerifier accepts a corrected record on its digests and signatures.
func NewStoreVerifier(network *protocol.Network) store.Verifier {
	config := newConsensusConfig(network, NewConsensusSigner(network, nil))
	return store.Verifier{
		IsValidVoteRecord: func(record []byte) bool { return consensus.IsAuthenticRecord(config, record) },
		IsValidChunk: func(reference sequencer.Reference, encoded []byte) bool {
			_, err := store.VerifyChunk(network, reference, encoded)
			return err == nil
		},
	}
}
