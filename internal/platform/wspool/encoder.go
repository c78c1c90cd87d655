package wspool

import (
	"crypto/rand"

	"github.com/gobwas/ws"
)

// encoder builds unfragmented WebSocket frames, a large one in several segments.
type encoder struct {
	isClient bool
	mask     [4]byte
	// remaining is the part of the current frame's payload that is not yet encoded.
	remaining []byte
}

func (e *encoder) isInFrame() bool { return len(e.remaining) > 0 }

// beginFrame appends to segment the header and at most maxSegmentBytes of a frame whose payload is
// the concatenation of parts. Only a single part may be longer than that.
func (e *encoder) beginFrame(segment []byte, headers *headerCodec, opCode ws.OpCode, parts ...[]byte) (_ []byte, payloadBytes int) {
	for _, part := range parts {
		payloadBytes += len(part)
	}
	if e.isClient {
		rand.Read(e.mask[:])
	}
	segment = headers.appendHeader(segment, ws.Header{Fin: true, OpCode: opCode, Masked: e.isClient, Mask: e.mask, Length: int64(payloadBytes)})
	if payloadBytes > maxSegmentBytes {
		e.remaining = parts[0]
		return e.continueFrame(segment), payloadBytes
	}
	return e.appendPayload(segment, parts...), payloadBytes
}

// continueFrame appends the next maxSegmentBytes of the current frame to segment.
func (e *encoder) continueFrame(segment []byte) []byte {
	part := e.remaining
	if e.remaining = nil; len(part) > maxSegmentBytes {
		part, e.remaining = part[:maxSegmentBytes], part[maxSegmentBytes:]
	}
	return e.appendPayload(segment, part)
}

func (e *encoder) appendPayload(segment []byte, parts ...[]byte) []byte {
	start := len(segment)
	for _, part := range parts {
		segment = append(segment, part...)
	}
	if e.isClient {
		ws.Cipher(segment[start:], e.mask, 0) // maxSegmentBytes is a multiple of the mask's length.
	}
	return segment
}

func (e *encoder) appendClose(segment []byte, headers *headerCodec, status ws.StatusCode) []byte {
	segment, _ = e.beginFrame(segment, headers, ws.OpClose, ws.NewCloseFrameBody(status, ""))
	return segment
}
