package batchhash

import (
	"crypto/sha256"
	"encoding/binary"
)

// LaneCount is the number of messages that a LaneBlock holds.
const LaneCount = 16

// Word is the same big-endian 32-bit word of LaneCount messages or digests. Callers that feed
// digests into further messages keep them in this layout, which AVX-512 hashes directly.
type Word [LaneCount]uint32

// LaneBlock is LaneCount padded messages of the same length, at most 13 words.
type LaneBlock [16]Word

// LaneDigests is LaneCount digests.
type LaneDigests [8]Word

func repeatWord(value uint32) (word Word) {
	for lane := range word {
		word[lane] = value
	}
	return word
}

// WriteLane sets one lane of words to the first 4 * len(words) bytes of data.
func WriteLane(words []Word, lane int, data []byte) {
	for i := range words {
		words[i][lane] = binary.BigEndian.Uint32(data[4*i : 4*i+4])
	}
}

// WriteAllLanes is WriteLane for every lane.
func WriteAllLanes(words []Word, data []byte) {
	for i := range words {
		words[i] = repeatWord(binary.BigEndian.Uint32(data[4*i:]))
	}
}

// ReadLane reverses WriteLane.
func ReadLane(words []Word, lane int, data []byte) {
	for i := range words {
		binary.BigEndian.PutUint32(data[4*i:4*i+4], words[i][lane])
	}
}

// Pad makes the messages of a zero block wordCount words long.
func (b *LaneBlock) Pad(wordCount int) {
	b[wordCount], b[len(b)-1] = repeatWord(1<<31), repeatWord(32*uint32(wordCount))
}

// Sum sets digests to the SHA-256 of the messages of b.
func (b *LaneBlock) Sum(digests *LaneDigests) {
	if sumLaneBlock(digests, b) {
		return
	}
	var message [sha256.BlockSize]byte
	words := b[:b[len(b)-1][0]/32]
	for lane := range LaneCount {
		ReadLane(words, lane, message[:])
		sum := sha256.Sum256(message[:4*len(words)])
		WriteLane(digests[:], lane, sum[:])
	}
}
