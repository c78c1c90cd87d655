package consensus

import (
	"bytes"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol/codec"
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

// ReadBlockHeight returns the height of the block that record holds, or 0 if it holds none.
func ReadBlockHeight(record []byte) uint64 {
	decoder := codec.NewDecoder(record)
	decoder.Version(formatVersion)
	if messageKind(decoder.Uint8()) != kindBlock {
		return 0
	}
	readView(decoder)
	return ReadBlockID(decoder).Height + 1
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
