package gateway

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// authenticateField is the field number of ClientMessage.authenticate.
const authenticateField = 3

// Frame is a decoded ClientFrame, or the reason why it is malformed.
type Frame struct {
	requests []request
	err      error
}

// request is a ClientMessage with its canonical payload decoded and hashed.
type request struct {
	*kiwarav1.ClientMessage
	submissions []submission
	openings    []opening
}

// DecodeFrame decodes and hashes data, which it does not retain. It is safe for
// concurrent use, so that this work stays off the event loop.
func DecodeFrame(network *protocol.Network, data []byte) Frame {
	if err := checkFrameLimits(data); err != nil {
		return Frame{err: err}
	}
	var decoded kiwarav1.ClientFrame
	if err := decoded.UnmarshalVT(data); err != nil {
		return Frame{err: err}
	}
	frame := Frame{requests: make([]request, len(decoded.Messages))}
	for i, message := range decoded.Messages {
		request := &frame.requests[i]
		request.ClientMessage = message
		var err error
		switch body := message.Body.(type) {
		case *kiwarav1.ClientMessage_Submit:
			request.submissions, err = decodeSubmissions(network, body.Submit.GetEnvelopes())
		case *kiwarav1.ClientMessage_Reveal:
			request.openings, err = decodeOpenings(network, body.Reveal.GetReveals())
		}
		if err != nil {
			return Frame{err: fmt.Errorf("messages[%d]: %w", i, err)}
		}
	}
	return frame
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

func decodeSubmissions(network *protocol.Network, envelopes []byte) ([]submission, error) {
	if len(envelopes)%protocol.EnvelopeBytes != 0 {
		return nil, fmt.Errorf("envelopes has %d bytes, expected a multiple of %d", len(envelopes), protocol.EnvelopeBytes)
	}
	decoder := codec.NewDecoder(envelopes)
	submissions := make([]submission, len(envelopes)/protocol.EnvelopeBytes)
	for i := range submissions {
		submissions[i].envelope = protocol.ReadEnvelope(decoder)
		submissions[i].id = submissions[i].envelope.ID(network)
	}
	return submissions, decoder.Finish()
}

func decodeOpenings(network *protocol.Network, reveals []byte) ([]opening, error) {
	var openings []opening
	decoder := codec.NewDecoder(reveals)
	for decoder.Remaining() > 0 && decoder.Err() == nil {
		reveal := protocol.ReadReveal(decoder)
		openings = append(openings, opening{reveal, reveal.Commitment(network)})
	}
	return openings, decoder.Finish()
}

// encodeFrame returns the ServerFrame that holds message.
func encodeFrame(message *kiwarav1.ServerMessage) []byte {
	encoded, err := (&kiwarav1.ServerFrame{Messages: []*kiwarav1.ServerMessage{message}}).MarshalVT()
	if err != nil {
		panic(fmt.Errorf("encode server frame: %w", err))
	}
	return encoded
}

func newError(code kiwarav1.ErrorCode, format string, arguments ...any) *kiwarav1.Error {
	return &kiwarav1.Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func newErrorMessage(failure *kiwarav1.Error) *kiwarav1.ServerMessage {
	return &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Error{Error: failure}}
}

// checkArgument returns an INVALID_ARGUMENT error unless value is in [minimum, maximum].
func checkArgument[T int | uint32 | uint64](field string, value, minimum, maximum T) *kiwarav1.Error {
	if err := protocol.CheckRange(field, value, minimum, maximum); err != nil {
		return newError(kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%v", err)
	}
	return nil
}
