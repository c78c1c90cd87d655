package simulation

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/lab/checker"
	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

const (
	// resumeTimeout bounds the time from healing to the next settled batch.
	resumeTimeout = 5 * time.Second
	// recoveryTimeout bounds each other step of a recovery. It exceeds the time
	// that an envelope takes to expire.
	recoveryTimeout = 15 * time.Second
	// maxMaskedGap bounds the time between two settlements while only two matchers fail.
	maxMaskedGap = time.Second
)

// heal ends every fault, except that matchers go on lying and twins keep running.
func (s *simulation) heal() {
	s.logger.Info("healing")
	s.conditions = conditions{}
	s.archive.heal()
	for _, m := range s.machines {
		m.repair()
	}
}

// finishRun requires that the network recovers by itself, and checks the history.
func (s *simulation) finishRun() {
	s.loadInterval, s.misbehaviorRate = 0, 0
	s.heal()
	s.waitForNextSettlement()
	s.waitUntil("every amendment is in force", recoveryTimeout, s.areChangesInForce)
	s.checkAmendments()
	s.waitUntil("every envelope has a final status", recoveryTimeout, func() bool {
		return !slices.ContainsFunc(s.clients, func(c *client) bool { return len(c.pending) > 0 })
	})
	s.waitUntil("the latest configuration votes", recoveryTimeout, s.monitor.isLatestConfigurationCurrent)
	s.waitUntil("every former voter has released its shards", recoveryTimeout, s.areShardsReleased)
	s.waitUntil("every node that does not lie is ready", recoveryTimeout, s.areNodesReady)
	s.waitForTrading()
	s.checkHistory()
	drawElement(s, s.clients).checkReplay()
}

func (s *simulation) waitForNextSettlement() {
	watermark := s.monitor.watermark
	s.waitUntil("settlement resumes", resumeTimeout, func() bool { return s.monitor.watermark > watermark })
}

func (s *simulation) areNodesReady() bool {
	return !slices.ContainsFunc(s.machines, func(m *machine) bool {
		if m.behavior != byzantine.Honest || len(s.machinesByID[m.id]) > 1 || s.monitor.voters.getLatest().isRetired(m.id) {
			return false
		}
		status := m.getStatus()
		return !status.Ready || status.Batch < s.monitor.watermark
	})
}

// waitForTrading submits an operation from each client until one is applied.
func (s *simulation) waitForTrading() {
	probes := make([]*clientcore.Envelope, len(s.clients))
	s.waitUntil("every client has an operation applied", recoveryTimeout, func() bool {
		appliedCount := 0
		for index, c := range s.clients {
			if probe := probes[index]; probe != nil && probe.Status == clientcore.StatusApplied {
				appliedCount++
			} else if probe == nil || probe.Status != clientcore.StatusPending {
				probes[index] = c.submit(c.traders[0].ID, protocol.Operation{Kind: protocol.OperationCancelAll})
			}
		}
		return appliedCount == len(probes)
	})
}

func (s *simulation) checkHistory() {
	completeThrough := uint64(math.MaxUint64)
	for _, c := range s.clients {
		completeThrough = min(completeThrough, c.settledBatch)
	}
	historyChecker := checker.New(s.genesis, s.network)
	historyChecker.Add(&s.history)
	historyChecker.CheckThrough(completeThrough)
	report := historyChecker.Finish()
	s.counters["checked_batches"], s.counters["checked_reads"] = report.CheckedBatches, uint64(report.CheckedReads)
	s.counters["checked_operations"] = uint64(report.CheckedOperations)
	if report.ViolationCount > 0 {
		s.reportViolation("%v", report.Violations[0])
	}
	s.monitor.checkReleasedCounts(completeThrough)
}

type recordSource struct {
	batch      uint64
	sectionID  uint32
	receivedAt time.Duration
}

// iterateRecords yields each record of kind that a client has received. If two clients share a trader, it takes each batch from one.
func (s *simulation) iterateRecords(kind protocol.RecordKind) iter.Seq2[recordSource, *protocol.Record] {
	return func(yield func(recordSource, *protocol.Record) bool) {
		var reader protocol.RecordReader
		connections := map[recordSource]uint32{}
		for _, settlement := range s.history.Settlements {
			for _, section := range settlement.Sections {
				key := recordSource{batch: settlement.Batch, sectionID: section.ID}
				if connection, isKnown := connections[key]; isKnown && connection != settlement.Connection {
					continue
				}
				connections[key] = settlement.Connection
				for reader.Reset(&section); reader.Next(); {
					if reader.Kind == kind && !yield(recordSource{settlement.Batch, section.ID, settlement.ReceivedAt}, &reader.Record) {
						return
					}
				}
			}
		}
	}
}

// findRestrictionTimes returns when a random operation first set each trader's quota, which is always to a few slots.
func (s *simulation) findRestrictionTimes() map[protocol.TraderID]time.Duration {
	restrictionTimes := map[protocol.TraderID]time.Duration{}
	for source, record := range s.iterateRecords(protocol.RecordLimitChanged) {
		trader := protocol.TraderID(source.sectionID)
		if record.Limit.Kind == protocol.LimitQuotaSlots && record.Limit.Value != 0 {
			restrictionTimes[trader] = cmp.Or(restrictionTimes[trader], source.receivedAt)
		}
	}
	return restrictionTimes
}

// checkFaultsWereMasked requires that clients could not tell that matchers failed:
// settlement continued, no cut was early, and every honest envelope was applied.
func (s *simulation) checkFaultsWereMasked() {
	if gap := s.monitor.maxSettlementGap; gap > maxMaskedGap {
		s.reportViolation("two faulty matchers delayed batch %d by %v, expected at most %v", s.monitor.slowestBatch, gap, maxMaskedGap)
	}
	if maxCuts := uint64(s.now*105/100/s.network.Parameters.BatchInterval()) + 1; s.monitor.chain.finalizedCut > maxCuts {
		s.reportViolation("%d batches were cut, expected at most %d", s.monitor.chain.finalizedCut, maxCuts)
	}
	restrictionTimes := s.findRestrictionTimes()
	for index, envelope := range s.history.Envelopes {
		restrictedAt, isRestricted := restrictionTimes[envelope.Trader]
		// An SDK that knows the quota refuses the excess before it seals it, instead of getting over_quota.
		exceedsQuota := isRestricted && envelope.FinishedAt > restrictedAt && envelope.SealedAt == 0 && slices.Contains(s.quotaRefusalIndexes, index)
		isServed := envelope.Status == protocol.OutcomeApplied || envelope.Status == protocol.OutcomeOverQuota || exceedsQuota
		if envelope.Behavior == history.BehaviorHonest && envelope.Disposition != history.DispositionUntracked && !isServed {
			s.reportViolation("an honest envelope, sealed at %v, ended with disposition %d, status %v in batch %d, refusal %q",
				envelope.SealedAt, envelope.Disposition, envelope.Status, envelope.Batch, envelope.RefusalCode)
		}
	}
}

// overlapsLinkFault reports whether a link of envelope's client failed while it was pending. A gateway cannot tell that from withholding.
func (s *simulation) overlapsLinkFault(envelope *history.Envelope) bool {
	return slices.ContainsFunc(s.clients[envelope.Connection].linkFaults, func(times [2]time.Duration) bool {
		return times[0] <= envelope.FinishedAt && envelope.SealedAt <= times[1]
	})
}

// checkCharges requires that each charged trader withheld, delayed or corrupted a reveal in that batch.
func (s *simulation) checkCharges() {
	for source := range s.iterateRecords(protocol.RecordWithholdingCharge) {
		if s.network.RulesAt(source.batch) == protocol.Rules1 {
			continue // Those rules charge without evidence.
		}
		isCause := func(envelope history.Envelope) bool {
			return envelope.Batch == source.batch && uint32(envelope.Trader) == source.sectionID && (envelope.Behavior.AffectsReveal() || s.overlapsLinkFault(&envelope))
		}
		if !slices.ContainsFunc(s.history.Envelopes, isCause) {
			s.reportViolation("the honest trader %d was charged in batch %d", source.sectionID, source.batch)
		}
	}
}
