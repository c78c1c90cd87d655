package consensus

import (
	"fmt"
	"slices"
)

// LogCopy holds the records of one copy of the log, oldest first. A nil record marks a gap, where synced
// records may be missing. A torn tail is not a gap, and neither is damage that looks like one: another copy has those records.
type LogCopy = [][]byte

// logHealth combines what the copies of a log say about the votes that their union may lack.
type logHealth struct {
	// state is the least trusted of the copies' last states, or logEmpty if none has one.
	state logState
	// hasCompleteCopy is set if a copy has a state and no gap.
	hasCompleteCopy bool
}

func (h *logHealth) addCopy(records LogCopy, state logState) {
	hasGap := slices.ContainsFunc(records, func(record []byte) bool { return record == nil })
	h.state = max(h.state, state)
	h.hasCompleteCopy = h.hasCompleteCopy || state != logEmpty && !hasGap
}

// restoreLog replays the union of the copies.
func (m *Machine) restoreLog(copies []LogCopy) error {
	r := &m.recovery
	var health logHealth
	var lastGapView uint64
	for index, records := range copies {
		r.logState, r.lastGapView = logEmpty, 0
		if err := m.restoreRecords(records); err != nil {
			return fmt.Errorf("copy %d: %w", index, err)
		}
		health.addCopy(records, r.logState)
		lastGapView = max(lastGapView, r.lastGapView)
	}
	if health.hasCompleteCopy {
		lastGapView = 0
	}
	r.logState, r.lastGapView = health.state, max(lastGapView, r.lastConflictView)
	return nil
}

// repairLog logs the state of the unfinalized views again, because one copy may lack it, and then repeats their votes.
// While an unreadable log is untrusted it does neither, because a vote after the gap would bound it.
func (m *Machine) repairLog() {
	if m.config.IsLogUnreadable && m.recovery.logState != logTrusted {
		return
	}
	m.output.Records = append(m.output.Records, m.CompactRecords(m.finalized.Height)...)
	m.requestSync()
	for _, r := range m.listUnfinalizedRounds() {
		for _, vote := range r.ownVotes {
			if vote != nil && vote.Subject.View > m.recovery.lastConflictView {
				m.sendAfterSync(vote)
			}
		}
	}
}

// restoreRecords replays one copy. The host's checksums protect the records, so
// their signatures are not verified again.
func (m *Machine) restoreRecords(records LogCopy) error {
	for index, data := range records {
		if data == nil {
			m.recovery.lastGapView = unboundedView
			continue
		}
		message, err := DecodeMessage(m.config.NetworkID, data)
		if err == nil {
			err = m.restoreRecord(message)
		}
		if err != nil {
			return fmt.Errorf("log record %d: %w", index, err)
		}
		m.output, m.pendingForwards = Output{}, nil
	}
	return nil
}

func (m *Machine) restoreRecord(message Message) error {
	switch record := message.(type) {
	case *Block:
		if record.View > m.blocks.tip.View {
			m.blocks.add(record).logged = true
		}
	case *Vote:
		return m.restoreVote(record)
	case *Certificate:
		if last := record.Signatures[len(record.Signatures)-1].Voter; last >= m.config.VoterCount {
			return fmt.Errorf("consensus: signer %d is outside [0, %d)", last, m.config.VoterCount)
		}
		m.addCertificate(record)
		if record.Kind == Finalize && record.Subject == m.finalized {
			m.finalization = record
		}
	case *logStateRecord:
		m.recovery.logState = record.state
	default:
		return fmt.Errorf("consensus: message kind %d is not valid in the log", message.kind())
	}
	return nil
}

func (m *Machine) restoreVote(vote *Vote) error {
	if vote.Voter != m.config.Self {
		return fmt.Errorf("consensus: the log belongs to voter %d, not voter %d", vote.Voter, m.config.Self)
	}
	// A voter votes in no view above its current one, and only finalize in a lower one.
	if m.recovery.lastGapView == unboundedView && vote.Kind != Finalize {
		m.recovery.lastGapView = vote.Subject.View
	}
	if vote.Subject.View <= m.finalized.View {
		return nil
	}
	r := m.ensureRound(vote.Subject.View)
	for _, earlier := range r.ownVotes {
		if earlier != nil && earlier.conflictsWith(vote) {
			m.recovery.lastConflictView = max(m.recovery.lastConflictView, vote.Subject.View)
		}
	}
	r.ownVotes[vote.Kind] = vote
	if vote.Kind == Notarize {
		r.proposal = m.blocks.find(vote.Subject)
	}
	m.recovery.observeOwnVote(vote)
	return nil
}
