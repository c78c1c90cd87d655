package ingest

import (
	"slices"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// disputeIntervals is the number of batch intervals for which a protocol.Dispute counts.
const disputeIntervals = 5

// disputeLog holds the last protocol.Dispute of each matcher. It is safe for concurrent use.
type disputeLog struct {
	mutex    sync.Mutex
	received [protocol.MaxMatchers]receivedDispute
}

type receivedDispute struct {
	dissenters []uint8
	expiresAt  time.Duration
}

func (i *Ingest) handleDispute(matcher int, payload []byte) {
	dispute, err := protocol.DecodeDispute(payload)
	if err != nil {
		i.loop.Metrics().AddCounter("invalid_messages", 1)
		return
	}
	i.disputes.mutex.Lock()
	defer i.disputes.mutex.Unlock()
	i.disputes.received[matcher] = receivedDispute{slices.Clone(dispute.Dissenters), i.loop.Now() + disputeIntervals*i.getParameters().BatchInterval()}
}

// ListDissenters returns the matchers that the recent disputes of more than f matchers name. It is safe for concurrent use.
func (i *Ingest) ListDissenters(now time.Duration) (dissenters []uint32) {
	i.disputes.mutex.Lock()
	defer i.disputes.mutex.Unlock()
	for matcher := range i.config.Network.Matchers {
		reportCount := 0
		for _, dispute := range i.disputes.received {
			if now < dispute.expiresAt && slices.Contains(dispute.dissenters, uint8(matcher)) {
				reportCount++
			}
		}
		if reportCount > i.config.Network.MaxFaulty() {
			dissenters = append(dissenters, uint32(matcher))
		}
	}
	return dissenters
}
