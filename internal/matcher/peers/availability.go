package peers

import (
	"math/bits"
	"slices"
	"time"
)

const (
	backlogVersion = 1
	// maxSilentCuts is the number of cuts after a matcher's last message from which it counts as silent. A correct one sends several for each.
	maxSilentCuts = 3
	// A matcher that has announced a backlog is exempt from shared work for backlogPeriod. It repeats that after backlogRepeatInterval.
	backlogPeriod         = 2 * time.Second
	backlogRepeatInterval = backlogPeriod / 4
	// maxResultLag is the number of batches by which a matcher's result signatures may trail a quorum's before it counts as behind.
	maxResultLag = 3
)

// availability is what a Group knows of one matcher's ability to do shared work.
type availability struct {
	// heardAtCut is the last finalized cut at the time of its last message.
	heardAtCut    uint64
	backlogEndsAt time.Duration
	// signedBatch is the highest batch whose result it has signed.
	signedBatch uint64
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

// RecordSignedResult takes the batch of each result that matcher signs, which may be this one.
// It need not be verified, because a lie only changes the choice between two timeouts.
func (g *Group) RecordSignedResult(matcher int, batch uint64, quorum int) {
	g.availabilities[matcher].signedBatch = max(g.availabilities[matcher].signedBatch, batch)
	signedBatches := make([]uint64, len(g.availabilities))
	for index, state := range g.availabilities {
		signedBatches[index] = state.signedBatch
	}
	slices.Sort(signedBatches)
	quorumBatch := signedBatches[len(signedBatches)-quorum]
	g.behindMatchers = 0
	for index, state := range g.availabilities {
		if quorumBatch-min(quorumBatch, state.signedBatch) > maxResultLag {
			g.behindMatchers |= 1 << index
		}
	}
}

// SelectBehind returns a bit for each matcher whose results trail a quorum's by more than maxResultLag batches. There are at most f.
// Unlike an announced backlog, it holds from the first batches that a matcher misses, without a message from that matcher.
func (g *Group) SelectBehind() (matchers uint64) { return g.behindMatchers }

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
