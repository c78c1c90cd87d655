package protocol

import (
	"encoding/binary"
	"fmt"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// VerdictCode is the matchers' decision on one copy of an envelope.
type VerdictCode uint8

// The verdict codes. The first three are final.
const (
	// VerdictAdmitted puts the envelope in Verdict.Batch.
	VerdictAdmitted VerdictCode = iota + 1
	// VerdictOverQuota: the trader's slots in Verdict.Batch were used up.
	VerdictOverQuota
	// VerdictNonceReused: another unexpired envelope has the same nonce.
	VerdictNonceReused
	// VerdictBadSignature concerns this copy only: the signature is not part of
	// the envelope ID, and a copy with a valid one may still be admitted.
	VerdictBadSignature
	// VerdictUnknownKey: the key was not registered for the trader. A later copy
	// is admitted if the key is registered before the envelope expires.
	VerdictUnknownKey
	// VerdictExpired: ExpiryBatch is below the batch that included this copy, or an earlier
	// batch has admitted a higher nonce with its Envelope.ClientID. An earlier copy may have been admitted.
	VerdictExpired
	// VerdictExpiryTooFar: ExpiryBatch was more than MaxExpiryBatches ahead. A
	// later copy may be admitted.
	VerdictExpiryTooFar
	// VerdictWrongEpoch: the batch did not admit the envelope's reveal mode or escrow
	// epoch. A later copy is admitted if that changes before the envelope expires.
	VerdictWrongEpoch
)

var verdictNames = [...]string{
	VerdictAdmitted:     "admitted",
	VerdictOverQuota:    "over_quota",
	VerdictNonceReused:  "nonce_reused",
	VerdictBadSignature: "bad_signature",
	VerdictUnknownKey:   "unknown_key",
	VerdictExpired:      "expired",
	VerdictExpiryTooFar: "expiry_too_far",
	VerdictWrongEpoch:   "wrong_epoch",
}

// IsValid reports whether c is a defined code.
func (c VerdictCode) IsValid() bool { return c >= VerdictAdmitted && int(c) < len(verdictNames) }

// IsFinal reports whether c settles the admission of every copy of the
// envelope. After any other code, the envelope's outcome is known only once its
// expiry batch has settled.
func (c VerdictCode) IsFinal() bool { return c >= VerdictAdmitted && c <= VerdictNonceReused }

func (c VerdictCode) String() string {
	if !c.IsValid() {
		return fmt.Sprintf("verdict(%d)", uint8(c))
	}
	return verdictNames[c]
}

// Verdict is a decision and the batch in which it was first made. A retry that
// a later batch includes gets the same Verdict.
type Verdict struct {
	Code  VerdictCode
	Batch uint64
}

// MaxVerdictBytes bounds an encoded Verdict, which is at most Parameters.MaxExpiryBatches old.
const MaxVerdictBytes = 3

// RetainedNoticeBatches is the number of batches whose cut notices a matcher can send again.
const RetainedNoticeBatches = 64

// Append appends the canonical bytes of v, relative to a batch >= v.Batch.
func (v Verdict) Append(buffer []byte, batch uint64) []byte {
	return binary.AppendUvarint(append(buffer, byte(v.Code)), batch-v.Batch)
}

// ReadVerdict reads what Verdict.Append wrote for the same batch.
func ReadVerdict(decoder *codec.Decoder, batch uint64) Verdict {
	code, age := VerdictCode(decoder.Uint8()), decoder.Uvarint()
	if !code.IsValid() || age > batch {
		decoder.Failf("invalid verdict: code %d, %d batches before batch %d", code, age, batch)
	}
	return Verdict{code, batch - age}
}

// AdmissionUpdateKind says what an AdmissionUpdate changes.
type AdmissionUpdateKind uint8

// The admission update kinds.
const (
	// AdmissionAddKey registers Key, and creates Trader if it is new.
	AdmissionAddKey AdmissionUpdateKind = iota + 1
	AdmissionRevokeKey
	AdmissionSetQuota
)

// AdmissionUpdate is a change of the exchange state that verdicts depend on.
// The updates of batch N apply from the cut of N + MaxUnsettledBatches.
type AdmissionUpdate struct {
	Kind       AdmissionUpdateKind
	Trader     TraderID
	Key        PublicKey
	QuotaSlots uint32
}
