package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
)

func (c *Checker) addEnvelopeViolation(promise Promise, envelope *history.Envelope, format string, arguments ...any) {
	c.addViolation(promise, cmp.Or(envelope.Batch, envelope.Verdict.Batch),
		"the envelope of trader %d with nonce %d %.1000s", envelope.Trader, envelope.Nonce, fmt.Sprintf(format, arguments...))
}

// inferVerdict returns the verdict that leads to status.
func inferVerdict(status protocol.OutcomeStatus) protocol.VerdictCode {
	switch status {
	case protocol.OutcomeOverQuota:
		return protocol.VerdictOverQuota
	case protocol.OutcomeNonceReused:
		return protocol.VerdictNonceReused
	default:
		return protocol.VerdictAdmitted
	}
}

func (c *Checker) addEnvelope(envelope *history.Envelope) {
	admitted := envelope.Verdict.Code == protocol.VerdictAdmitted
	if envelope.RevealedAt != 0 && (!admitted || envelope.RevealedAt < envelope.AcknowledgedAt) {
		c.addEnvelopeViolation(PromiseSealing, envelope, "was revealed at %v, before its admission was acknowledged", envelope.RevealedAt)
	}
	if envelope.RevealedAt != 0 && envelope.IsEscrowed() {
		c.addEnvelopeViolation(PromiseSealing, envelope, "is escrowed, but its trader revealed it")
	}
	switch {
	case envelope.Disposition == history.DispositionSettled:
		c.addSettledEnvelope(envelope)
	case envelope.Disposition == history.DispositionUnanswered:
		c.unanswered = append(c.unanswered, *envelope)
	case admitted && envelope.Disposition == history.DispositionRefused:
		c.addEnvelopeViolation(PromiseBoundedBacklog, envelope, "was refused as %q after its acknowledgment", envelope.RefusalCode)
	case admitted:
		c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "was acknowledged, but expired without an outcome")
	case envelope.Behavior == history.BehaviorDuplicated && envelope.Disposition == history.DispositionRefused,
		envelope.Disposition == history.DispositionUntracked:
		retained := *envelope
		retained.Body, retained.IntendedAt = slices.Clone(envelope.Body), nil
		c.forwarded[protocol.EnvelopeIDPrefix(envelope.ID[:])] = retained
	}
}

// adoptForwardedCopies adds to batch the forwarded envelopes whose outcomes it
// holds. The SDK does not know of the second copy, so its refusal is no promise.
func (c *Checker) adoptForwardedCopies(batch *observedBatch) {
	senders := map[uint32]bool{}
	for id, envelope := range c.forwarded {
		senders[uint32(envelope.Trader)] = true
		if envelope.ExpiryBatch < batch.number {
			delete(c.forwarded, id)
		}
	}
	var reader protocol.RecordReader
	for _, settlement := range batch.settlements {
		for _, section := range settlement.Sections {
			for reader.Reset(&section); senders[section.ID] && reader.Next(); {
				if envelope, found := c.forwarded[reader.Outcome.IDPrefix]; found && reader.Kind == protocol.RecordOutcome {
					delete(c.forwarded, reader.Outcome.IDPrefix)
					envelope.Status, envelope.Batch = reader.Outcome.Status, batch.number
					c.addSettledEnvelope(new(envelope))
				}
			}
		}
	}
}

func (c *Checker) addSettledEnvelope(envelope *history.Envelope) {
	switch {
	case envelope.Batch <= c.report.CheckedBatches:
		c.addEnvelopeViolation(PromiseOrderedReads, envelope, "got its outcome after its connection had seen that batch")
		return
	case envelope.Verdict.Code.IsFinal() && envelope.Verdict != protocol.Verdict{Code: inferVerdict(envelope.Status), Batch: envelope.Batch}:
		c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "is %v, but was acknowledged as %v in batch %d",
			envelope.Status, envelope.Verdict.Code, envelope.Verdict.Batch)
	case envelope.Batch > envelope.ExpiryBatch:
		c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "settled after its expiry batch %d", envelope.ExpiryBatch)
	case envelope.Disposition == history.DispositionUntracked && envelope.Behavior != history.BehaviorBadReveal && envelope.Status != protocol.OutcomeNonceReused:
		c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "is %v, but the SDK reported the outcome of another seal", envelope.Status)
	case envelope.Disposition == history.DispositionRefused && envelope.IsEscrowed():
		c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "is %v, although the SDK reported it as refused", envelope.Status)
	case envelope.Behavior == history.BehaviorBadSignature:
		c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "is %v despite an invalid signature", envelope.Status)
	case isOpened(envelope) && !envelope.IsEscrowed() && (envelope.RevealedAt == 0 || envelope.Behavior == history.BehaviorBadReveal):
		c.addEnvelopeViolation(PromiseSealing, envelope, "is %v, but its trader sent no valid reveal", envelope.Status)
	}
	batch := c.ensureBatch(envelope.Batch)
	batch.envelopes = append(batch.envelopes, envelope)
}

// checkUnanswered reports an envelope whose deciding batch has settled.
func (c *Checker) checkUnanswered(envelope *history.Envelope) {
	decidingBatch := envelope.ExpiryBatch
	if envelope.Verdict.Code.IsFinal() {
		decidingBatch = envelope.Verdict.Batch
	}
	if envelope.ID != (protocol.Hash{}) && decidingBatch <= c.report.CheckedBatches {
		c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "has no outcome although batch %d has settled", decidingBatch)
	}
}

// checkMembershipWasFinal reports an envelope that was sealed after its connection
// had received an acknowledgment for the same batch.
func (c *Checker) checkMembershipWasFinal(batch *observedBatch) {
	finalAt := map[uint32]time.Duration{}
	for _, envelope := range batch.envelopes {
		if envelope.Verdict.Batch == batch.number {
			finalAt[envelope.Connection] = pickEarlier(finalAt[envelope.Connection], envelope.AcknowledgedAt)
		}
	}
	for _, envelope := range batch.envelopes {
		if at := finalAt[envelope.Connection]; at != 0 && envelope.SealedAt > at {
			c.addEnvelopeViolation(PromiseSealing, envelope, "was sealed at %v, after the membership was final at %v", envelope.SealedAt, at)
		}
	}
}

// pickEarlier returns the earlier of two times, where 0 means never.
func pickEarlier(a, b time.Duration) time.Duration { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// buildInput sorts the batch's envelopes, checks their verdicts and returns
// them as the input of clearing.
func (c *Checker) buildInput(batch *observedBatch) *protocol.BatchInput {
	traderCount := c.model.TraderCount()
	c.nonces = append(c.nonces, make([]nonceTable, traderCount-len(c.nonces))...)
	batch.envelopes = slices.DeleteFunc(batch.envelopes, func(envelope *history.Envelope) bool {
		unknown := int(envelope.Trader) >= traderCount
		if unknown {
			c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "settled although the trader is not registered")
		}
		return unknown
	})
	slices.SortFunc(batch.envelopes, func(a, b *history.Envelope) int {
		if order := cmp.Or(cmp.Compare(a.Trader, b.Trader), cmp.Compare(a.Nonce, b.Nonce)); order != 0 {
			return order
		}
		return a.ID.Compare(b.ID)
	})

	input := &protocol.BatchInput{Batch: batch.number, TimeMS: c.timeMS, Envelopes: make([]protocol.BatchEnvelope, len(batch.envelopes))}
	freeSlots := 0
	for index, envelope := range batch.envelopes {
		if index == 0 || envelope.Trader != batch.envelopes[index-1].Trader {
			freeSlots = c.model.QuotaSlots(envelope.Trader)
		}
		expected, slots := protocol.VerdictAdmitted, (max(int(envelope.SlotBytes), protocol.ShortSlotBytes)<<envelope.SizeClass+protocol.ShortSlotBytes-1)/protocol.ShortSlotBytes
		switch {
		case !c.nonces[envelope.Trader].claimNonce(envelope):
			expected = protocol.VerdictNonceReused
		case slots > freeSlots:
			expected = protocol.VerdictOverQuota
		default:
			freeSlots -= slots
		}
		verdict := inferVerdict(envelope.Status)
		if verdict != expected {
			c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "has the verdict %v, expected %v", verdict, expected)
		}
		isRevealed, body := inferOpening(envelope)
		input.Envelopes[index] = protocol.BatchEnvelope{
			Trader: envelope.Trader, SizeClass: envelope.SizeClass, CancelOnly: envelope.CancelOnly,
			Verdict: verdict, Revealed: isRevealed, QuotaSlots: uint16(slots),
			Nonce: envelope.Nonce, ID: envelope.ID, Key: envelope.Key, Body: body,
		}
	}
	markExcused(input, batch)
	return input
}

// checkResults compares what the SDK told each sender with the model's outcome.
func (c *Checker) checkResults(batch *observedBatch) {
	for envelopes := batch.envelopes; len(envelopes) > 0; {
		outcomes := c.model.Outcomes(envelopes[0].Trader)
		for index := range outcomes {
			envelope, expected := envelopes[index], &outcomes[index]
			c.report.CheckedOperations += len(expected.Results)
			if envelope.Status != expected.Status || !slices.Equal(envelope.Results, expected.Results) {
				c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "is %v with results %v, expected %v with results %v",
					envelope.Status, envelope.Results, expected.Status, expected.Results)
			}
		}
		envelopes = envelopes[len(outcomes):]
	}
}

// nonceTable holds a trader's recently used nonces in increasing order.
type nonceTable []usedNonce

type usedNonce struct {
	nonce uint64
	// expiryBatch is the highest expiry of the envelopes that used the nonce.
	expiryBatch uint64
}

// claimNonce records a settled envelope and reports whether its nonce was free.
func (t *nonceTable) claimNonce(envelope *history.Envelope) bool {
	for len(*t) > 0 && (*t)[0].expiryBatch < envelope.Batch {
		*t = (*t)[1:]
	}
	index, found := slices.BinarySearchFunc(*t, envelope.Nonce, func(used usedNonce, nonce uint64) int { return cmp.Compare(used.nonce, nonce) })
	if !found {
		*t = slices.Insert(*t, index, usedNonce{nonce: envelope.Nonce})
	}
	used := &(*t)[index]
	wasFree := used.expiryBatch < envelope.Batch
	used.expiryBatch = max(used.expiryBatch, envelope.ExpiryBatch)
	return wasFree
}
