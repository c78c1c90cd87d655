package protocol

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// Limits on the body of a reveal.
const (
	// MaxBodyBytesPerSlot bounds a body by its envelope's size class, so a
	// gateway knows at admission how many reveal bytes it must carry.
	MaxBodyBytesPerSlot = 96
	// MaxBodyBytes bounds every body.
	MaxBodyBytes = MaxBodyBytesPerSlot << MaxSizeClass
	// RevealOverheadBytes bounds the encoded length of a Reveal minus its body.
	RevealOverheadBytes = revealPrefixBytes + 3
	revealPrefixBytes   = 4 + 8 + len(Salt{})
)

// Salt is the 128 random bits that hide a body in its commitment.
type Salt [16]byte

// Reveal opens the commitment of the envelope with the same Trader and Nonce.
type Reveal struct {
	Trader TraderID
	Nonce  uint64
	Salt   Salt
	Body   []byte
}

// Commitment returns the digest that the envelope of r carries.
func (r *Reveal) Commitment(network *Network) Hash {
	var buffer [revealPrefixBytes]byte
	return network.Digest(DomainCommitment, r.appendPrefix(buffer[:0]), r.Body)
}

// AppendPreimage appends the bytes whose digest in DomainCommitment is Commitment.
func (r *Reveal) AppendPreimage(buffer []byte) []byte {
	return append(r.appendPrefix(buffer), r.Body...)
}

func (r *Reveal) appendPrefix(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(r.Trader))
	return append(binary.BigEndian.AppendUint64(buffer, r.Nonce), r.Salt[:]...)
}

// Append appends the canonical bytes of r.
func (r *Reveal) Append(buffer []byte) []byte {
	return codec.AppendBytes(r.appendPrefix(buffer), r.Body)
}

// ReadReveal reads what Reveal.Append wrote.
func ReadReveal(decoder *codec.Decoder) (reveal Reveal) {
	reveal.Trader = TraderID(decoder.Uint32())
	reveal.Nonce = decoder.Uint64()
	decoder.Fill(reveal.Salt[:])
	reveal.Body = decoder.Bytes(MaxBodyBytes)
	return reveal
}

// NewMissAttestation returns the entry of a reveal chunk by which a gateway attests that the
// trader of an envelope had the time to reveal it. It is a reveal with an empty body.
func NewMissAttestation(trader TraderID, nonce uint64) Reveal {
	return Reveal{Trader: trader, Nonce: nonce}
}
