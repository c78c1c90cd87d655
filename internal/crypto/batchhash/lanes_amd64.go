package batchhash

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"sync"

	"golang.org/x/sys/cpu"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	laneCount = 16
	// minActiveLanes is the number of messages below which hashing them one by one is faster.
	minActiveLanes = 5
)

// The elements of both types are the same 32-bit word of laneCount blocks or digests.
type (
	laneBlock   [16][laneCount]uint32
	laneDigests [8][laneCount]uint32
)

// hasAVX512 is false with GODEBUG=cpu.avx512f=off.
var hasAVX512 = cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW

var initialState = [...]uint32{ //nolint:unused // The assembly reads it.
	0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
}

// compressLanes applies the SHA-256 compression function in each lane. The lanes of startMask start a message.
//
//go:noescape
func compressLanes(state *laneDigests, block *laneBlock, startMask uint16)

// transposeBlocks sets each lane of block to the source at its index.
//
//go:noescape
func transposeBlocks(block *laneBlock, sources *[laneCount]*[sha256.BlockSize]byte)

// laneHasher hashes messages of any lengths. A lane takes the next message as soon as its own ends.
type laneHasher struct {
	state   laneDigests
	block   laneBlock
	sources [laneCount]*[sha256.BlockSize]byte
	lanes   [laneCount]laneMessage
}

type laneMessage struct {
	padded []byte
	// index is that of the digest, length excludes the padding, and offset is that of the next block.
	index, length, offset int
}

var laneHashers = sync.Pool{New: func() any {
	hasher := new(laneHasher)
	for lane := range hasher.lanes {
		hasher.lanes[lane].padded = make([]byte, typicalMessageBytes)
		hasher.sources[lane] = (*[sha256.BlockSize]byte)(hasher.lanes[lane].padded)
	}
	return hasher
}}

// sumLanes is Sum, and reports whether the processor and the number of digests permit it.
func sumLanes(digests []codec.Hash, appendMessage AppendMessage) bool {
	if !hasAVX512 || len(digests) < 2*minActiveLanes {
		return false
	}
	h := laneHashers.Get().(*laneHasher)
	defer laneHashers.Put(h)
	var activeMask uint16
	for nextIndex := 0; nextIndex < len(digests) || bits.OnesCount16(activeMask) >= minActiveLanes; {
		startMask := ^activeMask
		for ; ^activeMask != 0 && nextIndex < len(digests); nextIndex++ {
			h.lanes[bits.TrailingZeros16(^activeMask)].loadMessage(nextIndex, appendMessage)
			activeMask |= activeMask + 1
		}
		endedMask := h.hashNextBlocks(activeMask, startMask)
		for activeMask &^= endedMask; endedMask != 0; endedMask &= endedMask - 1 {
			lane := bits.TrailingZeros16(endedMask)
			h.state.readLane(lane, &digests[h.lanes[lane].index])
		}
	}
	for ; activeMask != 0; activeMask &= activeMask - 1 {
		message := &h.lanes[bits.TrailingZeros16(activeMask)]
		digests[message.index] = sha256.Sum256(message.padded[:message.length])
	}
	return true
}

// hashNextBlocks hashes one block in each lane of activeMask, and returns the lanes whose message has ended.
func (h *laneHasher) hashNextBlocks(activeMask, startMask uint16) (endedMask uint16) {
	for ; activeMask != 0; activeMask &= activeMask - 1 {
		lane := bits.TrailingZeros16(activeMask)
		message := &h.lanes[lane]
		h.sources[lane] = (*[sha256.BlockSize]byte)(message.padded[message.offset:])
		if message.offset += sha256.BlockSize; message.offset == len(message.padded) {
			endedMask |= activeMask & -activeMask
		}
	}
	transposeBlocks(&h.block, &h.sources)
	compressLanes(&h.state, &h.block, startMask)
	return endedMask
}

func (d *laneDigests) readLane(lane int, digest *codec.Hash) {
	for i := range d {
		binary.BigEndian.PutUint32(digest[4*i:], d[i][lane])
	}
}
