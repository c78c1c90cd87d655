package wire

import (
	"encoding/binary"
	"time"

	"kiwara.example/kiwara/internal/codec"
	"kiwara.example/kiwara/internal/node"
)

const (
	// MaxMessageBytes bounds the payload of a message sent through a Fragmenter.
	MaxMessageBytes = 256 << 20
	fragmentBytes   = 4 << 20
	// transferTimeout ends a transfer in which the peer has stopped responding.
	transferTimeout = 2 * time.Second
)

// fragment is a part of the payload of a message or, with no data, the request for it.
type fragment struct {
	transferID         uint64
	kind               node.Kind
	totalBytes, offset int
	data               []byte
}

func (f fragment) Message() node.Message {
	payload := append(binary.BigEndian.AppendUint64([]byte{FormatVersion}, f.transferID), byte(f.kind))
	payload = codec.AppendCount(codec.AppendCount(payload, f.totalBytes), f.offset)
	return node.Message{Kind: kindFragment, Payload: codec.AppendBytes(payload, f.data)}
}

func decodeFragment(payload []byte) (fragment, error) {
	decoder := newDecoder(payload)
	return fragment{
		transferID: decoder.Uint64(), kind: node.Kind(decoder.Uint8()),
		totalBytes: decoder.Int(MaxMessageBytes), offset: decoder.Int(MaxMessageBytes), data: decoder.Bytes(fragmentBytes),
	}, decoder.Finish()
}

// Fragmenter is a node.Environment that can send a message above
// node.MaxPayloadBytes. A slice has that size when one batch closes millions of
// resting orders, and settlement cannot pass a batch that cannot be sent.
//
// The receiver requests one fragment at a time, so a transfer cannot overflow a
// send queue. There is one transfer per peer and direction; another large message
// is lost meanwhile, as is one of which a fragment is lost.
type Fragmenter struct {
	node.Environment
	outgoing, incoming map[node.ID]*transfer
}

type transfer struct {
	id uint64
	// message has, in an incoming transfer, the payload received so far.
	message      node.Message
	cancelExpiry func()
}

// NewFragmenter wraps environment.
func NewFragmenter(environment node.Environment) *Fragmenter {
	return &Fragmenter{environment, map[node.ID]*transfer{}, map[node.ID]*transfer{}}
}

// Send implements node.Environment.
func (f *Fragmenter) Send(to node.ID, message node.Message) {
	if len(message.Payload) <= node.MaxPayloadBytes {
		f.Environment.Send(to, message)
	} else if f.outgoing[to] == nil {
		f.outgoing[to] = &transfer{id: NewRandomID(f), message: message}
		f.sendFragment(to, fragment{transferID: f.outgoing[to].id})
	}
}

func (f *Fragmenter) sendFragment(to node.ID, request fragment) {
	outgoing := f.outgoing[to]
	if outgoing == nil || outgoing.id != request.transferID || request.offset >= len(outgoing.message.Payload) {
		return
	}
	payload := outgoing.message.Payload
	end := min(request.offset+fragmentBytes, len(payload))
	f.Environment.Send(to, fragment{outgoing.id, outgoing.message.Kind, len(payload), request.offset, payload[request.offset:end]}.Message())
	f.recordProgress(f.outgoing, to, end == len(payload))
}

// Reassemble must see every message from a peer that has a Fragmenter. It returns
// the message to handle, or false if message was consumed by a transfer.
func (f *Fragmenter) Reassemble(from node.ID, message node.Message) (whole node.Message, isComplete bool) {
	if message.Kind != kindFragment {
		return message, true
	}
	part, err := decodeFragment(message.Payload)
	if err != nil {
		return message, true
	}
	if len(part.data) == 0 {
		f.sendFragment(from, part)
		return node.Message{}, false
	}
	if part.offset == 0 && f.incoming[from] == nil {
		f.incoming[from] = &transfer{id: part.transferID, message: node.Message{Kind: part.kind}}
	}
	incoming := f.incoming[from]
	if incoming == nil || incoming.id != part.transferID || part.offset != len(incoming.message.Payload) {
		return node.Message{}, false
	}
	incoming.message.Payload = append(incoming.message.Payload, part.data...)
	if isComplete = len(incoming.message.Payload) >= part.totalBytes; !isComplete {
		f.Environment.Send(from, fragment{transferID: incoming.id, offset: len(incoming.message.Payload)}.Message())
	}
	f.recordProgress(f.incoming, from, isComplete)
	return incoming.message, isComplete
}

// recordProgress removes the transfer with peer, or restarts its timeout.
func (f *Fragmenter) recordProgress(transfers map[node.ID]*transfer, peer node.ID, isComplete bool) {
	if cancel := transfers[peer].cancelExpiry; cancel != nil {
		cancel()
	}
	if isComplete {
		delete(transfers, peer)
	} else {
		transfers[peer].cancelExpiry = f.After(transferTimeout, func() { delete(transfers, peer) })
	}
}
