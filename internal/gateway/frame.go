package gateway

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/ingest"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The field numbers of ClientFrame.messages, ClientMessage.authenticate, ClientMessage.submit and Submit.envelopes.
const (
	messagesField     = 1
	authenticateField = 3
	submitField       = 4
	envelopesField    = 1
)

// credentialBytes is the least encoded length of a valid Credential.
const credentialBytes = len(protocol.PublicKey{}) + len(signature.Signature{})

// Frame is a decoded ClientFrame, or the reason why it is malformed.
type Frame struct {
	requests []request
	err      error
}

// request is a ClientMessage with its envelopes or reveals decoded and hashed, or a run of other messages.
type request struct {
	// ClientMessage is nil in a run, and in the one request of an empty frame.
	*kiwarav1.ClientMessage
	submissions []ingest.Submission
	openings    []ingest.Opening
	// run holds valid encoded messages, each after its length. A decoded one can take a hundred times
	// its length, so it is decoded again when its turn comes.
	run []byte
	// frameTime is the cost of the frame itself, which its first message bears.
	frameTime time.Duration
	// isCharged is set once the session's owner has been charged for the next message.
	isCharged bool
}

// DecodeFrame decodes and hashes data, which it does not retain. It is safe for
// concurrent use, so that this work stays off the event loop.
func DecodeFrame(network *protocol.Network, data []byte) Frame {
	frameTime := frameByteTime*time.Duration(len(data)) + messageTime
	if submissions := decodePlainSubmit(network, data); len(submissions) > 0 {
		return Frame{requests: []request{{ClientMessage: plainSubmit, submissions: submissions, frameTime: frameTime}}}
	}
	if err := checkFrameLimits(data); err != nil {
		return Frame{err: err}
	}
	var decoded kiwarav1.ClientFrame
	if err := decoded.UnmarshalVT(data); err != nil {
		return Frame{err: err}
	}
	var frame Frame
	index := 0
	visitFields(data, func(number protowire.Number, encoded []byte) {
		if number != messagesField || frame.err != nil {
			return
		}
		if err := frame.addMessage(network, decoded.Messages[index], encoded); err != nil {
			frame = Frame{err: fmt.Errorf("messages[%d]: %w", index, err)}
		}
		index++
	})
	if frame.err != nil {
		return frame
	}
	if len(frame.requests) == 0 {
		frame.requests = make([]request, 1)
	}
	frame.requests[0].frameTime = frameTime
	return frame
}

// plainSubmit is the message of every frame that decodePlainSubmit accepts. It is read-only.
var plainSubmit = &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_Submit{Submit: &kiwarav1.Submit{}}}

// decodePlainSubmit returns nil unless data is valid and has only the envelopes of one Submit, as nearly every frame does.
func decodePlainSubmit(network *protocol.Network, data []byte) []ingest.Submission {
	if len(data) > kiwarav1.MaxClientFrameBytes {
		return nil
	}
	envelopes := getSoleField(getSoleField(getSoleField(data, messagesField), submitField), envelopesField)
	submissions, _ := ingest.DecodeSubmissions(network, bytes.Clone(envelopes)) // DecodeFrame then finds the error again.
	return submissions
}

// getSoleField returns nil unless message consists of one length-delimited field of expectedNumber.
func getSoleField(message []byte, expectedNumber protowire.Number) []byte {
	number, wireType, tagLength := protowire.ConsumeTag(message)
	if number != expectedNumber || wireType != protowire.BytesType {
		return nil
	}
	value, valueLength := protowire.ConsumeBytes(message[tagLength:])
	if tagLength+valueLength != len(message) {
		return nil
	}
	return value
}

// addMessage keeps envelopes and reveals decoded, unless the frame has many small messages.
func (f *Frame) addMessage(network *protocol.Network, message *kiwarav1.ClientMessage, encoded []byte) error {
	const maxSmallRequests, smallMessageBytes = 16, 1 << 10
	decoded, err := decodeRequest(network, message)
	hasPayload := len(decoded.submissions) > 0 || len(decoded.openings) > 0
	switch last := len(f.requests) - 1; {
	case hasPayload && (len(f.requests) < maxSmallRequests || len(encoded) > smallMessageBytes):
		f.requests = append(f.requests, decoded)
	case last >= 0 && f.requests[last].run != nil:
		f.requests[last].run = protowire.AppendBytes(f.requests[last].run, encoded)
	default:
		f.requests = append(f.requests, request{run: protowire.AppendBytes(nil, encoded)})
	}
	return err
}

func decodeRequest(network *protocol.Network, message *kiwarav1.ClientMessage) (decoded request, err error) {
	decoded.ClientMessage = message
	switch body := message.Body.(type) {
	case *kiwarav1.ClientMessage_Submit:
		decoded.submissions, err = ingest.DecodeSubmissions(network, body.Submit.GetEnvelopes())
	case *kiwarav1.ClientMessage_Reveal:
		decoded.openings, err = ingest.DecodeOpenings(network, body.Reveal.GetReveals())
	}
	return decoded, err
}

// peekMessage returns the next message of r, and the rest of its run.
func (r *request) peekMessage(network *protocol.Network) (next request, rest []byte) {
	if r.run == nil {
		return *r, nil
	}
	encoded, length := protowire.ConsumeBytes(r.run)
	message := new(kiwarav1.ClientMessage)
	unmarshalErr := message.UnmarshalVT(encoded)
	next, err := decodeRequest(network, message)
	if err := errors.Join(unmarshalErr, err); err != nil {
		panic(fmt.Sprintf("a message that was decoded before is invalid: %v", err))
	}
	return next, r.run[length:]
}

// checkFrameLimits runs before decoding, because each two-byte empty message
// would otherwise become an allocation fifty times its size.
func checkFrameLimits(data []byte) error {
	if err := protocol.CheckRange("frame length", len(data), 0, kiwarav1.MaxClientFrameBytes); err != nil {
		return err
	}
	messageCount, credentialCount, wellFormed := 0, 0, true
	countCredential := func(protowire.Number, []byte) { credentialCount++ }
	visitBody := func(number protowire.Number, body []byte) {
		if number == authenticateField && !visitFields(body, countCredential) {
			wellFormed = false
		}
	}
	visitMessage := func(_ protowire.Number, message []byte) {
		if messageCount++; !visitFields(message, visitBody) {
			wellFormed = false
		}
	}
	if complete := visitFields(data, visitMessage); !complete || !wellFormed {
		return fmt.Errorf("the %d bytes are not a protobuf ClientFrame", len(data))
	}
	if err := protocol.CheckRange("message count", messageCount, 0, kiwarav1.MaxClientFrameMessages); err != nil {
		return err
	}
	return protocol.CheckRange("credential count", credentialCount, 0, kiwarav1.MaxClientFrameBytes/credentialBytes)
}

// visitFields calls visit for each length-delimited field of a protobuf message,
// and reports whether the message is well formed.
func visitFields(message []byte, visit func(number protowire.Number, value []byte)) bool {
	for len(message) > 0 {
		number, wireType, length := protowire.ConsumeField(message)
		if length < 0 {
			return false
		}
		if wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(message)
			value, _ := protowire.ConsumeBytes(message[tagLength:])
			visit(number, value)
		}
		message = message[length:]
	}
	return true
}
