package protocol

import (
	"encoding/hex"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// OutcomeStatus says what became of an envelope as a whole.
type OutcomeStatus uint8

// The outcome statuses. Only OutcomeApplied has an effect on orders.
const (
	// OutcomeApplied: each operation has a result.
	OutcomeApplied OutcomeStatus = iota + 1
	// OutcomeUnrevealed: the envelope was admitted, and the batch closed without its opening.
	OutcomeUnrevealed
	// OutcomeMalformed: the body does not decode, exceeds the size class or violates the cancel-only flag.
	OutcomeMalformed
	// OutcomeKeyRevoked: the envelope was admitted, but an earlier batch had revoked its key.
	OutcomeKeyRevoked
	// OutcomeOverQuota records VerdictOverQuota.
	OutcomeOverQuota
	// OutcomeNonceReused records VerdictNonceReused.
	OutcomeNonceReused
)

var outcomeStatusNames = []string{
	OutcomeApplied:     "applied",
	OutcomeUnrevealed:  "unrevealed",
	OutcomeMalformed:   "malformed",
	OutcomeKeyRevoked:  "key_revoked",
	OutcomeOverQuota:   "over_quota",
	OutcomeNonceReused: "nonce_reused",
}

func (s OutcomeStatus) String() string { return formatEnum(s, outcomeStatusNames) }

// EnvelopeIDPrefix is the first half of an envelope ID: EnvelopeIDPrefix(id[:]). It only has to distinguish the
// envelopes that one trader signed with one nonce.
type EnvelopeIDPrefix [16]byte

func (p EnvelopeIDPrefix) String() string { return hex.EncodeToString(p[:]) }

// Outcome is the final answer to one envelope of BatchInput.
type Outcome struct {
	Nonce    uint64
	IDPrefix EnvelopeIDPrefix
	Status   OutcomeStatus
	// Results has one code per operation if Status is OutcomeApplied, and is empty otherwise.
	Results []ResultCode
	// Creations is in operation order.
	Creations []Creation
}

// Creation gives the ID that a successful operation assigned.
type Creation struct {
	// Index is the operation's index in the body.
	Index int
	// ID is the new account, trader, asset or instrument.
	ID uint64
	// Account is the new account or the new trader's first account, and 0 otherwise.
	Account AccountID
}

// Append appends the canonical bytes of o, with any extension.
func (o *Outcome) Append(buffer []byte) []byte {
	buffer = append(append(appendUvarint(buffer, o.Nonce), o.IDPrefix[:]...), byte(o.Status))
	buffer = codec.AppendCount(buffer, len(o.Results))
	for _, code := range o.Results {
		buffer = append(buffer, byte(code.getBaseCode()))
	}
	buffer = codec.AppendCount(buffer, len(o.Creations))
	for _, creation := range o.Creations {
		buffer = appendUvarint(appendUvarint(codec.AppendCount(buffer, creation.Index), creation.ID), creation.Account)
	}
	return appendResultCodes(buffer, o.Results...)
}

// read reads what Append wrote before any extension. It reuses the lists of o.
func (o *Outcome) read(decoder *codec.Decoder) {
	o.Nonce = decoder.Uvarint()
	decoder.Fill(o.IDPrefix[:])
	o.Status = readEnum[OutcomeStatus](decoder, "outcome status", outcomeStatusNames)
	o.Results, o.Creations = o.Results[:0], o.Creations[:0]
	for _, code := range decoder.Bytes(MaxBodyOperations) {
		if o.Results = append(o.Results, ResultOK); ResultCode(code) != ResultOK {
			o.Results[len(o.Results)-1] = checkEnum[ResultCode](decoder, uint64(code), "result code", baseCodeNames)
		}
	}
	for range decoder.Int(len(o.Results)) {
		o.Creations = append(o.Creations, Creation{decoder.Int(len(o.Results) - 1), decoder.Uvarint(), AccountID(decoder.Uvarint())})
	}
}
