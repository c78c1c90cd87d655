package ordering

import (
	"errors"
	"fmt"
	"math"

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

// VoteLog is what the vote log of a stopped matcher shows.
type VoteLog struct {
	// Finalized holds the finalized blocks, oldest first.
	Finalized []*Block
	// VotedBatch is the last batch that is closed by a block which the matcher has finalized or voted to finalize.
	// It is math.MaxUint64 if the log lacks such a block.
	VotedBatch uint64
	// IsTrusted is consensus.LogSummary.IsTrusted.
	IsTrusted bool
}

// ReadVoteLog reads the records that follow base. It verifies the finalization and every report of VoteLog.Finalized.
func ReadVoteLog(network *protocol.Network, base Position, copies []consensus.LogCopy) (VoteLog, error) {
	summary, err := consensus.SummarizeLog(newConsensusConfig(network, NewConsensusSigner(network, nil)), base.BlockID, copies...)
	if err != nil {
		return VoteLog{}, err
	}
	blocks, state := make([]*Block, len(summary.Finalized)), base.State
	for i, block := range summary.Finalized {
		if blocks[i], err = VerifyBlock(network, state, block); err != nil {
			return VoteLog{}, err
		}
		state = blocks[i].State
	}
	log := VoteLog{Finalized: blocks, VotedBatch: state.ClosedBatch, IsTrusted: summary.IsTrusted}
	for _, chain := range summary.Voted {
		log.VotedBatch = max(log.VotedBatch, computeClosedBatch(network.Clone(), state, chain))
	}
	return log, nil
}

// computeClosedBatch applies chain to state, and may make network adopt its amendments. It returns math.MaxUint64 if chain is nil or invalid.
func computeClosedBatch(network *protocol.Network, state sequencer.State, chain []*consensus.Block) uint64 {
	if chain == nil {
		return math.MaxUint64
	}
	for _, block := range chain {
		evaluated := evaluateBlock(network, state, block)
		if evaluated.err != nil {
			return math.MaxUint64
		}
		state = evaluated.State
	}
	return state.ClosedBatch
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
