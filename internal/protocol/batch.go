package protocol

// BatchEnvelope is an authenticated envelope that got its first verdict in a batch.
type BatchEnvelope struct {
	Trader     TraderID
	SizeClass  uint8
	CancelOnly bool
	// Verdict is a final code. Only VerdictAdmitted puts the envelope in the batch;
	// the others are recorded as outcomes and have no effect.
	Verdict VerdictCode
	// Revealed is set if the close marker holds an opening of Commitment.
	Revealed bool
	// Excused is set from rules 2 on if an admitted envelope is not revealed, and the close marker
	// holds no evidence from Gateway, which carried it, that its trader had the time to reveal.
	Excused bool
	// Gateway is 0 unless Excused is set.
	Gateway uint16
	// QuotaSlots is Envelope.QuotaSlots.
	QuotaSlots uint16
	Nonce      uint64
	ID         Hash
	Key        PublicKey
	Commitment Hash
	// Body is the opened, not yet decoded body.
	Body []byte
}

// BatchInput is all that clearing knows about a batch. Its envelopes do not depend on
// arrival order, chunk boundaries or signer sets.
type BatchInput struct {
	Batch  uint64
	TimeMS int64
	// SaltSecret salts the slices from rules 3 on, and affects no record. Like TimeMS, the cut marker fixes it.
	// No client can compute it.
	SaltSecret Hash
	// Voters, unless it is nil, ends each slice and affects no record. The cut marker fixes it too.
	Voters *Voters
	// Envelopes is strictly increasing in (Trader, Nonce, ID).
	Envelopes []BatchEnvelope
}
