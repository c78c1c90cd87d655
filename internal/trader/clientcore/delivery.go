package clientcore

import (
	"slices"
	"time"
)

// delivery counts the copies of one envelope and their answers, and holds the time of its next copy.
type delivery struct {
	// copyCount is the number of sent copies that may take effect.
	copyCount int
	// stalledCopyCount counts those of them that were only cancels, and that a gateway refused while it took none.
	stalledCopyCount int
	// unansweredCopyCount is the number of sent copies without a refusal or a verdict.
	unansweredCopyCount int
	// isSkipped is set if the last copy was refused or rejected, so that later envelopes can be admitted without it.
	isSkipped bool
	// sentAt is the time of the last copy, and zero once that has been answered.
	sentAt time.Time
	// retryAt is when to send another copy, and zero if none is due.
	retryAt time.Time
	// revealRetryGateways have had their RevealRetry answered.
	revealRetryGateways []int
}

func (d *delivery) recordCopy(now time.Time) {
	d.copyCount++
	d.unansweredCopyCount++
	d.isSkipped, d.sentAt, d.retryAt = false, now, time.Time{}
}

func (d *delivery) recordVerdict(isAdmitted bool) {
	d.recordAnswer()
	d.isSkipped = !isAdmitted
}

// recordRefusal counts the refused copy as void unless mayExecute. A gateway that needsFailover refuses
// the connection's later envelopes too, so it skips none.
func (d *delivery) recordRefusal(mayExecute, needsFailover bool) {
	d.recordAnswer()
	if !mayExecute {
		d.copyCount--
	}
	d.isSkipped = d.isSkipped || !needsFailover
}

func (d *delivery) recordAnswer() {
	d.unansweredCopyCount, d.sentAt = max(d.unansweredCopyCount-1, 0), time.Time{}
}

func (d *delivery) scheduleRetry(retryAt time.Time) { d.retryAt = retryAt }

// endRetries also ends the wait for the last copy's answer.
func (d *delivery) endRetries() { d.retryAt, d.sentAt = time.Time{}, time.Time{} }

func (d *delivery) awaitsAnswer() bool { return !d.sentAt.IsZero() }

func (d *delivery) isRetryDue(now time.Time) bool {
	return !d.retryAt.IsZero() && !now.Before(d.retryAt)
}

// isIdle reports whether every copy has an answer and no other is due.
// A copy without an answer may be in a chunk of a gateway that has failed since.
func (d *delivery) isIdle() bool { return d.unansweredCopyCount == 0 && d.retryAt.IsZero() }

// claimRevealRetry reports true once for each gateway.
func (d *delivery) claimRevealRetry(gateway int) bool {
	if slices.Contains(d.revealRetryGateways, gateway) {
		return false
	}
	d.revealRetryGateways = append(d.revealRetryGateways, gateway)
	return true
}

// outcomeWait follows the batches in which the outcome of one envelope can appear.
type outcomeWait struct {
	// firstBatch is the first batch that can admit the envelope.
	firstBatch uint64
	// omittedBatch is the batch from which a gateway has omitted the outcome, or 0.
	omittedBatch uint64
	// hasExpiryCheck is set once the expiry batch has settled without the outcome.
	hasExpiryCheck bool
}

// claimRedelivery reports whether another gateway is to deliver batch, from which the outcome was omitted.
// It does so once, and only if the stream, which is at deliveredBatch, has not passed batch.
func (w *outcomeWait) claimRedelivery(batch, deliveredBatch uint64) bool {
	if w.omittedBatch != 0 || deliveredBatch >= batch {
		return false
	}
	w.omittedBatch = batch
	return true
}

func (w *outcomeWait) isOmittedBy(settledBatch uint64) bool {
	return w.omittedBatch != 0 && w.omittedBatch <= settledBatch
}
