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
	// helloBytes is the size of a hello: version, network ID, lane, and the version again, which earlier releases read as the lowest one.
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

// hasHeartbeats reports whether the lane is closed after readTimeout without input.
func (l lane) hasHeartbeats() bool { return l != bulkLane }

// ProtocolVersion covers the framing and the format of every node.Kind. Nodes of different versions refuse each other.
const ProtocolVersion = 5

// hello is the first message of each side of a connection. Its layout never changes, so that every release can name the other's version.
type hello struct {
	networkID protocol.Hash
	lane      lane
}

func (h hello) encode() []byte {
	return append(append([]byte{ProtocolVersion}, h.networkID[:]...), byte(h.lane), ProtocolVersion)
}

// readPeerHello checks the peer's hello against h, and returns its lane.
func (h hello) readPeerHello(reader io.Reader) (lane, error) {
	var received [helloBytes]byte
	if _, err := io.ReadFull(reader, received[:1]); err != nil {
		return 0, err
	}
	if received[0] != ProtocolVersion {
		return 0, fmt.Errorf("peer has node protocol %d, expected %d as in release %s: every node must run the same release", received[0], ProtocolVersion, protocol.Release)
	}
	if _, err := io.ReadFull(reader, received[1:]); err != nil {
		return 0, err
	}
	if peerNetworkID := protocol.Hash(received[1:]); peerNetworkID != h.networkID {
		return 0, fmt.Errorf("peer is on network %s, expected %s", peerNetworkID, h.networkID)
	}
	selected := lane(received[1+codec.HashBytes])
	return selected, protocol.CheckRange("lane", selected, controlLane, voteLane)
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
