package archive

import (
	"math"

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
		a.addUpload(&upload{pinnedBatch: math.MaxUint64, object: &objectstore.Object{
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
