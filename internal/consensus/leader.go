package consensus

import (
	"math/bits"
	"time"
)

const (
	// A leader that times out or proposes late is skipped for minPenalty. The
	// penalty quadruples, up to maxPenalty, with each failure that occurs within
	// penaltyMemory of the end of the previous penalty. Evidence against a voter
	// costs it maxPenalty.
	minPenalty    = time.Second
	maxPenalty    = 32 * time.Second
	penaltyMemory = 4 * time.Second
)

// voterSet is a set of voter indexes.
type voterSet uint64

func (s voterSet) contains(index int) bool { return s&(1<<index) != 0 }
func (s voterSet) size() int               { return bits.OnesCount64(uint64(s)) }
func (s *voterSet) add(index int)          { *s |= 1 << index }

// voter holds what this voter has observed about one voter.
type voter struct {
	connected bool
	// silent is set when the voter restarts or fails to propose, and cleared
	// when it sends a vote.
	silent bool
	// latestVotes holds its vote with the highest view, by VoteKind.
	latestVotes    [voteKindCount]*Vote
	latestVoteView uint64
	// While lagging is set, a view has ended without its vote at laggingSince, and
	// it has not voted in a newer view since.
	lagging      bool
	laggingSince time.Duration
	// activeAt is the last argument of ObserveActivity.
	activeAt time.Duration

	penalty       time.Duration
	penaltyEndsAt time.Duration
}

func (p *voter) observeVote(vote *Vote) {
	if latest := p.latestVotes[vote.Kind]; latest == nil || vote.Subject.View > latest.Subject.View {
		p.latestVotes[vote.Kind] = vote
	}
	if vote.Subject.View > p.latestVoteView {
		p.latestVoteView, p.lagging = vote.Subject.View, false
	}
}

func (p *voter) addPenalty(now time.Duration) {
	if now > p.penaltyEndsAt+penaltyMemory {
		p.penalty = 0
	}
	p.penalty = min(max(4*p.penalty, minPenalty), maxPenalty)
	p.penaltyEndsAt = now + p.penalty
}

func (m *Machine) leaderOf(view uint64) int { return int(view % uint64(m.config.VoterCount)) }

// beginView starts the timer's view and notes who has not voted in the previous one.
func (m *Machine) beginView() {
	m.timer.enterView(m.view, m.now)
	for index := range m.voters {
		if state := &m.voters[index]; !state.lagging && state.latestVoteView+1 < m.view {
			state.lagging, state.laggingSince = true, m.now
		}
	}
}

// isAbsent reports whether the voter at index is disconnected or has stopped voting.
func (m *Machine) isAbsent(index int) bool {
	state := &m.voters[index]
	return index != m.config.Self && (!state.connected || state.silent || state.lagging && m.now >= state.laggingSince+m.timer.timeout())
}

// countWorseVoters counts the other voters that are absent, or whose penalty outlasts that of leader.
func (m *Machine) countWorseVoters(leader int) (worseCount int) {
	for index := range m.voters {
		if index != leader && (m.isAbsent(index) || m.voters[index].penaltyEndsAt > max(m.now, m.voters[leader].penaltyEndsAt)) {
			worseCount++
		}
	}
	return worseCount
}

// getProposalTimeout presumes that the leader is correct if f others are worse. A finalization may then need every remaining
// voter, and one needless nullify vote would delay it by a view.
func (m *Machine) getProposalTimeout() time.Duration {
	if m.countWorseVoters(m.leaderOf(m.view)) >= m.config.faultLimit() {
		return m.timer.timeout()
	}
	return m.timer.getProposalTimeout()
}

// rateProposalDelay penalizes a leader whose proposal took more than half of
// the proposal timeout, so that staying just under it gains it little.
func (m *Machine) rateProposalDelay() {
	if m.timer.proposalSeen {
		return
	}
	m.timer.proposalSeen = true
	if m.now-m.timer.startedAt > m.getProposalTimeout()/2 {
		m.voters[m.leaderOf(m.view)].addPenalty(m.now)
	}
}

// isLeaderSuspected reports whether leader is unlikely to propose on time.
func (m *Machine) isLeaderSuspected(leader int) bool {
	if leader == m.config.Self {
		return false
	}
	state := &m.voters[leader]
	// A proposal needs no sync, so a leader whose votes wait for a slow disk is still useful.
	hasStopped := state.lagging && m.hasReached(max(state.laggingSince, state.activeAt)+m.timer.timeout())
	return !state.connected || state.silent || hasStopped || m.isInFirstRotation() && m.isPenalized(leader)
}

// ObserveActivity records that peer has shown at time now, without a vote, that it follows the chain.
func (m *Machine) ObserveActivity(peer int, now time.Duration) { m.voters[peer].activeAt = now }

// isInFirstRotation is false after one rotation without a finalization. Penalties and standby
// leaders are then ignored, because voters may disagree about them and together skip every leader.
func (m *Machine) isInFirstRotation() bool {
	return m.view <= m.finalized.View+uint64(m.config.VoterCount)
}

func (m *Machine) isStandbyView() bool {
	return m.standbyLeaders.contains(m.leaderOf(m.view)) && m.isInFirstRotation()
}

// isPenalized reports whether leader has a running penalty and is among the f worst
// voters. More than f slow leaders indicate a slow network instead.
func (m *Machine) isPenalized(leader int) bool {
	return m.now < m.voters[leader].penaltyEndsAt && m.countWorseVoters(leader) < m.config.faultLimit()
}
