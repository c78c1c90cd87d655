package escrow

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"kiwara.example/kiwara/internal/crypto/batchhash"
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
	var terms [2 * batchhash.LaneCount]Key
	for subkeys := range slices.Chunk(s.Keys, len(terms)) {
		applyPRF(terms[:], subkeys, commitment)
		for i := range subkeys {
			subtle.XORBytes(key[:], key[:], terms[i][:])
		}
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
