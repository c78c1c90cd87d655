package consensus

import (
	"fmt"
	"maps"
	"slices"
)

const (
	// futureViewWindow bounds how far above the current view votes and proposals
	// are kept. A voter that is further behind advances on certificates.
	futureViewWindow = 16
	// pastViewWindow is how many finalized views keep their votes, so that a
	// late conflicting vote still yields evidence.
	pastViewWindow = 8
)

// round holds what a voter knows about one view. Arrays are indexed by VoteKind.
type round struct {
	// proposal is the first block received from the leader.
	proposal *Block
	// votes holds the first vote of each voter, indexed by voter. It is verified
	// unless it only repeated a certificate. This voter's own votes enter only after
	// they are synced.
	votes        [][voteKindCount]*Vote
	certificates [voteKindCount]*Certificate
	// ownVotes holds this voter's votes, synced or not.
	ownVotes [voteKindCount]*Vote
	// isProposalDurable is set once the application has answered Valid for the block of this voter's notarize vote.
	// Until then, heldVote is that vote if it is synced.
	isProposalDurable bool
	heldVote          *Vote
	// accused holds the voters against which evidence has been reported.
	accused voterSet
}

type unsyncedVote struct {
	syncID uint64
	vote   *Vote
}

func (r *round) countVotes(kind VoteKind, subject BlockID) int {
	count := 0
	for _, votes := range r.votes {
		if votes[kind] != nil && votes[kind].Subject == subject {
			count++
		}
	}
	return count
}

// countDissenters counts the voters that voted nullify, or notarize for another
// block than the proposal.
func (r *round) countDissenters() int {
	count := 0
	for _, votes := range r.votes {
		if votes[Nullify] != nil || r.proposal != nil && votes[Notarize] != nil && votes[Notarize].Subject != r.proposal.BlockID {
			count++
		}
	}
	return count
}

func (r *round) buildCertificate(kind VoteKind, subject BlockID) *Certificate {
	certificate := &Certificate{Kind: kind, Subject: subject}
	for _, votes := range r.votes {
		if votes[kind] != nil && votes[kind].Subject == subject {
			certificate.Signatures = append(certificate.Signatures, votes[kind].VoterSignature)
		}
	}
	return certificate
}

func (m *Machine) ensureRound(view uint64) *round {
	r := m.rounds[view]
	if r == nil {
		r = &round{votes: make([][voteKindCount]*Vote, m.config.VoterCount)}
		m.rounds[view] = r
	}
	return r
}

// findCertificate returns the certificate of the given kind for view, or nil.
func (m *Machine) findCertificate(kind VoteKind, view uint64) *Certificate {
	if r := m.rounds[view]; r != nil {
		return r.certificates[kind]
	}
	return nil
}

// listUnfinalizedRounds returns the rounds above the finalized view, oldest first.
func (m *Machine) listUnfinalizedRounds() []*round {
	var rounds []*round
	for _, view := range slices.Sorted(maps.Keys(m.rounds)) {
		if view > m.finalized.View {
			rounds = append(rounds, m.rounds[view])
		}
	}
	return rounds
}

func (m *Machine) handleVote(from int, vote *Vote) error {
	if vote.Voter != from {
		return fmt.Errorf("consensus: voter %d sent a vote of voter %d", from, vote.Voter)
	}
	m.voters[from].silent = false
	view := vote.Subject.View
	if view > m.view+futureViewWindow || view+pastViewWindow <= m.finalized.View || m.holdsVote(vote) {
		return nil
	}
	// A vote for what is already certified only shows that its sender is active,
	// for which the connection's authentication suffices.
	if certificate := m.findCertificate(vote.Kind, view); certificate == nil || certificate.Subject != vote.Subject {
		if err := m.verifyVote(vote); err != nil {
			return err
		}
	}
	m.addVote(vote)
	return nil
}

func (m *Machine) holdsVote(vote *Vote) bool {
	r := m.rounds[vote.Subject.View]
	if r == nil {
		return false
	}
	held := r.votes[vote.Voter][vote.Kind]
	return held != nil && *held == *vote
}

func (m *Machine) verifyVote(vote *Vote) error {
	if vote.Voter >= m.config.VoterCount {
		return fmt.Errorf("consensus: signer %d is outside [0, %d)", vote.Voter, m.config.VoterCount)
	}
	if !m.holdsVote(vote) && !m.config.Signer.Verify(vote.Voter, vote.SigningDigest(m.config.NetworkID), vote.Signature) {
		return newSignatureError(vote)
	}
	return nil
}

// addVote counts a vote and forms a certificate at the quorum.
func (m *Machine) addVote(vote *Vote) {
	r := m.ensureRound(vote.Subject.View)
	m.recordVote(r, vote)
	if r.certificates[vote.Kind] == nil && r.countVotes(vote.Kind, vote.Subject) >= m.config.Quorum {
		m.addCertificate(r.buildCertificate(vote.Kind, vote.Subject))
	}
}

// recordVote stores a vote and reports a conflict with an earlier one.
func (m *Machine) recordVote(r *round, vote *Vote) {
	held := &r.votes[vote.Voter]
	for _, earlier := range held {
		if earlier != nil && earlier.conflictsWith(vote) && !r.accused.contains(vote.Voter) {
			m.reportEvidence(r, Evidence{First: *earlier, Second: *vote})
		}
	}
	if held[vote.Kind] == nil {
		held[vote.Kind] = vote
	}
	m.voters[vote.Voter].observeVote(vote)
}

func (m *Machine) reportEvidence(r *round, evidence Evidence) {
	if evidence.Verify(m.config.NetworkID, m.config.Signer.Verify) == nil {
		r.accused.add(evidence.First.Voter)
		m.voters[evidence.First.Voter].penaltyEndsAt = m.now + maxPenalty
		m.output.Evidence = append(m.output.Evidence, evidence)
	}
}

func (m *Machine) handleCertificate(certificate *Certificate) error {
	view := certificate.Subject.View
	if view <= m.finalized.View || m.findCertificate(certificate.Kind, view) != nil {
		return nil
	}
	if len(certificate.Signatures) < m.config.Quorum {
		return fmt.Errorf("consensus: certificate for view %d has %d signers, quorum is %d", view, len(certificate.Signatures), m.config.Quorum)
	}
	for index := range certificate.Signatures {
		vote := certificate.voteAt(index)
		if err := m.verifyVote(vote); err != nil {
			return err
		}
		m.detectRollback(vote)
	}
	m.addCertificate(certificate)
	return nil
}

// addCertificate stores, logs and forwards a verified certificate, and leaves
// its view.
func (m *Machine) addCertificate(certificate *Certificate) {
	view := certificate.Subject.View
	if view <= m.finalized.View {
		return
	}
	r := m.ensureRound(view)
	r.certificates[certificate.Kind] = certificate
	for index := range certificate.Signatures {
		m.recordVote(r, certificate.voteAt(index))
	}
	m.appendRecord(certificate)
	m.scheduleForward(r, certificate)
	m.view = max(m.view, view+1)
	if certificate.Kind == Finalize {
		m.finalization = certificate
		m.advanceFinalized(certificate.Subject)
	}
}

func (m *Machine) advanceFinalized(block BlockID) {
	if block.View <= m.finalized.View {
		return
	}
	m.finalized = block
	m.view = max(m.view, block.View+1)
	maps.DeleteFunc(m.rounds, func(view uint64, _ *round) bool { return view+pastViewWindow <= block.View })
}

// castVote signs and logs a vote. ConfirmSync sends and counts it.
func (m *Machine) castVote(kind VoteKind, subject BlockID) {
	vote := &Vote{Kind: kind, Subject: subject, VoterSignature: VoterSignature{Voter: m.config.Self}}
	vote.Signature = m.config.Signer.Sign(vote.SigningDigest(m.config.NetworkID))
	m.ensureRound(subject.View).ownVotes[kind] = vote
	m.recovery.observeOwnVote(vote)
	m.appendRecord(vote)
	m.sendAfterSync(vote)
}

func (m *Machine) sendAfterSync(vote *Vote) {
	m.unsyncedVotes = append(m.unsyncedVotes, unsyncedVote{syncID: m.requestSync(), vote: vote})
}

func (m *Machine) requestSync() uint64 {
	m.lastSyncID++
	m.output.SyncID = m.lastSyncID
	return m.lastSyncID
}

// ConfirmSync reports that the records of every Output up to the one with the
// given SyncID are durable.
func (m *Machine) ConfirmSync(syncID uint64) {
	for len(m.unsyncedVotes) > 0 && m.unsyncedVotes[0].syncID <= syncID {
		vote := m.unsyncedVotes[0].vote
		m.unsyncedVotes = m.unsyncedVotes[1:]
		if r := m.ensureRound(vote.Subject.View); vote.Kind == Notarize && !r.isProposalDurable {
			r.heldVote = vote
		} else {
			m.publishVote(vote)
		}
	}
}

// releaseHeldVote publishes the notarize vote of the current view once its payload is durable. It also applies
// after a restart, when the log may hold a vote whose payload the power loss took.
func (m *Machine) releaseHeldVote() {
	r := m.rounds[m.view]
	if r == nil || r.heldVote == nil || r.proposal == nil || r.proposal.BlockID != r.heldVote.Subject || !m.recovery.mayVote() {
		return
	}
	if m.validateProposal(r.proposal) == Valid {
		vote := r.heldVote
		r.isProposalDurable, r.heldVote = true, nil
		m.publishVote(vote)
	}
}

// publishVote sends and counts a durable vote of this voter.
func (m *Machine) publishVote(vote *Vote) {
	m.sendMessage(Broadcast, vote)
	if vote.Kind == Finalize {
		m.output.FinalizeVotes = append(m.output.FinalizeVotes, vote.Subject)
	}
	m.addVote(vote)
}
