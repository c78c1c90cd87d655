package patch

import (
	"encoding/binary"
	"math/bits"
)

// windowBytes is the length of the windows that a windowIndex finds, and the distance between them.
const windowBytes = 2 * wordBytes

// windowIndex finds content that has moved within one piece of the base. The zero value is empty.
type windowIndex struct {
	piece span
	// offsets is a hash table of windows' offsets in piece. A later window replaces an earlier one.
	offsets []uint32
}

func (x *windowIndex) isEmpty() bool { return len(x.offsets) == 0 }

func (x *windowIndex) clear() { x.offsets = x.offsets[:0] }

func (x *windowIndex) locate(window []byte) *uint32 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := (bits.RotateLeft64(binary.LittleEndian.Uint64(window)*multiplier, 32) ^ binary.LittleEndian.Uint64(window[wordBytes:])) * multiplier
	index, _ := bits.Mul64(hash, uint64(len(x.offsets)))
	return &x.offsets[index]
}

// build indexes a piece of base, unless that is shorter than a window.
func (x *windowIndex) build(base []byte, piece span) {
	const slotsPerWindow = 2
	x.piece, x.offsets = piece, append(x.offsets[:0], make([]uint32, (piece.end-piece.start)/windowBytes*slotsPerWindow)...)
	for offset := piece.start; offset+windowBytes <= piece.end; offset += windowBytes {
		*x.locate(base[offset:]) = uint32(offset - piece.start)
	}
}

// findWindow returns the offset in base of the window with which content starts.
func (x *windowIndex) findWindow(base, content []byte) (offset int, isFound bool) {
	if x.isEmpty() || len(content) < windowBytes {
		return 0, false
	}
	offset = x.piece.start + int(*x.locate(content))
	return offset, [windowBytes]byte(base[offset:]) == [windowBytes]byte(content)
}
