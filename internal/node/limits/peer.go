package limits

import (
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kiwara.example/kiwara/internal/node"
)

const (
	// SmallMessageBytes is the size up to which only the count limits a message.
	SmallMessageBytes = 1 << 10
	// maxUnhandledBytes bounds one peer's messages in the event queue. A larger message takes all of it.
	maxUnhandledBytes = 16 << 20
	// Every event waits for the unhandled messages of each flooding matcher, so it may have few.
	maxUnhandledMessages        = 256
	maxUnhandledMatcherMessages = 4
)

// peer is the state of one sender. It outlasts the sender's connections.
type peer struct {
	id        node.ID
	unhandled *semaphore.Weighted

	// mutex guards the fields below.
	mutex  sync.Mutex
	quotas map[node.Kind]*quota
	// total is nil unless the peer is a matcher.
	total                          *quota
	discards, connections, serving *quota
	suspension                     suspension
	requests                       requestQueue
}

func newPeer(id node.ID, now, interval time.Duration) *peer {
	p := &peer{
		id: id, unhandled: semaphore.NewWeighted(maxUnhandledBytes), quotas: map[node.Kind]*quota{},
		discards: newQuota(DiscardRate, now, interval), connections: newQuota(connectionRate, now, interval), serving: newQuota(servingRate, now, interval),
	}
	p.serving.bytes.period = responsePeriod
	if id.Role == node.RoleMatcher {
		p.total = newQuota(MatcherRate, now, interval)
	}
	return p
}

// getQuota requires p.mutex.
func (p *peer) getQuota(row *Row, now, interval time.Duration) *quota {
	if p.quotas[row.Kind] == nil {
		p.quotas[row.Kind] = newQuota(row.Rate, now, interval)
	}
	return p.quotas[row.Kind].advance(now, interval)
}

// decision is what happens to a frame whose header has been read.
type decision uint8

const (
	decisionWait decision = iota
	decisionRead
	decisionDiscard
)

// admitFrame charges a frame unless it has to wait. row is nil if no correct node sends the frame.
func (p *peer) admitFrame(row *Row, byteCount int, now, interval time.Duration) decision {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.suspension.mayRead(now) {
		return decisionWait
	}
	charged, result := p.discards.advance(now, interval), decisionDiscard
	if row != nil {
		if own := p.getQuota(row, now, interval); row.Rate != (Rate{}) || own.isExpected(byteCount) {
			charged, result = own, decisionRead
		}
	}
	isTotalInDebt := p.total != nil && p.total.advance(now, interval).isInDebt(now, byteCount)
	if !charged.isExpected(byteCount) && (charged.isInDebt(now, byteCount) || isTotalInDebt) {
		return decisionWait
	}
	unexpected := charged.charge(now, Rate{1, byteCount})
	if p.total != nil {
		p.total.charge(now, Rate{unexpected.Count, getTotalBytes(charged, unexpected.Bytes)})
	}
	p.suspension.recordRead(now)
	return result
}

// getTotalBytes returns what a message adds to the total. That is at most one interval of its own
// row, so the debt of one very large message delays only its own kind.
func getTotalBytes(charged *quota, byteCount int) int {
	return min(byteCount, charged.bytes.perInterval)
}

func (p *peer) admitConnection(now, interval time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections.advance(now, interval).isInDebt(now, 0) {
		return false
	}
	p.connections.charge(now, Rate{Count: 1})
	return true
}

func (p *peer) expectMessages(row *Row, amount Rate, now, interval time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getQuota(row, now, interval).addExpected(now, amount)
}

// getQueueWeight returns the part of unhandled that a message takes.
func (p *peer) getQueueWeight(message node.Message) int64 {
	minWeight := maxUnhandledBytes / maxUnhandledMessages
	if p.id.Role == node.RoleMatcher {
		minWeight = maxUnhandledBytes / maxUnhandledMatcherMessages
	}
	return int64(min(max(len(message.Payload), minWeight), maxUnhandledBytes))
}
