package protocol

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// compactChunkVersion replaces ChunkVersion in a commit chunk of one or more compact envelopes and no other.
// Each entry omits what it shares with the previous envelope, which is zero for the first:
//
//	entry = flags [trader key] nonceDifference [expiryBatch epoch] keySalt packedLength ciphertext signature
const compactChunkVersion = 2

// The flags of an entry, besides those of its envelope.
const (
	sameSenderFlag   = 0x40
	sameValidityFlag = 0x20
)

const minCompactEntryBytes = 1 + 1 + len(KeySalt{}) + 1 + KeyCheckBytes + len(signature.Signature{})

// computeSharedFlags returns the flags of the fields in which e equals previous.
func (e *Envelope) computeSharedFlags(previous *Envelope) (flags uint8) {
	if e.Trader == previous.Trader && e.Key == previous.Key {
		flags |= sameSenderFlag
	}
	if e.getExpiryField() == previous.getExpiryField() && e.Epoch == previous.Epoch {
		flags |= sameValidityFlag
	}
	return flags
}

// appendCompactEntries reports false, and appends nothing, unless envelopes can form a compact chunk.
func appendCompactEntries(buffer []byte, envelopes []Envelope) (extended []byte, isCompact bool) {
	extended, previous := buffer, &Envelope{}
	for i := range envelopes {
		if !envelopes[i].IsCompact {
			return buffer, false
		}
		extended, previous = envelopes[i].appendEntry(extended, previous), &envelopes[i]
	}
	return extended, len(envelopes) > 0
}

func (e *Envelope) appendEntry(buffer []byte, previous *Envelope) []byte {
	shared := e.computeSharedFlags(previous)
	buffer = append(buffer, e.getFlags()|shared)
	if shared&sameSenderFlag == 0 {
		buffer = e.appendSender(buffer)
	}
	buffer = binary.AppendVarint(buffer, int64(e.Nonce-previous.Nonce))
	if shared&sameValidityFlag == 0 {
		buffer = e.appendValidity(buffer)
	}
	return append(append(e.appendCiphertextPrefix(buffer), e.Ciphertext...), e.Signature[:]...)
}

func readCompactEntries(decoder *codec.Decoder) []Envelope {
	envelopes, previous := make([]Envelope, decoder.Int(min(MaxChunkEnvelopes, decoder.Remaining()/minCompactEntryBytes))), &Envelope{}
	if len(envelopes) == 0 {
		decoder.Failf("a compact chunk has no envelope")
	}
	for i := range envelopes {
		envelopes[i].readEntry(decoder, previous)
		previous = &envelopes[i]
	}
	return envelopes
}

func (e *Envelope) readEntry(decoder *codec.Decoder, previous *Envelope) {
	flags := decoder.Uint8()
	shared := flags & (sameSenderFlag | sameValidityFlag)
	e.setFlags(decoder, flags&^shared)
	if shared&sameSenderFlag == 0 {
		e.readSender(decoder)
	} else {
		e.Trader, e.Key = previous.Trader, previous.Key
	}
	e.Nonce = previous.Nonce + uint64(decoder.Varint())
	if shared&sameValidityFlag == 0 {
		e.setExpiryField(e.readValidity(decoder))
	} else {
		e.setExpiryField(previous.getExpiryField())
		e.Epoch = checkEpoch(decoder, previous.Epoch)
	}
	// The chunk's digest covers the envelopes, so they must have one encoding.
	if shared != e.computeSharedFlags(previous) {
		decoder.Failf("the entry repeats a field of the previous envelope")
	}
	e.readCiphertext(decoder)
	decoder.Fill(e.Signature[:])
}
