package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"

	"kiwara.example/kiwara/internal/crypto/batchhash"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Sizes and limits of envelopes.
const (
	// MaxSizeClass bounds an envelope to 1,024 operations.
	MaxSizeClass = 10
	// EnvelopeBytes is the length of an encoded Envelope that is not escrowed.
	EnvelopeBytes         = unsignedEnvelopeBytes + len(signature.Signature{})
	unsignedEnvelopeBytes = 1 + 4 + len(PublicKey{}) + 8 + 8 + 1 + 1 + codec.HashBytes
	// MaxEnvelopeBytes bounds Envelope.EncodedBytes.
	MaxEnvelopeBytes = EnvelopeBytes + escrowFieldBytes + CiphertextOverheadBytes + MaxBodyBytes
	// ShortSlotBytes is the SlotBytes of a body whose kinds of operation always fit it. Others have MaxBodyBytesPerSlot.
	ShortSlotBytes = 32
	// CiphertextOverheadBytes holds the salt, the body's version and the first padding byte.
	CiphertextOverheadBytes = len(Salt{}) + 2
	escrowFieldBytes        = 4 + 1
)

// escrowEnvelopeVersion replaces EnvelopeVersion in an escrowed envelope.
const escrowEnvelopeVersion = 2

// gatewayBoundFlag is added to the size class of an envelope of any version. Release 0.4.0 cannot decode it.
const gatewayBoundFlag = 0x10

// A bound envelope has its ClientID above the low boundExpiryBits of its expiry field, so that binding moves no field.
// Those bits last for 348 years at the shortest batch interval.
const (
	boundExpiryBits = 40
	// MaxClientID bounds Envelope.ClientID.
	MaxClientID = 1<<(64-boundExpiryBits) - 1
)

// Envelope is a trader's signed commitment to a hidden body of operations.
type Envelope struct {
	Trader TraderID
	Key    PublicKey
	// IsGatewayBound makes Signature valid only in the chunks of one gateway. The ID does not depend on which.
	IsGatewayBound bool
	// ClientID is at most MaxClientID, and is encoded only if IsGatewayBound is set. Unless it is 0, the envelope
	// expires once an earlier batch has admitted a higher nonce with the same Trader and ClientID.
	ClientID uint32
	// Nonce takes effect at most once per trader while the envelope is
	// unexpired, and orders the trader's envelopes within a batch.
	Nonce uint64
	// ExpiryBatch is the last batch that may admit the envelope.
	ExpiryBatch uint64
	// SizeClass bounds the body to 2^SizeClass operations.
	SizeClass uint8
	// CancelOnly restricts the body to cancels, which are refused last under overload.
	CancelOnly bool
	// SlotBytes is the ciphertext's capacity per slot, at least ShortSlotBytes, or 0 unless e is escrowed.
	SlotBytes uint8
	// IsCompact is set if e is escrowed, has a KeySalt instead of a Commitment, and encrypts a packed body.
	IsCompact bool
	// Epoch is the escrow epoch whose keys open Ciphertext. It is 0 if the trader reveals the body.
	Epoch uint32
	// Ciphertext is the encrypted salt and padded body of an escrowed envelope.
	Ciphertext []byte
	KeySalt    KeySalt
	// Commitment is Reveal.Commitment of the hidden body.
	Commitment Hash
	// Signature is Key's signature of ComputeSignedDigest.
	Signature signature.Signature
}

// SizeClassFor returns the lowest size class that holds operationCount >= 1.
func SizeClassFor(operationCount int) uint8 { return uint8(bits.Len(uint(operationCount - 1))) }

// Slots returns the number of operations that e is charged for.
func (e *Envelope) Slots() int { return 1 << e.SizeClass }

// QuotaSlots returns what e uses of its trader's quota: a slot for each ShortSlotBytes of an escrowed body.
func (e *Envelope) QuotaSlots() int {
	return (max(int(e.SlotBytes), ShortSlotBytes)<<e.SizeClass + ShortSlotBytes - 1) / ShortSlotBytes
}

// IsEscrowed reports whether the matchers, not the trader, open e.
func (e *Envelope) IsEscrowed() bool { return e.Epoch != 0 }

// CiphertextBytes returns the length of Ciphertext that SizeClass and SlotBytes require, unless e is compact.
func (e *Envelope) CiphertextBytes() int {
	return CiphertextOverheadBytes + int(e.SlotBytes)<<e.SizeClass
}

// EncodedBytes returns the number of bytes that Append appends.
func (e *Envelope) EncodedBytes() int {
	if e.IsCompact {
		var buffer [maxCompactFieldBytes]byte
		return len(e.appendCompactFields(buffer[:0])) + len(e.Ciphertext) + len(e.Signature)
	}
	if !e.IsEscrowed() {
		return EnvelopeBytes
	}
	return EnvelopeBytes + escrowFieldBytes + len(e.Ciphertext)
}

// ID returns the digest of every field of e but Signature.
func (e *Envelope) ID(network *Network) Hash {
	var buffer [unsignedEnvelopeBytes + escrowFieldBytes + codec.HashBytes]byte
	if e.IsCompact {
		return network.Digest(DomainEnvelope, e.appendCompactFields(buffer[:0]), e.Ciphertext)
	}
	var ciphertextHash Hash
	if e.IsEscrowed() {
		ciphertextHash = sha256.Sum256(e.Ciphertext)
	}
	return network.Digest(DomainEnvelope, e.appendUnsigned(buffer[:0], ciphertextHash[:]))
}

// ComputeEnvelopeIDs sets each of ids to the ID of the envelope at its index, faster than Envelope.ID.
func ComputeEnvelopeIDs(network *Network, ids []Hash, getEnvelope func(index int) *Envelope) {
	for i := range ids {
		if envelope := getEnvelope(i); envelope.IsEscrowed() && !envelope.IsCompact {
			batchhash.Sum(ids, func(buffer []byte, i int) []byte { return append(buffer, getEnvelope(i).Ciphertext...) })
			break
		}
	}
	network.DigestEach(DomainEnvelope, ids, func(buffer []byte, i int) []byte { return getEnvelope(i).appendUnsigned(buffer, ids[i][:]) })
}

// Sign is SignForGateway for an envelope that is not bound to a gateway.
func (e *Envelope) Sign(network *Network, key *signature.PrivateKey) Hash {
	e.IsGatewayBound, e.ClientID = false, 0
	return e.SignForGateway(network, key, 0)
}

// SignForGateway sets Key and Signature, and returns the envelope ID.
func (e *Envelope) SignForGateway(network *Network, key *signature.PrivateKey, gateway uint16) Hash {
	e.Key = key.PublicKey()
	id := e.ID(network)
	e.Signature = key.Sign(e.ComputeSignedDigest(network, id, gateway))
	return id
}

// ComputeSignedDigest returns what Signature must sign in a chunk of gateway. id is the ID of e.
func (e *Envelope) ComputeSignedDigest(network *Network, id Hash, gateway uint16) Hash {
	if !e.IsGatewayBound {
		return id
	}
	var buffer [codec.HashBytes + 2]byte
	return network.Digest(DomainGatewayBinding, appendGatewayBinding(buffer[:0], &id, gateway))
}

// ComputeSignedDigests sets each of digests to ComputeSignedDigest of the envelope and the ID at its index, in less time.
func ComputeSignedDigests(network *Network, digests []Hash, envelopes []Envelope, ids []Hash, gateway uint16) {
	network.DigestEach(DomainGatewayBinding, digests, func(buffer []byte, i int) []byte { return appendGatewayBinding(buffer, &ids[i], gateway) })
	for i := range digests {
		if !envelopes[i].IsGatewayBound {
			digests[i] = ids[i]
		}
	}
}

func appendGatewayBinding(buffer []byte, id *Hash, gateway uint16) []byte {
	return binary.BigEndian.AppendUint16(id.Append(buffer), gateway)
}

// appendUnsigned appends every field but Signature. An escrowed envelope ends with
// ciphertextField: the ciphertext on the wire, and its hash in the ID's preimage. A compact one ignores it.
func (e *Envelope) appendUnsigned(buffer, ciphertextField []byte) []byte {
	if e.IsCompact {
		return append(e.appendCompactFields(buffer), e.Ciphertext...)
	}
	if !e.IsEscrowed() {
		return e.appendCommonFields(append(buffer, EnvelopeVersion))
	}
	buffer = binary.BigEndian.AppendUint32(e.appendCommonFields(append(buffer, escrowEnvelopeVersion)), e.Epoch)
	return append(append(buffer, e.SlotBytes), ciphertextField...)
}

func (e *Envelope) appendCommonFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(e.Trader))
	buffer = Hash(e.Key).Append(buffer)
	buffer = binary.BigEndian.AppendUint64(buffer, e.Nonce)
	buffer = binary.BigEndian.AppendUint64(buffer, e.getExpiryField())
	buffer = codec.AppendBool(append(buffer, e.encodeSizeClass()), e.CancelOnly)
	return e.Commitment.Append(buffer)
}

// Append appends the canonical bytes of e.
func (e *Envelope) Append(buffer []byte) []byte {
	return append(e.appendUnsigned(buffer, e.Ciphertext), e.Signature[:]...)
}

// ReadEnvelope reads what Envelope.Append wrote. Ciphertext aliases the input.
func ReadEnvelope(decoder *codec.Decoder) (envelope Envelope) {
	envelope.read(decoder)
	return envelope
}

func (e *Envelope) read(decoder *codec.Decoder) {
	if version := decoder.VersionUpTo(compactEnvelopeVersion); version == compactEnvelopeVersion {
		e.readCompactFields(decoder)
	} else {
		e.readFields(decoder, version)
	}
	decoder.Fill(e.Signature[:])
}

func (e *Envelope) readFields(decoder *codec.Decoder, version uint8) {
	e.Trader = TraderID(decoder.Uint32())
	decoder.Fill(e.Key[:])
	e.Nonce = decoder.Uint64()
	expiryField := decoder.Uint64()
	e.decodeSizeClass(decoder, decoder.Uint8())
	e.setExpiryField(expiryField)
	e.CancelOnly = decoder.Bool()
	decoder.Fill(e.Commitment[:])
	if version == escrowEnvelopeVersion {
		e.Epoch = ReadEpoch(decoder)
		if e.SlotBytes = decoder.Uint8(); e.SlotBytes != ShortSlotBytes && e.SlotBytes != MaxBodyBytesPerSlot {
			decoder.Failf("slot_bytes is %d, expected %d or %d", e.SlotBytes, ShortSlotBytes, MaxBodyBytesPerSlot)
		}
		e.Ciphertext = decoder.Raw(e.CiphertextBytes())
	}
}

func (e *Envelope) encodeSizeClass() uint8 {
	if e.IsGatewayBound {
		return e.SizeClass | gatewayBoundFlag
	}
	return e.SizeClass
}

func (e *Envelope) decodeSizeClass(decoder *codec.Decoder, encoded uint8) {
	e.SizeClass, e.IsGatewayBound = encoded&^gatewayBoundFlag, encoded&gatewayBoundFlag != 0
	if e.SizeClass > MaxSizeClass {
		decoder.Failf("size_class is %d, expected 0 to %d", e.SizeClass, MaxSizeClass)
	}
}

func (e *Envelope) getExpiryField() uint64 {
	if !e.IsGatewayBound {
		return e.ExpiryBatch
	}
	return uint64(e.ClientID)<<boundExpiryBits | e.ExpiryBatch
}

// setExpiryField requires IsGatewayBound to be decoded.
func (e *Envelope) setExpiryField(field uint64) {
	if e.ExpiryBatch = field; e.IsGatewayBound {
		e.ClientID, e.ExpiryBatch = uint32(field>>boundExpiryBits), field&(1<<boundExpiryBits-1)
	}
}

// ReadEpoch reads the number of an escrow epoch, a positive big-endian uint32.
func ReadEpoch(decoder *codec.Decoder) uint32 { return checkEpoch(decoder, decoder.Uint32()) }

func checkEpoch(decoder *codec.Decoder, epoch uint32) uint32 {
	if epoch == 0 {
		decoder.Failf("epoch is 0, expected at least 1")
	}
	return epoch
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
