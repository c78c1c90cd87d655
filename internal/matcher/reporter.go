package matcher

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/matcher/feed"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/protocol"
)

// phaseToleranceDivisor divides the batch interval to give the deviation from
// the cut schedule that is attributed to delay and not corrected.
const phaseToleranceDivisor = 4

// reporter decides when this matcher reports each cut and close.
//
// Cuts follow a fixed-rate schedule. The schedules of correct matchers stay in
// phase without reading each other's clocks: the f + 1st report of a cut proves
// that a correct matcher's timer has fired, so a matcher that is later reports
// at once, and one that was much earlier postpones its next cut.
type reporter struct {
	*host
	orderer *orderer
	feed    *feed.Feed
	timer   deadlineTimer

	// lastCut is the highest cut that was added to pending, and the next is due at nextCutAt.
	lastCut   uint64
	nextCutAt time.Duration
	// isInPhase is set once f + 1 matchers have reported lastCut.
	isInPhase bool
	windows   revealWindows
	// pending holds this matcher's reports until their markers are finalized.
	pending []pendingReport
}

type pendingReport struct {
	id sequencer.MarkerID
	// dueAt is when the marker became or becomes due, and sendAt is the time of
	// the next transmission.
	dueAt, sendAt time.Duration
}

func newReporter(host *host, orderer *orderer, feed *feed.Feed) *reporter {
	parameters := &host.network.Parameters
	return &reporter{
		host: host, orderer: orderer, feed: feed, isInPhase: true,
		nextCutAt: host.Now() + parameters.BatchInterval(),
		windows:   revealWindows{parameters: parameters, startedAt: host.Now()},
	}
}

func (r *reporter) handleReport(from int, payload []byte) error {
	report, err := sequencer.DecodeReport(r.network, payload)
	if err != nil || !r.orderer.reports.IsExpected(report.MarkerID) {
		return err
	}
	if int(report.Signer) != from {
		return fmt.Errorf("report signer is %d, expected the sender %d", report.Signer, from)
	}
	if err := report.Verify(r.network); err != nil {
		return err
	}
	r.orderer.reports.Add(report)
	return nil
}

// startRevealWindow is called when the notices of cut have been sent.
func (r *reporter) startRevealWindow(cut *protocol.CutHeader) {
	r.scheduleReport(sequencer.CloseOf(cut.Batch), r.windows.openWindow(cut, r.orderer.finalized.TimeMS, r.Now()))
}

// closeEarly is called when the listed reveal chunks open every member of batch.
func (r *reporter) closeEarly(batch uint64) { r.scheduleReport(sequencer.CloseOf(batch), r.Now()) }

// scheduleReport makes the marker id due no later than dueAt.
func (r *reporter) scheduleReport(id sequencer.MarkerID, dueAt time.Duration) {
	index := slices.IndexFunc(r.pending, func(report pendingReport) bool { return report.id == id })
	if index < 0 {
		r.pending = append(r.pending, pendingReport{id, dueAt, dueAt})
	} else if dueAt < r.pending[index].dueAt {
		r.pending[index] = pendingReport{id, dueAt, dueAt}
	}
}

// sendDueReports reports whether it signed any report. A repeated report lists
// the chunks afresh, which replaces one that lists chunks lost in a crash.
func (r *reporter) sendDueReports() (hasSigned bool) {
	r.pending = slices.DeleteFunc(r.pending, r.observeFinalized)
	r.scheduleCuts()
	for i := range r.pending {
		report := &r.pending[i]
		if !r.isWithinBacklogLimit(report.id) || !r.maySign(report.id.Batch) {
			continue
		}
		if r.Now() >= report.sendAt {
			r.sendReport(report.id)
			report.sendAt, hasSigned = r.Now()+r.getRetryInterval(), true
		}
		r.timer.schedule(r.host, report.sendAt)
	}
	return hasSigned
}

// observeFinalized reports whether the marker is finalized, and if so records its latency.
func (r *reporter) observeFinalized(report pendingReport) bool {
	if !r.orderer.finalized.HasApplied(report.id) {
		return false
	}
	if report.id.Phase == sequencer.PhaseCut {
		r.observeStage("order_cut", report.dueAt)
	} else if report.dueAt <= r.Now() {
		r.observeStage("order_close", report.dueAt)
	}
	return true
}

// isWithinBacklogLimit is the backpressure rule. It never holds back a close.
func (r *reporter) isWithinBacklogLimit(id sequencer.MarkerID) bool {
	return id.Phase == sequencer.PhaseClose || id.Batch <= r.feed.Watermark()+r.network.Parameters.MaxUnsettledBatches
}

func (r *reporter) sendReport(id sequencer.MarkerID) {
	report := sequencer.NewReport(r.network, r.key, r.index, id, r.WallClock().UnixMilli(), r.orderer.pool.List(id))
	r.broadcast(KindReport, report.Encoded)
	r.orderer.reports.Add(report)
	// The sync overlaps the exchange of reports, so that the vote need not wait for it.
	r.orderer.store.Chunks.Flush()
}

// scheduleCuts makes the next cut due only after the previous one was proposed,
// so the cuts missed during an outage are not made up for.
func (r *reporter) scheduleCuts() {
	now, interval := r.Now(), r.network.Parameters.BatchInterval()
	tolerance := interval / phaseToleranceDivisor
	if !r.isInPhase && r.hasCorrectReporter(r.lastCut) {
		if r.isInPhase = true; now+interval > r.nextCutAt+tolerance {
			r.nextCutAt = now + interval
		}
	}
	if proposedCut := r.orderer.proposedCut; proposedCut > r.lastCut {
		// These reports are needed only if the proposals fail.
		for batch := max(r.lastCut, r.orderer.finalized.CutBatch) + 1; batch <= proposedCut; batch++ {
			r.pending = append(r.pending, pendingReport{sequencer.CutOf(batch), now, now + r.getRetryInterval()})
		}
		r.lastCut, r.nextCutAt, r.isInPhase = proposedCut, now+interval, true
	}
	next := sequencer.CutOf(r.lastCut + 1)
	if r.lastCut > r.orderer.proposedCut || !r.isWithinBacklogLimit(next) {
		return
	}
	if now < r.nextCutAt && !r.hasCorrectReporter(next.Batch) {
		r.timer.schedule(r.host, r.nextCutAt)
		return
	}
	if now < r.nextCutAt || now > r.nextCutAt+tolerance {
		r.nextCutAt = now
	}
	r.lastCut, r.nextCutAt, r.isInPhase = next.Batch, r.nextCutAt+interval, false
	r.scheduleReport(next, now)
}

func (r *reporter) hasCorrectReporter(cutBatch uint64) bool {
	return r.orderer.reports.CountReports(sequencer.CutOf(cutBatch)) > r.network.MaxFaulty()
}
