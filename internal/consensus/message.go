package consensus

import (
	"encoding/binary"
	"fmt"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// formatVersion is the first byte of every message and log record.
const formatVersion = 1

// messageKind is the second byte of every message and log record.
type messageKind uint8

const (
	kindBlock messageKind = iota + 1
	kindVote
	kindCertificate
	kindCertificateRequest
	kindBlockRequest
	kindBlockResponse
	kindRecoveryRequest
	kindRecoveryResponse
	kindLogState
)

// Message is a decoded message: a *Block, *Vote, *Certificate,
// *RecoveryResponse, or a value of an unexported type. Hosts need not decode
// messages; tests and fault injectors do.
type Message interface {
	kind() messageKind
	appendBody(buffer []byte) []byte
}

// EncodeMessage returns the canonical bytes of message.
func EncodeMessage(message Message) []byte {
	return message.appendBody(append(make([]byte, 0, 128), formatVersion, byte(message.kind())))
}

// DecodeMessage decodes untrusted bytes. The result does not alias data, and its
// signatures are not verified.
func DecodeMessage(networkID [32]byte, data []byte) (Message, error) {
	decoder := codec.NewDecoder(data)
	decoder.Version(formatVersion)
	message := readMessage(networkID, decoder)
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("consensus: malformed message: %w", err)
	}
	return message, nil
}

func readMessage(networkID [32]byte, decoder *codec.Decoder) Message {
	switch kind := messageKind(decoder.Uint8()); kind {
	case kindBlock:
		return readBlock(networkID, decoder)
	case kindVote:
		return readVote(decoder)
	case kindCertificate:
		return readCertificate(decoder)
	case kindCertificateRequest:
		return &certificateRequest{finalizedView: readView(decoder), aboveView: readView(decoder), lastView: readView(decoder)}
	case kindBlockRequest:
		return &blockRequest{target: ReadBlockID(decoder), aboveHeight: readView(decoder)}
	case kindBlockResponse:
		read := func(decoder *codec.Decoder) *Block { return readBlock(networkID, decoder) }
		return &blockResponse{target: ReadBlockID(decoder), prunedHeight: readView(decoder), blocks: codec.ReadBoundedList(decoder, maxBlocksPerResponse, read)}
	case kindRecoveryRequest:
		return &recoveryRequest{nonce: decoder.Uint64()}
	case kindRecoveryResponse:
		return &RecoveryResponse{
			Nonce:        decoder.Uint64(),
			Votes:        codec.ReadBoundedList(decoder, int(voteKindCount), readVote),
			Certificates: codec.ReadBoundedList(decoder, int(voteKindCount), readCertificate),
		}
	case kindLogState:
		return &logStateRecord{state: logState(decoder.Int(int(logUntrusted)))}
	default:
		decoder.Failf("unknown message kind %d", kind)
		return nil
	}
}

func appendMessages[T Message](buffer []byte, messages []T) []byte {
	return codec.AppendList(buffer, messages, func(message *T, buffer []byte) []byte { return (*message).appendBody(buffer) })
}

// certificateRequest asks for the notarizations and nullifications of the views
// in (aboveView, lastView], for the certificate of any later view, and for a
// finalization above finalizedView.
type certificateRequest struct {
	finalizedView, aboveView, lastView uint64
}

func (*certificateRequest) kind() messageKind { return kindCertificateRequest }

func (r *certificateRequest) appendBody(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, r.finalizedView)
	buffer = binary.AppendUvarint(buffer, r.aboveView)
	return binary.AppendUvarint(buffer, r.lastView)
}

// blockRequest asks for target and its ancestors above aboveHeight.
type blockRequest struct {
	target      BlockID
	aboveHeight uint64
}

func (*blockRequest) kind() messageKind { return kindBlockRequest }

func (r *blockRequest) appendBody(buffer []byte) []byte {
	return binary.AppendUvarint(r.target.Append(buffer), r.aboveHeight)
}

// blockResponse holds target and some of its ancestors, newest first, or no
// blocks if the sender lacks target.
type blockResponse struct {
	target       BlockID
	prunedHeight uint64
	blocks       []*Block
}

func (*blockResponse) kind() messageKind { return kindBlockResponse }

func (r *blockResponse) appendBody(buffer []byte) []byte {
	return appendMessages(binary.AppendUvarint(r.target.Append(buffer), r.prunedHeight), r.blocks)
}

type recoveryRequest struct {
	nonce uint64
}

func (*recoveryRequest) kind() messageKind { return kindRecoveryRequest }

func (r *recoveryRequest) appendBody(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(buffer, r.nonce)
}

// RecoveryResponse answers a starting voter.
type RecoveryResponse struct {
	// Nonce repeats the requester's Config.RecoveryNonce.
	Nonce uint64
	// Votes holds the latest vote of each kind that the sender has from the requester.
	Votes []*Vote
	// Certificates proves the sender's finalized block and current view.
	Certificates []*Certificate
}

func (*RecoveryResponse) kind() messageKind { return kindRecoveryResponse }

func (r *RecoveryResponse) appendBody(buffer []byte) []byte {
	return appendMessages(appendMessages(binary.BigEndian.AppendUint64(buffer, r.Nonce), r.Votes), r.Certificates)
}

// logStateRecord appears only in the log. The last one is in force.
type logStateRecord struct {
	state logState
}

func (*logStateRecord) kind() messageKind { return kindLogState }

func (r *logStateRecord) appendBody(buffer []byte) []byte { return append(buffer, byte(r.state)) }
