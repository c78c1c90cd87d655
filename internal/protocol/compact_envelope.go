package protocol

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	compactEnvelopeVersion = 3
	// cancelOnlyFlag is added to the size class of a compact envelope.
	cancelOnlyFlag = 0x80
	// KeyCheckBytes is the number of zeros before the packed body in a compact envelope's plaintext.
	// They keep anyone from presenting another key under which the signed ciphertext has another body.
	KeyCheckBytes = 8
	// maxCompactFieldBytes bounds the fields before a compact envelope's ciphertext.
	maxCompactFieldBytes = 1 + 3*binary.MaxVarintLen32 + len(PublicKey{}) + 8 + binary.MaxVarintLen64 + 1 + len(KeySalt{})
	// minEnvelopeBytes is the length of a compact envelope whose varints have one byte and whose body is empty.
	minEnvelopeBytes = 1 + 3 + len(PublicKey{}) + 8 + 1 + 1 + len(KeySalt{}) + KeyCheckBytes + len(signature.Signature{})
)

// KeySalt is the random part of a compact envelope's key input. It separates the envelopes that have one nonce.
type KeySalt [8]byte

// GetKeyInput returns the value from which the subkeys derive the key of an escrowed envelope.
func (e *Envelope) GetKeyInput() (input Hash) {
	if !e.IsCompact {
		return e.Commitment
	}
	binary.BigEndian.PutUint64(input[:], e.Nonce)
	*(*KeySalt)(input[8:]) = e.KeySalt
	return input
}

// SetCompactCiphertext makes e compact. ciphertext has KeyCheckBytes and at most MaxBodyBytesPerSlot per slot.
func (e *Envelope) SetCompactCiphertext(ciphertext []byte) {
	slotBytes := (len(ciphertext) - KeyCheckBytes + e.Slots() - 1) >> e.SizeClass
	e.IsCompact, e.Ciphertext, e.SlotBytes = true, ciphertext, uint8(max(slotBytes, ShortSlotBytes))
}

// GetMinRules returns the first rules version under which a chunk may carry e.
func (e *Envelope) GetMinRules() RulesVersion {
	switch {
	case e.IsGatewayBound:
		return Rules4
	case e.IsCompact:
		return Rules3
	}
	return Rules1
}

func (e *Envelope) appendCompactFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(e.appendSender(append(buffer, compactEnvelopeVersion)), e.Nonce)
	return e.appendCiphertextPrefix(append(e.appendValidity(buffer), e.getFlags()))
}

// readCompactFields reads what follows the version, up to the signature.
func (e *Envelope) readCompactFields(decoder *codec.Decoder) {
	e.readSender(decoder)
	e.Nonce = decoder.Uint64()
	expiryField := e.readValidity(decoder)
	e.setFlags(decoder, decoder.Uint8())
	e.setExpiryField(expiryField)
	e.readCiphertext(decoder)
}

func (e *Envelope) appendSender(buffer []byte) []byte {
	return Hash(e.Key).Append(appendUvarint(buffer, e.Trader))
}

func (e *Envelope) readSender(decoder *codec.Decoder) {
	e.Trader = TraderID(decoder.Uvarint32())
	decoder.Fill(e.Key[:])
}

func (e *Envelope) appendValidity(buffer []byte) []byte {
	return appendUvarint(appendUvarint(buffer, e.getExpiryField()), e.Epoch)
}

// readValidity sets Epoch, and returns the argument of setExpiryField.
func (e *Envelope) readValidity(decoder *codec.Decoder) (expiryField uint64) {
	expiryField = decoder.Uvarint()
	e.Epoch = checkEpoch(decoder, decoder.Uvarint32())
	return expiryField
}

func (e *Envelope) getFlags() uint8 {
	if e.CancelOnly {
		return e.encodeSizeClass() | cancelOnlyFlag
	}
	return e.encodeSizeClass()
}

func (e *Envelope) setFlags(decoder *codec.Decoder, flags uint8) {
	e.decodeSizeClass(decoder, flags&^cancelOnlyFlag)
	e.CancelOnly = flags&cancelOnlyFlag != 0
}

func (e *Envelope) appendCiphertextPrefix(buffer []byte) []byte {
	return codec.AppendCount(append(buffer, e.KeySalt[:]...), len(e.Ciphertext)-KeyCheckBytes)
}

// readCiphertext reads what appendCiphertextPrefix wrote and the ciphertext. It requires SizeClass.
func (e *Envelope) readCiphertext(decoder *codec.Decoder) {
	decoder.Fill(e.KeySalt[:])
	packedBytes, maxBytes := decoder.Uvarint(), uint64(MaxBodyBytesPerSlot)<<e.SizeClass
	if packedBytes > maxBytes {
		decoder.Failf("packed_length is %d, expected at most %d for size_class %d", packedBytes, maxBytes, e.SizeClass)
		return
	}
	e.SetCompactCiphertext(decoder.Raw(KeyCheckBytes + int(packedBytes)))
}
