package consensus

import (
	"fmt"
	"slices"
)

// recentViewWindow is how many views below the current one still get finalize
// votes and retransmissions. A later block finalizes anything older.
const recentViewWindow = 4

func (m *Machine) firstRecentView() uint64 {
	return max(m.finalized.View+1, m.view-min(m.view, recentViewWindow))
}

func (m *Machine) handleProposal(from int, block *Block) error {
	if leader := m.leaderOf(block.View); from != leader {
		return fmt.Errorf("consensus: voter %d proposed in view %d, which voter %d leads", from, block.View, leader)
	}
	if block.View <= m.blocks.tip.View || block.View > m.view+futureViewWindow || block.View+pastViewWindow <= m.view {
		return nil
	}
	if r := m.ensureRound(block.View); r.proposal == nil {
		r.proposal = block
		m.blocks.add(block)
	}
	return nil
}

func (m *Machine) castFinalizeVotes() {
	for view := m.firstRecentView(); view < m.view; view++ {
		r := m.rounds[view]
		if r != nil && r.certificates[Notarize] != nil && r.ownVotes[Nullify] == nil && r.ownVotes[Finalize] == nil {
			m.castVote(Finalize, r.certificates[Notarize].Subject)
		}
	}
}

// advanceView proposes, votes and times out in the current view. A voter
// votes finalize only in views that it has left, so nullify cannot follow it.
func (m *Machine) advanceView() {
	r := m.ensureRound(m.view)
	// Without the parent chain the application cannot be asked, so the timeout runs.
	due := true
	if parent, ancestors, ok := m.selectParent(); ok && r.proposal == nil {
		emptyBlockDue := m.isEmptyBlockDue(ancestors)
		if m.leaderOf(m.view) == m.config.Self && r.ownVotes[Notarize] == nil && !m.isStandbyView() {
			m.proposeBlock(r, parent, ancestors, emptyBlockDue)
		}
		due = r.proposal != nil || emptyBlockDue || m.application.IsPayloadDue(ancestors)
	}
	m.timer.setRunning(due, m.now)

	validity := Pending
	if r.proposal != nil {
		m.rateProposalDelay()
		if r.ownVotes[Notarize] == nil {
			validity = m.validateProposal(r.proposal)
		}
	}
	if validity == Valid || validity == Unsynced {
		r.isProposalDurable = validity == Valid
		m.logBlock(r.proposal)
		m.castVote(Notarize, r.proposal.BlockID)
		m.timer.observeNotarizeVote(m.view, m.now)
	}
	if r.ownVotes[Nullify] == nil && (validity == Invalid || m.shouldSkipView(r) || m.checkTimeout(r)) {
		m.castVote(Nullify, BlockID{View: m.view})
	}
}

// selectParent returns the highest notarized block that only nullified views
// separate from the current one, and the unfinalized chain that ends with it.
// If a certificate or block is missing, it requests it and returns false.
func (m *Machine) selectParent() (parent BlockID, ancestors []*Block, ok bool) {
	if m.blocks.tip != m.finalized {
		return BlockID{}, nil, false
	}
	for view := m.view - 1; view > m.finalized.View; view-- {
		if notarization := m.findCertificate(Notarize, view); notarization != nil {
			chain, state := m.resolveChain(notarization.Subject)
			return notarization.Subject, chain, state == chainComplete
		}
		if m.findCertificate(Nullify, view) == nil {
			m.requestCertificates(view)
			return BlockID{}, nil, false
		}
	}
	return m.finalized, nil, true
}

// isEmptyBlockDue reports whether a notarized payload needs a descendant in
// order to be finalized, or an abstention needs blocks in order to end. While the parent's
// own finalization or a payload is still likely, it waits for a quarter of the timeout.
func (m *Machine) isEmptyBlockDue(ancestors []*Block) bool {
	for _, block := range ancestors {
		if len(block.Payload) == 0 {
			continue
		}
		parentRound := m.rounds[ancestors[len(ancestors)-1].View]
		return parentRound.ownVotes[Finalize] == nil || m.hasReached(m.timer.enteredAt+m.timer.timeout()/4)
	}
	return m.isAbstentionAwaited() && m.hasReached(m.timer.enteredAt+m.timer.timeout()/4)
}

// isAbstentionAwaited reports whether the next payload may depend on a peer that abstains until more blocks are final.
func (m *Machine) isAbstentionAwaited() bool {
	return slices.ContainsFunc(m.voters, func(peer voter) bool { return peer.connected && peer.silent }) && m.needsAbstainingVoters()
}

func (m *Machine) needsAbstainingVoters() bool {
	return m.config.NeedsAbstainingVoters != nil && m.config.NeedsAbstainingVoters()
}

func (m *Machine) proposeBlock(r *round, parent BlockID, ancestors []*Block, allowEmpty bool) {
	payload := m.application.BuildPayload(ancestors)
	if len(payload) == 0 && !allowEmpty {
		return
	}
	r.proposal = NewBlock(m.config.NetworkID, m.view, parent, payload)
	m.blocks.add(r.proposal)
	m.sendMessage(Broadcast, r.proposal)
}

func (m *Machine) validateProposal(block *Block) Validity {
	if validity := m.validateParent(block); validity != Valid {
		return validity
	}
	if m.blocks.tip != m.finalized {
		return Pending
	}
	ancestors, state := m.resolveChain(block.Parent())
	switch {
	case state == chainConflicts:
		return Invalid
	case state == chainIncomplete:
		return Pending
	case len(block.Payload) == 0:
		return Valid
	}
	return m.application.ValidatePayload(ancestors, block)
}

// validateParent checks that block's parent is notarized and that every view
// between them is nullified, and requests any certificate that is missing.
func (m *Machine) validateParent(block *Block) Validity {
	expected := m.finalized
	if block.ParentView > m.finalized.View {
		notarization := m.findCertificate(Notarize, block.ParentView)
		if notarization == nil {
			m.requestCertificates(block.ParentView)
			return Pending
		}
		expected = notarization.Subject
	}
	if block.Parent() != expected {
		return Invalid
	}
	for view := block.View - 1; view > block.ParentView; view-- {
		if m.findCertificate(Nullify, view) == nil {
			m.requestCertificates(view)
			return Pending
		}
	}
	return Valid
}

// shouldSkipView reports whether to vote nullify before the timeout. After
// f + 1 dissenters the proposal can no longer count on a finalization.
func (m *Machine) shouldSkipView(r *round) bool {
	if r.countDissenters() > m.config.faultLimit() {
		return true
	}
	leader := m.leaderOf(m.view)
	return m.isStandbyView() || r.proposal == nil && (r.votes[leader][Nullify] != nil || m.isLeaderSuspected(leader))
}

// checkTimeout reports whether the view has timed out and, if so, records the
// failure. A proposal extends the deadline, so that a slow disk or a fetch does
// not waste a view whose leader was on time.
func (m *Machine) checkTimeout(r *round) bool {
	if !m.timer.running {
		return false
	}
	timeout := m.getProposalTimeout()
	if r.proposal != nil {
		timeout = 2 * m.timer.timeout()
	}
	if !m.hasReached(m.timer.startedAt + timeout) {
		return false
	}
	m.timer.recordExpiry()
	leader := &m.voters[m.leaderOf(m.view)]
	leader.silent = r.proposal == nil
	leader.addPenalty(m.now)
	return true
}
