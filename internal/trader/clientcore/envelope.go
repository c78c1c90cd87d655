package clientcore

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// Status is what became of an envelope. Only StatusApplied has an effect on orders and accounts,
// and only StatusUnknown leaves that in doubt.
type Status uint8

// The statuses that the ledger stores. See protocol.OutcomeStatus.
const (
	StatusApplied     = Status(protocol.OutcomeApplied)
	StatusUnrevealed  = Status(protocol.OutcomeUnrevealed)
	StatusMalformed   = Status(protocol.OutcomeMalformed)
	StatusKeyRevoked  = Status(protocol.OutcomeKeyRevoked)
	StatusOverQuota   = Status(protocol.OutcomeOverQuota)
	StatusNonceReused = Status(protocol.OutcomeNonceReused)
)

// The statuses that the client derives.
const (
	// StatusPending is the only status that is not final.
	StatusPending Status = 0
	// StatusRefused: the envelope never left the process, or it needs a reveal and no copy can be admitted.
	StatusRefused Status = iota + 128
	// StatusExpired: the expiry batch settled, and the envelope was never revealed, or two gateways or the only one
	// deny that it has an outcome, or the batch that admitted it was lost.
	StatusExpired
	// StatusUnknown: the client stopped following the envelope after it may have been admitted.
	StatusUnknown
)

func (s Status) String() string {
	switch s {
	case StatusPending:
		return "pending"
	case StatusRefused:
		return "refused"
	case StatusExpired:
		return "expired"
	case StatusUnknown:
		return "unknown"
	default:
		return protocol.OutcomeStatus(s).String()
	}
}

// Envelope is one trader's bundle of operations and its history. The Core modifies it until Status
// is final. Only the result of BuildAcknowledgment can change afterwards.
type Envelope struct {
	protocol.Envelope
	// ID is zero if the envelope was refused before it was sealed.
	ID protocol.Hash
	// Body is the canonical encoding of the operations.
	Body []byte
	// Tags holds the caller's tag of each operation.
	Tags []int64

	// Verdict is the last verified verdict, and zero if none arrived. The envelope was acknowledged
	// if its code is VerdictAdmitted.
	Verdict protocol.Verdict
	Status  Status
	// Batch is the batch that decided Status, and 0 for StatusRefused and StatusUnknown.
	Batch uint64
	// Err is the cause of StatusRefused or StatusUnknown, and the last refusal, if any, for StatusExpired.
	Err error
	// Results has one code per operation if Status is StatusApplied.
	Results   []protocol.ResultCode
	Creations []protocol.Creation
	// Settled holds the trader's records in Batch, if the settlement stream delivered the outcome.
	Settled TraderRecords
	// SplitFrom is set if the operations were refused and withdrawn from that envelope, which has kept its cancels or its later submissions.
	// Submit returned SplitFrom for them, and never this envelope.
	SplitFrom *Envelope
	Timeline

	sender *traderState
	salt   protocol.Salt
	// signedGateway is the gateway for which Signature is valid, if the envelope is bound to one.
	signedGateway uint16
	// hasLongKind is set if a slot may use up to longSlotWeight slots of the quota. No packed order does.
	hasLongKind bool
	// otherVersions are the envelope's other seals, for other reveal modes or epochs.
	otherVersions []envelopeVersion

	// The parts are values, so that an envelope takes one allocation.
	submissions submissionRanges
	groups      joinGroups
	charges     envelopeCharges
	delivery    delivery
	// admission is set once, by the acknowledgment.
	admission admission
	outcome   outcomeWait
}

// Timeline has the time of each step of an envelope. That of a step that did not happen is zero.
type Timeline struct {
	SealedAt, AcknowledgedAt, RevealedAt, DoneAt time.Time
	// RevealRepeatTimes has each time at which the reveal was sent again.
	RevealRepeatTimes []time.Time
}

func (t *Timeline) isSealed() bool { return !t.SealedAt.IsZero() }

func (t *Timeline) recordReveal(now time.Time) {
	if t.RevealedAt.IsZero() {
		t.RevealedAt = now
	} else {
		t.RevealRepeatTimes = append(t.RevealRepeatTimes, now)
	}
}

// envelopeVersion is one seal of an Envelope. All versions have one nonce and one expiry.
type envelopeVersion struct {
	envelope protocol.Envelope
	id       protocol.Hash
	salt     protocol.Salt
	// A later version may have fewer operations.
	body        []byte
	tags        []int64
	withdrawals withdrawalList
}

func (e *Envelope) getVersion() envelopeVersion {
	return envelopeVersion{e.Envelope, e.ID, e.salt, e.Body, e.Tags, e.submissions.withdrawals}
}

// AppendOperations appends the operations of e to operations.
func (e *Envelope) AppendOperations(operations []protocol.Operation) []protocol.Operation {
	operations, err := protocol.DecodeBody(operations, e.Body)
	if err != nil {
		panic(err) // Submit validated every operation.
	}
	return operations
}

func (e *Envelope) isFinal() bool { return e.Status != StatusPending }

func (e *Envelope) isAcknowledged() bool { return e.admission.proof != nil }

func (e *Envelope) awaitsVerdict() bool { return !e.isFinal() && e.delivery.awaitsAnswer() }

// mayTakeEffect includes an envelope that a gateway has refused and forwarded nevertheless.
func (e *Envelope) mayTakeEffect() bool { return e.delivery.copyCount > 0 || e.isAcknowledged() }

// mayExecuteUnacknowledged reports whether a sent version of e needs no reveal.
func (e *Envelope) mayExecuteUnacknowledged() bool {
	return e.delivery.copyCount > 0 && (e.IsEscrowed() || len(e.otherVersions) > 0)
}

func (e *Envelope) canReseal() bool {
	return !e.isFinal() && e.hasUnexportedOperation() && !e.outcome.hasExpiryCheck && 1+len(e.otherVersions) < maxEnvelopeVersions
}

// selectVersion makes the version with idPrefix the current one, and reports whether there is one.
// The version of an acknowledged envelope is fixed.
func (e *Envelope) selectVersion(idPrefix protocol.EnvelopeIDPrefix) bool {
	for i := range e.otherVersions {
		if other := e.otherVersions[i]; protocol.EnvelopeIDPrefix(other.id[:]) == idPrefix && !e.isAcknowledged() {
			e.otherVersions[i] = e.getVersion()
			e.Envelope, e.ID, e.salt = other.envelope, other.id, other.salt
			e.Body, e.Tags, e.submissions.withdrawals = other.body, other.tags, other.withdrawals
		}
	}
	return protocol.EnvelopeIDPrefix(e.ID[:]) == idPrefix
}

// getLargestVersion returns a version that has the operations of every other.
func (e *Envelope) getLargestVersion() envelopeVersion {
	largest := e.getVersion()
	for _, version := range e.otherVersions {
		if len(version.tags) > len(largest.tags) {
			largest = version
		}
	}
	return largest
}

func (e *Envelope) buildReveal() protocol.Reveal {
	return protocol.Reveal{Trader: e.Trader, Nonce: e.Nonce, Salt: e.salt, Body: e.Body}
}
