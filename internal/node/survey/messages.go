package survey

import (
	"encoding/binary"
	"encoding/json"
	"fmt"

	"kiwara.example/kiwara/internal/node"
)

const (
	roundIDBytes = 8
	requestBytes = roundIDBytes + 1
)

// Answer is one process's status, or the reason for which it is missing.
type Answer struct {
	// Node and Generation name the process whose link carried Status.
	Node       node.ID         `json:"node"`
	Generation uint32          `json:"generation,omitempty"`
	Status     json.RawMessage `json:"status,omitempty"`
	Error      string          `json:"error,omitempty"`
	// Relay, if set, is the matcher that reports this answer. Nothing proves that it is true.
	Relay *node.ID `json:"relay,omitempty"`
}

func newAnswer(process node.ID) Answer {
	return Answer{Node: process.WithGeneration(0), Generation: process.Generation}
}

// GetProcess returns Node with its Generation.
func (a Answer) GetProcess() node.ID { return a.Node.WithGeneration(a.Generation) }

// Request is the payload of node.KindStatusRequest: the round's ID as a big-endian uint64, and one byte for IsRelayed.
type Request struct {
	RoundID uint64
	// IsRelayed asks a matcher to add the answers of the nodes that have the sender's role.
	IsRelayed bool
}

// Encode returns the payload.
func (r Request) Encode() []byte {
	payload := binary.BigEndian.AppendUint64(nil, r.RoundID)
	if r.IsRelayed {
		return append(payload, 1)
	}
	return append(payload, 0)
}

func decodeRequest(payload []byte) (Request, error) {
	if len(payload) != requestBytes {
		return Request{}, fmt.Errorf("a status request has %d bytes, expected %d", len(payload), requestBytes)
	}
	return Request{binary.BigEndian.Uint64(payload), payload[roundIDBytes] != 0}, nil
}

// Reply is the payload of node.KindStatusReply, as JSON.
type Reply struct {
	RoundID uint64          `json:"round_id"`
	Status  json.RawMessage `json:"status,omitempty"`
	Error   string          `json:"error,omitempty"`
	Relayed []Answer        `json:"relayed,omitempty"`
}

// Encode returns the payload. A reply that the receiver would refuse becomes an error.
func (r Reply) Encode() []byte {
	payload, err := json.Marshal(r)
	if err == nil && len(payload) > node.MaxStatusReplyBytes {
		err = fmt.Errorf("it has %d bytes, expected at most %d", len(payload), node.MaxStatusReplyBytes)
	}
	if err != nil {
		return Reply{RoundID: r.RoundID, Error: "cannot send its status: " + err.Error()}.Encode()
	}
	return payload
}
