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

func newJoinGroup(firstIndex int, now time.Time) joinGroup { return joinGroup{firstIndex, now, now} }

func (g *joinGroup) isOverdue(now time.Time) bool { return now.Sub(g.joinedAt) >= deliveryTimeout }

// joinGroups holds the waiting groups of one envelope, in order. later is empty unless the envelope was held without a connection.
type joinGroups struct {
	oldest joinGroup
	later  []joinGroup
}

func (g *joinGroups) getNewest() *joinGroup {
	if len(g.later) == 0 {
		return &g.oldest
	}
	return &g.later[len(g.later)-1]
}

// removeOldest requires a later group.
func (g *joinGroups) removeOldest() { g.oldest, g.later = g.later[0], g.later[1:] }

func (q *queue) canJoin(group *joinGroup, now time.Time) bool {
	maxAge := maxJoinAge
	if q.credit.getBundlePeriod(now) > 0 {
		maxAge = q.credit.getHoldTimeout(now)
	}
	return now.Sub(group.queuedAt) <= maxAge
}

// recordJoin precedes the addition of a submission to an envelope that is held.
func (q *queue) recordJoin(envelope *Envelope) {
	now, last := q.clock.Now(), envelope.groups.getNewest()
	if q.canJoin(last, now) {
		last.joinedAt = now
	} else {
		envelope.groups.later = append(envelope.groups.later, newJoinGroup(envelope.GetSubmittedRange().EndIndex, now))
	}
}

// refuseOverdueGroups leaves the last group that has operations, even if it is overdue.
func (q *queue) refuseOverdueGroups(envelope *Envelope, obstacle error, now time.Time) {
	for len(envelope.groups.later) > 0 && envelope.groups.oldest.isOverdue(now) {
		kept := OperationRange{envelope.groups.later[0].firstIndex, envelope.GetSubmittedRange().EndIndex}
		if !envelope.submissions.withdrawals.leavesOperationIn(kept) {
			return
		}
		q.splitEnvelope(envelope, []OperationRange{kept}, envelope.sender.explainDelay(obstacle))
		envelope.groups.removeOldest()
	}
}

// explainDelay takes the current obstacle, which is nil if it has just ended.
func (t *traderState) explainDelay(obstacle error) error {
	return cmp.Or[error](obstacle, t.lastObstacle, errNoGateway)
}
