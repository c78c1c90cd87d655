package promisecheck

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/client"
)

// The limits of checkTimeLimits.
const (
	maxSettlementGap = time.Second
	maxFailedShare   = 0.001
	maxRecoveryTime  = 5 * time.Second
)

// checkStatuses checks what the SDK reported about each envelope.
func checkStatuses(record *Record, report *Report) {
	unreportedCount := 0
	for _, session := range record.sessions {
		unreportedCount += session.sentOperationCount
	}
	for envelope := range record.iterateEnvelopes() {
		unreportedCount -= len(envelope.Tags)
		if isHonest(envelope.Trader) {
			report.OperationCounts[describeStatus(envelope)] += len(envelope.Tags)
		}
		switch envelope.Status {
		case client.StatusUnknown:
			report.addViolation("P1 indefinite outcome", "%s: %v", describeEnvelope(envelope), envelope.Err)
		case client.StatusMalformed, client.StatusKeyRevoked, client.StatusNonceReused:
			report.addViolation("P1 false status", "%s is well formed, with a valid key and a new nonce", describeEnvelope(envelope))
		}
		if isAcknowledged(envelope) && !record.isLost(envelope) && (!isAdmitted(envelope) || envelope.Batch != envelope.Verdict.Batch) {
			report.addViolation("P1 acknowledgment", "%s was acknowledged for batch %d", describeEnvelope(envelope), envelope.Verdict.Batch)
		}
		if envelope.Batch > envelope.ExpiryBatch {
			report.addViolation("P1 expiry", "%s expired in batch %d", describeEnvelope(envelope), envelope.ExpiryBatch)
		}
	}
	if unreportedCount != 0 {
		report.addViolation("P1 unreported operations", "operations sent minus operations reported is %d, expected 0", unreportedCount)
	}
}

// checkQueueOrder checks that each trader's admitted operations, in nonce order, are in the order of their submission, each once.
func checkQueueOrder(record *Record, report *Report) {
	type taggedOperation struct {
		nonce uint64
		tag   int64
	}
	for _, session := range record.sessions {
		operations := map[client.TraderID][]taggedOperation{}
		for envelope := range session.envelopes.iterateEnvelopes() {
			if !isAdmitted(envelope) {
				continue
			}
			for _, tag := range envelope.Tags {
				operations[envelope.Trader] = append(operations[envelope.Trader], taggedOperation{envelope.Nonce, tag})
			}
		}
		for trader, sent := range operations {
			slices.SortStableFunc(sent, func(left, right taggedOperation) int { return cmp.Compare(left.nonce, right.nonce) })
			for i := 1; i < len(sent); i++ {
				if sent[i].tag <= sent[i-1].tag {
					report.addViolation("P1 queue order", "envelope with nonce %d of trader %d has operation %d after operation %d", sent[i].nonce, trader, sent[i].tag, sent[i-1].tag)
				}
			}
		}
	}
}

func describeStatus(envelope *client.Envelope) string {
	if refusal, isRefusal := errors.AsType[*client.Error](envelope.Err); isRefusal {
		return envelope.Status.String() + " " + refusal.Code.String()
	}
	return envelope.Status.String()
}

func compareNonces(left, right *client.Envelope) int { return cmp.Compare(left.Nonce, right.Nonce) }

func isAdmitted(envelope *client.Envelope) bool {
	return envelope.Status == client.StatusApplied || envelope.Status == client.StatusUnrevealed
}

// checkStreams checks that every stream is in order, and that later reads of a batch repeat it.
func checkStreams(record *Record, report *Report) {
	for index, session := range record.sessions {
		var hashedStream []*client.Settlement
		for _, settlement := range session.stream {
			hashedStream = append(hashedStream, hashRecords(settlement))
		}
		original := indexStream(hashedStream, record.lastBatch, report)
		if !maps.EqualFunc(original, indexStream(session.replay, record.lastBatch, report), isSameHistory) {
			report.addViolation("P5 replay", "the replay of session %d differs from its stream", index)
		}
		for trader, history := range session.histories {
			if !isSameHistory(original[trader], indexStream(history, record.lastBatch, report)[trader]) {
				report.addViolation("P5 history", "the history of trader %d differs from its stream", trader)
			}
		}
	}
}

// hashRecords returns settlement with the SHA-256 of each trader's records instead of the records.
func hashRecords(settlement *client.Settlement) *client.Settlement {
	hashed := &client.Settlement{Batch: settlement.Batch, Traders: slices.Clone(settlement.Traders)}
	for i, section := range hashed.Traders {
		digest := sha256.Sum256(section.Encoded)
		hashed.Traders[i].Encoded = digest[:]
	}
	return hashed
}

// traderHistory maps a batch to the hash of one trader's records.
type traderHistory map[uint64][]byte

func isSameHistory(left, right traderHistory) bool { return maps.EqualFunc(left, right, bytes.Equal) }

func indexStream(stream []*client.Settlement, lastBatch uint64, report *Report) map[client.TraderID]traderHistory {
	histories := map[client.TraderID]traderHistory{}
	for i, settlement := range stream {
		if i > 0 && settlement.Batch <= stream[i-1].Batch {
			report.addViolation("P4 order", "batch %d arrived after batch %d", settlement.Batch, stream[i-1].Batch)
		}
		if settlement.Batch > lastBatch {
			continue
		}
		for _, section := range settlement.Traders {
			if histories[section.Trader] == nil {
				histories[section.Trader] = traderHistory{}
			}
			histories[section.Trader][settlement.Batch] = section.Encoded
		}
	}
	return histories
}

// cutBounds encloses the time at which a batch's membership became final. An unknown bound is zero.
type cutBounds struct{ lastSealedAt, firstAcknowledgedAt time.Time }

func findCutBounds(record *Record) map[uint64]cutBounds {
	cuts := map[uint64]cutBounds{}
	for envelope := range record.iterateEnvelopes() {
		if !isAdmitted(envelope) {
			continue
		}
		cut := cuts[envelope.Batch]
		if envelope.SealedAt.After(cut.lastSealedAt) {
			cut.lastSealedAt = envelope.SealedAt
		}
		if isAcknowledged(envelope) && (cut.firstAcknowledgedAt.IsZero() || envelope.AcknowledgedAt.Before(cut.firstAcknowledgedAt)) {
			cut.firstAcknowledgedAt = envelope.AcknowledgedAt
		}
		cuts[envelope.Batch] = cut
	}
	return cuts
}

// checkCuts uses only lower bounds on durations, which a slow machine cannot violate.
func checkCuts(record *Record, report *Report) {
	// A late cut shortens the distance to the next ones, so a span may lack two intervals.
	const spanBatches, slackBatches = 10, 2
	cuts := findCutBounds(record)
	for batch, cut := range cuts {
		if cut.firstAcknowledgedAt.IsZero() {
			continue
		}
		if cut.lastSealedAt.After(cut.firstAcknowledgedAt) {
			report.addViolation("P6 late envelope", "batch %d has an envelope that was sealed after its first acknowledgment", batch)
		}
		earlier, exists := cuts[batch-spanBatches]
		if elapsed := cut.firstAcknowledgedAt.Sub(earlier.lastSealedAt); exists && elapsed < (spanBatches-slackBatches)*record.parameters.BatchInterval() {
			report.addViolation("P7 early cut", "batches %d and %d were cut within %s", batch-spanBatches, batch, elapsed)
		}
	}
}

// checkFaults checks what became of the envelopes that were sealed during each fault.
func checkFaults(record *Record, report *Report, withTimeLimits bool) {
	for _, interval := range record.faults {
		if withTimeLimits && interval.isTolerable() {
			interval.end = interval.start.Add(min(interval.end.Sub(interval.start), faultDuration))
		}
		firstBatch, lastBatch, appliedCount := uint64(math.MaxUint64), uint64(0), 0
		for envelope := range record.iterateEnvelopes() {
			if !isAcknowledged(envelope) || envelope.SealedAt.Before(interval.start) || envelope.AcknowledgedAt.After(interval.end) {
				continue
			}
			firstBatch, lastBatch = min(firstBatch, envelope.Verdict.Batch), max(lastBatch, envelope.Verdict.Batch)
			if envelope.Status == client.StatusApplied && envelope.DoneAt.Before(interval.end) {
				appliedCount++
			}
		}
		if interval.isTolerable() && appliedCount == 0 {
			report.addViolation("P7 progress", "no new envelope settled during %s", interval.fault)
		}
		if interval.removesQuorum() && appliedCount > 0 {
			report.addViolation("P5 quorum", "%d new envelopes settled during %s", appliedCount, interval.fault)
		}
		if interval.removesQuorum() && lastBatch > 0 && lastBatch-firstBatch >= record.parameters.MaxUnsettledBatches {
			report.addViolation("P8 backlog", "batches %d to %d were cut during %s", firstBatch, lastBatch, interval.fault)
		}
	}
}

func checkTimeLimits(record *Record, report *Report) {
	type appliedTimes struct {
		sealedAt, doneAt timeOffset
		batch            uint64
	}
	var applied []appliedTimes
	failedCount := 0
	for _, session := range record.sessions {
		failedCount += session.creditRefusalCount
	}
	honestCount := failedCount
	for envelope := range record.iterateEnvelopes() {
		if !isHonest(envelope.Trader) {
			continue
		}
		honestCount += len(envelope.Tags)
		if envelope.Status == client.StatusApplied {
			applied = append(applied, appliedTimes{encodeTime(envelope.SealedAt), encodeTime(envelope.DoneAt), envelope.Batch})
		} else {
			failedCount += len(envelope.Tags)
		}
	}
	for _, interval := range record.faults {
		if !slices.ContainsFunc(applied, func(times appliedTimes) bool {
			return times.sealedAt.decodeTime().After(interval.end) && times.doneAt.decodeTime().Sub(interval.end) <= maxRecoveryTime
		}) {
			report.addViolation("P5 recovery time", "no new envelope settled within %s after %s", maxRecoveryTime, interval.fault)
		}
	}
	if !record.onlyTolerableFaults {
		return
	}
	if float64(failedCount) > maxFailedShare*float64(honestCount) {
		report.addViolation("P7 failed share", "%d of %d honest operations failed", failedCount, honestCount)
	}
	for index, session := range record.sessions {
		if session.failedReadCount > 0 {
			report.addViolation("P7 failed read", "%d reads of session %d failed", session.failedReadCount, index)
		}
	}
	slices.SortFunc(applied, func(left, right appliedTimes) int { return cmp.Compare(left.doneAt, right.doneAt) })
	previousTime := record.loadStart
	for _, times := range applied {
		doneAt := times.doneAt.decodeTime()
		if gap := doneAt.Sub(previousTime); gap > maxSettlementGap && previousTime.Before(record.loadEnd) {
			report.addViolation("P7 gap", "nothing settled for %s before batch %d", gap, times.batch)
		}
		previousTime = doneAt
	}
}
