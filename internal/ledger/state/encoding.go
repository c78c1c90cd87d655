package state

import "slices"

// blockBytes is the capacity of each block but the first. A step that starts within minFreeBytes of it starts another.
const blockBytes, minFreeBytes = 2 << 20, 1 << 19

// Encoding is the result of a Capture. It is in blocks, so that no step allocates or moves much.
type Encoding struct {
	Batch uint64
	// Shards is increasing.
	Shards []int
	blocks []block
}

type block struct {
	data   []byte
	pieces []piece
}

// piece ends at an offset of block.data. The nth piece of a section has the same rows in a later snapshot.
type piece struct{ section, end int }

// The sections of a snapshot, which one for each shard's accounts follows.
const (
	headerSection = iota
	listingSection
	traderSection
	firstAccountSection
)

// incompleteSection marks the first parts of a piece that took several steps.
const incompleteSection = -1

func (b *block) endPiece(section int) { b.pieces = append(b.pieces, piece{section, len(b.data)}) }

// selectBlock returns the block to which the next step appends.
func (e *Encoding) selectBlock() *block {
	if len(e.blocks[len(e.blocks)-1].data) > blockBytes-minFreeBytes {
		e.blocks = append(e.blocks, block{data: make([]byte, 0, blockBytes)})
	}
	return &e.blocks[len(e.blocks)-1]
}

// ProducePieces is a patch.Producer of the snapshot's data.
func (e *Encoding) ProducePieces(write func(section int, piece []byte)) {
	var joined []byte
	for _, next := range e.blocks {
		start := 0
		for _, piece := range next.pieces {
			switch part := next.data[start:piece.end]; {
			case piece.section == incompleteSection:
				joined = append(joined, part...)
			case len(joined) > 0:
				joined = append(joined, part...)
				write(piece.section, joined)
				joined = joined[:0]
			default:
				write(piece.section, part)
			}
			start = piece.end
		}
	}
}

// CountBytes returns the length of the snapshot's data.
func (e *Encoding) CountBytes() (byteCount int) {
	for _, next := range e.blocks {
		byteCount += len(next.data)
	}
	return byteCount
}

// Join returns the snapshot, in the array of buffer if that is large enough.
func (e *Encoding) Join(buffer []byte) Snapshot {
	buffer = slices.Grow(buffer[:0], e.CountBytes())
	for _, next := range e.blocks {
		buffer = append(buffer, next.data...)
	}
	return Snapshot{Shards: e.Shards, Data: buffer}
}
