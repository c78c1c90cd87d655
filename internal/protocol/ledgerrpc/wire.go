// Package ledgerrpc defines the messages that ledger nodes exchange with matchers,
// gateways and each other, and the watermark that their progress implies.
//
//	ledger  -> matcher, gateway  Progress
//	ledger  -> matcher, ledger   Fetch, answered by an Entry
//	matcher -> ledger            Entries: a header, then its slices, then its signatures
//	matcher -> ledger            Fetch of the latest certificate, answered by an Entry or a PendingKey
//	ledger  -> ledger            SnapshotRequest, answered by a SnapshotOffer or a snapshot
//	matcher -> ledger            the state certificate of each snapshot batch
//	ledger  -> ledger            Handover
//	gateway -> ledger            Subscription, Query
//	ledger  -> gateway           Excerpt, Reply
//
// Every message is idempotent, and its sender repeats it until it has taken
// effect. Decode functions accept untrusted bytes and alias their input.
package ledgerrpc

import (
	"encoding/binary"
	"math"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// FormatVersion is the first byte of every message and of every stored Entry.
const FormatVersion = 1

// The message kinds. Each carries the type of the same name.
const (
	KindEntry = node.FirstLedgerKind + iota
	KindProgress
	KindFetch
	KindSubscription
	KindQuery
	KindReply
	KindFragment
	KindExcerpt
	KindTransferOffer
	// KindStateCertificate carries a shardstate.Certificate.
	KindStateCertificate
	KindSnapshotRequest
	KindSnapshotOffer
	// KindSnapshot carries a snapshot and its certificate.
	KindSnapshot
	KindHandover
	KindPendingKey
	KindInventory
)

// NewRandomID returns an identifier that an earlier start of the node has not used.
func NewRandomID(environment node.Environment) uint64 {
	var id [8]byte
	environment.FillRandom(id[:])
	return binary.BigEndian.Uint64(id[:])
}

// Progress announces how many batches a ledger node holds durably. The node
// sends it to gateways after each commit, to matchers every few batches, and to
// both as a heartbeat.
type Progress struct {
	// Incarnation is drawn at random at each start. DurableBatch never decreases
	// within one incarnation.
	Incarnation uint64
	// DurableBatch is the last batch that is synced for all of the node's replicas.
	DurableBatch uint64
	// CertifiedBatch is the last batch whose certificate the node has seen. It fetches
	// what it lacks up to there, so a push would be a duplicate.
	CertifiedBatch uint64
	// Subscribed asks the receiving matcher to push slices after each clear.
	Subscribed bool
	// IsReassigned is set if DurableBatch covers Shards instead of the node's shards of the genesis.
	// The receiver therefore needs no amendment to interpret it.
	IsReassigned bool
	Shards       []int
	// The remaining fields need IsReassigned, and do not reach a peer of node protocol 3.

	// JoiningShards lists the shards for which an earlier placement may settle a batch that the node lacks.
	JoiningShards []int
	// Fences is nil or holds, by shard, the index of the first placement for which DurableBatch counts.
	Fences []int
}

// Message returns p as a message.
func (p Progress) Message() node.Message {
	payload := binary.BigEndian.AppendUint64([]byte{FormatVersion}, p.Incarnation)
	payload = appendUvarints(payload, p.DurableBatch, p.CertifiedBatch)
	if payload = codec.AppendBool(payload, p.Subscribed); p.IsReassigned {
		payload = appendIDs(payload, p.Shards)
	}
	baseBytes := len(payload)
	if p.IsReassigned && len(p.JoiningShards)+len(p.Fences) > 0 {
		payload = AppendPlacementIndexes(appendIDs(payload, p.JoiningShards), p.Fences)
	}
	return node.Message{Kind: KindProgress, Payload: payload, ExtensionBytes: uint16(len(payload) - baseBytes)}
}

// DecodeProgress decodes the payload of a KindProgress message.
func DecodeProgress(payload []byte) (Progress, error) {
	decoder := newDecoder(payload)
	progress := Progress{Incarnation: decoder.Uint64(), DurableBatch: decoder.Uvarint(), CertifiedBatch: decoder.Uvarint(), Subscribed: decoder.Bool()}
	if progress.IsReassigned = decoder.Remaining() > 0; progress.IsReassigned {
		progress.Shards = readIDs[int](decoder, math.MaxUint16)
	}
	if decoder.Remaining() > 0 {
		progress.JoiningShards, progress.Fences = readIDs[int](decoder, math.MaxUint16), ReadPlacementIndexes(decoder)
		if len(progress.JoiningShards)+len(progress.Fences) == 0 {
			decoder.Failf("joining shards and fences are empty, expected them to be omitted")
		}
	}
	return progress, decoder.Finish()
}

// Fetch asks for the certificate of Batch and the slices of Shards. Without
// Shards, it asks for the receiver's latest certificate if that is of Batch or
// later. A receiver that has nothing to send stays silent.
type Fetch struct {
	Batch  uint64
	Shards []int
	// Notice, which only a matcher sets, replaces the request. It does not reach a peer of node protocol 3.
	Notice *TakeoverNotice
}

// Message returns f as a message.
func (f Fetch) Message() node.Message {
	payload := appendIDs(binary.AppendUvarint([]byte{FormatVersion}, f.Batch), f.Shards)
	baseBytes := len(payload)
	if f.Notice != nil {
		payload = f.Notice.appendTo(payload)
	}
	return node.Message{Kind: KindFetch, Payload: payload, ExtensionBytes: uint16(len(payload) - baseBytes)}
}

// DecodeFetch decodes the payload of a KindFetch message.
func DecodeFetch(payload []byte) (Fetch, error) {
	decoder := newDecoder(payload)
	fetch := Fetch{Batch: decoder.Uvarint(), Shards: readIDs[int](decoder, math.MaxUint16)}
	if decoder.Remaining() > 0 {
		fetch.Notice = &TakeoverNotice{PlacementIndex: decoder.Int(math.MaxInt32), Shards: readIDs[int](decoder, math.MaxUint16)}
	}
	return fetch, decoder.Finish()
}
