package escrow

import (
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"kiwara.example/kiwara/internal/crypto/batchaes"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	paddingMarker = 0x80
	// stackBlocks is the number of blocks that sealing encrypts at once.
	stackBlocks = 32
)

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
	if hasLongKind(body) || len(salt)+len(body)+1 > envelope.CiphertextBytes() {
		envelope.SlotBytes = protocol.MaxBodyBytesPerSlot
	}
	text := make([]byte, envelope.CiphertextBytes())
	copy(text[copy(text, salt[:]):], body)
	text[len(salt)+len(body)] = paddingMarker
	ApplyKeystream(s.DeriveEnvelopeKey(envelope.Commitment), text)
	envelope.Ciphertext = text
}

// hasLongKind decides the slot length in place of body's length, which depends on prices and quantities.
func hasLongKind(body []byte) bool {
	var reader protocol.BodyReader
	for reader.Reset(body); reader.Next(); {
		if reader.HasLongKind() {
			return true
		}
	}
	return false
}

// SealCompact is Seal for rules 3 and later, which needs no Commitment. The Nonce of envelope must be final,
// and salt must be random. It reports false, and does nothing, unless body is well-formed and fits SizeClass.
func (s *Subkeys) SealCompact(envelope *protocol.Envelope, salt protocol.KeySalt, body []byte) bool {
	text, isValid := protocol.PackBody(make([]byte, protocol.KeyCheckBytes, protocol.KeyCheckBytes+protocol.ShortSlotBytes<<envelope.SizeClass), body)
	if !isValid || len(text)-protocol.KeyCheckBytes > protocol.MaxBodyBytesPerSlot<<envelope.SizeClass {
		return false
	}
	envelope.Epoch, envelope.KeySalt, envelope.Commitment = s.Epoch, salt, protocol.Hash{}
	envelope.SetCompactCiphertext(text)
	// The padding leaves the length showing only the envelope's use of the quota, which it does not change.
	text = append(text, make([]byte, protocol.KeyCheckBytes+envelope.QuotaSlots()*protocol.ShortSlotBytes-len(text))...)
	envelope.SetCompactCiphertext(text)
	ApplyKeystream(s.DeriveEnvelopeKey(envelope.GetKeyInput()), text)
	return true
}

// DeriveEnvelopeKey returns the key of the envelope whose GetKeyInput is input.
func (s *Subkeys) DeriveEnvelopeKey(input protocol.Hash) (key Key) {
	var terms [stackBlocks]Key
	for subkeys := range slices.Chunk(s.Keys, len(terms)) {
		applyPRF(terms[:len(subkeys)], subkeys, input)
		for i := range subkeys {
			for offset := 0; offset < KeyBytes; offset += 8 {
				binary.LittleEndian.PutUint64(key[offset:], binary.LittleEndian.Uint64(key[offset:])^binary.LittleEndian.Uint64(terms[i][offset:]))
			}
		}
	}
	return key
}

// ApplyKeystream encrypts or decrypts text in place with AES-128 in counter mode, from the counter 0.
func ApplyKeystream(key Key, text []byte) {
	for counter := 0; len(text) > 0; counter += stackBlocks {
		keystream := make([]batchaes.Block, min(countBlocks(text), stackBlocks), stackBlocks)
		fillKeystream(keystream, &key, counter)
		text = text[subtle.XORBytes(text, text, viewBytes(keystream)):]
	}
}

func countBlocks(text []byte) int { return (len(text) + KeyBytes - 1) / KeyBytes }

// fillKeystream requires that blocks are zero.
func fillKeystream(blocks []batchaes.Block, key *Key, firstCounter int) {
	for i := range blocks {
		binary.BigEndian.PutUint32(blocks[i][KeyBytes-4:], uint32(firstCounter+i))
	}
	batchaes.EncryptBlocks(blocks, key, blocks)
}
