// Package ledgerrpc defines the messages that ledger nodes exchange with matchers,
// gateways and each other, and the watermark that their progress implies.
//
//	ledger  -> matcher, gateway  Progress
//	ledger  -> matcher, ledger   Fetch, answered by an Entry
//	matcher -> ledger            Entries: a header, then its slices, then its signatures
//	matcher -> ledger            Fetch of the latest certificate, answered by an Entry
//	ledger  -> ledger            SnapshotRequest, answered by a SnapshotOffer or a snapshot
//	matcher -> ledger            the state certificate of each snapshot batch
//	ledger  -> ledger            Inventory
//	gateway -> ledger            Subscription, Query
//	ledger  -> gateway           Excerpt, Reply
//
// Every message is idempotent, and its sender repeats it until it has taken
// effect. Decode functions accept untrusted bytes and alias their input.
package ledgerrpc

import (
	"encoding/binary"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/internode"
)

// FormatVersion is the first byte of every message and of every stored Entry.
const FormatVersion = 1

// The message kinds. Each carries the type of the same name.
const (
	KindEntry = internode.FirstLedgerKind + iota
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
	KindInventory
)

// Progress announces how many batches a ledger node holds durably. The node
// sends it to gateways after each commit, to matchers every few batches, and to
// both as a heartbeat.
type Progress struct {
	// Incarnation is drawn at random at each start. DurableBatch never decreases
	// within one incarnation.
	Incarnation uint64
	// DurableBatch is the last batch that is synced for all of Shards.
	DurableBatch uint64
	// Voters are those of DurableBatch.
	Voters protocol.Voters
	// CertifiedBatch is the last batch whose certificate the node has seen. It fetches
	// what it lacks up to there, so a push would be a duplicate.
	CertifiedBatch uint64
	// Subscribed asks the receiving matcher to push slices after each clear.
	Subscribed bool
	// IsWitness is set if the node holds every batch of Shards that its key has ever announced.
	IsWitness bool
	// Shards lists the shards that the node follows, whether it votes for them or not.
	Shards []int
	// ReadyShards lists those for which it is durably a witness, is current, and has links to a quorum of matchers.
	ReadyShards []int
	// CompleteShards lists those of which it lacks only batches that a majority of the voters, and its other siblings, lack too.
	CompleteShards []int
}

// Message returns p as a message.
func (p Progress) Message() internode.Message {
	payload := binary.BigEndian.AppendUint64([]byte{FormatVersion}, p.Incarnation)
	payload = appendUvarints(appendVoters(appendUvarints(payload, p.DurableBatch), p.Voters), p.CertifiedBatch)
	payload = codec.AppendBool(codec.AppendBool(payload, p.Subscribed), p.IsWitness)
	return internode.Message{Kind: KindProgress, Payload: appendIDs(appendIDs(appendIDs(payload, p.Shards), p.ReadyShards), p.CompleteShards)}
}

// DecodeProgress decodes the payload of a KindProgress message.
func DecodeProgress(payload []byte) (Progress, error) {
	decoder := newDecoder(payload)
	progress := Progress{
		Incarnation: decoder.Uint64(), DurableBatch: decoder.Uvarint(), Voters: readVoters(decoder), CertifiedBatch: decoder.Uvarint(),
		Subscribed: decoder.Bool(), IsWitness: decoder.Bool(),
		Shards: readShards(decoder), ReadyShards: readShards(decoder), CompleteShards: readShards(decoder),
	}
	return progress, decoder.Finish()
}

// ContainsShard searches one of the increasing lists of a Progress.
func ContainsShard(shards []int, shard int) bool {
	_, isFound := slices.BinarySearch(shards, shard)
	return isFound
}

func readShards(decoder *codec.Decoder) []int { return readIDs[int](decoder, math.MaxUint16) }

// Fetch asks for the certificate of Batch and the slices of Shards. Without
// Shards, it asks for the receiver's latest certificate if that is of Batch or
// later. A receiver that has nothing to send stays silent.
type Fetch struct {
	Batch  uint64
	Shards []int
}

// Message returns f as a message.
func (f Fetch) Message() internode.Message {
	return internode.Message{Kind: KindFetch, Payload: appendIDs(binary.AppendUvarint([]byte{FormatVersion}, f.Batch), f.Shards)}
}

// DecodeFetch decodes the payload of a KindFetch message.
func DecodeFetch(payload []byte) (Fetch, error) {
	decoder := newDecoder(payload)
	fetch := Fetch{Batch: decoder.Uvarint(), Shards: readIDs[int](decoder, math.MaxUint16)}
	return fetch, decoder.Finish()
}
