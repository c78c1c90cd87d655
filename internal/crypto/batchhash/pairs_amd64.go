package batchhash

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/klauspost/cpuid/v2"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const lengthFieldBytes = 8

var hasSHAExtensions = cpuid.CPU.Supports(cpuid.SHA, cpuid.SSSE3)

// hashPair computes the digests of two padded messages of blockCount blocks each.
//
//go:noescape
func hashPair(digests *[2]codec.Hash, first, second *byte, blockCount int)

// hashLanePairs is LaneBlock.Sum, two lanes at a time.
//
//go:noescape
func hashLanePairs(digests *LaneDigests, block *LaneBlock)

// sumPairs is Sum for an even number of the first digests, which it returns.
func sumPairs(digests []codec.Hash, appendMessage AppendMessage) (count int) {
	if !hasSHAExtensions || len(digests) < 2 {
		return 0
	}
	first, second := make([]byte, 0, typicalMessageBytes), make([]byte, 0, typicalMessageBytes)
	for ; count+2 <= len(digests); count += 2 {
		first, second = appendMessage(first[:0], count), appendMessage(second[:0], count+1)
		if blockCount := countBlocks(first); blockCount == countBlocks(second) {
			first, second = padMessage(first), padMessage(second)
			hashPair((*[2]codec.Hash)(digests[count:]), &first[0], &second[0], blockCount)
		} else {
			digests[count], digests[count+1] = sha256.Sum256(first), sha256.Sum256(second)
		}
	}
	return count
}

func countBlocks(message []byte) int { return (len(message)+lengthFieldBytes)/sha256.BlockSize + 1 }

func padMessage(message []byte) []byte {
	padded := append(message, 0x80) //nolint:gocritic // The length of message is needed below.
	padded = append(padded, make([]byte, countBlocks(message)*sha256.BlockSize-lengthFieldBytes-len(padded))...)
	return binary.BigEndian.AppendUint64(padded, 8*uint64(len(message)))
}
