package gateway

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// submission is one copy of an envelope. It is immutable once accepted.
type submission struct {
	envelope protocol.Envelope
	id       protocol.Hash
	// session and trader are set on acceptance. Off the event loop they serve only as keys.
	session *Session
	trader  *traderState
}

// submitEnvelopes accepts or refuses each of submissions, and retains the slice.
func (g *Gateway) submitEnvelopes(session *Session, submissions []submission) {
	if g.isDraining {
		return
	}
	g.limiter.updateCongestion(g.environment.Now())
	backlog := g.getBacklogBatches()
	var unauthenticatedIDs, overloadedIDs []byte
	accepted := submissions[:0]
	for i := range submissions {
		current := &submissions[i]
		current.session, current.trader = session, session.traders[current.envelope.Trader]
		switch {
		case current.trader == nil:
			unauthenticatedIDs = append(unauthenticatedIDs, current.id[:]...)
		case !g.tryAccept(current, backlog):
			overloadedIDs = append(overloadedIDs, current.id[:]...)
		case current.trader.isSuspect(g.notices.cutBatch):
			g.screenSubmission(*current)
		default:
			accepted = append(accepted, *current)
		}
	}
	if len(accepted) < len(submissions) {
		// A few accepted envelopes must not keep a large frame in memory.
		accepted = slices.Clone(accepted)
		session.chargeWork(itemWork * time.Duration(len(submissions)-len(accepted)))
	}
	g.appendSubmissions(accepted)
	if unauthenticatedIDs != nil {
		session.refuseEnvelopes(unauthenticatedIDs,
			newError(kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, "the envelope's trader has not authenticated on this connection"))
	}
	if overloadedIDs != nil {
		session.refuseEnvelopes(overloadedIDs,
			g.newOverloadedError("the backlog is %d batches, with %d envelopes pending", backlog, g.limiter.pendingEnvelopes))
	}
}

// getBacklogBatches measures a stall: of settlement by the unsettled batches, and
// of cuts by the batch intervals for which the oldest chunk has waited.
func (g *Gateway) getBacklogBatches() uint64 {
	if len(g.chain.chunks) >= maxPendingChunks {
		return g.network.Parameters.MaxUnsettledBatches
	}
	backlog := g.countUnsettledBatches()
	if len(g.chain.chunks) > 0 {
		backlog = max(backlog, uint64((g.environment.Now()-g.chain.chunks[0].sentAt)/g.network.Parameters.BatchInterval()))
	}
	return backlog
}

// tryAccept charges candidate to its trader, unless it must be refused. The last
// fifth of the permitted backlog is left for cancels.
func (g *Gateway) tryAccept(candidate *submission, backlog uint64) bool {
	maxBacklog := g.network.Parameters.MaxUnsettledBatches
	if !candidate.envelope.CancelOnly {
		maxBacklog -= maxBacklog / 5
	}
	if backlog >= maxBacklog || (candidate.trader.isSuspect(g.notices.cutBatch) && !g.screening.hasCapacity(candidate.trader)) {
		return false
	}
	return g.limiter.tryAccept(&candidate.trader.usage, &candidate.envelope)
}

func (g *Gateway) newOverloadedError(format string, arguments ...any) *kiwarav1.Error {
	failure := newError(kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, format, arguments...)
	failure.RetryAfterMs = uint32(g.network.Parameters.BatchIntervalMS)
	return failure
}

func (s *Session) refuseEnvelopes(envelopeIDs []byte, failure *kiwarav1.Error) {
	s.gateway.environment.Metrics().AddCounter("refused_envelopes", uint64(len(envelopeIDs)/len(protocol.Hash{})))
	s.send(0, &kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Refusal{Refusal: &kiwarav1.Refusal{EnvelopeIds: envelopeIDs, Error: failure}}})
}
