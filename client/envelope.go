package client

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// Envelope is the operations of one trader that were signed together, with their final status.
type Envelope struct {
	Trader TraderID
	// ID, Nonce, ExpiryBatch and SizeClass are zero if the envelope was refused before it was sealed.
	ID    Hash
	Nonce uint64
	// ExpiryBatch is the last batch that could admit the envelope.
	ExpiryBatch uint64
	// SizeClass gives the envelope 2^SizeClass slots. Each uses one slot of the quota, or SlotBytes / 32 if that is more.
	SizeClass uint8
	// CancelOnly is set if every operation is a cancel.
	CancelOnly bool
	// Epoch is the escrow epoch under which the envelope was encrypted, and 0 if the client had to reveal it.
	Epoch uint32
	// SlotBytes is the length to which each operation of an encrypted envelope was padded.
	SlotBytes uint8
	// Body is the canonical encoding of the operations. AppendOperations decodes it.
	Body []byte
	// Tags holds the Enqueue tag of each operation.
	Tags []int64

	// Verdict is the matchers' last decision on the admission, and zero if none arrived.
	Verdict Verdict
	Status  Status
	// Batch is the batch that decided Status, and 0 for StatusRefused and StatusUnknown.
	Batch uint64
	// Err is the cause of StatusRefused or StatusUnknown, and the last refusal, if any, for StatusExpired.
	Err error
	// Handle is set for StatusUnknown. Pass it to Client.Resolve.
	Handle Handle
	// Results has one code per operation if Status is StatusApplied.
	Results   []ResultCode
	Creations []Creation
	// Settled holds the trader's records in Batch, if they include the envelope's outcome.
	Settled TraderRecords

	// The time of a step that did not happen is zero.
	SealedAt, AcknowledgedAt, RevealedAt, DoneAt time.Time
}

// Verdict is the matchers' decision on the admission of an envelope.
type Verdict struct {
	Code VerdictCode
	// Batch is the batch in which the decision was first made.
	Batch uint64
}

func newEnvelope(network *Network, source *clientcore.Envelope) *Envelope {
	envelope := &Envelope{
		Trader: source.Trader, ID: source.ID, Nonce: source.Nonce, ExpiryBatch: source.ExpiryBatch, SizeClass: source.SizeClass,
		CancelOnly: source.CancelOnly, Epoch: source.Epoch, SlotBytes: source.SlotBytes, Body: source.Body, Tags: source.Tags,
		Verdict: Verdict(source.Verdict), Status: source.Status, Batch: source.Batch, Err: source.Err,
		Results: source.Results, Creations: convertCreations(source.Creations), Settled: TraderRecords(source.Settled),
		SealedAt: source.SealedAt, AcknowledgedAt: source.AcknowledgedAt, RevealedAt: source.RevealedAt, DoneAt: source.DoneAt,
	}
	if source.Status == StatusUnknown {
		envelope.Handle = Handle(source.FormatHandle(network, source.GetSubmittedRange()))
	}
	return envelope
}

// AppendOperations appends the operations of e to operations.
func (e *Envelope) AppendOperations(operations []Operation) []Operation {
	decoded, err := protocol.DecodeBody(nil, e.Body)
	if err != nil {
		panic(err) // Submit validated every operation.
	}
	return append(operations, mapSlice(decoded, newOperation)...)
}

// Acknowledgment proves that an envelope was admitted to a batch. It can be stored as JSON, and
// anyone who has the network file can verify it offline.
type Acknowledgment struct {
	Version    int  `json:"version"`
	NetworkID  Hash `json:"network_id"`
	EnvelopeID Hash `json:"envelope_id"`
	// Batch admitted the envelope. It is below the certificate's batch if that cut included a retry.
	Batch uint64 `json:"batch"`
	// Path leads from the envelope's leaf at LeafIndex to the root that GatewayProof certifies.
	LeafIndex    int          `json:"leaf_index"`
	Path         []Hash       `json:"path"`
	GatewayProof GatewayProof `json:"gateway_proof"`
}

// Verify checks that a quorum of network's matchers admitted a.EnvelopeID to a.Batch.
func (a *Acknowledgment) Verify(network *Network) error {
	return (*clientcore.Acknowledgment)(a).Verify(network)
}
