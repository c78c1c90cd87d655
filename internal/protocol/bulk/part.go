// Package bulk transfers content that is too large for one message. The receiver requests a few
// parts at a time from each source, so a transfer cannot overflow a send queue. The package
// performs no I/O.
package bulk

import (
	"encoding/binary"
	"math"

	"kiwara.example/kiwara/internal/protocol/codec"
)

const partVersion = 1

// Part is one part of the content that ContentID names or, without Data, the request for it.
type Part struct {
	ContentID uint64
	Index     int
	Data      []byte
}

// Encode returns the canonical bytes of p.
func (p Part) Encode() []byte {
	buffer := binary.BigEndian.AppendUint64([]byte{partVersion}, p.ContentID)
	return codec.AppendBytes(codec.AppendCount(buffer, p.Index), p.Data)
}

// DecodePart decodes what Part.Encode wrote. The result aliases payload.
func DecodePart(payload []byte) (Part, error) {
	decoder := codec.NewDecoder(payload)
	decoder.Version(partVersion)
	part := Part{decoder.Uint64(), decoder.Int(math.MaxInt32), decoder.Bytes(math.MaxInt)}
	return part, decoder.Finish()
}

// CountParts returns the number of parts of partBytes that hold totalBytes.
func CountParts(totalBytes, partBytes int) int { return (totalBytes + partBytes - 1) / partBytes }
