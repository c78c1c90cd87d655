package ledgerrpc

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const (
	fragmentBytes = 4 << 20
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
		totalBytes: decoder.Int(math.MaxInt), offset: decoder.Int(math.MaxInt), data: decoder.Bytes(fragmentBytes),
	}, decoder.Finish()
}

// Fragmenter is a node.Environment that can send a message of any length. A slice
// has no size limit, because one batch may close every resting order, and
// settlement cannot pass a batch that cannot be sent.
//
// The receiver requests one fragment at a time, so a transfer cannot overflow a
// send queue. There is one transfer per peer and direction; another large message
// is lost meanwhile, as is one of which a fragment is lost.
//
// A lying matcher must not be able to fill the receiver's memory. So a transfer from
// a matcher is refused until f + 1 matchers have offered at least its length.
type Fragmenter struct {
	node.Environment
	maxFaulty          int
	outgoing, incoming map[node.ID]*transfer
	// offeredBytes holds the length of each matcher's longest transfer.
	offeredBytes map[node.ID]int
}

type transfer struct {
	id         uint64
	kind       node.Kind
	totalBytes int
	// parts is the payload, of which an incoming transfer has receivedBytes.
	parts         [][]byte
	receivedBytes int
	cancelExpiry  func()
}

// copyRange returns the payload from start to end.
func (t *transfer) copyRange(start, end int) []byte {
	data := make([]byte, 0, end-start)
	for _, part := range t.parts {
		if start < len(part) && end > 0 {
			data = append(data, part[max(start, 0):min(end, len(part))]...)
		}
		start, end = start-len(part), end-len(part)
	}
	return data
}

// NewFragmenter wraps environment, in a network where maxFaulty matchers may lie.
func NewFragmenter(environment node.Environment, maxFaulty int) *Fragmenter {
	return &Fragmenter{environment, maxFaulty, map[node.ID]*transfer{}, map[node.ID]*transfer{}, map[node.ID]int{}}
}

// Send implements node.Environment.
func (f *Fragmenter) Send(to node.ID, message node.Message) {
	if len(message.Payload) <= node.MaxPayloadBytes {
		f.Environment.Send(to, message)
	} else {
		f.SendParts(to, message.Kind, message.Payload)
	}
}

// SendParts sends the concatenation of parts, which must not be modified afterwards.
// It copies at most node.MaxPayloadBytes before it returns.
func (f *Fragmenter) SendParts(to node.ID, kind node.Kind, parts ...[]byte) {
	totalBytes := 0
	for _, part := range parts {
		totalBytes += len(part)
	}
	if totalBytes <= node.MaxPayloadBytes {
		f.Environment.Send(to, node.Message{Kind: kind, Payload: bytes.Join(parts, nil)})
	} else if f.outgoing[to] == nil {
		f.outgoing[to] = &transfer{id: NewRandomID(f), kind: kind, totalBytes: totalBytes, parts: parts}
		f.sendFragment(to, fragment{transferID: f.outgoing[to].id})
	}
}

// IsSendingTo reports whether a message above node.MaxPayloadBytes is being sent to peer.
func (f *Fragmenter) IsSendingTo(peer node.ID) bool { return f.outgoing[peer] != nil }

func (f *Fragmenter) sendFragment(to node.ID, request fragment) {
	outgoing := f.outgoing[to]
	if outgoing == nil || outgoing.id != request.transferID || request.offset >= outgoing.totalBytes {
		return
	}
	end := min(request.offset+fragmentBytes, outgoing.totalBytes)
	f.Environment.Send(to, fragment{outgoing.id, outgoing.kind, outgoing.totalBytes, request.offset, outgoing.copyRange(request.offset, end)}.Message())
	f.recordProgress(f.outgoing, to, end == outgoing.totalBytes)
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
	return f.receiveFragment(from, part)
}

func (f *Fragmenter) receiveFragment(from node.ID, part fragment) (whole node.Message, isComplete bool) {
	if part.offset == 0 && f.incoming[from] == nil && f.admitTransfer(from, part.totalBytes) {
		f.incoming[from] = &transfer{id: part.transferID, kind: part.kind, totalBytes: part.totalBytes}
	}
	incoming := f.incoming[from]
	if incoming == nil || incoming.id != part.transferID || part.offset != incoming.receivedBytes ||
		len(part.data) != min(fragmentBytes, incoming.totalBytes-part.offset) {
		return node.Message{}, false
	}
	incoming.parts, incoming.receivedBytes = append(incoming.parts, part.data), part.offset+len(part.data)
	if isComplete = incoming.receivedBytes == incoming.totalBytes; isComplete {
		whole = node.Message{Kind: incoming.kind, Payload: bytes.Join(incoming.parts, nil)}
	} else {
		f.Environment.Send(from, fragment{transferID: incoming.id, offset: incoming.receivedBytes}.Message())
	}
	f.recordProgress(f.incoming, from, isComplete)
	return whole, isComplete
}

// admitTransfer records an offer, and reports whether a correct node has vouched for totalBytes.
func (f *Fragmenter) admitTransfer(from node.ID, totalBytes int) bool {
	if from.Role != node.RoleMatcher {
		return true
	}
	f.offeredBytes[from] = max(f.offeredBytes[from], totalBytes)
	offerCount, transferCount := 0, 0
	for matcher, offeredBytes := range f.offeredBytes {
		if offeredBytes >= totalBytes {
			offerCount++
		}
		if f.incoming[matcher] != nil {
			transferCount++
		}
	}
	// f + 1 concurrent transfers include one that completes.
	return offerCount > f.maxFaulty && transferCount <= f.maxFaulty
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
