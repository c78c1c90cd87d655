package protocol

import (
	"encoding/binary"
	"fmt"
	"math/bits"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Sizes and limits of envelopes.
const (
	// MaxSizeClass bounds an envelope to 1,024 operations.
	MaxSizeClass = 10
	// EnvelopeBytes is the length of an encoded Envelope.
	EnvelopeBytes         = unsignedEnvelopeBytes + len(signature.Signature{})
	unsignedEnvelopeBytes = 1 + 4 + len(PublicKey{}) + 8 + 8 + 1 + 1 + codec.HashBytes
)

// Envelope is a trader's signed commitment to a hidden body of operations.
type Envelope struct {
	Trader TraderID
	Key    PublicKey
	// Nonce takes effect at most once per trader while the envelope is
	// unexpired, and orders the trader's envelopes within a batch.
	Nonce uint64
	// ExpiryBatch is the last batch that may admit the envelope.
	ExpiryBatch uint64
	// SizeClass bounds the body to 2^SizeClass operations.
	SizeClass uint8
	// CancelOnly restricts the body to cancels, which are refused last under overload.
	CancelOnly bool
	// Commitment is Reveal.Commitment of the hidden body.
	Commitment Hash
	// Signature is Key's signature of the envelope ID.
	Signature signature.Signature
}

// SizeClassFor returns the lowest size class that holds operationCount >= 1.
func SizeClassFor(operationCount int) uint8 { return uint8(bits.Len(uint(operationCount - 1))) }

// Slots returns the number of operations that e is charged for.
func (e *Envelope) Slots() int { return 1 << e.SizeClass }

// ID returns the digest of every field of e but Signature.
func (e *Envelope) ID(network *Network) Hash {
	var buffer [unsignedEnvelopeBytes]byte
	return network.Digest(DomainEnvelope, e.appendUnsigned(buffer[:0]))
}

// Sign sets Key and Signature, and returns the envelope ID.
func (e *Envelope) Sign(network *Network, key *signature.PrivateKey) Hash {
	e.Key = key.PublicKey()
	id := e.ID(network)
	e.Signature = key.Sign(id)
	return id
}

func (e *Envelope) appendUnsigned(buffer []byte) []byte {
	buffer = append(buffer, EnvelopeVersion)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(e.Trader))
	buffer = append(buffer, e.Key[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, e.Nonce)
	buffer = binary.BigEndian.AppendUint64(buffer, e.ExpiryBatch)
	buffer = codec.AppendBool(append(buffer, e.SizeClass), e.CancelOnly)
	return append(buffer, e.Commitment[:]...)
}

// Append appends the EnvelopeBytes canonical bytes of e.
func (e *Envelope) Append(buffer []byte) []byte {
	return append(e.appendUnsigned(buffer), e.Signature[:]...)
}

// ReadEnvelope reads what Envelope.Append wrote.
func ReadEnvelope(decoder *codec.Decoder) (envelope Envelope) {
	decoder.Version(EnvelopeVersion)
	envelope.Trader = TraderID(decoder.Uint32())
	decoder.Fill(envelope.Key[:])
	envelope.Nonce = decoder.Uint64()
	envelope.ExpiryBatch = decoder.Uint64()
	if envelope.SizeClass = decoder.Uint8(); envelope.SizeClass > MaxSizeClass {
		decoder.Failf("size_class is %d, expected 0 to %d", envelope.SizeClass, MaxSizeClass)
	}
	envelope.CancelOnly = decoder.Bool()
	envelope.Commitment = decoder.Hash()
	decoder.Fill(envelope.Signature[:])
	return envelope
}

// DecodeEnvelope decodes exactly one envelope.
func DecodeEnvelope(data []byte) (Envelope, error) {
	decoder := codec.NewDecoder(data)
	envelope := ReadEnvelope(decoder)
	return envelope, finishDecoding("envelope", decoder)
}

// finishDecoding returns the decoder's error, prefixed with the format's name.
func finishDecoding(format string, decoder *codec.Decoder) error {
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("decode %s: %w", format, err)
	}
	return nil
}
