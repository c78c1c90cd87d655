package ingest

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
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
	// failoverBytesDivisor divides gateway_reveal_bytes to give the part that no envelope of this gateway can reserve.
	failoverBytesDivisor = 4
	// droppedRevealTime is charged to a client for each KiB of a reveal that is not forwarded.
	droppedRevealTime = 500 * time.Nanosecond
)

// getFailoverRevealBytes returns the bytes per batch that remain for the reveals of envelopes which other gateways
// carried, however many this gateway's own envelopes reserve.
func getFailoverRevealBytes(parameters *protocol.Parameters) int {
	return parameters.GatewayRevealBytes / failoverBytesDivisor
}

// getReservedRevealBytes returns the bytes per batch that this gateway's envelopes can reserve, at MaxBodyBytesPerSlot per credit unit.
func getReservedRevealBytes(parameters *protocol.Parameters) int {
	return parameters.GatewayRevealBytes - getFailoverRevealBytes(parameters) - maxRevealChunks*protocol.ChunkOverheadBytes
}

// openingDecision is what becomes of a reveal.
type openingDecision int

const (
	openingAccepted openingDecision = iota
	openingHeld
	openingDropped
)

// envelopeKey identifies an admitted envelope within its batch.
type envelopeKey struct {
	trader protocol.TraderID
	nonce  uint64
}

type commitment struct {
	*Submission
	isOpened bool
}

// commitments holds the envelopes of this gateway that one batch has admitted.
type commitments map[envelopeKey]commitment

// listCommitments returns the submissions that the batch of notice admitted, and that
// their traders must reveal. It runs off the event loop.
func listCommitments(notice *protocol.CutNotice, submissions []*Submission) commitments {
	if notice.Certificate.Header.Epoch != 0 {
		return nil
	}
	listed := make(commitments, len(submissions))
	for i, included := range submissions {
		if isAdmittedByCut(notice, i) {
			listed[envelopeKey{included.envelope.Trader, included.envelope.Nonce}] = commitment{Submission: included}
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
	// isEscrowBatch reports whether a batch is known to admit only escrowed envelopes.
	isEscrowBatch func(batch uint64) bool

	cutBatch, settledBatch uint64
	// incarnation is that of the commit chain.
	incarnation uint64
	batches     map[uint64]*batchReveals
	held        heldOpenings
}

type batchReveals struct {
	batch         uint64
	commitments   commitments
	unopenedCount int
	// spareBytes is what the commitments have left of getReservedRevealBytes. It is 0 until the batch's notice is applied.
	spareBytes int
	// deadline, if not 0, leaves a reveal the time to reach the matchers. Later ones are still forwarded.
	deadline   time.Duration
	admissions admissionsLookup

	buffer      []protocol.Reveal
	bufferBytes int
	timer       flushTimer
	// chunks holds the encoded chunks, for a matcher that reconnects.
	chunks [][]byte
}

// listUnopened yields the commitments without a reveal. r may be nil.
func (r *batchReveals) listUnopened() iter.Seq[*Submission] {
	return func(yield func(*Submission) bool) {
		if !r.hasUnopened() {
			return
		}
		for _, admitted := range r.commitments {
			if !admitted.isOpened && !yield(admitted.Submission) {
				return
			}
		}
	}
}

// hasUnopened reports whether listUnopened yields any. r may be nil.
func (r *batchReveals) hasUnopened() bool { return r != nil && r.unopenedCount > 0 }

func (p *revealPacker) getReveals(batch uint64) *batchReveals {
	if p.batches[batch] == nil {
		p.batches[batch] = &batchReveals{batch: batch}
	}
	return p.batches[batch]
}

// expectReveals records the commitments of a cut, and looks up the reveals that
// arrived before the gateway knew of their cut. unitCount is admitted.countUnits().
func (p *revealPacker) expectReveals(batch, incarnation uint64, admitted commitments, unitCount int, noticeAt time.Duration) {
	p.cutBatch, p.incarnation = max(p.cutBatch, batch), incarnation
	reveals := p.getReveals(batch)
	if len(admitted) > 0 {
		reveals.commitments, reveals.unopenedCount = admitted, len(admitted)
		reveals.deadline = noticeAt + p.config.Network.ParametersAt(batch).RevealDeadline()
	}
	if len(admitted) > 0 || reveals.commitments == nil {
		reveals.spareBytes = max(0, getReservedRevealBytes(&p.config.Network.Parameters)-unitCount*protocol.MaxBodyBytesPerSlot)
	}
	for _, known := range slices.Sorted(maps.Keys(p.batches)) {
		p.requestAdmissions(p.batches[known])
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
	hadUnopened := reveals.hasUnopened()
	var dropped []Opening
	accepted := slices.DeleteFunc(received.openings, func(candidate Opening) bool {
		decision := reveals.decideOpening(&candidate)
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
	if hadUnopened && !reveals.hasUnopened() {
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

// decideOpening charges candidate to its commitment's reservation, or to its trader's admissions through other gateways.
// So nothing is forwarded for a trader without an admitted envelope.
func (r *batchReveals) decideOpening(candidate *Opening) openingDecision {
	key := envelopeKey{candidate.reveal.Trader, candidate.reveal.Nonce}
	own, isOwn := r.commitments[key]
	switch {
	case !isOwn && r.admissions.allowances == nil:
		return openingHeld
	case !isOwn && r.admissions.tryTake(candidate):
		return openingAccepted
	case !isOwn, own.isOpened, own.envelope.Commitment != candidate.commitment, len(candidate.reveal.Body) > protocol.MaxBodyBytesPerSlot<<own.envelope.SizeClass:
		return openingDropped
	}
	own.isOpened = true
	r.commitments[key] = own
	r.unopenedCount--
	return openingAccepted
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
	if len(reveals.buffer) == 0 || reveals.timer.scheduled {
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
		if p.batches[batch].admissions.isAwaiting(matcher) {
			p.sendAdmissionsRequest(matcher, batch)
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
