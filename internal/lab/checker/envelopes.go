package checker

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/platform/parallel"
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
	idsBySender := map[uint32][]protocol.EnvelopeIDPrefix{}
	for id, envelope := range c.forwarded {
		if envelope.ExpiryBatch < batch.number {
			delete(c.forwarded, id)
			continue
		}
		idsBySender[uint32(envelope.Trader)] = append(idsBySender[uint32(envelope.Trader)], id)
	}
	var sections []*protocol.Section
	for _, settlement := range batch.settlements {
		for index := range settlement.Sections {
			if section := &settlement.Sections[index]; idsBySender[section.ID] != nil {
				sections = append(sections, section)
			}
		}
	}
	outcomes := make([][]protocol.Outcome, len(sections))
	parallel.Run(len(sections), parallel.CountWorkers(), func(index int) {
		outcomes[index] = c.findForwardedOutcomes(sections[index], idsBySender[sections[index].ID])
	})
	for _, outcome := range slices.Concat(outcomes...) {
		if envelope, isFound := c.forwarded[outcome.IDPrefix]; isFound {
			delete(c.forwarded, outcome.IDPrefix)
			envelope.Status, envelope.Batch = outcome.Status, batch.number
			c.addSettledEnvelope(&envelope)
		}
	}
}

// findForwardedOutcomes returns the ID prefix and the status of each outcome of a forwarded envelope in section. ids has those of its trader.
func (c *Checker) findForwardedOutcomes(section *protocol.Section, ids []protocol.EnvelopeIDPrefix) (outcomes []protocol.Outcome) {
	// Up to this count, a search of the bytes for each ID is faster than decoding them.
	const maxSearchedIDs = 8
	if len(ids) <= maxSearchedIDs && !slices.ContainsFunc(ids, func(id protocol.EnvelopeIDPrefix) bool { return bytes.Contains(section.Records, id[:]) }) {
		return nil
	}
	var reader protocol.RecordReader
	for reader.Reset(section); reader.Next(); {
		if reader.Kind != protocol.RecordOutcome {
			continue
		}
		if _, isFound := c.forwarded[reader.Outcome.IDPrefix]; isFound {
			outcomes = append(outcomes, protocol.Outcome{IDPrefix: reader.Outcome.IDPrefix, Status: reader.Outcome.Status})
		}
	}
	return outcomes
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
		c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "has no outcome although batch %d has settled; admitted: %t",
			decidingBatch, envelope.Verdict.Code == protocol.VerdictAdmitted)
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
	c.nonces = append(c.nonces, make([]nonceTable, c.model.TraderCount()-len(c.nonces))...)
	offsets := c.groupByTrader(batch)
	input := &protocol.BatchInput{Batch: batch.number, TimeMS: c.timeMS, Envelopes: make([]protocol.BatchEnvelope, len(batch.envelopes))}
	expected := make([]protocol.VerdictCode, len(batch.envelopes))
	parallel.ForEach(len(c.nonces), func(trader int) {
		if start, end := offsets[trader], offsets[trader+1]; start < end {
			c.decideVerdicts(batch.envelopes[start:end], input.Envelopes[start:end], expected[start:end])
		}
	})
	for index := range input.Envelopes {
		if verdict := input.Envelopes[index].Verdict; verdict != expected[index] {
			c.addEnvelopeViolation(PromiseDefiniteOutcome, batch.envelopes[index], "has the verdict %v, expected %v", verdict, expected[index])
		}
	}
	c.checkClientOrder(batch)
	markExcused(input, batch)
	return input
}

// groupByTrader orders batch.envelopes by trader with a counting sort. It returns the index of each trader's first envelope, and the length.
func (c *Checker) groupByTrader(batch *observedBatch) (offsets []int) {
	offsets = make([]int, c.model.TraderCount()+1)
	batch.envelopes = slices.DeleteFunc(batch.envelopes, func(envelope *history.Envelope) bool {
		if int(envelope.Trader) >= c.model.TraderCount() {
			c.addEnvelopeViolation(PromiseDefiniteOutcome, envelope, "settled although the trader is not registered")
			return true
		}
		offsets[envelope.Trader]++
		return false
	})
	for trader := 1; trader < len(offsets); trader++ {
		offsets[trader] += offsets[trader-1]
	}
	grouped := make([]*history.Envelope, len(batch.envelopes))
	for _, envelope := range slices.Backward(batch.envelopes) {
		offsets[envelope.Trader]--
		grouped[offsets[envelope.Trader]] = envelope
	}
	batch.envelopes = grouped
	return offsets
}

// decideVerdicts sorts one trader's envelopes, and sets the elements of converted and expected that have their indexes.
func (c *Checker) decideVerdicts(envelopes []*history.Envelope, converted []protocol.BatchEnvelope, expected []protocol.VerdictCode) {
	slices.SortFunc(envelopes, func(a, b *history.Envelope) int {
		if a.Nonce != b.Nonce {
			return cmp.Compare(a.Nonce, b.Nonce)
		}
		return a.ID.Compare(b.ID)
	})
	freeSlots := c.model.QuotaSlots(envelopes[0].Trader)
	var admittedKeys, exemptedKeys []protocol.PublicKey
	for index, envelope := range envelopes {
		isFirstOfKey := !slices.Contains(admittedKeys, envelope.Key)
		rules := c.network.RulesAt(envelope.Batch)
		isExempt := isFirstOfKey && envelope.SizeClass == 0 && (rules == protocol.Rules4 || rules == protocol.Rules5)
		slots := (max(int(envelope.SlotBytes), protocol.ShortSlotBytes)<<envelope.SizeClass + protocol.ShortSlotBytes - 1) / protocol.ShortSlotBytes
		switch {
		case !c.nonces[envelope.Trader].claimNonce(envelope):
			expected[index] = protocol.VerdictNonceReused
		case slots > freeSlots && rules >= protocol.Rules6 && envelope.SizeClass <= 1 && !slices.Contains(exemptedKeys, envelope.Key):
			expected[index] = protocol.VerdictAdmitted
			exemptedKeys = append(exemptedKeys, envelope.Key)
		case slots > freeSlots && !isExempt:
			expected[index] = protocol.VerdictOverQuota
		default:
			expected[index] = protocol.VerdictAdmitted
			freeSlots -= slots
			if isFirstOfKey {
				admittedKeys = append(admittedKeys, envelope.Key)
			}
		}
		isRevealed, body := inferOpening(envelope)
		converted[index] = protocol.BatchEnvelope{
			Trader: envelope.Trader, SizeClass: envelope.SizeClass, CancelOnly: envelope.CancelOnly,
			Verdict: inferVerdict(envelope.Status), Revealed: isRevealed, QuotaSlots: uint16(slots),
			Nonce: envelope.Nonce, ID: envelope.ID, Key: envelope.Key, Body: body,
		}
	}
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
