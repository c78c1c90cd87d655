// Package batchhash computes the SHA-2 digests of many short messages.
//
// One digest leaves a processor's SHA unit half idle, and crypto/sha256 spends as long on the
// set-up of a short message as on its blocks. This package computes two SHA-256 digests at once with
// the SHA extensions, and eight of SHA-512 with AVX-512 (journal/matcher-cost.md). Elsewhere it calls
// the standard library.
package batchhash

import (
	"crypto/sha256"
	"crypto/sha512"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const typicalMessageBytes = 4 * sha256.BlockSize

// AppendMessage appends the message at index to buffer.
type AppendMessage func(buffer []byte, index int) []byte

// Sum sets each of digests to the SHA-256 of the message at its index. It reads each message once, in
// order, and writes a digest only after it has read that message.
func Sum(digests []codec.Hash, appendMessage AppendMessage) {
	if sumPairs(digests, appendMessage) {
		return
	}
	var message []byte
	for i := range digests {
		message = appendMessage(slices.Grow(message[:0], typicalMessageBytes), i)
		digests[i] = sha256.Sum256(message)
	}
}

// Triple is three concatenated 32-byte values, such as the preimage of an Ed25519 challenge.
type Triple [96]byte

// SumTriples sets each of digests to the SHA-512 of the message at its index. With AVX-512 it hashes eight at once.
func SumTriples(digests [][sha512.Size]byte, messages []Triple) {
	for i := sumLanes(digests, messages); i < len(messages); i++ {
		digests[i] = sha512.Sum512(messages[i][:])
	}
}
