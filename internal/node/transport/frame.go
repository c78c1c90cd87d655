package transport

import (
	"encoding/binary"
	"fmt"
	"io"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	// helloBytes is the size of a hello: highest version, network ID, lane, lowest version.
	helloBytes = 1 + codec.HashBytes + 1 + 1
	// frameHeaderBytes is the size of a frame's header: kind, big-endian uint32 payload length.
	frameHeaderBytes = 1 + 4

	heartbeatKind node.Kind = 0
)

type lane uint8

const (
	controlLane lane = iota
	bulkLane
	voteLane
	laneCount
)

// voteLaneVersion is the first protocol version with a vote lane.
const voteLaneVersion = 4

// extensionVersion is the first protocol version that decodes the last node.Message.ExtensionBytes of a payload.
const extensionVersion = 4

// hasHeartbeats reports whether the lane is closed after readTimeout without input.
func (l lane) hasHeartbeats() bool { return l != bulkLane }

// versionRange is the protocol versions that a node speaks. A version covers the framing and the
// format of every node.Kind.
type versionRange struct{ lowest, highest uint8 }

// supportedVersions must overlap the range of the previous release, so that nodes can be upgraded
// one at a time. Version 2 had no negotiation.
var supportedVersions = versionRange{3, voteLaneVersion}

// hello is the first message of each side of a connection. Its layout never changes.
type hello struct {
	versions  versionRange
	networkID protocol.Hash
	lane      lane
}

func (h hello) encode() []byte {
	return append(append([]byte{h.versions.highest}, h.networkID[:]...), byte(h.lane), h.versions.lowest)
}

// negotiate reads the peer's hello, and returns its lane and the highest version that both sides speak.
func (h hello) negotiate(reader io.Reader) (_ lane, version uint8, _ error) {
	var received [helloBytes]byte
	// A hello of version 2 lacks the last byte.
	if _, err := io.ReadFull(reader, received[:helloBytes-1]); err != nil {
		return 0, 0, err
	}
	if received[0] < h.versions.lowest {
		return 0, 0, fmt.Errorf("peer has protocol version %d, expected at least %d: upgrade the peer", received[0], h.versions.lowest)
	}
	if _, err := io.ReadFull(reader, received[helloBytes-1:]); err != nil {
		return 0, 0, err
	}
	if lowest := received[helloBytes-1]; lowest > h.versions.highest {
		return 0, 0, fmt.Errorf("peer needs protocol version %d, expected at most %d: upgrade this node", lowest, h.versions.highest)
	}
	if peerNetworkID := protocol.Hash(received[1:]); peerNetworkID != h.networkID {
		return 0, 0, fmt.Errorf("peer is on network %s, expected %s", peerNetworkID, h.networkID)
	}
	selected := lane(received[1+codec.HashBytes])
	return selected, min(received[0], h.versions.highest), protocol.CheckRange("lane", selected, controlLane, voteLane)
}

func appendFrameHeader(buffer []byte, message node.Message) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(message.Kind)), uint32(len(message.Payload)))
}

// frameReader decodes frames. Each payload is a new allocation, which the receiver may retain.
type frameReader struct {
	source io.Reader
	header [frameHeaderBytes]byte
}

func (r *frameReader) readHeader() (kind node.Kind, byteCount int, err error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return 0, 0, err
	}
	length := binary.BigEndian.Uint32(r.header[1:])
	return node.Kind(r.header[0]), int(length), protocol.CheckRange("frame payload length", length, 0, node.MaxPayloadBytes)
}

func (r *frameReader) readPayload(kind node.Kind, byteCount int) (node.Message, error) {
	message := node.Message{Kind: kind, Payload: make([]byte, byteCount)}
	_, err := io.ReadFull(r.source, message.Payload)
	return message, err
}

func (r *frameReader) discardPayload(byteCount int) error {
	_, err := io.CopyN(io.Discard, r.source, int64(byteCount))
	return err
}
