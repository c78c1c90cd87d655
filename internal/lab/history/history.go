// Package history defines the record of what clients sent and saw. The load
// generator and the simulator write it; the checker and the benchmark's
// statistics read it.
//
// Times are offsets from the start of the run on the recording process's
// monotonic clock, and 0 means that the event did not happen. Only the times
// of one connection are exactly comparable.
package history

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// Segment is a part of one process's history. Each list is in the order of
// observation for any one connection. A reader may retain a Segment's memory.
type Segment struct {
	Envelopes     []Envelope
	Settlements   []Settlement
	Reads         []Read
	MarketBatches []MarketBatch
	// FailedReads has the time at which each unanswered or refused read was due.
	FailedReads []time.Duration
	// CompleteThrough is a batch that every connection of the process has seen
	// settled. Unless a promise is broken, no later segment has a record with a
	// Batch from 1 to CompleteThrough.
	CompleteThrough uint64
}

// Behavior is what the sender deliberately did to an envelope.
type Behavior uint8

// The behaviors.
const (
	BehaviorHonest Behavior = iota
	// BehaviorDuplicated also sends the envelope through a second gateway.
	BehaviorDuplicated
	BehaviorWithheld
	BehaviorLateReveal
	BehaviorBadSignature
	// BehaviorBadReveal sends a wrong reveal or, with escrow, a wrong ciphertext.
	BehaviorBadReveal
	behaviorCount
)

// AffectsReveal reports whether b can make an admitted envelope end unrevealed.
func (b Behavior) AffectsReveal() bool {
	return b == BehaviorWithheld || b == BehaviorLateReveal || b == BehaviorBadReveal
}

// Disposition is the SDK's final answer for an envelope.
type Disposition uint8

// The dispositions.
const (
	// DispositionUnanswered means that the run ended without an answer.
	DispositionUnanswered Disposition = iota
	// DispositionSettled means that a settled batch has the envelope's outcome.
	DispositionSettled
	// DispositionRefused means that the SDK or a gateway turned the envelope
	// down, so it must be in no batch.
	DispositionRefused
	// DispositionExpired means that ExpiryBatch settled without the envelope.
	DispositionExpired
	// DispositionUntracked means that only the settlements show the outcome, if there is one. The
	// envelope is either forged, with BehaviorBadReveal, or a seal that the SDK has replaced. It
	// must be recorded before the settlement of its batch.
	DispositionUntracked
	dispositionCount
)

// Envelope is the whole life of one envelope. It is recorded once, when its
// disposition is known. Operations that were refused before they were sealed
// are recorded as an Envelope with a zero ID.
type Envelope struct {
	Connection  uint32
	Trader      protocol.TraderID
	Key         protocol.PublicKey
	ID          protocol.Hash
	Nonce       uint64
	ExpiryBatch uint64
	ClientID    uint32
	SizeClass   uint8
	// SlotBytes is 0 unless the envelope is escrowed.
	SlotBytes  uint8
	CancelOnly bool
	Behavior   Behavior
	// Body is the committed body, in the format of protocol.AppendBody.
	Body []byte

	// Verdict is that of the verified acknowledgment, or zero if none arrived.
	Verdict protocol.Verdict

	Disposition Disposition
	// Status, Batch and Results are set for DispositionSettled.
	Status  protocol.OutcomeStatus
	Batch   uint64
	Results []protocol.ResultCode
	// RefusalCode is the API's error code for DispositionRefused.
	RefusalCode string

	// IntendedAt has the time at which each operation was due to be sent.
	IntendedAt []time.Duration
	// RevealedAt is the time at which the body first left the SDK.
	SealedAt, AcknowledgedAt, RevealedAt, FinishedAt time.Duration
	// RevealRepeatTimes has each time at which the reveal was sent again, possibly through another gateway.
	RevealRepeatTimes []time.Duration
}

// IsEscrowed reports whether the matchers, not the trader, open e.
func (e *Envelope) IsEscrowed() bool { return e.SlotBytes != 0 }

// Settlement is one connection's notice that a batch has settled. A connection
// may get none for a batch that has no records for it.
type Settlement struct {
	Connection uint32
	Batch      uint64
	TimeMS     int64
	ReceivedAt time.Duration
	// Sections holds the records that the client API delivered, in their
	// canonical encoding. One ID may have several sections. Encoded is not set.
	Sections []protocol.Section
}

// Read is an answered query for every balance of Accounts.
type Read struct {
	Connection uint32
	Accounts   []protocol.AccountID
	// MinBatch is the highest batch that the connection had seen, in a
	// settlement or a read, when it sent the query.
	MinBatch uint64
	// Batch is the batch that the answer names.
	Batch    uint64
	Balances []Balance

	SentAt, ReceivedAt time.Duration
}

// Balance is an account's amount of an asset, reserved units included.
type Balance struct {
	Account protocol.AccountID
	Asset   protocol.AssetID
	Amount  int64
}
