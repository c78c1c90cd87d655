package flow

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// These are the constants of the SDKs.
const (
	senderHoldTimeout, senderDeliveryTimeout = time.Second, 5 * time.Second
	senderFlushInterval, senderJoinAge       = 20 * time.Millisecond, 250 * time.Millisecond
	senderFlushOperations, senderBurstUnits  = 128, 16
	senderWindowSlots                        = 4
	// restingShare of the settled orders can be cancelled later.
	restingShare = 0.43
)

// senderGroup is a set of traders that share an offered load at random.
type senderGroup struct {
	traderCount     int
	senders, active []*sender
	// requestOperations are submitted together. A load factor of 1 offers rate operations per second.
	requestOperations int
	rate, dueCount    float64
	// costFactor multiplies the work of the group's units. cancelShare of the requests cancel orders, if any rest.
	costFactor, cancelShare               float64
	isCancelOnly, ignoresCredit, isSkewed bool
	statistics
}

type statistics struct {
	// The delays are those of the envelopes that were opened after since.
	since                                                     time.Duration
	delays                                                    []time.Duration
	offeredCount, failedCount, cancelCount, failedCancelCount int
}

func newSenderGroup(traderCount, requestOperations int, rate float64) *senderGroup {
	return &senderGroup{traderCount: traderCount, requestOperations: requestOperations, rate: rate, costFactor: 1, cancelShare: 0.3}
}

// drawSender follows, if g is skewed, a Zipf distribution with the exponent 0.5, from the rank firstZipfRank on.
func (g *senderGroup) drawSender(random *rand.Rand) *sender {
	const firstZipfRank = 10
	if !g.isSkewed {
		return g.senders[random.IntN(g.traderCount)]
	}
	lowest, highest := math.Sqrt(firstZipfRank), math.Sqrt(float64(firstZipfRank+g.traderCount))
	root := lowest + random.Float64()*(highest-lowest)
	return g.senders[int(root*root-firstZipfRank)]
}

func (s *statistics) getFailedShare() float64 {
	return float64(s.failedCount) / float64(max(s.offeredCount, 1))
}

func (s *statistics) computeP99() time.Duration {
	if len(s.delays) == 0 {
		return 0
	}
	slices.Sort(s.delays)
	return s.delays[len(s.delays)*99/100]
}

func (g *senderGroup) String() string {
	return fmt.Sprintf("[failed %.2f%%, cancels %.2f%%, p99 %s]", 100*g.getFailedShare(), 100*float64(g.failedCancelCount)/float64(max(g.cancelCount, 1)), g.computeP99())
}

func (g *senderGroup) recordFailure(s *sender, orderCount, cancelCount int) {
	g.failedCount += orderCount + cancelCount
	g.failedCancelCount += cancelCount
	s.restingCount += float64(cancelCount)
}

func (g *senderGroup) recordSettlement(now time.Duration, settled *modelEnvelope) {
	settled.sender.restingCount += restingShare * float64(settled.orderCount)
	if settled.openedAt >= g.since {
		g.delays = append(g.delays, now-settled.openedAt)
	}
}

// sender is one trader's client, with the state of clientcore's queue and creditAccount.
type sender struct {
	group   *senderGroup
	gateway *Controller[*modelEnvelope]
	account Account
	grant   *Grant

	grantedAt, refilledAt, flushAt       time.Duration
	balance, restingCount                float64
	queued                               []*modelEnvelope
	queuedUnits, usedSlots, reserveUnits int
	isShedding                           bool
	sealedSequence, forwardedSequence    int
}

type modelEnvelope struct {
	sender                          *sender
	header                          protocol.Envelope
	orderCount, cancelCount         int
	sequence, reserveUnits          int
	openedAt, sealedAt, forwardedAt time.Duration
}

func (e *modelEnvelope) getWork() float64 {
	return e.sender.group.costFactor * float64(modelEnvelopeWork+e.header.Slots())
}

func (e *modelEnvelope) setCounts(orderCount, cancelCount int) {
	if e.orderCount+e.cancelCount > 0 {
		e.sender.queuedUnits -= e.header.CreditUnits()
	}
	e.orderCount, e.cancelCount = orderCount, cancelCount
	if orderCount+cancelCount > 0 {
		e.header = protocol.Envelope{SizeClass: protocol.SizeClassFor(orderCount + cancelCount), CancelOnly: orderCount == 0}
		e.sender.queuedUnits += e.header.CreditUnits()
	}
}

func (m *model) updateSenderGrant(s *sender) { s.grant, s.grantedAt = s.gateway.GetGrant(), m.now }

func (m *model) acknowledgeEnvelope(answered *modelEnvelope) {
	s := answered.sender
	s.usedSlots -= answered.header.Slots()
	s.reserveUnits -= answered.reserveUnits
	m.updateSenderGrant(s)
}

func (s *sender) isGrantCurrent(now time.Duration) bool {
	return !s.grant.IsLimited && !s.grant.RefusesOrders || now < s.grantedAt+s.grant.Window+s.grant.BundlePeriod
}

func (s *sender) getBundlePeriod(now time.Duration) time.Duration {
	if !s.isGrantCurrent(now) || s.group.ignoresCredit {
		return 0
	}
	return s.grant.BundlePeriod
}

func (s *sender) getJoinAge(now time.Duration) time.Duration {
	if period := s.getBundlePeriod(now); period > 0 {
		return senderHoldTimeout + period
	}
	return senderJoinAge
}

func (s *sender) hasWindowRoom() bool {
	return float64(s.usedSlots-s.reserveUnits) <= s.grant.Share*(s.grant.Window+s.grant.BundlePeriod).Seconds()+senderWindowSlots
}

func (s *sender) refillBalance(now time.Duration) {
	capacity := s.grant.Share*max(s.grant.Interval, s.getBundlePeriod(now)).Seconds() + senderBurstUnits
	s.balance, s.refilledAt = min(s.balance+s.grant.Share*(now-s.refilledAt).Seconds(), capacity), now
	if s.balance == capacity && float64(s.queuedUnits) < capacity && s.hasWindowRoom() {
		s.isShedding = false
	}
}

func (m *model) offerRequests(group *senderGroup, loadFactor float64) {
	count := group.requestOperations
	for group.dueCount += loadFactor * group.rate * modelStep.Seconds(); group.dueCount > 0; group.dueCount -= float64(count) {
		s := group.drawSender(m.random)
		group.offeredCount += count
		if group.isCancelOnly || s.restingCount >= float64(count) && m.random.Float64() < group.cancelShare {
			group.cancelCount += count
			s.restingCount -= float64(count)
			m.queueRequest(s, 0, count)
			continue
		}
		s.refillBalance(m.now)
		isCurrent := s.isGrantCurrent(m.now)
		isExhausted := s.isShedding && (isCurrent || s.usedSlots > 0) && s.balance <= float64(s.queuedUnits)
		if !group.ignoresCredit && (isCurrent && s.grant.RefusesOrders || isExhausted) {
			group.recordFailure(s, count, 0)
		} else {
			m.queueRequest(s, count, 0)
		}
	}
}

func (m *model) queueRequest(s *sender, orderCount, cancelCount int) {
	if len(s.queued) == 0 {
		s.group.active = append(s.group.active, s)
	} else if last := s.queued[len(s.queued)-1]; m.now-last.openedAt <= s.getJoinAge(m.now) &&
		last.orderCount+last.cancelCount+orderCount+cancelCount <= protocol.MaxBodyOperations {
		last.setCounts(last.orderCount+orderCount, last.cancelCount+cancelCount)
		return
	}
	opened := &modelEnvelope{sender: s, openedAt: m.now}
	opened.setCounts(orderCount, cancelCount)
	s.queued = append(s.queued, opened)
}

// flushSender reports whether nothing remains queued.
func (m *model) flushSender(s *sender) bool {
	for len(s.queued) > 0 {
		first := s.queued[0]
		if m.now < s.flushAt && len(s.queued) == 1 && first.orderCount+first.cancelCount < senderFlushOperations {
			return false
		}
		s.refillBalance(m.now)
		canUseReserve := first.header.CancelOnly && s.reserveUnits < protocol.DefaultCancelUnits
		if !s.group.ignoresCredit && !canUseReserve && (s.balance <= 0 || !s.hasWindowRoom()) {
			m.handleLackOfCredit(s)
			s.flushAt = m.now + s.getBundlePeriod(m.now)
			return len(s.queued) == 0
		}
		units := first.header.CreditUnits()
		if canUseReserve {
			first.reserveUnits = units
		}
		s.queued, s.flushAt = s.queued[1:], m.now+max(s.getBundlePeriod(m.now), senderFlushInterval)
		s.balance -= float64(units - first.reserveUnits)
		s.queuedUnits -= units
		s.reserveUnits += first.reserveUnits
		s.usedSlots += first.header.Slots()
		s.sealedSequence++
		first.sequence, first.sealedAt = s.sealedSequence, m.now
		m.submitEnvelope(first)
	}
	return true
}

func (m *model) handleLackOfCredit(s *sender) {
	if !s.isGrantCurrent(m.now) {
		m.updateSenderGrant(s)
	}
	holdTimeout := senderHoldTimeout + s.getBundlePeriod(m.now)
	if m.now-s.queued[0].openedAt < holdTimeout {
		return
	}
	s.queued = slices.DeleteFunc(s.queued, func(queued *modelEnvelope) bool {
		switch age := m.now - queued.openedAt; {
		case age >= senderDeliveryTimeout:
			s.group.recordFailure(s, queued.orderCount, queued.cancelCount)
			queued.setCounts(0, 0)
		case age >= holdTimeout && queued.orderCount > 0:
			s.isShedding = true
			s.group.recordFailure(s, queued.orderCount, 0)
			queued.setCounts(0, queued.cancelCount)
		}
		return queued.orderCount+queued.cancelCount == 0
	})
}
