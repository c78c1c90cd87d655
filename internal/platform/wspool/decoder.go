package wspool

import (
	"fmt"

	"github.com/gobwas/ws"
)

// SmallMessageBytes is the message size up to which Receiver.ReserveBytes is not called. It is also
// the most plaintext in one TLS record.
const SmallMessageBytes = 16 << 10

// closeError is a cause of closing that the peer is told in a close frame.
type closeError struct {
	status ws.StatusCode
	error
}

func (e *closeError) Unwrap() error { return e.error }

type itemKind uint8

const (
	itemNone itemKind = iota
	itemMessage
	itemPing
)

// item is a complete text or binary message, a ping, or nothing.
type item struct {
	kind    itemKind
	payload []byte
}

// byteReserver is the part of Receiver that a decoder uses.
type byteReserver interface{ ReserveBytes(count int) error }

// decoder assembles WebSocket messages from a byte stream that arrives in arbitrary pieces.
type decoder struct {
	// state holds the side of the connection, and whether a continuation frame is expected.
	state           ws.State
	maxMessageBytes int

	// partialHeader holds the first partialHeaderBytes of an incomplete header.
	partialHeader      [ws.MaxHeaderSize]byte
	partialHeaderBytes int
	// While isInFrame is set, payloadOffset bytes of header's payload have been consumed.
	isInFrame, isInMessage bool
	header                 ws.Header
	payloadOffset          int

	// message and control hold the incomplete payloads of a message and of a control frame within it.
	message, control []byte
	// The capacity of message is at most SmallMessageBytes plus reservedBytes.
	reservedBytes int
}

// decodeItem consumes data up to the end of the current frame, and unmasks it in place. The item
// may alias data. After an error the decoder is unusable.
func (d *decoder) decodeItem(data []byte, headers *headerCodec, reserver byteReserver) (decoded item, rest []byte, err error) {
	if !d.isInFrame {
		if data, err = d.decodeHeader(data, headers); err != nil {
			return item{}, nil, &closeError{ws.StatusProtocolError, err}
		}
		if !d.isInFrame {
			return item{}, nil, nil
		}
		if err := d.admitFrame(reserver); err != nil {
			return item{}, nil, &closeError{ws.StatusMessageTooBig, err}
		}
	}
	missingBytes := int(d.header.Length) - d.payloadOffset
	count := min(missingBytes, len(data))
	part, rest := data[:count], data[count:]
	if d.header.Masked {
		ws.Cipher(part, d.header.Mask, d.payloadOffset)
	}
	d.payloadOffset, d.isInFrame = d.payloadOffset+count, count < missingBytes
	if d.header.OpCode.IsControl() {
		decoded, err = d.addControlPart(part)
		return decoded, rest, err
	}
	return d.addMessagePart(part, missingBytes), rest, nil
}

// decodeHeader sets isInFrame if data completes a header.
func (d *decoder) decodeHeader(data []byte, headers *headerCodec) (rest []byte, err error) {
	previousBytes := d.partialHeaderBytes
	d.partialHeaderBytes += copy(d.partialHeader[previousBytes:], data)
	header, length, err := headers.parseHeader(d.partialHeader[:d.partialHeaderBytes])
	if err != nil || length == 0 {
		return nil, err
	}
	d.header, d.isInFrame, d.payloadOffset, d.partialHeaderBytes = header, true, 0, 0
	return data[length-previousBytes:], ws.CheckHeader(header, d.state)
}

// admitFrame checks the length that the current frame gives its message, and reserves it.
func (d *decoder) admitFrame(reserver byteReserver) error {
	if d.header.OpCode.IsControl() {
		return nil
	}
	if d.header.Length > int64(d.maxMessageBytes-len(d.message)) {
		return fmt.Errorf("a frame of %d bytes makes its message exceed %d bytes", d.header.Length, d.maxMessageBytes)
	}
	d.isInMessage, d.state = true, d.state.Set(ws.StateFragmented)
	for SmallMessageBytes+d.reservedBytes < len(d.message)+int(d.header.Length) {
		count := SmallMessageBytes + d.reservedBytes
		if err := reserver.ReserveBytes(count); err != nil {
			return err
		}
		d.reservedBytes += count
	}
	return nil
}

// addMessagePart takes the first bytes of the missingBytes that the current frame lacked.
func (d *decoder) addMessagePart(part []byte, missingBytes int) item {
	isComplete := d.header.Fin && !d.isInFrame
	if !isComplete || len(d.message) > 0 {
		d.growMessage(len(d.message) + missingBytes)
		d.message = append(d.message, part...)
		part = d.message
	}
	if !isComplete {
		return item{}
	}
	d.message, d.reservedBytes, d.isInMessage, d.state = nil, 0, false, d.state.Clear(ws.StateFragmented)
	return item{itemMessage, part}
}

func (d *decoder) growMessage(capacity int) {
	if capacity <= cap(d.message) {
		return
	}
	if !d.header.Fin {
		capacity = min(2*capacity, SmallMessageBytes+d.reservedBytes)
	}
	d.message = append(make([]byte, 0, capacity), d.message...)
}

func (d *decoder) addControlPart(part []byte) (item, error) {
	if d.control = append(d.control, part...); d.isInFrame {
		return item{}, nil
	}
	payload := d.control
	d.control = nil
	switch d.header.OpCode {
	case ws.OpPing:
		return item{itemPing, payload}, nil
	case ws.OpClose:
		return item{}, convertCloseFrame(payload)
	}
	return item{}, nil
}

func convertCloseFrame(payload []byte) error {
	status, reason := ws.ParseCloseFrameData(payload)
	if len(payload) == 0 {
		status = ws.StatusNormalClosure
	}
	if err := ws.CheckCloseFrameData(status, reason); err != nil {
		return &closeError{ws.StatusProtocolError, err}
	}
	return &closeError{status, fmt.Errorf("the peer closed the connection with status %d and reason %q", status, reason)}
}
