package ordering

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// A finalization proof shows that a block and its ancestors are finalized. It lists records of the vote log: that block,
// its descendants up to one that has a finalization, and that finalization.
const finalizationProofVersion = 1

// HasFinalization reports whether b can end a finalization proof.
func (b *Block) HasFinalization() bool { return b.finalization != nil }

// EncodeFinalizationProof returns the proof for the first of the consecutive blocks, whose last must have a finalization.
func EncodeFinalizationProof(blocks []*Block) []byte {
	var records [][]byte
	for _, block := range blocks {
		records = append(records, consensus.EncodeMessage(block.source))
	}
	records = append(records, consensus.EncodeMessage(blocks[len(blocks)-1].finalization))
	return codec.AppendList([]byte{finalizationProofVersion}, records, func(record *[]byte, buffer []byte) []byte { return codec.AppendBytes(buffer, *record) })
}

// VerifyFinalizationProof returns an error unless proof shows that block is finalized.
func VerifyFinalizationProof(network *protocol.Network, block *Block, proof []byte) error {
	finalized, err := ReadFinalizedBlockID(network, proof)
	if err == nil && finalized != block.BlockID {
		return fmt.Errorf("the finalization does not cover block %s", block.BlockID)
	}
	return err
}

// ReadFinalizedBlockID verifies proof, and returns the block for which it was encoded.
func ReadFinalizedBlockID(network *protocol.Network, proof []byte) (consensus.BlockID, error) {
	decoder := codec.NewDecoder(proof)
	decoder.Version(finalizationProofVersion)
	records := codec.ReadList(decoder, func(decoder *codec.Decoder) []byte { return decoder.Bytes(math.MaxInt) })
	if err := decoder.Finish(); err != nil || len(records) == 0 {
		return consensus.BlockID{}, cmp.Or(err, errors.New("the finalization proof has no record"))
	}
	message, err := consensus.DecodeMessage(network.ID, records[0])
	first, isBlock := message.(*consensus.Block)
	if !isBlock {
		return consensus.BlockID{}, cmp.Or(err, errors.New("the first record of the finalization proof is no block"))
	}
	summary, err := consensus.SummarizeLog(newConsensusConfig(network, NewConsensusSigner(network, nil)), first.Parent(), records)
	if err != nil || len(summary.Finalized) == 0 {
		return consensus.BlockID{}, cmp.Or(err, fmt.Errorf("the finalization does not cover block %s", first.BlockID))
	}
	return summary.Finalized[0].BlockID, nil
}
