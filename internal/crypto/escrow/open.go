package escrow

import (
	"crypto/subtle"
	"encoding/binary"
	"math/bits"

	"kiwara.example/kiwara/internal/crypto/batchaes"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// openGroupEnvelopes is the number of envelopes whose plaintexts are checked while they are in the cache.
const openGroupEnvelopes = 256

// OpenEnvelopes decrypts each of envelopes with the key at its index in keys, and returns the
// bodies. A body is nil if its padding or its commitment is wrong. It runs on the calling goroutine.
func OpenEnvelopes(network *protocol.Network, envelopes []*protocol.Envelope, keys Vector) [][]byte {
	bodies := make([][]byte, len(envelopes))
	for start := 0; start < len(envelopes); start += openGroupEnvelopes {
		openGroup(network, envelopes[start:min(start+openGroupEnvelopes, len(envelopes))], keys[start*KeyBytes:], bodies[start:])
	}
	return bodies
}

func openGroup(network *protocol.Network, envelopes []*protocol.Envelope, keys Vector, bodies [][]byte) {
	var commitments [openGroupEnvelopes]protocol.Hash
	keystreams := expandKeys(envelopes, keys)
	network.DigestEach(protocol.DomainCommitment, commitments[:len(envelopes)], func(buffer []byte, i int) []byte {
		envelope := envelopes[i]
		plaintext := keystreams[:subtle.XORBytes(keystreams, keystreams, envelope.Ciphertext)]
		keystreams, bodies[i] = keystreams[countBlocks(envelope.Ciphertext)*KeyBytes:], extractBody(envelope, plaintext)
		reveal := protocol.Reveal{Trader: envelope.Trader, Nonce: envelope.Nonce, Salt: protocol.Salt(plaintext), Body: bodies[i]}
		return reveal.AppendPreimage(buffer)
	})
	for i, envelope := range envelopes {
		if commitments[i] != envelope.Commitment {
			bodies[i] = nil
		}
	}
}

// expandKeys returns the concatenated whole blocks that ApplyKeystream uses for each of envelopes.
func expandKeys(envelopes []*protocol.Envelope, keys Vector) []byte {
	for _, envelope := range envelopes {
		memory.PrefetchValue(envelope)
	}
	blockCount := 0
	for _, envelope := range envelopes {
		blockCount += countBlocks(envelope.Ciphertext)
	}
	keystreams := make([]batchaes.Block, blockCount)
	unwritten := keystreams
	for i, envelope := range envelopes {
		memory.PrefetchSlice(envelope.Ciphertext)
		count := countBlocks(envelope.Ciphertext)
		fillKeystream(unwritten[:count], (*Key)(keys[i*KeyBytes:]), 0)
		unwritten = unwritten[count:]
	}
	return viewBytes(keystreams)
}

// extractBody returns the bytes between the salt and the padding, or nil if either length is invalid.
func extractBody(envelope *protocol.Envelope, plaintext []byte) []byte {
	const saltBytes = len(protocol.Salt{})
	end := len(plaintext)
	for end > saltBytes && binary.BigEndian.Uint64(plaintext[end-8:]) == 0 {
		end -= 8
	}
	end -= 1 + bits.TrailingZeros64(binary.BigEndian.Uint64(plaintext[end-8:]))/8
	if end < saltBytes || plaintext[end] != paddingMarker || end-saltBytes > protocol.MaxBodyBytesPerSlot<<envelope.SizeClass {
		return nil
	}
	return plaintext[saltBytes:end:end]
}
