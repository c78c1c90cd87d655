package clientcore

import (
	"cmp"
	"time"
)

// maxJoinAge is the age up to which a joinGroup accepts operations, unless the gateway asks for bundling.
const maxJoinAge = 250 * time.Millisecond

// joinGroup is consecutive submissions in an unsealed envelope that share one deliveryTimeout.
//
// With a connection, each group has its own envelope. Without one, a trader's groups share an envelope, because the
// backlog of all traders arrives at once after an outage, and an envelope costs the matchers several times what an operation does.
type joinGroup struct {
	// firstIndex counts the withdrawn operations.
	firstIndex int
	// queuedAt is the time of the first operation. joinedAt is that of the last one that joined while the envelope was held, if any.
	queuedAt, joinedAt time.Time
}

func (g *joinGroup) isOverdue(now time.Time) bool { return now.Sub(g.joinedAt) >= deliveryTimeout }

func (q *queue) canJoin(group *joinGroup, now time.Time) bool {
	maxAge := maxJoinAge
	if q.credit.getBundlePeriod(now) > 0 {
		maxAge = q.credit.getHoldTimeout(now)
	}
	return now.Sub(group.queuedAt) <= maxAge
}

// recordJoin precedes the addition of a submission to an envelope that is held.
func (q *queue) recordJoin(envelope *Envelope) {
	now, last := q.clock.Now(), &envelope.joinGroup
	if count := len(envelope.laterGroups); count > 0 {
		last = &envelope.laterGroups[count-1]
	}
	if q.canJoin(last, now) {
		last.joinedAt = now
	} else {
		envelope.laterGroups = append(envelope.laterGroups, joinGroup{envelope.GetSubmittedRange().EndIndex, now, now})
	}
}

// refuseOverdueGroups leaves the last group that has operations, even if it is overdue.
func (q *queue) refuseOverdueGroups(envelope *Envelope, obstacle error, now time.Time) {
	for len(envelope.laterGroups) > 0 && envelope.isOverdue(now) {
		kept := OperationRange{envelope.laterGroups[0].firstIndex, envelope.GetSubmittedRange().EndIndex}
		if !envelope.hasOperationIn(kept) {
			return
		}
		q.splitEnvelope(envelope, []OperationRange{kept}, envelope.sender.explainDelay(obstacle))
		envelope.joinGroup, envelope.laterGroups = envelope.laterGroups[0], envelope.laterGroups[1:]
	}
}

// hasOperationIn reports whether one of the submitted operations has not been withdrawn.
func (e *Envelope) hasOperationIn(submitted OperationRange) bool {
	count := submitted.count()
	for _, withdrawn := range e.withdrawals {
		count -= max(min(withdrawn.operations.EndIndex, submitted.EndIndex)-max(withdrawn.operations.FirstIndex, submitted.FirstIndex), 0)
	}
	return count > 0
}

// explainDelay takes the current obstacle, which is nil if it has just ended.
func (t *traderState) explainDelay(obstacle error) error {
	return cmp.Or[error](obstacle, t.lastObstacle, errNoGateway)
}
