package archive

import (
	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/platform/objectstore"
)

// A result does not cover the live amendments in its blocks. The finalization of a segment's last block does.

func formatFinalizationName(segment Range) string {
	return formatName(inputDirectory, segment.FirstBatch) + finalizationSuffix
}

// collectFinalizations takes each finalized block, with the segments that it completes.
func (a *Archiver) collectFinalizations(block *ordering.Block, completed []blockSegment) {
	if len(a.unproven) > 0 {
		if blocks := a.unproven[0].blocks; blocks[len(blocks)-1].BlockID.Height+1 != block.BlockID.Height {
			a.unproven = nil
		}
	}
	for _, segment := range completed {
		a.unproven = append(a.unproven, blockSegment{Range: segment.Range})
	}
	for index := range a.unproven {
		a.unproven[index].blocks = append(a.unproven[index].blocks, block)
	}
	if !block.HasFinalization() {
		return
	}
	for _, segment := range a.unproven {
		a.addUpload(&upload{pinnedBatch: segment.FirstBatch, object: &objectstore.Object{
			Name:  formatFinalizationName(segment.Range),
			Build: func() ([]byte, error) { return ordering.EncodeFinalizationProof(segment.blocks), nil },
			Verify: func(proof []byte) error {
				return ordering.VerifyFinalizationProof(a.config.Network, segment.blocks[0], proof)
			},
		}})
	}
	a.unproven = nil
}

// VerifyFinalization returns an error unless a store proves that lastBlock, the last block of segment, is finalized.
func (r Reader) VerifyFinalization(segment Range, lastBlock *ordering.Block) error {
	_, err := objectstore.ReadValid(r.Stores, formatFinalizationName(segment), func(proof []byte) (struct{}, error) {
		return struct{}{}, ordering.VerifyFinalizationProof(r.Network, lastBlock, proof)
	})
	return err
}

// CheckFinalization is VerifyFinalization for the last block of the stored segment, of which it reads only the blocks.
func (r Reader) CheckFinalization(segment Range) error {
	name := formatName(inputDirectory, segment.FirstBatch)
	lastBlockID, err := objectstore.ReadFirst(r.Stores, name, objectstore.RangeHedgeDelay, func(store int) (consensus.BlockID, error) {
		frame, err := objectstore.ReadFirstFrame(r.Stores.Stores[store], name)
		if err != nil {
			return consensus.BlockID{}, err
		}
		return readLastBlockID(frame)
	})
	if err != nil {
		return err
	}
	return r.VerifyFinalization(segment, &ordering.Block{Position: ordering.Position{BlockID: lastBlockID}})
}
