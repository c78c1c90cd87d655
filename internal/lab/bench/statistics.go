package bench

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
)

// missedCutTolerance covers the SDK's bundling interval, and the spread of the gateways' deadlines.
const missedCutTolerance = 10 * time.Millisecond

// statistics reduces a history to the figures of a report. An operation counts
// in the phase of its intended send time.
type statistics struct {
	workload   *workload.Workload
	population *workload.Population
	phaseEnds  []time.Duration
	// phases has one more entry for what is seen after the last phase.
	phases   []*tally
	timeline []Second
	batches  batchTimes
	// accountBatches has the last batch in which each account was counted.
	accountBatches []uint32
	// withheldBatches lists, by trader and in increasing order, the batches in which it withheld,
	// delayed or corrupted a reveal on purpose. A charge removes the entries below its batch.
	withheldBatches map[protocol.TraderID][]uint64
	// isStarted marks the cold traders of which an envelope has been counted.
	isStarted      []bool
	violationCount int

	operations []protocol.Operation
	records    protocol.RecordReader
}

func newStatistics(load *workload.Workload) *statistics {
	s := &statistics{
		workload: load, population: workload.NewPopulation(load), phases: []*tally{newTally()},
		timeline:        make([]Second, (load.Duration()+time.Second-1)/time.Second),
		batches:         newBatchTimes(),
		accountBatches:  make([]uint32, load.Accounts),
		isStarted:       make([]bool, load.Traders),
		withheldBatches: map[protocol.TraderID][]uint64{},
	}
	for index := range load.Phases {
		s.phaseEnds, s.phases = append(s.phaseEnds, load.PhaseStart(index+1)), append(s.phases, newTally())
	}
	return s
}

func (s *statistics) findPhase(at time.Duration) int {
	index, _ := slices.BinarySearch(s.phaseEnds, at)
	return index
}

func (s *statistics) addSegment(segment *history.Segment) error {
	for i := range segment.Envelopes {
		if err := s.addEnvelope(&segment.Envelopes[i]); err != nil {
			return err
		}
	}
	for i := range segment.Settlements {
		s.addSettlement(&segment.Settlements[i])
	}
	for i := range segment.MarketBatches {
		s.addMarketBatch(&segment.MarketBatches[i])
	}
	for _, read := range segment.Reads {
		s.phases[s.findPhase(read.SentAt)].reads.addSample(read.ReceivedAt - read.SentAt)
	}
	for _, dueAt := range segment.FailedReads {
		s.phases[s.findPhase(dueAt)].counts[counterFailedReads]++
	}
	return nil
}

// addMarketBatch counts a subscriber's updates in the phase in which they arrived. Their delay counts in the phase
// of their batch's time, or in the last one if that is later, so that the end of the load omits no slow update.
func (s *statistics) addMarketBatch(message *history.MarketBatch) {
	phase := s.phases[s.findPhase(message.ReceivedAt)]
	batchPhase := s.phases[min(s.findPhase(message.ReceivedAt-message.Delay), len(s.phaseEnds)-1)]
	for i := range message.Markets {
		if message.IsMeasured && !message.Markets[i].IsEmpty() {
			phase.counts[counterMarketUpdates]++
			batchPhase.marketData.addSample(message.Delay)
		}
	}
}

// countColdStart measures the first operation of a cold trader's first recorded envelope.
func (s *statistics) countColdStart(envelope *history.Envelope) {
	if s.workload.ColdTraderShare == 0 || !s.workload.IsCold(envelope.Trader) || s.isStarted[envelope.Trader] || len(envelope.IntendedAt) == 0 {
		return
	}
	s.isStarted[envelope.Trader] = true
	phase := s.phases[s.findPhase(envelope.IntendedAt[0])]
	phase.counts[counterColdStarts]++
	if envelope.Status == protocol.OutcomeApplied {
		phase.coldStarts.addSample(envelope.FinishedAt - envelope.IntendedAt[0])
	}
}

// updateViolationCount assigns the new violations to the phase in which the last
// checked batch settled.
func (s *statistics) updateViolationCount(totalCount int, checkedBatch uint64) {
	phase := s.phases[min(s.findPhase(s.batches.settledAt[checkedBatch]), len(s.phaseEnds)-1)]
	phase.counts[counterViolations] += uint64(totalCount - s.violationCount)
	s.violationCount = totalCount
}

func (s *statistics) addEnvelope(envelope *history.Envelope) (err error) {
	if s.population.IsDisruptor(envelope.Trader) {
		return nil
	}
	if s.operations, err = protocol.DecodeBody(s.operations[:0], envelope.Body); err != nil {
		return err
	}
	if envelope.Verdict.Code == protocol.VerdictAdmitted {
		recordEarliest(s.batches.acknowledgedAt, envelope.Verdict.Batch, envelope.AcknowledgedAt)
		s.countMissedCuts(envelope)
	}
	if envelope.Behavior.AffectsReveal() && envelope.Disposition == history.DispositionSettled {
		batches := s.withheldBatches[envelope.Trader]
		if index, found := slices.BinarySearch(batches, envelope.Batch); !found {
			s.withheldBatches[envelope.Trader] = slices.Insert(batches, index, envelope.Batch)
		}
	}
	s.countColdStart(envelope)
	isSigned := envelope.ID != protocol.Hash{}
	for i, intendedAt := range envelope.IntendedAt {
		phase := s.phases[s.findPhase(intendedAt)]
		phase.countIf(counterSigned, isSigned)
		phase.countIf(counterSignatures, isSigned && i == 0)
		isValid := s.countShares(phase, envelope.Behavior, &s.operations[i], intendedAt)
		s.countOutcome(phase, envelope, i, isValid)
	}
	return nil
}

// countMissedCuts counts the operations that were due in time for the previous batch, and
// that their client sealed too late for it.
func (s *statistics) countMissedCuts(envelope *history.Envelope) {
	lastSealedAt, batch := s.batches.lastSealedAt, envelope.Verdict.Batch
	lastSealedAt[batch] = max(lastSealedAt[batch], envelope.SealedAt)
	deadline := min(lastSealedAt[batch-1], envelope.SealedAt) - missedCutTolerance
	for _, intendedAt := range envelope.IntendedAt {
		if intendedAt < deadline {
			s.phases[s.findPhase(intendedAt)].counts[counterMissedCuts]++
		}
	}
}

// countShares counts what was sent, and reports whether the operation is valid:
// not invalid on purpose and, with trader reveals, neither withheld nor late.
func (s *statistics) countShares(phase *tally, behavior history.Behavior, operation *protocol.Operation, at time.Duration) bool {
	isOrder := operation.Kind == protocol.OperationPlaceOrder
	isInvalid := behavior == history.BehaviorBadSignature || behavior == history.BehaviorBadReveal ||
		operation.Order.Quantity == workload.UnfundedLots
	phase.countIf(counterCancels, !isOrder)
	phase.countIf(counterMarketable, isOrder && s.population.IsMarketable(&operation.Order, at))
	phase.countIf(counterResting, operation.Order.TimeInForce == protocol.GoodTillCancelled)
	phase.countIf(counterWithheld, behavior == history.BehaviorWithheld)
	phase.countIf(counterLate, behavior == history.BehaviorLateReveal)
	phase.countIf(counterDuplicated, behavior == history.BehaviorDuplicated)
	phase.countIf(counterInvalid, isInvalid)
	return !isInvalid && (s.workload.RevealMode == protocol.RevealEscrow || !behavior.AffectsReveal())
}

// countOutcome counts what became of the operation at index in envelope.
func (s *statistics) countOutcome(phase *tally, envelope *history.Envelope, index int, isValid bool) {
	intendedAt, isCancel := envelope.IntendedAt[index], s.operations[index].Kind.IsCancel()
	second := &s.timeline[min(int(intendedAt/time.Second), len(s.timeline)-1)]
	class := &phase.brokers
	if s.population.IsMarketMaker(envelope.Trader) {
		class = &phase.makers
	}
	isApplied := envelope.Status == protocol.OutcomeApplied
	class.offeredCount++
	second.Offered++
	if isApplied {
		phase.counts[counterSettled]++
		phase.extendSettledPeriod(envelope.FinishedAt)
	}
	if !isValid {
		return
	}
	class.validCount++
	phase.countIf(counterValidCancels, isCancel)
	if envelope.Verdict.Code == protocol.VerdictAdmitted {
		class.acknowledgment.addSample(envelope.AcknowledgedAt - intendedAt)
	}
	if !isApplied {
		class.failedCount++
		second.Failed++
		phase.countIf(counterRefused, envelope.Disposition == history.DispositionRefused)
		phase.countIf(counterAcknowledgedLost, envelope.Verdict.Code == protocol.VerdictAdmitted)
		phase.countIf(counterFailedCancels, isCancel)
		phase.failureCounts[describeFailure(envelope)]++
		return
	}
	latency, result := envelope.FinishedAt-intendedAt, envelope.Results[index]
	class.settlement.addSample(latency)
	second.MaxSettleMS = max(second.MaxSettleMS, latency.Milliseconds())
	phase.countIf(counterRejected, result != protocol.ResultOK && result != protocol.ResultUnknownOrder)
}

func describeFailure(envelope *history.Envelope) string {
	switch envelope.Disposition {
	case history.DispositionSettled:
		return envelope.Status.String()
	case history.DispositionRefused:
		return envelope.RefusalCode
	case history.DispositionExpired:
		return "expired"
	default:
		return "unanswered"
	}
}

// addSettlement skips malformed records, which the checker reports.
func (s *statistics) addSettlement(settlement *history.Settlement) {
	recordEarliest(s.batches.settledAt, settlement.Batch, settlement.ReceivedAt)
	phase := s.phases[s.findPhase(settlement.ReceivedAt)]
	for i := range settlement.Sections {
		section := &settlement.Sections[i]
		if section.Kind == protocol.SectionTrader && s.population.IsDisruptor(protocol.TraderID(section.ID)) {
			continue
		}
		for s.records.Reset(section); s.records.Next(); {
			switch record := &s.records.Record; record.Kind {
			case protocol.RecordOrderOpened:
				s.countAccount(phase, record.Order.Account, settlement.Batch)
			case protocol.RecordOrderClosed:
				account := s.population.AccountOfOrder(protocol.TraderID(section.ID), record.Closure.ClientOrderID)
				s.countAccount(phase, account, settlement.Batch)
			case protocol.RecordFill:
				s.countAccount(phase, record.Fill.Account, settlement.Batch)
				phase.counts[counterFills]++
				phase.countIf(counterHotFills, record.Fill.Account == workload.HotAccount)
			case protocol.RecordWithholdingCharge:
				s.countFee(phase, protocol.TraderID(section.ID), settlement.Batch, uint64(record.Charge.Due))
			}
		}
	}
}

// countFee relies on an envelope being recorded before the settlement of its batch.
func (s *statistics) countFee(phase *tally, trader protocol.TraderID, batch, fee uint64) {
	phase.counts[counterFees] += fee
	index, hasWithheld := slices.BinarySearch(s.withheldBatches[trader], batch)
	s.withheldBatches[trader] = s.withheldBatches[trader][index:]
	if !hasWithheld {
		phase.counts[counterHonestFees] += fee
	}
}

// countAccount counts an account once per batch. An account's records arrive in
// batch order, because one connection carries all of them.
func (s *statistics) countAccount(phase *tally, account protocol.AccountID, batch uint64) {
	if account < protocol.AccountID(len(s.accountBatches)) && s.accountBatches[account] != uint32(batch) {
		s.accountBatches[account] = uint32(batch)
		phase.counts[counterAccounts]++
	}
}

// buildReport fills the fields that the history determines. The clients stopped
// listening at stoppedAt.
func (s *statistics) buildReport(stoppedAt time.Duration) *Report {
	load, total := s.workload, newTally()
	report := &Report{Workload: load.Name, Seed: load.Seed, RevealMode: load.RevealMode, Connections: load.Connections, Timeline: s.timeline}
	for index, end := range s.phaseEnds {
		total.merge(s.phases[index])
		report.Phases = append(report.Phases, s.summarize(s.phases[index], s.workload.PhaseStart(index), end, stoppedAt))
	}
	report.Summary = s.summarize(total, 0, s.workload.Duration(), stoppedAt)
	return report
}

func (s *statistics) summarize(period *tally, start, end, stoppedAt time.Duration) Summary {
	summary := period.summarize(end-start, s.batches.countSettled(start, end))
	summary.MaxSettlementGapMS = convertToMilliseconds(s.batches.findMaxGap(start, end, stoppedAt))
	summary.MaxUnsettledBatches = s.batches.findMaxUnsettled(start, end)
	return summary
}
