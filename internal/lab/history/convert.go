package history

import (
	"errors"
	"strings"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// ConvertEnvelope returns the record of an envelope with a final status, in a
// run that began at start. The caller sets IntendedAt and Behavior.
func ConvertEnvelope(connection uint32, source *clientcore.Envelope, start time.Time) Envelope {
	envelope := Envelope{
		Connection: connection, Trader: source.Trader, Key: source.Key, ID: source.ID, Nonce: source.Nonce,
		ExpiryBatch: source.ExpiryBatch, SizeClass: source.SizeClass, SlotBytes: source.SlotBytes, CancelOnly: source.CancelOnly,
		ClientID: source.ClientID, Body: source.Body, Verdict: source.Verdict,
		SealedAt: convertTime(source.SealedAt, start), AcknowledgedAt: convertTime(source.AcknowledgedAt, start),
		RevealedAt: convertTime(source.RevealedAt, start), FinishedAt: convertTime(source.DoneAt, start),
	}
	for _, repeatedAt := range source.RevealRepeatTimes {
		envelope.RevealRepeatTimes = append(envelope.RevealRepeatTimes, convertTime(repeatedAt, start))
	}
	switch source.Status {
	case clientcore.StatusPending, clientcore.StatusUnknown:
		envelope.Disposition = DispositionUnanswered
	case clientcore.StatusRefused:
		envelope.Disposition, envelope.RefusalCode = DispositionRefused, FormatRefusalCode(source.Err)
	case clientcore.StatusExpired:
		envelope.Disposition = DispositionExpired
	default:
		envelope.Disposition, envelope.Status = DispositionSettled, protocol.OutcomeStatus(source.Status)
		envelope.Batch, envelope.Results = source.Batch, source.Results
	}
	return envelope
}

// ConvertUntracked returns the record of an envelope with DispositionUntracked.
func ConvertUntracked(connection uint32, network *protocol.Network, source *protocol.Envelope, behavior Behavior) Envelope {
	return Envelope{
		Connection: connection, Trader: source.Trader, Key: source.Key, ID: source.ID(network), Nonce: source.Nonce, ExpiryBatch: source.ExpiryBatch,
		SizeClass: source.SizeClass, SlotBytes: source.SlotBytes, CancelOnly: source.CancelOnly, Behavior: behavior, Disposition: DispositionUntracked,
		ClientID: source.ClientID,
	}
}

// ConvertRefusal returns the record of operations that the SDK refused with err, before it put them in an envelope.
func ConvertRefusal(connection uint32, trader protocol.TraderID, err error, refusedAt time.Duration, operations ...protocol.Operation) Envelope {
	return Envelope{
		Connection: connection, Trader: trader, Body: protocol.AppendBody(nil, operations...),
		Disposition: DispositionRefused, RefusalCode: FormatRefusalCode(err), FinishedAt: refusedAt,
	}
}

// ConvertSettlement returns the record of a settlement that arrived at receivedAt.
func ConvertSettlement(connection uint32, source *clientcore.Settlement, receivedAt time.Duration) Settlement {
	sections := make([]protocol.Section, len(source.Traders))
	for i, records := range source.Traders {
		sections[i] = protocol.Section{Kind: protocol.SectionTrader, ID: uint32(records.Trader), Records: records.Encoded}
	}
	return Settlement{connection, source.Batch, source.TimeMS, receivedAt, sections}
}

// SetAnswer completes r with the answer that arrived at receivedAt.
func (r *Read) SetAnswer(answer *kiwarav1.Balances, receivedAt time.Duration) {
	r.Batch, r.ReceivedAt = answer.Batch, receivedAt
	for _, balance := range answer.Balances {
		r.Balances = append(r.Balances, Balance{protocol.AccountID(balance.Account), protocol.AssetID(balance.Asset), balance.Amount})
	}
}

// FormatRefusalCode returns the name of err's API error code, such as "overloaded".
func FormatRefusalCode(err error) string {
	refusal, _ := errors.AsType[*kiwarav1.Error](err)
	return strings.ToLower(strings.TrimPrefix(refusal.GetCode().String(), "ERROR_CODE_"))
}

func convertTime(at, start time.Time) time.Duration {
	if at.IsZero() {
		return 0
	}
	return at.Sub(start)
}
