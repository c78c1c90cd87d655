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
	// wireVersion covers the framing and the format of every node.Kind.
	wireVersion = 2
	// helloBytes is the size of a hello: version, network ID, lane.
	helloBytes = 1 + codec.HashBytes + 1
	// frameHeaderBytes is the size of a frame's header: kind, big-endian uint32 payload length.
	frameHeaderBytes = 1 + 4

	heartbeatKind node.Kind = 0
)

type lane uint8

const (
	controlLane lane = iota
	bulkLane
	laneCount
)

func encodeHello(networkID protocol.Hash, selected lane) []byte {
	return append(append([]byte{wireVersion}, networkID[:]...), byte(selected))
}

func readHello(reader io.Reader, networkID protocol.Hash) (lane, error) {
	var hello [helloBytes]byte
	if _, err := io.ReadFull(reader, hello[:]); err != nil {
		return 0, err
	}
	if hello[0] != wireVersion {
		return 0, fmt.Errorf("peer has protocol version %d, expected %d", hello[0], wireVersion)
	}
	if peerNetworkID := protocol.Hash(hello[1:]); peerNetworkID != networkID {
		return 0, fmt.Errorf("peer is on network %s, expected %s", peerNetworkID, networkID)
	}
	selected := lane(hello[helloBytes-1])
	return selected, protocol.CheckRange("lane", selected, controlLane, bulkLane)
}

func appendFrameHeader(buffer []byte, message node.Message) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, byte(message.Kind)), uint32(len(message.Payload)))
}

// frameReader decodes frames. Each payload is a new allocation, which the receiver may retain.
type frameReader struct {
	source io.Reader
	header [frameHeaderBytes]byte
}

func (r *frameReader) readFrame() (node.Message, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return node.Message{}, err
	}
	length := binary.BigEndian.Uint32(r.header[1:])
	if err := protocol.CheckRange("frame payload length", length, 0, node.MaxPayloadBytes); err != nil {
		return node.Message{}, err
	}
	message := node.Message{Kind: node.Kind(r.header[0]), Payload: make([]byte, length)}
	_, err := io.ReadFull(r.source, message.Payload)
	return message, err
}
