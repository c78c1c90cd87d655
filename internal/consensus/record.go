package consensus

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
)

// A log record is an encoded message: a block, one of this voter's votes, a
// certificate or a logStateRecord.

// EncodeInitialRecord returns the record that starts the log of a key that has
// never voted. Without it, a voter cannot tell its first start from a lost disk.
func EncodeInitialRecord() []byte { return EncodeMessage(&logStateRecord{state: logTrusted}) }

// IsAuthenticRecord reports whether a record of doubtful origin is safe to pass to
// New: it decodes, and its signatures are valid. A block has none, but takes effect
// only through a vote or a certificate for its digest.
func IsAuthenticRecord(config Config, record []byte) bool {
	message, err := DecodeMessage(config.NetworkID, record)
	verifier := &Machine{config: config}
	switch message := message.(type) {
	case *Block, *logStateRecord:
	case *Vote:
		err = verifier.verifyVote(message)
	case *Certificate:
		for index := 0; index < len(message.Signatures) && err == nil; index++ {
			err = verifier.verifyVote(message.voteAt(index))
		}
	default:
		return false
	}
	return err == nil
}

func (m *Machine) appendRecord(message Message) {
	m.output.Records = append(m.output.Records, EncodeMessage(message))
}

// logBlock appends a block above the tip to the log, unless it is there already.
func (m *Machine) logBlock(block *Block) {
	if stored := m.blocks.add(block); !stored.logged {
		stored.logged = true
		m.appendRecord(block)
	}
}

// CompactRecords returns records that, once synced, replace all earlier ones for a
// restart from a base at or above baseHeight. Blocks above baseHeight must not
// have been pruned. Passing both the earlier records and these to New
// is harmless.
func (m *Machine) CompactRecords(baseHeight uint64) [][]byte {
	var records [][]byte
	add := func(message Message) { records = append(records, EncodeMessage(message)) }
	for _, block := range m.listLoggedBlocks() {
		if block.Height > baseHeight {
			add(block)
		}
	}
	if m.finalization != nil {
		add(m.finalization)
	}
	for _, r := range m.listUnfinalizedRounds() {
		for kind := range voteKindCount {
			if r.certificates[kind] != nil {
				add(r.certificates[kind])
			}
			if r.ownVotes[kind] != nil {
				add(r.ownVotes[kind])
			}
		}
	}
	add(&logStateRecord{state: m.recovery.logState})
	return records
}

func (m *Machine) listLoggedBlocks() []*Block {
	blocks := slices.Clone(m.blocks.applied)
	byDigest := func(a, b *storedBlock) int { return bytes.Compare(a.Digest[:], b.Digest[:]) }
	for _, stored := range slices.SortedFunc(maps.Values(m.blocks.pending), byDigest) {
		if stored.logged {
			blocks = append(blocks, stored.Block)
		}
	}
	return blocks
}

// restoreRecords replays the log. The host's checksums protect the records, so
// their signatures are not verified again.
func (m *Machine) restoreRecords(records [][]byte) error {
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
	// After a process crash the log may hold votes that were never synced.
	for _, r := range m.listUnfinalizedRounds() {
		for _, vote := range r.ownVotes {
			if vote != nil {
				m.sendAfterSync(vote)
			}
		}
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
	r.ownVotes[vote.Kind] = vote
	if vote.Kind == Notarize {
		r.proposal = m.blocks.find(vote.Subject)
	}
	m.recovery.observeOwnVote(vote)
	return nil
}
