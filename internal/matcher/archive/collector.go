package archive

import (
	"slices"

	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/protocol"
)

// blockSegment is the blocks of one segment.
type blockSegment struct {
	Range
	blocks []*ordering.Block
}

// collector divides the finalized blocks into segments.
type collector struct {
	network *protocol.Network
	// height is that of the last block.
	height uint64
	// open is the incomplete segment. It is zero from a skipped block until the next segment starts.
	open     blockSegment
	complete []blockSegment
}

// newCollector starts after the position of a snapshot or of the genesis.
func newCollector(network *protocol.Network, base ordering.Position) *collector {
	return &collector{network: network, height: base.BlockID.Height, open: blockSegment{Range: FindSegment(network, base.State.CutBatch+1)}}
}

func (c *collector) addBlock(block *ordering.Block) {
	if block.BlockID.Height != c.height+1 {
		c.open = blockSegment{}
	}
	if c.height = block.BlockID.Height; c.open.FirstBatch == 0 {
		cut := block.State.CutBatch
		if next := FindSegment(c.network, cut+1); next.FirstBatch == cut+1 && hasCut(block, cut) {
			c.open.Range = next
		}
		return
	}
	for c.open.blocks = append(c.open.blocks, block); block.State.ClosedBatch >= c.open.LastBatch; {
		cutIndex := slices.IndexFunc(c.open.blocks, func(block *ordering.Block) bool { return hasCut(block, c.open.LastBatch) })
		c.complete = append(c.complete, c.open)
		c.open = blockSegment{FindSegment(c.network, c.open.LastBatch+1), slices.Clone(c.open.blocks[cutIndex+1:])}
	}
}

func hasCut(block *ordering.Block, batch uint64) bool {
	return slices.ContainsFunc(block.Decisions, func(decision sequencer.Decision) bool { return decision.MarkerID == sequencer.CutOf(batch) })
}

// skipTo discards the segments that a downloaded snapshot covers, whose inputs the matcher never had.
func (c *collector) skipTo(base ordering.Position) {
	if base.BlockID.Height > c.height {
		*c = *newCollector(c.network, base)
	}
	c.complete = slices.DeleteFunc(c.complete, func(segment blockSegment) bool { return segment.LastBatch <= base.State.CutBatch })
}
