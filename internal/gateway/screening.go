package gateway

import (
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// A gateway normally leaves envelope signatures to the matchers. A bad one slows
// down their batch verification, so the gateway itself verifies the envelopes of
// a suspect: a trader that has recently sent bad signatures.
const (
	// A trader becomes a suspect when one in suspicionRatio of its envelopes in a
	// cut has a bad signature. Below that, screening costs more than it saves.
	suspicionRatio   = 128
	suspicionBatches = 50
	// screeningInterval is the least time between verifications, which gathers envelopes into batches.
	screeningInterval = 2 * time.Millisecond
	// maxScreenedEnvelopes bounds the envelopes that await verification.
	maxScreenedEnvelopes = 2048
)

// suspicion is one trader's screening state.
type suspicion struct {
	suspectUntilBatch uint64
	// screenedCount is the number of its envelopes that await verification.
	screenedCount int
}

// isSuspect stays true while envelopes await verification, so that later ones do not overtake them.
func (s *suspicion) isSuspect(cutBatch uint64) bool {
	return cutBatch < s.suspectUntilBatch || s.screenedCount > 0
}

// screening verifies the envelopes of suspects on its own queue, so they delay nobody else.
type screening struct {
	queue   node.Queue
	timer   flushTimer
	waiting []submission
	// envelopeCount covers waiting and the queue.
	envelopeCount int
}

func (s *screening) hasCapacity(trader *traderState) bool {
	return s.envelopeCount < getFairLimit(maxScreenedEnvelopes, trader.screenedCount, false)
}

// screenSubmission forwards an accepted envelope only if its signature is valid.
func (g *Gateway) screenSubmission(accepted submission) {
	accepted.trader.screenedCount++
	g.screening.envelopeCount++
	g.screening.waiting = append(g.screening.waiting, accepted)
	g.screening.timer.schedule(g.environment, screeningInterval, g.verifyWaitingSubmissions)
}

func (g *Gateway) verifyWaitingSubmissions() {
	submissions := g.screening.waiting
	g.screening.waiting = nil
	var verdicts []bool
	g.screening.queue.Run(func() {
		items := make([]signature.Item, len(submissions))
		for i := range submissions {
			envelope := &submissions[i].envelope
			items[i] = signature.Item{Key: envelope.Key, Digest: submissions[i].id, Signature: envelope.Signature}
		}
		verdicts = signature.VerifyBatch(items)
	}, func() { g.finishScreening(submissions, verdicts) })
}

func (g *Gateway) finishScreening(submissions []submission, verdicts []bool) {
	g.screening.envelopeCount -= len(submissions)
	g.environment.Metrics().AddCounter("screened_envelopes", uint64(len(submissions)))
	for i, isValid := range verdicts {
		current := &submissions[i]
		current.trader.screenedCount--
		if isValid {
			g.appendSubmissions(submissions[i : i+1])
			continue
		}
		current.trader.suspectUntilBatch = g.notices.cutBatch + suspicionBatches
		g.limiter.releaseUsage(&current.trader.usage, getUsage(&current.envelope))
		current.session.refuseEnvelopes(current.id[:],
			newError(kiwarav1.ErrorCode_ERROR_CODE_BAD_SIGNATURE, "the signature of envelope %s is invalid", current.id))
	}
}
