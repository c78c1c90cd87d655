package checker

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
)

// A stall that begins just after an acknowledgment makes a timely reveal late, and no client can
// observe it. That explains at most maxLossBatches of any lossWindowBatches.
const (
	maxLossBatches    = 10
	lossWindowBatches = 50
)

func isOpened(envelope *history.Envelope) bool {
	return envelope.Status == protocol.OutcomeApplied || envelope.Status == protocol.OutcomeMalformed
}

// precedesEachReveal reports whether the reveal of envelope was sent right before each copy of the reveal of next.
func precedesEachReveal(envelope, next *history.Envelope) bool {
	isSentAlone := func(sentAt time.Duration) bool { return !slices.Contains(envelope.RevealRepeatTimes, sentAt) }
	return next.Trader == envelope.Trader && next.RevealedAt == envelope.RevealedAt && !slices.ContainsFunc(next.RevealRepeatTimes, isSentAlone)
}

// checkUnrevealed compares each unrevealed outcome with what its client sent. batch.envelopes must be sorted.
func (c *Checker) checkUnrevealed(batch *observedBatch) {
	window := c.network.ParametersAt(batch.number).RevealWindow()
	// The window starts after the cut, and the cut follows the sealing of every envelope.
	lastSealedAt := map[uint32]time.Duration{}
	for _, envelope := range batch.envelopes {
		lastSealedAt[envelope.Connection] = max(lastSealedAt[envelope.Connection], envelope.SealedAt)
	}
	var nextOpened, timely *history.Envelope
	for _, envelope := range slices.Backward(batch.envelopes) {
		if isOpened(envelope) {
			nextOpened = envelope
		}
		if envelope.Status != protocol.OutcomeUnrevealed || envelope.Disposition != history.DispositionSettled ||
			envelope.Behavior == history.BehaviorBadReveal {
			continue
		}
		switch earliestStart := lastSealedAt[envelope.Connection]; {
		case envelope.FinishedAt-earliestStart < window*9/10: // A tenth allows for clock drift.
			c.addEnvelopeViolation(PromiseTimelyReveals, envelope, "settled as unrevealed at most %v after its cut, within the reveal window of %v",
				envelope.FinishedAt-earliestStart, window)
		case envelope.RevealedAt == 0:
		case nextOpened != nil && !envelope.Behavior.AffectsReveal() && precedesEachReveal(envelope, nextOpened):
			c.addEnvelopeViolation(PromiseTimelyReveals, envelope, "is unrevealed, but the reveal of nonce %d, which was sent right behind its own, counted", nextOpened.Nonce)
		case envelope.RevealedAt-earliestStart < window/2:
			timely = envelope
		}
	}
	if timely != nil && c.HasLosslessLinks {
		c.countLostReveal(timely)
	}
}

func (c *Checker) countLostReveal(envelope *history.Envelope) {
	isOld := func(batch uint64) bool { return batch+lossWindowBatches <= envelope.Batch }
	if c.lossBatches = append(slices.DeleteFunc(c.lossBatches, isOld), envelope.Batch); len(c.lossBatches) > maxLossBatches {
		c.addEnvelopeViolation(PromiseTimelyReveals, envelope, "is unrevealed despite a reveal in the first half of the window, as in %d of the last %d batches",
			len(c.lossBatches), lossWindowBatches)
	}
}

// markExcused takes the gateways' attestations from the records, because no client can observe them.
func markExcused(input *protocol.BatchInput, batch *observedBatch) {
	missed := map[protocol.TraderID]map[uint64]*protocol.BatchEnvelope{}
	for i := range input.Envelopes {
		if envelope := &input.Envelopes[i]; !envelope.Revealed {
			if missed[envelope.Trader] == nil {
				missed[envelope.Trader] = map[uint64]*protocol.BatchEnvelope{}
			}
			missed[envelope.Trader][envelope.Nonce] = envelope
		}
	}
	var reader protocol.RecordReader
	for _, settlement := range batch.settlements {
		for _, section := range settlement.Sections {
			byNonce := missed[protocol.TraderID(section.ID)]
			for reader.Reset(&section); byNonce != nil && reader.Next(); {
				if reader.Kind == protocol.RecordExcusedMiss && byNonce[reader.Miss.Nonce] != nil {
					envelope := byNonce[reader.Miss.Nonce]
					envelope.Excused, envelope.Gateway = true, reader.Miss.Gateway
				}
			}
		}
	}
}
