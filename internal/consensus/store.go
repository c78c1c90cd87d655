package consensus

import (
	"maps"
	"slices"
)

// blockStore holds a voter's blocks in memory.
type blockStore struct {
	// tip is the last block passed to the application.
	tip BlockID
	// applied holds the unpruned blocks of consecutive heights that end with tip.
	applied []*Block
	// pending holds the blocks of views above tip, by digest.
	pending map[[32]byte]*storedBlock
}

type storedBlock struct {
	*Block
	// logged is true once the block has been emitted as a record.
	logged bool
}

// chainState says how a block relates to the tip.
type chainState uint8

const (
	chainComplete chainState = iota
	chainIncomplete
	chainConflicts
)

func (s *blockStore) add(block *Block) *storedBlock {
	stored := s.pending[block.Digest]
	if stored == nil {
		stored = &storedBlock{Block: block}
		s.pending[block.Digest] = stored
	}
	return stored
}

// prunedHeight returns the highest applied height that is no longer held.
func (s *blockStore) prunedHeight() uint64 { return s.tip.Height - uint64(len(s.applied)) }

// find returns the block with the given ID, or nil.
func (s *blockStore) find(id BlockID) *Block {
	if id.Height > s.prunedHeight() && id.Height <= s.tip.Height {
		if block := s.applied[id.Height-s.prunedHeight()-1]; block.BlockID == id {
			return block
		}
	}
	if stored := s.pending[id.Digest]; stored != nil && stored.BlockID == id {
		return stored.Block
	}
	return nil
}

// findChain returns the blocks after tip up to last, oldest first. If the chain
// is incomplete, it returns the newest missing block instead.
func (s *blockStore) findChain(last BlockID) (chain []*Block, missing BlockID, state chainState) {
	for last.Height > s.tip.Height && last.View > s.tip.View {
		block := s.find(last)
		if block == nil {
			return nil, last, chainIncomplete
		}
		chain = append(chain, block)
		last = block.Parent()
	}
	if last != s.tip {
		return nil, BlockID{}, chainConflicts
	}
	slices.Reverse(chain)
	return chain, BlockID{}, chainComplete
}

// extend appends a non-empty chain returned by findChain.
func (s *blockStore) extend(chain []*Block) {
	s.applied = append(s.applied, chain...)
	s.setTip(chain[len(chain)-1].BlockID)
}

func (s *blockStore) reset(tip BlockID) {
	s.applied = nil
	s.setTip(tip)
}

func (s *blockStore) setTip(tip BlockID) {
	s.tip = tip
	maps.DeleteFunc(s.pending, func(_ [32]byte, stored *storedBlock) bool { return stored.View <= tip.View })
}

func (s *blockStore) prune(height uint64) {
	s.applied = slices.DeleteFunc(s.applied, func(block *Block) bool { return block.Height <= height })
}
