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
	// StatusRefused: no gateway forwarded the envelope.
	StatusRefused Status = iota + 128
	// StatusExpired: the expiry batch settled, and no batch admitted the envelope.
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
// is final, and never afterwards.
type Envelope struct {
	protocol.Envelope
	// ID is zero if the client stopped before it sealed the envelope.
	ID protocol.Hash
	// Body is the canonical encoding of the operations.
	Body []byte
	// Tags holds the caller's tag of each operation.
	Tags  []int64
	Fault Fault

	// Verdict is the last verified verdict, and zero if none arrived. The envelope was acknowledged
	// if its code is VerdictAdmitted.
	Verdict protocol.Verdict
	Status  Status
	// Batch is the batch that decided Status, and 0 for StatusRefused and StatusUnknown.
	Batch uint64
	// Err is the cause of StatusRefused or StatusUnknown.
	Err error
	// Results has one code per operation if Status is StatusApplied.
	Results   []protocol.ResultCode
	Creations []protocol.Creation
	// Settled holds the trader's records in Batch, if the settlement stream delivered the outcome.
	Settled TraderRecords

	// The time of a step that did not happen is zero.
	SealedAt, AcknowledgedAt, RevealedAt, DoneAt time.Time

	sender *traderState
	salt   protocol.Salt
	// copyCount is the number of copies that were sent and not refused.
	copyCount int
	// retryAt is when to send another copy, and zero if none is due.
	retryAt time.Time
	// proof and leafIndex are set once, by the acknowledgment.
	proof     *verdictProof
	leafIndex int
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

func (e *Envelope) isAcknowledged() bool { return e.proof != nil }
