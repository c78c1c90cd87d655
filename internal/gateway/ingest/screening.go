package ingest

import (
	"maps"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// A trader is screened when one in badSignatureRatio of its envelopes in a cut has
	// a bad signature. Below that, screening costs more than it saves.
	badSignatureRatio = 128
	screeningBatches  = 50
	// screeningInterval is the least time between verifications, which gathers envelopes into batches.
	screeningInterval = 2 * time.Millisecond
	// maxScreenedEnvelopes bounds the envelopes that await verification. A trader may have
	// as many of them as are still free.
	maxScreenedEnvelopes = 4096
)

// screening verifies the envelopes of the traders that have recently sent bad signatures,
// which slow down the matchers' batch verification. It has its own queue, so they delay nobody else.
type screening struct {
	environment node.Environment
	config      Config
	queue       node.Queue
	onVerdict   func(screened *Submission, isValid bool)

	cutBatch uint64
	traders  map[protocol.TraderID]*screenedTrader
	timer    flushTimer
	waiting  []*Submission
	// envelopeCount covers waiting and the queue.
	envelopeCount int
}

type screenedTrader struct {
	untilBatch    uint64
	envelopeCount int
}

func newScreening(environment node.Environment, config Config, onVerdict func(*Submission, bool)) *screening {
	return &screening{environment: environment, config: config, queue: environment.NewQueue(), onVerdict: onVerdict, traders: map[protocol.TraderID]*screenedTrader{}}
}

// listBadSigners returns the traders that are to be screened. It runs off the event loop.
func listBadSigners(verdicts []protocol.Verdict, submissions []*Submission) (traders []protocol.TraderID) {
	scores := map[protocol.TraderID]int{}
	for i, verdict := range verdicts {
		if verdict.Code == protocol.VerdictBadSignature {
			scores[submissions[i].envelope.Trader] += badSignatureRatio
		}
	}
	for i := 0; i < len(submissions) && len(scores) > 0; i++ {
		trader := submissions[i].envelope.Trader
		if score, found := scores[trader]; score > 0 {
			scores[trader]--
		} else if found {
			delete(scores, trader)
		}
	}
	return slices.Sorted(maps.Keys(scores))
}

// recordCut keeps a trader that has envelopes in verification, so that later ones do not overtake them.
func (s *screening) recordCut(batch uint64, badSigners []protocol.TraderID) {
	s.cutBatch = max(s.cutBatch, batch)
	for _, trader := range badSigners {
		if s.traders[trader] == nil {
			s.traders[trader] = &screenedTrader{}
		}
		s.traders[trader].untilBatch = batch + screeningBatches
	}
	maps.DeleteFunc(s.traders, func(_ protocol.TraderID, trader *screenedTrader) bool {
		return trader.untilBatch <= s.cutBatch && trader.envelopeCount == 0
	})
}

func (s *screening) isScreened(trader protocol.TraderID) bool { return s.traders[trader] != nil }

// tryAdd queues an envelope of a screened trader, unless that has too many in the queue.
func (s *screening) tryAdd(accepted *Submission) bool {
	trader := s.traders[accepted.envelope.Trader]
	if trader.envelopeCount >= maxScreenedEnvelopes-s.envelopeCount {
		return false
	}
	trader.envelopeCount++
	s.envelopeCount++
	s.waiting = append(s.waiting, accepted)
	s.timer.schedule(s.environment, s.verifyWaitingSubmissions)
	return true
}

func (s *screening) verifyWaitingSubmissions() time.Duration {
	submissions := s.waiting
	s.waiting = nil
	var verdicts []bool
	s.queue.Run(func() {
		items := make([]signature.Item, len(submissions))
		for i, screened := range submissions {
			digest := screened.envelope.ComputeSignedDigest(s.config.Network, screened.id, uint16(s.config.Index))
			items[i] = signature.Item{Key: screened.envelope.Key, Digest: digest, Signature: screened.envelope.Signature, IsKeyRare: true}
		}
		verdicts = signature.VerifyBatch(items)
	}, func() { s.reportVerdicts(submissions, verdicts) })
	return screeningInterval
}

func (s *screening) reportVerdicts(submissions []*Submission, verdicts []bool) {
	s.envelopeCount -= len(submissions)
	s.environment.Metrics().AddCounter("screened_envelopes", uint64(len(submissions)))
	for i, isValid := range verdicts {
		trader := s.traders[submissions[i].envelope.Trader]
		if trader.envelopeCount--; !isValid {
			trader.untilBatch = s.cutBatch + screeningBatches
		}
		s.onVerdict(submissions[i], isValid)
	}
}
