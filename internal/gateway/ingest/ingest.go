// Package ingest takes envelopes and reveals from clients to the matchers, and
// acknowledgments back.
//
//  1. SubmitEnvelopes, on a session loop, accepts an envelope if its trader has credit.
//  2. Once the flow.Controller admits it, the chain packs it into a commit chunk, which is
//     sent to every matcher until a cut includes it.
//  3. The first valid notice of that cut yields one Acknowledgments message per session.
//  4. Unless the envelope is escrowed, the client's reveal goes into a reveal chunk,
//     within bytes that were reserved on acceptance.
//
// Every accepted envelope is acknowledged or refused, or its session is closed so that
// the client resends it.
package ingest

import (
	"slices"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Config identifies a gateway.
type Config struct {
	Network *protocol.Network
	// Index is the gateway's index in Network.Gateways.
	Index int
	Key   *signature.PrivateKey
	// SessionLoops call SubmitReveals.
	SessionLoops []node.Loop
	// RefreshQuota is called on any loop for a trader whose quota matters and may have changed.
	RefreshQuota func(*session.Trader)
}

// Cut describes the latest cut. It is immutable.
type Cut struct {
	protocol.CutHeader
	// Certificate is encoded, and nil before the first cut.
	Certificate []byte
	// FirstOwnBatch, if not 0, included a chunk of this process, and so was cut after its start.
	FirstOwnBatch uint64
	// LastOwnBatch, if not 0, included a chunk that was first sent at LastOwnSentAt, and so was cut after that.
	LastOwnBatch  uint64
	LastOwnSentAt time.Duration
	// StartBatch is the latest cut at the start of this process. It is 0 until the retained notices, which
	// matchers send oldest first, are verified. firstNoticeBatch is the batch of the first of them.
	StartBatch, firstNoticeBatch uint64
	// nextDeadline is when an envelope must arrive to make the next cut.
	nextDeadline time.Duration
}

// Ingest is the order path of one gateway. Its methods run on the loop that New was
// given, unless they are documented as safe for concurrent use.
type Ingest struct {
	loop      node.Loop
	config    Config
	onCut     func(*protocol.CutCertificate)
	latestCut atomic.Pointer[Cut]
	// needsOwnCut is set from RequestOwnCut until the next tick.
	needsOwnCut atomic.Bool

	matchers  *matcherLinks
	control   *flow.Controller[*Submission]
	intake    intake
	screening *screening
	chain     *chain
	notices   *noticeVerifier
	reveals   *revealPacker
	resends   *resendTracker
	schedule  cutSchedule
	disputes  disputeLog
	// provenDisputes has those with IsProven.
	provenDisputes disputeLog
	// loads has the latest flow.Load of each connected matcher.
	loads map[int]flow.Load
	// publishedBatch is the argument of the last HandleSettlement.
	// nextGrantAt is the earliest time of the next updateGrant.
	nextGrantAt    time.Duration
	publishedBatch uint64

	disruptions disruptionMonitor
}

// New returns an Ingest that calls onCut for each later cut that it learns of.
func New(loop node.Loop, config Config, onCut func(*protocol.CutCertificate)) *Ingest {
	i := &Ingest{loop: loop, config: config, onCut: onCut, matchers: newMatcherLinks(loop, len(config.Network.Matchers))}
	i.latestCut.Store(&Cut{})
	i.loads = map[int]flow.Load{}
	i.control = newController(loop.Now(), config.Network.ParametersAt(1))
	i.chain = &chain{environment: loop, config: config, matchers: i.matchers, onAbandon: func(chunk *pendingChunk) {
		i.RecordDisruption()
		i.abandonSubmissions(chunk)
	}}
	i.screening = newScreening(loop, config, i.appendScreened)
	i.notices = newNoticeVerifier(loop, config, i.chain, i.applyCut, i.recordStartBatch)
	i.reveals = &revealPacker{environment: loop, config: config, matchers: i.matchers, isEscrowBatch: i.isEscrowBatch, batches: map[uint64]*batchReveals{}}
	i.disruptions = disruptionMonitor{environment: loop, getParameters: i.getParameters, disruptedAt: loop.Now()}
	i.resends = &resendTracker{environment: loop, network: config.Network, queue: loop.NewQueue(), gate: i.control.Gate, lookups: make([]*cutLookup, protocol.MaxGateways)}
	return i
}

// Start starts the timers.
func (i *Ingest) Start() {
	i.handleTick()
	i.disruptions.scheduleProbe()
}

// GetLatestCut is safe for concurrent use.
func (i *Ingest) GetLatestCut() *Cut { return i.latestCut.Load() }

// GetMatchersConnected returns a read-only slice that is indexed by matcher. It is safe for concurrent use.
func (i *Ingest) GetMatchersConnected() []bool { return *i.matchers.connected.Load() }

// CountPendingEnvelopes counts the accepted envelopes that await a cut. It is safe for concurrent use.
func (i *Ingest) CountPendingEnvelopes() int { return i.control.CountPendingEnvelopes() }

// GetGrant returns what each trader may send. It is safe for concurrent use.
func (i *Ingest) GetGrant() *flow.Grant { return i.control.GetGrant() }

// DescribeNextCut returns nil while cuts are overdue, and on a network whose view timeout says that
// its delays vary too much for a deadline (journal/separate-machines.md). It is safe for concurrent use.
func (i *Ingest) DescribeNextCut(now time.Duration) *kiwarav1.NextCut {
	latest, interval := i.GetLatestCut(), i.getParameters().BatchInterval()
	batch, remaining := latest.Batch+1, latest.nextDeadline-now
	if remaining < 0 {
		batch, remaining = batch+1, remaining+interval
	}
	if latest.Batch == 0 || remaining < 0 || !hasReliableDeadlines(i.config.Network.Parameters.ViewTimeout(), interval) {
		return nil
	}
	return &kiwarav1.NextCut{Batch: batch, DeadlineUs: uint32(remaining.Microseconds()), IntervalUs: uint32(interval.Microseconds())}
}

func (i *Ingest) getParameters() *protocol.Parameters {
	return i.config.Network.ParametersAt(i.GetLatestCut().Batch + 1)
}

// HandleMessage handles a message from a matcher.
func (i *Ingest) HandleMessage(matcher int, message node.Message) {
	switch message.Kind {
	case node.KindCutNotice:
		i.notices.addNotice(matcher, message.Payload)
	case node.KindCutLeaves:
		i.resends.handleLeaves(matcher, message.Payload)
	case node.KindAdmissions:
		i.reveals.handleAdmissions(matcher, message.Payload)
	case node.KindLoad:
		i.handleLoad(matcher, message.Payload)
	case node.KindDispute:
		i.handleDispute(matcher, message.Payload)
	default:
		i.loop.Metrics().AddCounter("invalid_messages", 1)
	}
}

// HandleConnection records the state of the link to a matcher.
func (i *Ingest) HandleConnection(matcher int, connected bool) {
	delete(i.loads, matcher)
	if i.matchers.setConnected(matcher, connected); connected {
		i.reveals.resendChunks(matcher)
		i.chain.resendChunks(matcher)
		i.notices.requestNotices(matcher)
	}
}

// HandleSettlement takes the last batch that the gateway has published.
func (i *Ingest) HandleSettlement(batch uint64) {
	i.publishedBatch = batch
	i.releaseSettledBatches()
}

// releaseSettledBatches drops the state of the batches that have settled. A cut
// implies a lower bound on the watermark, which bounds that state even if the
// ledger is unreachable.
func (i *Ingest) releaseSettledBatches() {
	settledBatch := max(i.publishedBatch, i.config.Network.ComputeProvenSettledBatch(i.GetLatestCut().Batch))
	i.control.RecordSettlement(i.loop.Now(), settledBatch)
	i.reveals.discardBatches(settledBatch)
	i.disruptions.recordSettlement(settledBatch)
}

// SendProbe makes sure that Cut.FirstOwnBatch is set eventually, even if no client submits anything.
func (i *Ingest) SendProbe() {
	if latest := i.GetLatestCut(); latest.Batch != 0 && latest.FirstOwnBatch == 0 && len(i.chain.chunks) == 0 {
		i.chain.sendChunk()
	}
}

// RequestOwnCut makes the next tick send a chunk unless one is pending, so that Cut.LastOwnBatch advances. It is safe for concurrent use.
func (i *Ingest) RequestOwnCut() { i.needsOwnCut.Store(true) }

// handleTick runs twice per batch interval.
func (i *Ingest) handleTick() {
	interval := i.getParameters().BatchInterval()
	if needsNotice := i.chain.retryChunks(); needsNotice || i.GetLatestCut().Batch == 0 {
		i.notices.requestNoticesInRotation()
	}
	if i.needsOwnCut.Swap(false) && i.GetLatestCut().Batch != 0 && len(i.chain.chunks) == 0 && !i.IsDraining() {
		i.chain.sendChunk()
	}
	i.updateGrant()
	i.loop.After(interval/2, i.handleTick)
}

// recordStartBatch is called whenever no notice waits for its verification.
func (i *Ingest) recordStartBatch() {
	if latest := i.GetLatestCut(); latest.Batch != 0 && latest.StartBatch == 0 {
		updated := *latest
		updated.StartBatch = latest.Batch
		i.latestCut.Store(&updated)
	}
}

// applyCut takes a verified cut that included chunks.
func (i *Ingest) applyCut(cut *acknowledgedCut, chunks []*pendingChunk, receivedAt time.Duration) {
	certificate := &cut.notice.Certificate
	batch, latest := certificate.Header.Batch, *i.GetLatestCut()
	isLatest := batch > latest.Batch
	if i.chain.adoptHead(batch, cut.notice.Cut.Head) && latest.FirstOwnBatch == 0 {
		latest.FirstOwnBatch = batch
	}
	if len(chunks) > 0 && batch > latest.LastOwnBatch {
		latest.LastOwnBatch, latest.LastOwnSentAt = batch, chunks[len(chunks)-1].sentAt
	}
	if latest.firstNoticeBatch == 0 {
		latest.firstNoticeBatch = batch
	}
	if latest.StartBatch == 0 && batch >= latest.firstNoticeBatch+protocol.RetainedNoticeBatches {
		latest.StartBatch = batch // A matcher that floods the gateway may keep recordStartBatch from being called.
	}
	if isLatest {
		deadline := i.schedule.recordCut(certificate.Header.TimeMS, receivedAt, chunks, i.chain.findExcludedChunk(), i.getParameters().BatchInterval())
		i.intake.commitTimer.recordCut(chunks, deadline, i.getParameters().BatchInterval())
		latest.CutHeader, latest.Certificate = certificate.Header, certificate.Append(nil)
		latest.nextDeadline = deadline + i.config.Network.ParametersAt(batch+1).BatchInterval()
	}
	i.latestCut.Store(&latest)
	i.reveals.expectReveals(batch, i.chain.next.Incarnation, cut.commitments, cut.admittedUnits, receivedAt)
	i.recordCut(batch, chunks)
	// Cuts that follow a gap, or arrive together, end a queue.
	gap, interval := receivedAt-i.disruptions.lastCutAt, i.getParameters().BatchInterval()
	if isLatest && (gap >= 2*interval || gap <= interval/4) {
		i.schedule.leads = nil // Those of a queue would make the clients miss cuts for another maxScheduleSamples batches.
	}
	if i.intake.commitTimer.isScheduled() {
		i.scheduleCommits() // The chain is shorter, so the flush may be due sooner.
	}
	i.sendAcknowledgments(cut, receivedAt)

	if i.screening.recordCut(batch, cut.badSigners); len(chunks) > 0 {
		node.ObserveSince(i.loop, "first_chunk_to_acknowledgment", chunks[0].sentAt)
	}
	i.releaseSettledBatches()
	if isLatest {
		i.disruptions.lastCutAt = receivedAt
		i.resends.recordCut(batch, cut.matcher)
		i.onCut(certificate)
	}
}

// sendAcknowledgments encodes off the event loop, where each frame is sent as soon as it is built.
func (i *Ingest) sendAcknowledgments(cut *acknowledgedCut, receivedAt time.Duration) {
	const minSessionsPerTask, maxTasks = 32, 16
	template := &kiwarav1.Acknowledgments{GatewayProof: cut.notice.GatewayProof.Append(nil), NextCut: i.DescribeNextCut(i.loop.Now())}
	grant, remainingCount := i.GetGrant(), len(cut.sessions)
	written, deferral := newSessionBarrier(i.loop, len(cut.sessions)), i.newDeferral(cut, template.GatewayProof)
	for part := range slices.Chunk(cut.sessions, max(minSessionsPerTask, len(cut.sessions)/maxTasks)) {
		i.loop.Run(func() { cut.sendAcknowledgments(part, template, grant, deferral, written.addSession) }, func() {
			if remainingCount -= len(part); remainingCount == 0 {
				node.ObserveSince(i.loop, "acknowledge", receivedAt)
				i.scheduleAttestation(cut, written)
				i.scheduleDeferralEnd(cut, deferral, receivedAt)
			}
		})
	}
}

// flushTimer spaces the flushes of a buffer, without delaying the first one after a pause.
type flushTimer struct {
	// earliest is the first time at which the next flush may run.
	earliest  time.Duration
	scheduled bool
}

// schedule arranges one call of flush, unless one is already due. flush returns the
// least time until the following call.
func (t *flushTimer) schedule(environment node.Environment, flush func() time.Duration) {
	if t.scheduled {
		return
	}
	t.scheduled = true
	environment.After(max(0, t.earliest-environment.Now()), func() {
		t.scheduled = false
		t.earliest = environment.Now() + flush()
	})
}
