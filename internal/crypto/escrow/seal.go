package escrow

import (
	"bytes"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol"
)

const paddingMarker = 0x80

// Subkeys lets one key of one trader seal envelopes in one epoch. It is immutable.
type Subkeys struct {
	Epoch uint32
	// Keys has one subkey per set.
	Keys []Key
}

// Seal sets the Epoch, SlotBytes and Ciphertext of envelope, whose Commitment must be that of
// salt and body. It raises SizeClass until body, of at most protocol.MaxBodyBytes, fits.
// The envelope must then be signed with the key that s was issued to.
func (s *Subkeys) Seal(envelope *protocol.Envelope, salt protocol.Salt, body []byte) {
	for len(body) > protocol.MaxBodyBytesPerSlot<<envelope.SizeClass {
		envelope.SizeClass++
	}
	envelope.Epoch, envelope.SlotBytes = s.Epoch, protocol.ShortSlotBytes
	if len(salt)+len(body)+1 > envelope.CiphertextBytes() {
		envelope.SlotBytes = protocol.MaxBodyBytesPerSlot
	}
	text := make([]byte, envelope.CiphertextBytes())
	copy(text[copy(text, salt[:]):], body)
	text[len(salt)+len(body)] = paddingMarker
	ApplyKeystream(s.DeriveEnvelopeKey(envelope.Commitment), text)
	envelope.Ciphertext = text
}

// DeriveEnvelopeKey returns the key of the envelope with commitment.
func (s *Subkeys) DeriveEnvelopeKey(commitment protocol.Hash) (key Key) {
	for i := range s.Keys {
		term := computePRF(&s.Keys[i], &commitment)
		subtle.XORBytes(key[:], key[:], term[:])
	}
	return key
}

// ApplyKeystream encrypts or decrypts text in place, with the ANSI X9.63 expansion of key.
func ApplyKeystream(key Key, text []byte) {
	var preimage [KeyBytes + 4]byte
	copy(preimage[:], key[:])
	for counter := uint32(1); len(text) > 0; counter++ {
		binary.BigEndian.PutUint32(preimage[KeyBytes:], counter)
		block := sha256.Sum256(preimage[:])
		text = text[subtle.XORBytes(text, text, block[:]):]
	}
}

// OpenEnvelopes decrypts each of envelopes with the key at its index in keys, and returns the
// bodies, which share one allocation. A body is nil if its padding or its commitment is wrong.
// It runs on the calling goroutine.
func OpenEnvelopes(network *protocol.Network, envelopes []*protocol.Envelope, keys Vector) [][]byte {
	byteCount := 0
	for _, envelope := range envelopes {
		byteCount += len(envelope.Ciphertext)
	}
	arena, bodies := make([]byte, byteCount), make([][]byte, len(envelopes))
	for i, envelope := range envelopes {
		plaintext := arena[:copy(arena, envelope.Ciphertext)]
		arena = arena[len(plaintext):]
		ApplyKeystream(Key(keys[i*KeyBytes:]), plaintext)
		reveal := protocol.Reveal{Trader: envelope.Trader, Nonce: envelope.Nonce, Salt: protocol.Salt(plaintext), Body: extractBody(envelope, plaintext)}
		if reveal.Commitment(network) == envelope.Commitment {
			bodies[i] = reveal.Body
		}
	}
	return bodies
}

// extractBody returns the bytes between the salt and the padding, or nil if either length is invalid.
func extractBody(envelope *protocol.Envelope, plaintext []byte) []byte {
	marked := bytes.TrimRight(plaintext[len(protocol.Salt{}):], "\x00")
	length := len(marked) - 1
	if length < 0 || marked[length] != paddingMarker || length > protocol.MaxBodyBytesPerSlot<<envelope.SizeClass {
		return nil
	}
	return marked[:length:length]
}
