package consensus

import (
	"fmt"
	"math"
	"time"
)

// logState says whether the log holds every vote that this voter has sent. Of two copies' states, the higher applies.
type logState uint8

const (
	// logEmpty is a log without a logStateRecord. It has the effect of logUntrusted, also in
	// the first view, because the voters cannot tell a first start from the loss of every disk.
	logEmpty logState = iota
	logTrusted
	logUntrusted
)

// unboundedView is the lastGapView of a gap that no vote follows.
const unboundedView = math.MaxUint64

// recovery tracks the start-up handshake and the abstention after a rollback.
type recovery struct {
	startedAt     time.Duration
	nextRequestAt time.Duration
	responders    voterSet
	// complete is true once enough peers have answered, the voter has applied
	// every block that it knows to be finalized, and its chain is current.
	complete bool

	logState logState
	// coveredViews holds, by VoteKind, the highest view in which the log has a
	// vote of this voter or which it shows to be finalized.
	coveredViews [voteKindCount]uint64
	// lastForgottenView is the highest view in which an untrusted log can lack a
	// vote. It is 0 until a quorum of peers has answered.
	lastForgottenView uint64
	// lastGapView is the highest view in which a gap in the log can have held a
	// vote, or 0 if there is no gap.
	lastGapView uint64
	// lastConflictView is the highest view in which the log has conflicting votes, or 0. One of them was never
	// sent: it reached only one copy, which a later start could not read.
	lastConflictView uint64
}

func (r *recovery) mayVote() bool { return r.complete && r.logState == logTrusted }

func (r *recovery) observeOwnVote(vote *Vote) {
	r.coveredViews[vote.Kind] = max(r.coveredViews[vote.Kind], vote.Subject.View)
}

func (m *Machine) beginRecovery() {
	r := &m.recovery
	r.startedAt, r.nextRequestAt = m.now, m.now
	for kind := range r.coveredViews {
		r.coveredViews[kind] = max(r.coveredViews[kind], m.finalized.View)
	}
	mayLackVotes := r.lastGapView > m.finalized.View || m.config.IsLogCopied
	if mayLackVotes && m.config.IsLogUnreadable {
		r.logState = logUntrusted
	} else if mayLackVotes {
		m.setLogState(logUntrusted)
	}
}

// setLogState also logs the state, so that an abstention survives a restart.
func (m *Machine) setLogState(state logState) {
	if m.recovery.logState != state {
		m.recovery.logState = state
		m.appendRecord(&logStateRecord{state: state})
		m.requestSync()
	}
}

// detectRollback distrusts the log if the verified vote is one of this voter's
// that the log lacks.
func (m *Machine) detectRollback(vote *Vote) {
	r := &m.recovery
	if vote.Voter == m.config.Self && vote.Subject.View > r.coveredViews[vote.Kind] {
		r.observeOwnVote(vote)
		m.setLogState(logUntrusted)
	}
}

func (m *Machine) advanceRecovery() {
	r := &m.recovery
	if r.mayVote() {
		return
	}
	if !r.complete && m.hasEnoughResponders() && m.blocks.tip == m.finalized && m.isChainCurrent() {
		r.complete = true
		m.raiseForgottenView()
	}
	if r.complete && m.isAbstentionOver() {
		m.setLogState(logTrusted)
	}
	if !r.mayVote() && m.hasReached(r.nextRequestAt) {
		r.nextRequestAt = m.now + m.config.Timing.RetransmitInterval
		// A request also announces the abstention, which a peer forgets at a restart or at a vote of this voter's replaced key.
		isAwaited := r.complete && m.needsAbstainingVoters()
		for peer := range m.voters {
			if m.isPeer(peer) && (isAwaited || !r.responders.contains(peer)) {
				m.sendMessage(peer, &recoveryRequest{nonce: m.config.RecoveryNonce})
			}
		}
	}
}

// isChainCurrent also accepts a notarized chain, because a power loss can leave
// the votes of a finalization but no certificate.
func (m *Machine) isChainCurrent() bool {
	if m.application.IsChainCurrent(nil) {
		return true
	}
	_, ancestors, ok := m.selectParent()
	return ok && m.application.IsChainCurrent(ancestors)
}

func (m *Machine) hasEnoughResponders() bool {
	count := m.recovery.responders.size()
	return count == m.config.VoterCount-1 ||
		count >= m.config.Quorum-1 && m.hasReached(m.recovery.startedAt+m.config.Timing.RecoveryWait)
}

func (m *Machine) isAbstentionOver() bool {
	return m.config.TrustLog || m.recovery.lastForgottenView != 0 && m.finalized.View > m.recovery.lastForgottenView
}

func (m *Machine) handleRecoveryRequest(from int, request *recoveryRequest) {
	m.voters[from].silent = true
	// An answer would count for the process in force, which may hold later votes of the requester.
	if !m.recovery.complete && m.config.IsKeyPending != nil && m.config.IsKeyPending() {
		return
	}
	response := &RecoveryResponse{Nonce: request.nonce, Certificates: m.listNewestCertificates()}
	for _, vote := range m.voters[from].latestVotes {
		if vote != nil {
			response.Votes = append(response.Votes, vote)
		}
	}
	m.sendMessage(from, response)
}

func (m *Machine) handleRecoveryResponse(from int, response *RecoveryResponse) error {
	r := &m.recovery
	if response.Nonce != m.config.RecoveryNonce || r.responders.contains(from) {
		return nil
	}
	for _, vote := range response.Votes {
		if vote.Voter != m.config.Self {
			return fmt.Errorf("consensus: recovery response for voter %d holds a vote of voter %d", m.config.Self, vote.Voter)
		}
		// A correct peer may hold a vote under a key that has been replaced since.
		if m.verifyVote(vote) == nil {
			m.detectRollback(vote)
		}
	}
	for _, certificate := range response.Certificates {
		if err := m.handleCertificate(certificate); err != nil {
			return err
		}
	}
	r.responders.add(from)
	m.raiseForgottenView()
	return nil
}

// raiseForgottenView covers every view known so far. The first quorum of answers
// suffices within the fault bound, but not if those peers have lost their logs too.
func (m *Machine) raiseForgottenView() {
	if m.recovery.responders.size() >= m.config.Quorum {
		m.recovery.lastForgottenView = m.view + 1
	}
}
