package ingest

import (
	"sync"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// A protocol.Dispute counts for disputeIntervals batch intervals, and a proven one for provenDisputeIntervals,
// because not every matcher sees each lie.
const (
	disputeIntervals       = 5
	provenDisputeIntervals = 50
)

// disputeLog holds what the matchers have reported lately. It is safe for concurrent use.
type disputeLog struct {
	mutex sync.Mutex
	// expiresAt is indexed by the reported matcher, and then by the sender.
	expiresAt [protocol.MaxMatchers][protocol.MaxMatchers]time.Duration
}

func (l *disputeLog) addReport(sender int, reported []uint8, expiresAt time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, matcher := range reported {
		if int(matcher) < len(l.expiresAt) {
			l.expiresAt[matcher][sender] = expiresAt
		}
	}
}

// listReported returns the matchers that more than f matchers have reported, and so at least one correct one.
func (l *disputeLog) listReported(network *protocol.Network, now time.Duration) (reported []uint32) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for matcher := range network.Matchers {
		reportCount := 0
		for _, expiresAt := range l.expiresAt[matcher] {
			if now < expiresAt {
				reportCount++
			}
		}
		if reportCount > network.MaxFaulty() {
			reported = append(reported, uint32(matcher))
		}
	}
	return reported
}

func (i *Ingest) handleDispute(matcher int, payload []byte) {
	dispute, err := protocol.DecodeDispute(payload)
	switch now, interval := i.loop.Now(), i.getParameters().BatchInterval(); {
	case err != nil:
		i.loop.Metrics().AddCounter("invalid_messages", 1)
	case dispute.IsProven:
		i.provenDisputes.addReport(matcher, dispute.Dissenters, now+provenDisputeIntervals*interval)
	default:
		i.disputes.addReport(matcher, dispute.Dissenters, now+disputeIntervals*interval)
	}
}

// ListDissenters returns the matchers whose signatures keep a cut or a result from its certificate. It is safe for concurrent use.
func (i *Ingest) ListDissenters(now time.Duration) []uint32 {
	return i.disputes.listReported(i.config.Network, now)
}

// ListFaultyMatchers returns the matchers that have lately signed conflicting messages. It is safe for concurrent use.
func (i *Ingest) ListFaultyMatchers(now time.Duration) []uint32 {
	return i.provenDisputes.listReported(i.config.Network, now)
}
