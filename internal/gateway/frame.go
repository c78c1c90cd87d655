package gateway

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/ingest"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// authenticateField is the field number of ClientMessage.authenticate.
const authenticateField = 3

// credentialBytes is the least encoded length of a valid Credential.
const credentialBytes = len(protocol.PublicKey{}) + len(signature.Signature{})

// Frame is a decoded ClientFrame, or the reason why it is malformed.
type Frame struct {
	requests []request
	err      error
}

// request is a ClientMessage with its canonical payload decoded and hashed.
type request struct {
	// ClientMessage is nil in the one request of an empty frame.
	*kiwarav1.ClientMessage
	submissions []ingest.Submission
	openings    []ingest.Opening
	// unpaidTime is 0 once the session's owner has been charged.
	unpaidTime time.Duration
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
	frame := Frame{requests: make([]request, max(1, len(decoded.Messages)))}
	frame.requests[0].unpaidTime = frameByteTime*time.Duration(len(data)) + messageTime
	for i, message := range decoded.Messages {
		request := &frame.requests[i]
		request.ClientMessage, request.unpaidTime = message, request.unpaidTime+getRequestTime(message)
		var err error
		switch body := message.Body.(type) {
		case *kiwarav1.ClientMessage_Submit:
			request.submissions, err = ingest.DecodeSubmissions(network, body.Submit.GetEnvelopes())
		case *kiwarav1.ClientMessage_Reveal:
			request.openings, err = ingest.DecodeOpenings(network, body.Reveal.GetReveals())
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
