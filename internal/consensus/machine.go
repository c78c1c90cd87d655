package consensus

import (
	"fmt"
	"time"
)

// Machine is one voter's consensus state. It is not safe for concurrent use.
//
// HandleMessage, the Set methods, ConfirmSync and Install only record their input.
// The host calls Step after them, after any change to the application's
// answers, and at Output.Deadline.
type Machine struct {
	config      Config
	application Application
	// now is the argument of the latest Step.
	now    time.Duration
	output Output

	view uint64
	// rounds holds the views from pastViewWindow below finalized to
	// futureViewWindow above view.
	rounds map[uint64]*round
	// finalized is the highest block known to be finalized. finalization is its
	// certificate, or an older one or nil if the block came from a snapshot.
	finalized    BlockID
	finalization *Certificate
	blocks       blockStore

	// unsyncedVotes are this voter's votes that await ConfirmSync, oldest first.
	unsyncedVotes []unsyncedVote
	lastSyncID    uint64

	// pendingForwards holds the certificates of the last Timing.ForwardDelay.
	pendingForwards []pendingForward

	voters []voter
	// standbyLeaders is the last argument of SetStandbyLeaders.
	standbyLeaders voterSet

	timer    viewTimer
	fetcher  fetcher
	recovery recovery
}

// New restores a Machine from the copies of the log of earlier runs. base is the last
// block that the application has applied, or the zero BlockID at genesis. The
// first Step passes the finalized blocks above base to the application.
func New(config Config, application Application, base BlockID, now time.Duration, copies ...LogCopy) (*Machine, error) {
	if config.Timing == (Timing{}) {
		config.Timing = DefaultTiming()
	}
	if err := config.validate(); err != nil {
		return nil, err
	}
	m := &Machine{
		config:      config,
		application: application,
		now:         now,
		view:        base.View + 1,
		rounds:      make(map[uint64]*round),
		finalized:   base,
		blocks:      blockStore{tip: base, pending: make(map[[32]byte]*storedBlock)},
		voters:      make([]voter, config.VoterCount),
		timer:       viewTimer{timing: config.Timing, faultLimit: config.faultLimit()},
		fetcher:     fetcher{peer: config.Self},
	}
	if err := m.restoreLog(copies); err != nil {
		return nil, err
	}
	m.beginRecovery()
	m.repairLog()
	return m, nil
}

// HandleMessage processes a message that the host has authenticated as coming
// from voter from. It does not retain data. An error means that the sender is
// faulty; the Machine remains usable.
func (m *Machine) HandleMessage(from int, data []byte) error {
	if !m.isPeer(from) {
		return fmt.Errorf("consensus: sender %d is not a peer of voter %d", from, m.config.Self)
	}
	message, err := DecodeMessage(m.config.NetworkID, data)
	if err != nil {
		return err
	}
	switch message := message.(type) {
	case *Block:
		return m.handleProposal(from, message)
	case *Vote:
		return m.handleVote(from, message)
	case *Certificate:
		return m.handleCertificate(message)
	case *certificateRequest:
		m.handleCertificateRequest(from, message)
	case *blockRequest:
		m.handleBlockRequest(from, message)
	case *blockResponse:
		return m.handleBlockResponse(from, message)
	case *recoveryRequest:
		m.handleRecoveryRequest(from, message)
	case *RecoveryResponse:
		return m.handleRecoveryResponse(from, message)
	default:
		return fmt.Errorf("consensus: message kind %d is valid only in the log", message.kind())
	}
	return nil
}

// SetConnected records whether peer is reachable. Peers start disconnected.
func (m *Machine) SetConnected(peer int, connected bool) {
	if !m.isPeer(peer) {
		return
	}
	m.voters[peer].connected = connected
	if connected {
		m.recovery.nextRequestAt = m.now
	}
}

// SetStandbyLeaders takes at most f voters, as a bit per index, whose views are skipped.
// Voters that disagree about them lose time, never safety.
func (m *Machine) SetStandbyLeaders(voters uint64) { m.standbyLeaders = voterSet(voters) }

// Step takes every action that is possible at time now and returns the output
// accumulated since the previous Step. now must not decrease.
func (m *Machine) Step(now time.Duration) Output {
	m.now = now
	m.output.Deadline = now + m.config.Timing.RetransmitInterval
	m.applyFinalizedBlocks()
	m.advanceRecovery()
	m.releaseHeldVote()
	if m.timer.view != m.view {
		m.beginView()
	}
	if m.recovery.mayVote() {
		m.castFinalizeVotes()
		m.advanceView()
	}
	m.forwardCertificates()
	m.retransmitVotes()
	output := m.output
	m.output = Output{}
	return output
}

// Status returns the Machine's current state.
func (m *Machine) Status() Status {
	return Status{
		View:            m.view,
		Leader:          m.leaderOf(m.view),
		Tip:             m.blocks.tip,
		FinalizedHeight: m.finalized.Height,
		Recovering:      !m.recovery.complete,
		Abstaining:      m.recovery.logState != logTrusted,
		NeedsSnapshot:   m.needsSnapshot(),
		TimeoutCount:    m.timer.expiryCount,
		Timeout:         m.timer.timeout(),
	}
}

// Prune releases the applied blocks up to and including height. Peers that
// still need them are told to install a snapshot.
func (m *Machine) Prune(height uint64) { m.blocks.prune(height) }

// Install continues from base, the last block of a certified snapshot that the
// application has installed. It does nothing unless base is above Status.Tip.
func (m *Machine) Install(base BlockID) {
	if base.Height <= m.blocks.tip.Height {
		return
	}
	m.blocks.reset(base)
	m.fetcher.prunedPeers = 0
	m.advanceFinalized(base)
}

func (m *Machine) applyFinalizedBlocks() {
	if m.blocks.tip == m.finalized {
		return
	}
	chain, state := m.resolveChain(m.finalized)
	if state == chainConflicts {
		m.output.Err = fmt.Errorf("consensus: finalized block %v does not extend finalized block %v", m.finalized, m.blocks.tip)
	}
	if state != chainComplete {
		return
	}
	for _, block := range chain {
		m.logBlock(block)
		m.timer.observeFinalized(block, m.now)
		m.application.ApplyFinalized(block)
	}
	m.blocks.extend(chain)
	m.fetcher.prunedPeers = 0
}

func (m *Machine) isPeer(index int) bool {
	return index >= 0 && index < m.config.VoterCount && index != m.config.Self
}

func (m *Machine) sendMessage(to int, message Message) {
	m.output.Messages = append(m.output.Messages, Outgoing{To: to, Data: EncodeMessage(message)})
}

// hasReached reports whether deadline has passed, and otherwise schedules a
// Step for it.
func (m *Machine) hasReached(deadline time.Duration) bool {
	if m.now >= deadline {
		return true
	}
	m.output.Deadline = min(m.output.Deadline, deadline)
	return false
}
