package history

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"kiwara.example/kiwara/internal/protocol"
)

// Filter selects the records that match each of its fields that is set.
type Filter struct {
	Trader     *protocol.TraderID
	Connection *uint32
	// Batch selects an envelope by the batch of its outcome, its acknowledgment or its expiry, whichever it has first.
	Batch *uint64
}

func matches[T comparable](expected *T, value T) bool { return expected == nil || *expected == value }

func (f Filter) matchesSource(connection uint32, batch uint64) bool {
	return matches(f.Connection, connection) && matches(f.Batch, batch)
}

var (
	behaviorNames    = [behaviorCount]string{"honest", "duplicated", "withheld", "late_reveal", "bad_signature", "bad_reveal"}
	dispositionNames = [dispositionCount]string{"unanswered", "settled", "refused", "expired", "untracked"}
)

// Print writes the selected records of s as text, with their operations or trader records on indented lines.
func (s *Segment) Print(writer io.Writer, filter Filter) error {
	var text strings.Builder
	for i := range s.Envelopes {
		e := &s.Envelopes[i]
		if matches(filter.Trader, e.Trader) && filter.matchesSource(e.Connection, cmp.Or(e.Batch, e.Verdict.Batch, e.ExpiryBatch)) {
			e.describe(&text)
		}
	}
	for _, settlement := range s.Settlements {
		if filter.matchesSource(settlement.Connection, settlement.Batch) {
			settlement.describe(&text, filter.Trader)
		}
	}
	for _, message := range s.MarketBatches {
		if filter.Trader == nil && filter.matchesSource(message.Connection, message.Batch) {
			fmt.Fprintf(&text, "markets %+v\n", message)
		}
	}
	for _, read := range s.Reads {
		if filter.Trader == nil && filter.matchesSource(read.Connection, read.Batch) {
			fmt.Fprintf(&text, "read %+v\n", read)
		}
	}
	_, err := io.WriteString(writer, text.String())
	return err
}

func (e *Envelope) describe(text *strings.Builder) {
	fmt.Fprintf(text, "envelope connection=%d trader=%d nonce=%d id=%s client_id=%d expiry_batch=%d behavior=%s", e.Connection, e.Trader, e.Nonce, e.ID, e.ClientID, e.ExpiryBatch, behaviorNames[e.Behavior])
	fmt.Fprintf(text, " verdict=%v verdict_batch=%d disposition=%s", e.Verdict.Code, e.Verdict.Batch, dispositionNames[e.Disposition])
	fmt.Fprintf(text, " status=%v batch=%d refusal=%q results=%v", e.Status, e.Batch, e.RefusalCode, e.Results)
	fmt.Fprintf(text, " sealed=%v acknowledged=%v revealed=%v repeated=%v finished=%v\n", e.SealedAt, e.AcknowledgedAt, e.RevealedAt, e.RevealRepeatTimes, e.FinishedAt)
	operations, err := protocol.DecodeBody(nil, e.Body)
	if err != nil {
		fmt.Fprintf(text, "  malformed body %x: %v\n", e.Body, err)
	}
	for _, operation := range operations {
		switch operation.Kind {
		case protocol.OperationPlaceOrder:
			fmt.Fprintf(text, "  %v %+v\n", operation.Kind, operation.Order)
		case protocol.OperationCancelOrder:
			fmt.Fprintf(text, "  %v %d\n", operation.Kind, operation.TargetOrderID)
		default:
			fmt.Fprintf(text, "  %v %x\n", operation.Kind, operation.Append(nil))
		}
	}
}

// describe writes nothing if trader is set and has no section in s.
func (s *Settlement) describe(text *strings.Builder, trader *protocol.TraderID) {
	var records strings.Builder
	var reader protocol.RecordReader
	for _, section := range s.Sections {
		if !matches(trader, protocol.TraderID(section.ID)) {
			continue
		}
		for reader.Reset(&section); reader.Next(); {
			fmt.Fprintf(&records, "  trader=%d %s\n", section.ID, reader.String())
		}
		if err := reader.Err(); err != nil {
			fmt.Fprintf(&records, "  trader=%d malformed records %x: %v\n", section.ID, section.Records, err)
		}
	}
	if trader == nil || records.Len() > 0 {
		fmt.Fprintf(text, "settlement connection=%d batch=%d time_ms=%d received=%v\n%s", s.Connection, s.Batch, s.TimeMS, s.ReceivedAt, &records)
	}
}
