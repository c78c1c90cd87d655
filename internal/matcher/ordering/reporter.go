package ordering

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/matcher/peers"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// phaseToleranceDivisor divides the batch interval to give the deviation from
// the cut schedule that is attributed to delay and not corrected.
const phaseToleranceDivisor = 4

// maxRepeatedCloses is the number of closes after the finalized one whose reports are repeated. Closes are finalized in order, so
// later ones can wait. Repeating a long backlog would exceed the peers' limit on reports, and delay the votes on the same connection.
const maxRepeatedCloses = 10

// Reporter decides when this matcher reports each cut and close.
//
// Cuts follow a fixed-rate schedule. The schedules of correct matchers stay in
// phase without reading each other's clocks: the f + 1st report of a cut proves
// that a correct matcher's timer has fired, so a matcher that is later reports
// at once, and one that was much earlier postpones its next cut.
type Reporter struct {
	environment node.Environment
	network     *protocol.Network
	peers       *peers.Group
	signer      Signer
	pool        *sequencer.Pool
	reports     *sequencer.ReportSet

	// progress is the last argument of SendDueReports.
	progress Progress
	timer    node.DeadlineTimer

	// lastCut is the highest cut that was added to pending, and the next is due at nextCutAt.
	lastCut   uint64
	nextCutAt time.Duration
	// isInPhase is set once f + 1 matchers have reported lastCut.
	isInPhase bool
	// pending holds this matcher's reports until their markers are finalized.
	pending []pendingReport
}

type pendingReport struct {
	id sequencer.MarkerID
	// dueAt is when the marker became or becomes due, and sendAt is the time of
	// the next transmission.
	dueAt, sendAt time.Duration
	sendCount     int
}

// Progress is what the schedule of reports depends on.
type Progress struct {
	Finalized sequencer.State
	// ProposedCut is the highest cut seen with a verified quorum of reports.
	ProposedCut uint64
	Ledger      Ledger
	// LimitChunks returns the part of the pool's chains that a cut report may list.
	LimitChunks func(chains []sequencer.Reference) []sequencer.Reference
	// Definition, if not nil, is added to each cut report.
	Definition escrow.Definition
}

// Ledger is what the ledger nodes have announced to this matcher.
type Ledger interface {
	Watermark() uint64
	// FindReadyConfiguration returns the sequencer.Content.ReadyConfiguration of the cut of batch, given the voters of the last finalized one.
	FindReadyConfiguration(batch uint64, voters protocol.Voters) uint32
}

// Signer holds a matcher's key, and says for which batches it may be used.
type Signer interface {
	Key() *signature.PrivateKey
	MaySign(batch uint64) bool
}

// NewReporter returns a Reporter whose first cut is due after one batch interval.
func NewReporter(environment node.Environment, network *protocol.Network, group *peers.Group, signer Signer, pool *sequencer.Pool, reports *sequencer.ReportSet) *Reporter {
	return &Reporter{
		environment: environment, network: network, peers: group, signer: signer, pool: pool, reports: reports,
		isInPhase: true, nextCutAt: environment.Now() + network.Parameters.BatchInterval(),
	}
}

// HandleReport takes a peer's encoded report. It calls onTimely if the report is valid and its marker is not finalized yet.
func (r *Reporter) HandleReport(from int, payload []byte, onTimely func(matcher int)) error {
	report, err := sequencer.DecodeReport(r.network, payload)
	if err != nil || !r.reports.IsExpected(report.MarkerID) {
		return err
	}
	if int(report.Signer) != from {
		return fmt.Errorf("report signer is %d, expected the sender %d", report.Signer, from)
	}
	if err := report.Verify(r.network); err != nil {
		return err
	}
	r.reports.Add(report)
	if !r.progress.Finalized.HasApplied(report.MarkerID) {
		onTimely(from)
	}
	return nil
}

// ScheduleReport makes the marker id due no later than dueAt.
func (r *Reporter) ScheduleReport(id sequencer.MarkerID, dueAt time.Duration) {
	index := slices.IndexFunc(r.pending, func(report pendingReport) bool { return report.id == id })
	if index < 0 {
		r.pending = append(r.pending, pendingReport{id: id, dueAt: dueAt, sendAt: dueAt})
	} else if dueAt < r.pending[index].dueAt {
		r.pending[index] = pendingReport{id: id, dueAt: dueAt, sendAt: dueAt}
	}
}

// HandleConnected repeats the reports soon, because a peer has missed them.
func (r *Reporter) HandleConnected() {
	for i := range r.pending {
		if report := &r.pending[i]; report.sendCount > 0 {
			report.sendAt = min(report.sendAt, r.environment.Now()+r.network.Parameters.ViewTimeout()/4)
		}
	}
}

// SendDueReports reports whether it signed any report. A repeated report lists
// the chunks afresh, which replaces one that lists chunks lost in a crash.
func (r *Reporter) SendDueReports(progress Progress) (hasSigned bool) {
	r.progress = progress
	r.pending = slices.DeleteFunc(r.pending, r.observeFinalized)
	r.scheduleCuts()
	r.pending = slices.DeleteFunc(r.pending, r.isSettled)
	for i := range r.pending {
		report := &r.pending[i]
		if !r.isWithinBacklogLimit(report.id) || r.isRepetitionDeferred(report) || !r.signer.MaySign(report.id.Batch) {
			continue
		}
		if r.environment.Now() >= report.sendAt {
			r.sendReport(report.id)
			report.sendAt, hasSigned = r.environment.Now()+r.peers.ComputeRetryDelay(r.network, report.sendCount), true
			report.sendCount++
		}
		r.timer.Schedule(r.environment, report.sendAt)
	}
	return hasSigned
}

// observeFinalized reports whether the marker is finalized, and if so records its latency.
func (r *Reporter) observeFinalized(report pendingReport) bool {
	if !r.progress.Finalized.HasApplied(report.id) {
		return false
	}
	if report.id.Phase == sequencer.PhaseCut {
		node.ObserveSince(r.environment, "order_cut", report.dueAt)
	} else if report.dueAt <= r.environment.Now() {
		node.ObserveSince(r.environment, "order_close", report.dueAt)
	}
	return true
}

// isSettled reports whether a proposed cut proves the marker's batch settled. A matcher that is far behind
// would otherwise send a report for each batch that it has missed, and exceed its limit.
func (r *Reporter) isSettled(report pendingReport) bool {
	return report.id.Batch <= r.network.ComputeProvenSettledBatch(r.progress.ProposedCut)
}

// isWithinBacklogLimit is the backpressure rule. It never holds back a close.
func (r *Reporter) isWithinBacklogLimit(id sequencer.MarkerID) bool {
	return id.Phase == sequencer.PhaseClose || id.Batch <= r.progress.Ledger.Watermark()+r.network.Parameters.MaxUnsettledBatches
}

func (r *Reporter) isRepetitionDeferred(report *pendingReport) bool {
	return report.sendCount > 0 && report.id.Phase == sequencer.PhaseClose && report.id.Batch > r.progress.Finalized.ClosedBatch+maxRepeatedCloses
}

func (r *Reporter) sendReport(id sequencer.MarkerID) {
	content := sequencer.Content{MarkerID: id, ClockMS: r.environment.WallClock().UnixMilli(), Chunks: r.pool.List(id)}
	if id.Phase == sequencer.PhaseCut {
		content.Chunks, content.Definition = r.progress.LimitChunks(content.Chunks), r.progress.Definition
		content.ReadyConfiguration = r.progress.Ledger.FindReadyConfiguration(id.Batch, r.progress.Finalized.Voters.Voters)
	}
	report := sequencer.SignReport(r.network, r.signer.Key(), r.peers.Index(), content)
	r.peers.Broadcast(peers.KindReport, report.Encoded)
	r.reports.Add(report)
}

// scheduleCuts makes the next cut due only after the previous one was proposed,
// so the cuts missed during an outage are not made up for.
func (r *Reporter) scheduleCuts() {
	now, interval := r.environment.Now(), r.getIntervalAfter(r.lastCut)
	tolerance := interval / phaseToleranceDivisor
	if !r.isInPhase && r.hasCorrectReporter(r.lastCut) {
		if r.isInPhase = true; now+interval > r.nextCutAt+tolerance {
			r.nextCutAt = now + interval
		}
	}
	if proposedCut := r.progress.ProposedCut; proposedCut > r.lastCut {
		// These reports are needed only if the proposals fail.
		for batch := max(r.lastCut, r.progress.Finalized.CutBatch) + 1; batch <= proposedCut; batch++ {
			r.pending = append(r.pending, pendingReport{id: sequencer.CutOf(batch), dueAt: now, sendAt: now + r.network.Parameters.ViewTimeout()})
		}
		r.lastCut, r.nextCutAt, r.isInPhase = proposedCut, now+r.getIntervalAfter(proposedCut), true
	}
	next := sequencer.CutOf(r.lastCut + 1)
	if r.lastCut > r.progress.ProposedCut || !r.isWithinBacklogLimit(next) {
		return
	}
	if now < r.nextCutAt && !r.hasCorrectReporter(next.Batch) {
		r.timer.Schedule(r.environment, r.nextCutAt)
		return
	}
	if now < r.nextCutAt || now > r.nextCutAt+tolerance {
		r.nextCutAt = now
	}
	r.lastCut, r.nextCutAt, r.isInPhase = next.Batch, r.nextCutAt+r.getIntervalAfter(next.Batch), false
	r.ScheduleReport(next, now)
}

// getIntervalAfter returns the time from the cut of batch to the next one.
func (r *Reporter) getIntervalAfter(batch uint64) time.Duration {
	return r.network.ParametersAt(batch + 1).BatchInterval()
}

func (r *Reporter) hasCorrectReporter(cutBatch uint64) bool {
	return r.reports.CountReports(sequencer.CutOf(cutBatch)) > r.network.MaxFaulty()
}
