package protocol

import (
	"encoding/binary"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	admissionBytes = 4 + 1 + 4
	// MaxAdmissionsBytes bounds the encoding of Admissions.
	MaxAdmissionsBytes = 4 << 20
	// maxAdmissionCount leaves room for the batch and the count.
	maxAdmissionCount = (MaxAdmissionsBytes - 8 - binary.MaxVarintLen64) / admissionBytes
)

// Admissions tells a gateway whose reveals a batch awaits. It is unsigned, and every correct matcher has the same one.
type Admissions struct {
	Batch   uint64
	Entries []Admission
}

// Admission sums one trader's admitted envelopes that one gateway carried.
type Admission struct {
	Trader  TraderID
	Gateway uint8
	// RevealBytes is the sum of their MaxRevealBytes.
	RevealBytes uint32
}

// MaxRevealBytes bounds the encoded length of a valid reveal of e.
func (e *Envelope) MaxRevealBytes() int {
	return RevealOverheadBytes + MaxBodyBytesPerSlot<<e.SizeClass
}

// Encode returns the payload of a internode.KindAdmissions message. It omits the entries beyond MaxAdmissionsBytes.
func (a Admissions) Encode() []byte {
	entries := a.Entries[:min(len(a.Entries), maxAdmissionCount)]
	buffer := codec.AppendCount(binary.BigEndian.AppendUint64(nil, a.Batch), len(entries))
	for _, entry := range entries {
		buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(entry.Trader)), entry.Gateway)
		buffer = binary.BigEndian.AppendUint32(buffer, entry.RevealBytes)
	}
	return buffer
}

// DecodeAdmissions decodes what Admissions.Encode returned.
func DecodeAdmissions(data []byte) (Admissions, error) {
	decoder := codec.NewDecoder(data)
	admissions := Admissions{Batch: decoder.Uint64()}
	admissions.Entries = make([]Admission, decoder.Count(admissionBytes))
	for index := range admissions.Entries {
		admissions.Entries[index] = Admission{TraderID(decoder.Uint32()), decoder.Uint8(), decoder.Uint32()}
	}
	return admissions, finishDecoding("admissions", decoder)
}
