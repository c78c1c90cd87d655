package ingest

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/flow"
)

const (
	// maxRevealChunks is the number of one gateway's chunks that a close report lists.
	maxRevealChunks = 128
	// revealFlushesPerWindow bounds the number of timed flushes within the reveal window.
	// The interval doubles after every such number of chunks, so that a trickle of
	// reveals cannot use up maxRevealChunks while the batch is open.
	revealFlushesPerWindow = 32
	// flushesBeforeDeadline divides the time until a batch's deadline to give a longer interval.
	flushesBeforeDeadline = 8
	// droppedRevealTime is charged to a client for each KiB of a reveal that is not forwarded.
	droppedRevealTime = 500 * time.Nanosecond
)

// getUnreservedRevealBytes returns the bytes per batch for reveals that the gateway
// cannot match with a commitment: those of envelopes that another gateway carried.
func getUnreservedRevealBytes(parameters *protocol.Parameters) int {
	return parameters.GatewayRevealBytes / 4
}

// getReservedRevealBytes returns the bytes per batch that this gateway's envelopes can reserve, at MaxBodyBytesPerSlot per credit unit.
func getReservedRevealBytes(parameters *protocol.Parameters) int {
	return parameters.GatewayRevealBytes - getUnreservedRevealBytes(parameters) - maxRevealChunks*protocol.ChunkOverheadBytes
}

// openingDecision is what becomes of a reveal.
type openingDecision int

const (
	openingAccepted openingDecision = iota
	openingHeld
	openingDropped
)

type commitment struct {
	trader protocol.TraderID
	nonce  uint64
	hash   protocol.Hash
}

// commitments maps this gateway's unopened envelopes in one batch to their submissions.
type commitments map[commitment]*Submission

// listCommitments returns the submissions that the batch of notice admitted, and that
// their traders must reveal. It runs off the event loop.
func listCommitments(notice *protocol.CutNotice, submissions []*Submission) commitments {
	if notice.Certificate.Header.Epoch != 0 {
		return nil
	}
	listed := make(commitments, len(submissions))
	for i, included := range submissions {
		if isAdmittedByCut(notice, i) {
			listed[commitment{included.envelope.Trader, included.envelope.Nonce, included.envelope.Commitment}] = included
		}
	}
	return listed
}

// countUnits returns the credit units of the envelopes, which bound their reveals.
func (c commitments) countUnits() (unitCount int) {
	for _, admitted := range c {
		unitCount += admitted.envelope.CreditUnits()
	}
	return unitCount
}

// revealPacker packs the reveals of each unsettled batch into chunks.
type revealPacker struct {
	environment node.Environment
	config      Config
	matchers    *matcherLinks
	getGrant    func() *flow.Grant
	// isEscrowBatch reports whether a batch is known to admit only escrowed envelopes.
	isEscrowBatch func(batch uint64) bool

	cutBatch, settledBatch uint64
	// incarnation is that of the commit chain.
	incarnation uint64
	batches     map[uint64]*batchReveals
	held        heldOpenings
}

type batchReveals struct {
	batch    uint64
	unopened commitments
	// deadline, if not 0, leaves a reveal the time to reach the matchers. Later ones are still forwarded.
	deadline   time.Duration
	unreserved unreservedBytes
	admissions admissionsLookup

	buffer      []protocol.Reveal
	bufferBytes int
	timer       flushTimer
	// chunks holds the encoded chunks, for a matcher that reconnects.
	chunks [][]byte
}

func (p *revealPacker) getReveals(batch uint64) *batchReveals {
	if p.batches[batch] == nil {
		p.batches[batch] = &batchReveals{batch: batch}
	}
	return p.batches[batch]
}

// expectReveals records the commitments of a cut, and releases the reveals that
// arrived before the gateway knew of their cut. unitCount is admitted.countUnits().
func (p *revealPacker) expectReveals(batch, incarnation uint64, admitted commitments, unitCount int, noticeAt time.Duration) {
	p.cutBatch, p.incarnation = max(p.cutBatch, batch), incarnation
	reveals := p.getReveals(batch)
	reveals.admissions.isCut = true
	reveals.admissions.spareBytes = max(0, getReservedRevealBytes(&p.config.Network.Parameters)-unitCount*protocol.MaxBodyBytesPerSlot)
	p.requestAdmissions(reveals)
	if len(admitted) > 0 {
		reveals.unopened, reveals.deadline = admitted, noticeAt+p.config.Network.ParametersAt(batch).RevealDeadline()
	}
	for _, known := range slices.Sorted(maps.Keys(p.batches)) {
		p.scheduleFlush(p.batches[known])
	}
}

// forwardOpenings sends reveals to the matchers. The first opening of a commitment is
// never dropped, because its bytes were reserved when its envelope was accepted.
func (p *revealPacker) forwardOpenings(received sessionOpenings) {
	if received.batch <= p.settledBatch || received.batch > p.cutBatch+p.config.Network.Parameters.MaxUnsettledBatches {
		p.environment.Metrics().AddCounter("late_reveals", uint64(len(received.openings)))
		p.dropOpenings(received.session, received.openings)
		return
	}
	if p.isEscrowBatch(received.batch) {
		p.dropOpenings(received.session, received.openings)
		return
	}
	reveals := p.getReveals(received.batch)
	if reveals.deadline > 0 && p.environment.Now() > reveals.deadline {
		p.environment.Metrics().AddCounter("late_reveals", uint64(len(received.openings)))
	}
	hadUnopened := len(reveals.unopened) > 0
	var dropped []Opening
	accepted := slices.DeleteFunc(received.openings, func(candidate Opening) bool {
		decision := p.decideOpening(reveals, &candidate)
		switch decision {
		case openingHeld:
			p.holdOpening(reveals, received.session, candidate)
		case openingDropped:
			dropped = append(dropped, candidate)
		}
		return decision != openingAccepted
	})
	if len(dropped) > 0 {
		p.dropOpenings(received.session, dropped)
	}
	if len(accepted) < len(received.openings) {
		cloneBodies(accepted)
	}
	for i := range accepted {
		p.appendReveal(reveals, accepted[i].reveal)
	}
	if hadUnopened && len(reveals.unopened) == 0 {
		// The batch may be waiting only for these to close early.
		p.flushReveals(reveals)
	}
	p.scheduleFlush(reveals)
}

// cloneBodies keeps a few accepted reveals from holding a large frame in memory.
func cloneBodies(openings []Opening) {
	for i := range openings {
		openings[i].reveal.Body = bytes.Clone(openings[i].reveal.Body)
	}
}

func (p *revealPacker) dropOpenings(client *session.Session, dropped []Opening) {
	p.environment.Metrics().AddCounter("dropped_reveals", uint64(len(dropped)))
	itemCount := len(dropped)
	for i := range dropped {
		itemCount += len(dropped[i].reveal.Body) >> 10
	}
	client.ChargeInput(p.environment.Now(), time.Duration(itemCount)*droppedRevealTime)
}

// decideOpening charges candidate to its commitment's reservation, its trader's admissions or the unreserved bytes.
func (p *revealPacker) decideOpening(reveals *batchReveals, candidate *Opening) openingDecision {
	trader, bodyBytes := candidate.reveal.Trader, len(candidate.reveal.Body)
	key := commitment{trader, candidate.reveal.Nonce, candidate.commitment}
	if opened, found := reveals.unopened[key]; found && bodyBytes <= protocol.MaxBodyBytesPerSlot<<opened.envelope.SizeClass {
		delete(reveals.unopened, key)
		reveals.admissions.recordForwarded(candidate.commitment)
		return openingAccepted
	}
	size := protocol.RevealOverheadBytes + bodyBytes
	limits := unreservedLimits{getUnreservedRevealBytes(&p.config.Network.Parameters), p.config.CountTraders()}
	switch {
	case reveals.admissions.forwarded[candidate.commitment]:
		return openingDropped
	case reveals.admissions.tryTake(trader, size):
		reveals.admissions.recordForwarded(candidate.commitment)
		return openingAccepted
	case p.exceedsQuota(candidate.trader, reveals.batch, reveals.unreserved.countBytes(trader)+size):
		return openingDropped
	case reveals.unreserved.tryTake(trader, size, limits):
		reveals.admissions.recordForwarded(candidate.commitment)
		return openingAccepted
	case reveals.admissions.allowances == nil:
		return openingHeld
	}
	return openingDropped
}

// exceedsQuota reports whether batch cannot have admitted reveals of byteCount bytes from trader. A standby's
// quota may be long out of date, so it counts only once it has been read again.
func (p *revealPacker) exceedsQuota(trader *session.Trader, batch uint64, byteCount int) bool {
	quotaSlots := p.getGrant().GetQuotaSlots(&trader.Credit)
	if quotaSlots != 0 && p.config.Network.RulesAt(batch) >= protocol.Rules4 {
		// Each key may have one operation beyond the quota.
		quotaSlots += protocol.MaxKeysPerTrader
	}
	if quotaSlots == 0 || byteCount <= quotaSlots*(protocol.MaxBodyBytesPerSlot+protocol.RevealOverheadBytes) {
		return false
	}
	isCurrent, needsRefresh := trader.RecordExcess(p.environment.Now())
	if needsRefresh {
		p.config.RefreshQuota(trader)
	}
	return isCurrent
}

func (p *revealPacker) appendReveal(reveals *batchReveals, reveal protocol.Reveal) {
	size := protocol.RevealOverheadBytes + len(reveal.Body)
	if protocol.ChunkOverheadBytes+reveals.bufferBytes+size > protocol.MaxChunkBytes {
		p.flushReveals(reveals)
	}
	reveals.buffer = append(reveals.buffer, reveal)
	reveals.bufferBytes += size
}

// scheduleFlush makes chunks fewer far from the deadline, because each costs every matcher a
// message and a signature check.
func (p *revealPacker) scheduleFlush(reveals *batchReveals) {
	if len(reveals.buffer) == 0 || reveals.timer.scheduled || reveals.batch > p.cutBatch {
		return
	}
	reveals.timer.schedule(p.environment, func() time.Duration {
		minInterval := (p.config.Network.ParametersAt(reveals.batch).RevealWindow() / revealFlushesPerWindow) << (len(reveals.chunks) / revealFlushesPerWindow)
		p.flushReveals(reveals)
		return max(minInterval, (reveals.deadline-p.environment.Now())/flushesBeforeDeadline)
	})
}

func (p *revealPacker) flushReveals(reveals *batchReveals) {
	buffer := reveals.buffer
	reveals.buffer, reveals.bufferBytes = buffer[:0], 0
	defer clear(buffer)
	if len(buffer) == 0 {
		return
	}
	if len(reveals.chunks) == maxRevealChunks {
		p.environment.Metrics().AddCounter("dropped_reveals", uint64(len(buffer)))
		return
	}
	header := protocol.ChunkHeader{Gateway: uint16(p.config.Index), Incarnation: p.incarnation, Sequence: uint64(len(reveals.chunks)), Batch: reveals.batch}
	encoded := protocol.NewRevealChunk(p.config.Network, p.config.Key, header, buffer).Encoded
	reveals.chunks = append(reveals.chunks, encoded)
	p.matchers.broadcastChunk(encoded)
}

func (p *revealPacker) resendChunks(matcher int) {
	for _, batch := range slices.Sorted(maps.Keys(p.batches)) {
		for _, encoded := range p.batches[batch].chunks {
			p.matchers.sendChunk(matcher, encoded)
		}
	}
}

func (p *revealPacker) discardBatches(settledBatch uint64) {
	if settledBatch > p.settledBatch {
		p.dropHeld(p.held.takeOpenings(func(held *heldOpening) bool { return held.batch <= settledBatch }))
	}
	p.settledBatch = settledBatch
	maps.DeleteFunc(p.batches, func(batch uint64, _ *batchReveals) bool { return batch <= settledBatch })
}
