// Package batchhash computes the SHA-256 digests of many short messages.
//
// One digest leaves a processor's SHA unit half idle, and crypto/sha256 spends as long on the
// set-up of a short message as on its blocks. This package hashes sixteen messages at once with
// AVX-512 (journal/escrow-speed.md) and two with the SHA extensions (journal/matcher-speed.md).
// Elsewhere it calls crypto/sha256.
package batchhash

import (
	"crypto/sha256"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const typicalMessageBytes = 4 * sha256.BlockSize

// AppendMessage appends the message at index to buffer.
type AppendMessage func(buffer []byte, index int) []byte

// Sum sets each of digests to the SHA-256 of the message at its index. It reads each message once, in
// order, and writes a digest only after it has read that message.
func Sum(digests []codec.Hash, appendMessage AppendMessage) {
	if sumLanes(digests, appendMessage) || sumPairs(digests, appendMessage) {
		return
	}
	var message []byte
	for i := range digests {
		message = appendMessage(slices.Grow(message[:0], typicalMessageBytes), i)
		digests[i] = sha256.Sum256(message)
	}
}
