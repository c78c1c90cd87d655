package consensus

import (
	"fmt"
	"time"
)

const (
	// maxViewsPerResponse bounds the views covered by one certificate request.
	maxViewsPerResponse = 32
	// maxBlocksPerResponse bounds a block response, whose payloads also total at
	// most MaxPayloadBytes.
	maxBlocksPerResponse = 256
)

// fetcher tracks the requests for missing blocks and certificates.
type fetcher struct {
	// peer receives block requests for as long as it answers them.
	peer int
	// target is the block last requested. Only a certificate or the digest chain
	// below one names a target, so a response needs no further authentication.
	target  BlockID
	retryAt time.Duration
	// attemptCount counts the requests for target.
	attemptCount int
	// prunedPeers holds the peers that have pruned a block above the tip.
	prunedPeers voterSet

	nextCertificateRequestAt time.Duration
}

// resolveChain returns the blocks after the tip up to the certified block last,
// and requests the newest one that is missing.
func (m *Machine) resolveChain(last BlockID) ([]*Block, chainState) {
	chain, missing, state := m.blocks.findChain(last)
	if state == chainIncomplete {
		m.requestBlock(missing)
	}
	return chain, state
}

// requestBlock keeps at most one request outstanding, and moves to the next
// peer when one is refused or unanswered.
func (m *Machine) requestBlock(id BlockID) {
	f := &m.fetcher
	outstanding := f.target.View > m.blocks.tip.View && m.blocks.find(f.target) == nil
	if outstanding && !m.hasReached(f.retryAt) {
		return
	}
	if outstanding || !m.voters[f.peer].connected {
		f.peer = m.findNextConnectedPeer(f.peer)
	}
	if !outstanding {
		f.attemptCount = 0
	}
	f.target, f.retryAt = id, m.now+m.config.Timing.RetransmitInterval
	if m.voters[f.peer].connected {
		f.attemptCount++
		m.sendMessage(f.peer, &blockRequest{target: id, aboveHeight: m.blocks.tip.Height})
	}
}

// findNextConnectedPeer returns previous if no other peer is connected.
func (m *Machine) findNextConnectedPeer(previous int) int {
	for offset := 1; offset < len(m.voters); offset++ {
		if peer := (previous + offset) % len(m.voters); m.voters[peer].connected {
			return peer
		}
	}
	return previous
}

func (m *Machine) handleBlockRequest(from int, request *blockRequest) {
	response := &blockResponse{target: request.target, prunedHeight: m.blocks.prunedHeight()}
	payloadBytes := 0
	for id := request.target; id.Height > request.aboveHeight && len(response.blocks) < maxBlocksPerResponse; {
		block := m.blocks.find(id)
		if block == nil || payloadBytes+len(block.Payload) > MaxPayloadBytes {
			break
		}
		payloadBytes += len(block.Payload)
		response.blocks = append(response.blocks, block)
		id = block.Parent()
	}
	m.sendMessage(from, response)
}

func (m *Machine) handleBlockResponse(from int, response *blockResponse) error {
	f := &m.fetcher
	if response.target != f.target || f.target.Height <= m.blocks.tip.Height {
		return nil
	}
	if len(response.blocks) == 0 {
		if response.prunedHeight >= f.target.Height {
			f.prunedPeers.add(from)
		}
		// Ask the next peer at once, until each has been asked.
		if from == f.peer && f.attemptCount < m.config.VoterCount {
			f.retryAt = m.now
		}
	}
	expected := f.target
	for _, block := range response.blocks {
		if block.BlockID != expected {
			return fmt.Errorf("consensus: voter %d answered with block %v, expected %v", from, block.BlockID, expected)
		}
		if block.View > m.blocks.tip.View {
			m.blocks.add(block)
		}
		expected = block.Parent()
	}
	return nil
}

// needsSnapshot reports whether a correct peer has pruned the missing blocks,
// or some peer has and no other has supplied them.
func (m *Machine) needsSnapshot() bool {
	prunedCount := m.fetcher.prunedPeers.size()
	return m.blocks.tip != m.finalized &&
		(prunedCount > m.config.faultLimit() || prunedCount > 0 && m.fetcher.attemptCount > m.config.VoterCount)
}

// requestCertificates asks every peer for the unfinalized views up to lastView.
func (m *Machine) requestCertificates(lastView uint64) {
	if m.hasReached(m.fetcher.nextCertificateRequestAt) {
		m.fetcher.nextCertificateRequestAt = m.now + m.timer.getRetransmitDelay(1)
		m.sendMessage(Broadcast, &certificateRequest{finalizedView: m.finalized.View, aboveView: m.finalized.View, lastView: lastView})
	}
}

func (m *Machine) handleCertificateRequest(from int, request *certificateRequest) {
	for _, certificate := range m.listNewestCertificates() {
		view := certificate.Subject.View
		if view > request.lastView || certificate.Kind == Finalize && view > request.finalizedView {
			m.sendMessage(from, certificate)
		}
	}
	aboveView := max(request.aboveView, m.finalized.View, request.lastView-min(request.lastView, maxViewsPerResponse))
	for view := request.lastView; view > aboveView; view-- {
		for _, kind := range []VoteKind{Notarize, Nullify} {
			if certificate := m.findCertificate(kind, view); certificate != nil {
				m.sendMessage(from, certificate)
			}
		}
	}
}

// listNewestCertificates returns the certificates that prove this voter's
// finalized block and its current view.
func (m *Machine) listNewestCertificates() []*Certificate {
	var newest []*Certificate
	for _, certificate := range []*Certificate{m.finalization, m.findCertificate(Notarize, m.view-1), m.findCertificate(Nullify, m.view-1)} {
		if certificate != nil {
			newest = append(newest, certificate)
		}
	}
	return newest
}

// retransmitVotes repeats this voter's proposal and synced votes while a view
// lasts, and asks whether the peers have moved on.
func (m *Machine) retransmitVotes() {
	if !m.hasReached(m.timer.retransmitAt) {
		return
	}
	m.timer.recordRetransmission(m.now)
	m.sendMessage(Broadcast, &certificateRequest{finalizedView: m.finalized.View, aboveView: m.view - 1, lastView: m.view})
	if !m.recovery.mayVote() {
		return
	}
	if proposal := m.ensureRound(m.view).proposal; proposal != nil && m.leaderOf(m.view) == m.config.Self && m.timer.tryRepeatProposal(proposal) {
		m.sendMessage(Broadcast, proposal)
	}
	for view := m.firstRecentView(); view <= m.view; view++ {
		for _, vote := range m.ensureRound(view).votes[m.config.Self] {
			if vote != nil {
				m.sendMessage(Broadcast, vote)
			}
		}
	}
}
