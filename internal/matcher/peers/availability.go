package peers

import (
	"math/bits"
	"time"
)

const (
	backlogVersion = 1
	// maxSilentCuts is the number of cuts after a matcher's last message from which it counts as silent. A correct one sends several for each.
	maxSilentCuts = 3
	// A matcher that has announced a backlog is exempt from shared work for backlogPeriod. It repeats that after backlogRepeatInterval.
	backlogPeriod         = 2 * time.Second
	backlogRepeatInterval = backlogPeriod / 4
)

// availability is what a Group knows of one matcher's ability to do shared work.
type availability struct {
	// heardAtCut is the last finalized cut at the time of its last message.
	heardAtCut    uint64
	backlogEndsAt time.Duration
}

// RecordMessage must be called for each message from matcher.
func (g *Group) RecordMessage(matcher int) { g.availabilities[matcher].heardAtCut = g.finalizedCut }

// SetFinalizedCut takes the batch of the last finalized cut.
func (g *Group) SetFinalizedCut(batch uint64) {
	g.finalizedCut = batch
	g.RecordMessage(g.index)
}

// AnnounceBacklog tells the peers, unless it has just done so, that this matcher clears batches well after they have settled.
func (g *Group) AnnounceBacklog() {
	if g.environment.Now() >= g.availabilities[g.index].backlogEndsAt-backlogPeriod+backlogRepeatInterval {
		g.environment.Metrics().AddCounter("announced_backlogs", 1)
		g.Broadcast(KindBacklog, []byte{backlogVersion})
		g.RecordBacklog(g.index)
	}
}

// RecordBacklog must be called for each message of KindBacklog.
func (g *Group) RecordBacklog(matcher int) {
	g.availabilities[matcher].backlogEndsAt = g.environment.Now() + backlogPeriod
}

// SelectAvailable returns a bit for each matcher, this one included, that is connected, is not silent and has no backlog.
// If those are fewer than quorum, it returns all that are connected.
func (g *Group) SelectAvailable(quorum int) (matchers uint64) {
	var connected uint64
	now := g.environment.Now()
	for matcher, state := range g.availabilities {
		if matcher != g.index && !g.isConnected[matcher] {
			continue
		}
		connected |= 1 << matcher
		if g.finalizedCut < state.heardAtCut+maxSilentCuts && now >= state.backlogEndsAt {
			matchers |= 1 << matcher
		}
	}
	if bits.OnesCount64(matchers) < quorum {
		return connected
	}
	return matchers
}
