package limits

import (
	"cmp"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kiwara.example/kiwara/internal/node"
)

const (
	// SmallMessageBytes is the size up to which only the count limits a message.
	SmallMessageBytes = 1 << 10
	// largeMessageBytes is the size above which only the bytes limit a message that has a Rate.
	largeMessageBytes = 64 << 10
	// maxUnhandledBytes bounds one peer's messages in the event queue. A larger message takes all of it.
	maxUnhandledBytes = 16 << 20
	// Every event waits for the unhandled messages of each flooding matcher, so it may have few.
	maxUnhandledMessages        = 256
	maxUnhandledMatcherMessages = 4
	// staleResponseBytes may be discarded without delay, once per peer, in the first expectationPeriod
	// or two. It covers the responses to requests of the receiver's previous process.
	staleResponseBytes = node.MaxPayloadBytes
)

// peer is the state of one sender. It outlasts the sender's connections.
type peer struct {
	id        node.ID
	unhandled *semaphore.Weighted
	// requests is immutable, and mutex guards its values.
	requests map[node.Kind]*requestQueue

	// mutex guards the fields below.
	mutex  sync.Mutex
	quotas map[quotaKey]*quota
	// total is charged with every frame, and voteTotal with those of ListVoteKinds, which wait only for
	// that. Both are nil unless the peer is a matcher.
	total, voteTotal                  *quota
	discards, heartbeats, connections *quota
	suspension                        suspension
	// bypassedUntil is the end of the time for which the core is told not to wait for the peer.
	bypassedUntil time.Duration
	// isConnected is the state of the link, and isReportedConnected what the core was told.
	isConnected, isReportedConnected bool
}

// quotaKey gives the large messages of a Push a quota of their own, so that their debt delays no small one.
type quotaKey struct {
	kind   node.Kind
	isPush bool
}

func newPeer(id node.ID, rows map[Route]*Row, now, interval time.Duration) *peer {
	p := &peer{
		id: id, unhandled: semaphore.NewWeighted(maxUnhandledBytes), quotas: map[quotaKey]*quota{},
		discards: newQuota(DiscardRate, now, interval), heartbeats: newQuota(DiscardRate, now, interval),
		connections: newQuota(connectionRate, now, interval), requests: map[node.Kind]*requestQueue{},
	}
	p.discards.addExpected(now, Rate{Bytes: staleResponseBytes})
	for _, row := range rows {
		if row.From == id.Role && row.Service != nil {
			p.requests[row.Kind] = &requestQueue{service: row.Service, responseBytes: newAllowance(row.Service.Bytes, now, interval)}
		}
	}
	if id.Role == node.RoleMatcher {
		p.total, p.voteTotal = newQuota(MatcherRate, now, interval), newQuota(MatcherRate, now, interval)
	}
	return p
}

// getQuota requires p.mutex.
func (p *peer) getQuota(row *Row, isPush bool, now, interval time.Duration) *quota {
	key := quotaKey{row.Kind, isPush}
	if p.quotas[key] == nil {
		p.quotas[key] = newQuota(row.Rate, now, interval)
	}
	return p.quotas[key].advance(now, interval)
}

// admission is a frame whose header has been read.
type admission struct {
	// row is nil if no correct node sends the frame.
	row       *Row
	byteCount int
	// isHeartbeat is set for an empty frame of kind 0, which also arrives among the votes.
	isHeartbeat bool
	// charged is nil until the frame has been charged, and shouldRead is then set.
	charged    *quota
	shouldRead bool
	// owedBytes is what the rates were charged for the payload.
	owedBytes int
}

// tryAdmit charges frame once the earlier ones are paid for, and reports whether it is paid for itself.
func (p *peer) tryAdmit(frame *admission, now, interval time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if frame.charged != nil {
		return p.isPaid(frame, now, interval)
	}
	if !p.suspension.mayRead(now) {
		return false
	}
	own := p.findQuota(frame, now, interval)
	charged := cmp.Or(own, p.discards.advance(now, interval))
	if frame.isHeartbeat {
		charged = p.heartbeats.advance(now, interval)
	}
	isExpected := charged.isExpected(frame.byteCount)
	if !isExpected && !charged.mayBorrow(now, frame.byteCount) && p.isInDebt(charged, frame, now, interval) {
		return false
	}
	frame.charged, frame.shouldRead = charged, own != nil
	amount := Rate{1, frame.byteCount}
	if frame.byteCount > largeMessageBytes && charged.messages.perInterval > 0 {
		amount.Count = 0
	}
	unexpected := charged.charge(now, amount)
	if charged.getAllowedDebt(now) > 0 {
		unexpected.Bytes = 0 // Only its own row is repaid when the message turns out to be expected.
	}
	p.visitTotals(frame.row, func(total *quota) { total.charge(now, unexpected) })
	frame.owedBytes = unexpected.Bytes
	p.suspension.recordRead(now)
	return isExpected || p.isPaid(frame, now, interval)
}

// isPaid reports whether a charged frame may be read. It requires p.mutex.
func (p *peer) isPaid(frame *admission, now, interval time.Duration) bool {
	return frame.charged.mayBorrow(now, 0) || !p.isInDebt(frame.charged, frame, now, interval)
}

// findQuota returns the quota of frame's row, or nil if frame is to be discarded. It requires p.mutex.
func (p *peer) findQuota(frame *admission, now, interval time.Duration) *quota {
	row := frame.row
	if row == nil {
		return nil
	}
	isPush := row.Push != nil && frame.byteCount > row.Push.MaxUnsolicitedBytes
	own := p.getQuota(row, isPush, now, interval)
	if isPush && own.getAllowedDebt(now) == 0 || row.Rate == (Rate{}) && !own.isExpected(frame.byteCount) {
		return nil
	}
	return own
}

// refundFrame takes a frame whose connection ended before its payload was read.
func (p *peer) refundFrame(frame *admission, now time.Duration) {
	if frame.charged == nil {
		return
	}
	frame.charged.bytes.bucket.Refund(now, frame.owedBytes)
	p.visitTotals(frame.row, func(total *quota) { total.bytes.bucket.Refund(now, frame.owedBytes) })
}

// visitTotals visits the totals that a frame of row, which may be nil, is charged to.
func (p *peer) visitTotals(row *Row, visit func(total *quota)) {
	if p.total != nil {
		visit(p.total)
	}
	if row != nil && row.isVote() {
		visit(p.voteTotal)
	}
}

// isInDebt requires p.mutex.
func (p *peer) isInDebt(charged *quota, frame *admission, now, interval time.Duration) bool {
	total := p.total
	if frame.isHeartbeat {
		total = nil
	} else if frame.row != nil && frame.row.isVote() {
		total = p.voteTotal
	}
	return charged.isInDebt(now, frame.byteCount) || total != nil && total.advance(now, interval).isInDebt(now, frame.byteCount)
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
	if row.Push != nil {
		pushes := p.getQuota(row, true, now, interval)
		if pushes.getAllowedDebt(now) == 0 {
			return
		}
		pushes.addExpected(now, amount)
		amount.Bytes = min(amount.Bytes, amount.Count*row.Push.MaxUnsolicitedBytes)
	}
	repaid := p.getQuota(row, false, now, interval).addExpected(now, amount)
	if repaid != (Rate{}) {
		p.visitTotals(row, func(total *quota) {
			total.messages.bucket.Refund(now, repaid.Count)
			total.bytes.bucket.Refund(now, repaid.Bytes)
		})
	}
}

func (p *peer) solicitPush(row *Row, debtBytes int, now, interval time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getQuota(row, true, now, interval).solicitations[debtBytes] = now + responsePeriod
}

// getQueueWeight returns the part of unhandled that a message takes.
func (p *peer) getQueueWeight(message node.Message) int64 {
	minWeight := maxUnhandledBytes / maxUnhandledMessages
	if p.id.Role == node.RoleMatcher {
		minWeight = maxUnhandledBytes / maxUnhandledMatcherMessages
	}
	return int64(min(max(len(message.Payload), minWeight), maxUnhandledBytes))
}
