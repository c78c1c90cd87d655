package batchhash

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/klauspost/cpuid/v2"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const lengthFieldBytes = 8

var hasSHAExtensions = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3)

// pairState is a state in the order of SHA256RNDS2: f, e, b, a, h, g, d, c.
type pairState [8]uint32

var initialPairState = pairState{0x9b05688c, 0x510e527f, 0xbb67ae85, 0x6a09e667, 0x5be0cd19, 0x1f83d9ab, 0xa54ff53a, 0x3c6ef372}

// compressPair hashes a positive blockCount of blocks into each of states, and also stores the states as digests.
//
//go:noescape
func compressPair(digests *[2]codec.Hash, states *[2]pairState, first, second *byte, blockCount int)

// pairHasher hashes messages of any lengths. Each of its two lanes takes the next message as soon as its own ends.
type pairHasher struct {
	states  [2]pairState
	digests [2]codec.Hash
	lanes   [2]laneMessage
}

type laneMessage struct {
	padded []byte
	// index is that of the digest, and offset that of the next block.
	index, offset int
}

var pairHashers = sync.Pool{New: func() any { return new(pairHasher) }}

// sumPairs is Sum, and reports whether the processor permits it.
func sumPairs(digests []codec.Hash, appendMessage AppendMessage) bool {
	if !hasSHAExtensions {
		return false
	}
	h := pairHashers.Get().(*pairHasher)
	for nextIndex := 0; nextIndex < len(digests) || !h.lanes[0].hasEnded() || !h.lanes[1].hasEnded(); {
		for lane := range h.lanes {
			if h.lanes[lane].hasEnded() && nextIndex < len(digests) {
				h.lanes[lane].loadMessage(nextIndex, appendMessage)
				h.states[lane] = initialPairState
				nextIndex++
			}
		}
		h.hashShorterMessage(digests)
	}
	pairHashers.Put(h)
	return true
}

// hashShorterMessage advances both lanes until a message ends. A lane without a message repeats the other's blocks.
func (h *pairHasher) hashShorterMessage(digests []codec.Hash) {
	first, second := h.lanes[0].padded[h.lanes[0].offset:], h.lanes[1].padded[h.lanes[1].offset:]
	if len(first) == 0 {
		first = second
	} else if len(second) == 0 {
		second = first
	}
	byteCount := min(len(first), len(second))
	compressPair(&h.digests, &h.states, &first[0], &second[0], byteCount/sha256.BlockSize)
	for lane := range h.lanes {
		if message := &h.lanes[lane]; !message.hasEnded() {
			if message.offset += byteCount; message.hasEnded() {
				digests[message.index] = h.digests[lane]
			}
		}
	}
}

func (m *laneMessage) hasEnded() bool { return m.offset == len(m.padded) }

func (m *laneMessage) loadMessage(index int, appendMessage AppendMessage) {
	m.padded, m.index, m.offset = padMessage(appendMessage(m.padded[:0], index)), index, 0
}

func countBlocks(message []byte) int { return (len(message)+lengthFieldBytes)/sha256.BlockSize + 1 }

func padMessage(message []byte) []byte {
	length, paddedLength := len(message), countBlocks(message)*sha256.BlockSize
	message = slices.Grow(message, sha256.BlockSize+lengthFieldBytes)
	padding := (*[sha256.BlockSize]byte)(message[length:cap(message)])
	*padding = [sha256.BlockSize]byte{}
	padding[0] = 0x80
	binary.BigEndian.PutUint64(message[paddedLength-lengthFieldBytes:paddedLength], 8*uint64(length))
	return message[:paddedLength]
}
