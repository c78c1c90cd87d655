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

// Padding selects the length of a compact envelope's body. With either, the length shows only the envelope's size class and use of the quota.
type Padding int

const (
	// WidePadding gives each slot of the quota protocol.ShortSlotBytes.
	WidePadding Padding = iota
	// NarrowPadding gives each slot narrowSlotBytes instead, unless the body needs more than the wide length or has the lowest or highest size class.
	// It raises the size class of a body that fits only the wide length.
	NarrowPadding
)

// narrowSlotBytes is the length of a packed order.
const narrowSlotBytes = 24

// selectLength returns the size class and the padded length for envelope, which has its unpadded ciphertext.
func (p Padding) selectLength(envelope *protocol.Envelope) (sizeClass uint8, byteCount int) {
	sizeClass = envelope.SizeClass
	// Size class 0 is exempt from the quota under every rules version from 4, so it must not be raised.
	if p == WidePadding || sizeClass == 0 || envelope.SlotBytes > protocol.ShortSlotBytes {
		return sizeClass, envelope.QuotaSlots() * protocol.ShortSlotBytes
	}
	if len(envelope.Ciphertext)-protocol.KeyCheckBytes > narrowSlotBytes<<sizeClass {
		sizeClass++
	}
	if sizeClass >= protocol.MaxSizeClass {
		return protocol.MaxSizeClass, protocol.ShortSlotBytes << protocol.MaxSizeClass
	}
	return sizeClass, narrowSlotBytes << sizeClass
}

// SealCompact is Seal for rules 3 and later, which needs no Commitment. The Nonce of envelope must be final,
// and salt must be random. It reports false, and does nothing, unless body is well-formed and fits SizeClass.
func (s *Subkeys) SealCompact(envelope *protocol.Envelope, salt protocol.KeySalt, body []byte, padding Padding) bool {
	text, isValid := protocol.PackBody(make([]byte, protocol.KeyCheckBytes, protocol.KeyCheckBytes+protocol.ShortSlotBytes<<envelope.SizeClass), body)
	if !isValid || len(text)-protocol.KeyCheckBytes > protocol.MaxBodyBytesPerSlot<<envelope.SizeClass {
		return false
	}
	envelope.Epoch, envelope.KeySalt, envelope.Commitment = s.Epoch, salt, protocol.Hash{}
	envelope.SetCompactCiphertext(text)
	sizeClass, paddedBytes := padding.selectLength(envelope)
	envelope.SizeClass, text = sizeClass, append(text, make([]byte, protocol.KeyCheckBytes+paddedBytes-len(text))...)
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
