package fix

import (
	"cmp"
	"slices"
)

// sentReport is a report that has left the outbox under a sequence number.
type sentReport struct {
	report   *report
	sequence int
}

// applyDelivery applies the sent message and the confirmation of e.
func (s *state) applyDelivery(e *entry) {
	if e.MayRepeatOutbox {
		for index, r := range s.Outbox {
			s.Outbox[index] = new(*r) // A staged entry may share r.
			s.Outbox[index].IsResend = true
		}
	}
	if (e.NeedsConfirmation || isReport(e.Message)) && len(s.Outbox) > 0 {
		if e.NeedsConfirmation {
			s.unconfirmed = append(s.unconfirmed, sentReport{s.Outbox[0], e.MessageSequence})
		}
		s.Outbox = s.Outbox[1:]
	}
	for len(s.unconfirmed) > 0 && s.unconfirmed[0].sequence <= e.ConfirmedSequence {
		s.unconfirmed = s.unconfirmed[1:]
	}
	s.NextSenderSequence = cmp.Or(e.NextSenderSequence, s.NextSenderSequence)
}

// requeueUnconfirmed moves the unconfirmed reports to the front of the outbox, because no resend request can recover
// them after a sequence reset.
func (s *state) requeueUnconfirmed() {
	var reports []*report
	for _, sent := range s.unconfirmed {
		sent.report.IsResend = true
		reports = append(reports, sent.report)
	}
	s.Outbox, s.unconfirmed = slices.Insert(s.Outbox, 0, reports...), nil
}
