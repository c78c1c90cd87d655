package escrow

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// openGroupEnvelopes is the number of envelopes whose plaintexts are checked while they are in the cache.
const openGroupEnvelopes = 256

// OpenEnvelopes decrypts each of envelopes with the key at its index in keys, and returns the
// bodies. A body is nil if its key check, its packing, its padding or its commitment is wrong. It runs on the calling goroutine.
func OpenEnvelopes(network *protocol.Network, envelopes []*protocol.Envelope, keys Vector) [][]byte {
	bodies := make([][]byte, len(envelopes))
	for start := 0; start < len(envelopes); start += openGroupEnvelopes {
		openGroup(network, envelopes[start:min(start+openGroupEnvelopes, len(envelopes))], keys[start*KeyBytes:], bodies[start:])
	}
	return bodies
}

// openBuffers is the working memory of openGroup.
type openBuffers struct{ plaintext, bodies []byte }

var openBufferPool = sync.Pool{New: func() any { return new(openBuffers) }}

func openGroup(network *protocol.Network, envelopes []*protocol.Envelope, keys Vector, bodies [][]byte) {
	buffers := openBufferPool.Get().(*openBuffers)
	defer openBufferPool.Put(buffers)
	maxBytes := 0
	for _, envelope := range envelopes {
		memory.PrefetchSlice(envelope.Ciphertext)
		maxBytes += getMaxBodyBytes(envelope)
	}
	// committed holds the indexes of the envelopes that have a commitment.
	var committed []int
	var salts [openGroupEnvelopes]protocol.Salt
	buffers.bodies = slices.Grow(buffers.bodies[:0], maxBytes)
	for i, envelope := range envelopes {
		plaintext, free := append(buffers.plaintext[:0], envelope.Ciphertext...), buffers.bodies[len(buffers.bodies):]
		ApplyKeystream(Key(keys[i*KeyBytes:]), plaintext)
		if envelope.IsCompact {
			bodies[i] = unpackBody(free, envelope, plaintext)
		} else if body := extractBody(envelope, plaintext); body != nil {
			bodies[i], salts[i], committed = append(free, body...), protocol.Salt(plaintext), append(committed, i)
		}
		buffers.plaintext, buffers.bodies = plaintext, buffers.bodies[:len(buffers.bodies)+len(bodies[i])]
	}
	// The bodies take less than half of maxBytes, and a clone is not zeroed first.
	retained := slices.Clone(buffers.bodies)
	for i, body := range bodies[:len(envelopes)] {
		if body != nil {
			bodies[i], retained = retained[:len(body):len(body)], retained[len(body):]
		}
	}
	commitments := make([]protocol.Hash, len(committed))
	network.DigestEach(protocol.DomainCommitment, commitments, func(buffer []byte, i int) []byte {
		index := committed[i]
		reveal := protocol.Reveal{Trader: envelopes[index].Trader, Nonce: envelopes[index].Nonce, Salt: salts[index], Body: bodies[index]}
		return reveal.AppendPreimage(buffer)
	})
	for i, index := range committed {
		if commitments[i] != envelopes[index].Commitment {
			bodies[index] = nil
		}
	}
}

func getMaxBodyBytes(envelope *protocol.Envelope) int {
	if envelope.IsCompact {
		return protocol.GetMaxUnpackedBytes(len(envelope.Ciphertext) - protocol.KeyCheckBytes)
	}
	return len(envelope.Ciphertext)
}

// unpackBody appends the body of a compact envelope to the empty buffer, or returns nil if plaintext is invalid.
func unpackBody(buffer []byte, envelope *protocol.Envelope, plaintext []byte) []byte {
	if [protocol.KeyCheckBytes]byte(plaintext) != [protocol.KeyCheckBytes]byte{} {
		return nil
	}
	body, isValid := protocol.UnpackBody(buffer, plaintext[protocol.KeyCheckBytes:])
	if !isValid || len(body) > protocol.MaxBodyBytesPerSlot<<envelope.SizeClass {
		return nil
	}
	return body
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
