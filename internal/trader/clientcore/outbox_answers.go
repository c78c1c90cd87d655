package clientcore

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// applyVerdicts returns the envelopes that proof acknowledges, even if another gateway already has:
// each gateway that carried an envelope attests a miss unless it gets the reveal.
func (o *outbox) applyVerdicts(proof *verdictProof) []*Envelope {
	admitted, finder, now := make([]*Envelope, 0, len(proof.ids)), pendingFinder{list: o.pending}, o.clock.Now()
	for i := range proof.ids {
		envelope := finder.findByID(&proof.ids[i])
		if envelope == nil && proof.verdicts[i].Code == protocol.VerdictAdmitted {
			envelope = o.resealed[proof.ids[i]]
			if applied := o.finisher.unacknowledged[proof.ids[i]]; applied != nil {
				o.finisher.setAcknowledgment(applied, admission{proof, i})
			}
		}
		if envelope == nil || envelope.isFinal() {
			continue
		}
		if !envelope.isAcknowledged() {
			o.applyVerdict(envelope, proof, i, now)
		}
		if envelope.isAcknowledged() {
			admitted = append(admitted, envelope)
		}
	}
	return admitted
}

// applyVerdict records the verdict at index in proof. After a verdict that is not final, or that
// rejects only one of several versions, the envelope stays pending until it is admitted or expires.
func (o *outbox) applyVerdict(envelope *Envelope, proof *verdictProof, index int, now time.Time) {
	envelope.Verdict = proof.verdicts[index]
	envelope.delivery.recordVerdict(envelope.Verdict.Code == protocol.VerdictAdmitted)
	switch code, hasOneVersion := envelope.Verdict.Code, len(envelope.otherVersions) == 0; {
	case code == protocol.VerdictAdmitted:
		envelope.selectVersion(protocol.EnvelopeIDPrefix(proof.ids[index][:]))
		envelope.AcknowledgedAt = now
		o.view.markProbed(envelope.SealedAt)
		envelope.sender.order.observeAdmission(envelope)
		envelope.releaseQuota()
		o.finisher.setAcknowledgment(envelope, admission{proof, index})
	case code == protocol.VerdictOverQuota && hasOneVersion:
		o.finisher.finishEnvelope(envelope, StatusOverQuota, envelope.Verdict.Batch, nil)
	case code == protocol.VerdictNonceReused && hasOneVersion:
		o.finisher.finishEnvelope(envelope, StatusNonceReused, envelope.Verdict.Batch, nil)
	case code == protocol.VerdictExpiryTooFar && hasOneVersion && !envelope.IsEscrowed():
		// A later copy may be admitted, but has no effect without its reveal.
		o.finisher.finishEnvelope(envelope, StatusRefused, 0, newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"a gateway named a false last cut: the expiry batch %d is too far after batch %d", envelope.ExpiryBatch, envelope.Verdict.Batch))
	case code == protocol.VerdictUnknownKey:
		// Verdicts use the keys of max_unsettled_batches ago, so a new key becomes known soon.
		envelope.delivery.scheduleRetry(now)
		envelope.sender.order.observeRejection(envelope)
	case code == protocol.VerdictWrongEpoch:
		// A new network admits nothing before its first epoch, of which the retry's verdict tells.
		envelope.delivery.scheduleRetry(now)
		o.hasWrongEpoch = true
		envelope.sender.order.observeRejection(envelope)
		o.view.retireEpoch(envelope.Epoch)
	}
	envelope.releaseQuotaIfIdle()
}

// applyRefusal returns an error if the gateway should be left.
//
// A refusal is final only if no copy can still take effect. That is never so for an escrowed
// envelope, which needs no reveal: the gateway may forward it whatever it says.
func (o *outbox) applyRefusal(refusal *kiwarav1.Refusal) error {
	ids, err := splitHashes("envelope_ids", refusal.EnvelopeIds)
	if err != nil {
		return err
	}
	// An envelope is refused as unauthenticated if it followed a credential that could not be checked.
	code := refusal.Error.GetCode()
	needsFailover := code == kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE || code == kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	isStalled := refusal.Credit != nil && refusal.Credit.CancelUnits == 0
	retryAt := o.clock.Now().Add(time.Duration(refusal.Error.GetRetryAfterMs()) * time.Millisecond)
	finder := pendingFinder{list: o.pending}
	for i := range ids {
		envelope := finder.findByID(&ids[i])
		if envelope == nil || envelope.isAcknowledged() || envelope.delivery.copyCount == 0 {
			continue
		}
		envelope.delivery.recordRefusal(envelope.mayExecuteUnacknowledged(), needsFailover)
		if isStalled && envelope.CancelOnly && envelope.mayExecuteUnacknowledged() {
			envelope.delivery.stalledCopyCount++
		}
		envelope.Err = refusal.Error
		envelope.sender.order.observeRefusal(envelope)
		if (needsFailover || refusal.Error.IsTransient()) && !hasUsedOverloadRetries(envelope) {
			envelope.delivery.scheduleRetry(retryAt)
		}
		envelope.releaseQuotaIfIdle()
		if envelope.delivery.copyCount == 0 && !needsFailover {
			o.finisher.abandonEnvelope(envelope, refusal.Error)
		}
	}
	if needsFailover {
		return refusal.Error
	}
	return nil
}

// applySettlement ends the envelopes that have an outcome in message.
func (o *outbox) applySettlement(message *kiwarav1.SettledBatch) (settlement *Settlement, err error) {
	finder := pendingFinder{list: o.pending}
	settlement, err = DecodeSettlement(message, func(records TraderRecords, record *protocol.Record) {
		if record.Kind == protocol.RecordLimitChanged {
			o.quotas.observeLimit(records.Trader, record.Limit, message.Batch)
		}
		if record.Kind != protocol.RecordOutcome {
			return
		}
		// Another client may have used the nonce too.
		outcome, envelope := &record.Outcome, finder.findByNonce(record.Outcome.Nonce)
		if envelope == nil || envelope.Trader != records.Trader || !isDecisive(outcome, 1+len(envelope.otherVersions)) || !envelope.selectVersion(outcome.IDPrefix) {
			return
		}
		o.applyOutcome(envelope, message.Batch, records, outcome)
		o.reveals.observeOutcome(envelope)
	})
	return settlement, err
}

// isDecisive reports whether the outcome of one of an envelope's versionCount versions is that of the envelope.
func isDecisive(outcome *protocol.Outcome, versionCount int) bool {
	return versionCount == 1 || outcome.Status != protocol.OutcomeNonceReused
}

func (o *outbox) applyOutcome(envelope *Envelope, batch uint64, records TraderRecords, outcome *protocol.Outcome) {
	if outcome.Status == protocol.OutcomeApplied && len(outcome.Results) != len(envelope.Tags) {
		o.finisher.finishEnvelope(envelope, StatusUnknown, 0, fmt.Errorf("the outcome in batch %d has %d results, expected %d", batch, len(outcome.Results), len(envelope.Tags)))
		return
	}
	if envelope.Verdict.Code == protocol.VerdictNonceReused && len(envelope.otherVersions) > 0 {
		envelope.Verdict = protocol.Verdict{} // It is that of another version.
	}
	envelope.Results, envelope.Creations, envelope.Settled = slices.Clone(outcome.Results), slices.Clone(outcome.Creations), records
	o.finisher.finishEnvelope(envelope, Status(outcome.Status), batch, nil)
}

// expireEnvelopes handles the envelopes whose outcome should have arrived by settledBatch. The stream has
// delivered deliveredBatch before. It passes checkExpiry those that can have taken effect without the client's knowledge.
func (o *outbox) expireEnvelopes(settledBatch, deliveredBatch uint64, checkExpiry func(*Envelope)) (omissionErr error) {
	o.pending.visitEnvelopes(func(envelope *Envelope) {
		switch {
		case envelope.isAcknowledged() && o.view.network.FindRecovery(envelope.Verdict.Batch) != nil:
			cause := newError(kiwarav1.ErrorCode_ERROR_CODE_BATCH_LOST, "batch %d, which admitted the envelope, was lost in a disaster", envelope.Verdict.Batch)
			o.finisher.finishEnvelope(envelope, StatusExpired, envelope.ExpiryBatch, cause)
		case envelope.isAcknowledged() && envelope.Verdict.Batch <= settledBatch:
			omissionErr = cmp.Or(o.handleOmission(envelope, envelope.Verdict.Batch, deliveredBatch), omissionErr)
		case envelope.outcome.isOmittedBy(settledBatch):
			omissionErr = cmp.Or(o.handleOmission(envelope, envelope.outcome.omittedBatch, deliveredBatch), omissionErr)
		case envelope.ExpiryBatch > settledBatch, envelope.outcome.hasExpiryCheck:
		case envelope.mayExecuteUnacknowledged():
			envelope.outcome.hasExpiryCheck = true
			envelope.releaseQuota() // No later batch can admit it.
			checkExpiry(envelope)
		default:
			o.finisher.finishEnvelope(envelope, StatusExpired, envelope.ExpiryBatch, envelope.Err)
		}
	})
	maps.DeleteFunc(o.resealed, func(_ protocol.Hash, envelope *Envelope) bool { return envelope.isFinal() })
	return omissionErr
}

// handleOmission takes an envelope whose outcome the stream has omitted from batch. It returns an error if the
// next gateway can still deliver that batch, which is tried once. Otherwise the status is unknown.
func (o *outbox) handleOmission(envelope *Envelope, batch, deliveredBatch uint64) error {
	err := fmt.Errorf("the gateway omitted the envelope's outcome from batch %d", batch)
	if envelope.outcome.claimRedelivery(batch, deliveredBatch) {
		return err
	}
	o.finisher.finishEnvelope(envelope, StatusUnknown, 0, err)
	return nil
}

// mayLackOutcome reports whether a batch up to settledBatch can have applied an envelope that has no acknowledgment.
func (o *outbox) mayLackOutcome(settledBatch uint64) bool {
	return slices.ContainsFunc(o.pending, func(entry pendingEntry) bool {
		envelope := entry.envelope
		return !envelope.isFinal() && envelope.outcome.firstBatch <= settledBatch && !envelope.isAcknowledged() && envelope.mayExecuteUnacknowledged()
	})
}
