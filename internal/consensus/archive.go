package consensus

import (
	"cmp"
	"fmt"
	"slices"
)

// LogSummary is what the log of a stopped voter shows.
type LogSummary struct {
	// Finalized holds the blocks after the base, oldest first, up to the last finalization whose chain is complete.
	Finalized []*Block
	// Voted holds, for each later finalize vote or finalization, its chain after Finalized, or nil if the log lacks one of those blocks.
	Voted [][]*Block
	// IsTrusted is false if the voter abstains or every copy has a gap, so that the log may lack some of its votes.
	IsTrusted bool
}

// logContent is what SummarizeLog collects besides the blocks.
type logContent struct {
	finalizations []*Certificate
	// subjects holds those of the finalizations and finalize votes.
	subjects []BlockID
	health   logHealth
}

func (c *logContent) addCopy(m *Machine, records LogCopy) error {
	state := logEmpty
	for index, data := range records {
		if data == nil {
			continue
		}
		message, err := DecodeMessage(m.config.NetworkID, data)
		if err != nil {
			return fmt.Errorf("log record %d: %w", index, err)
		}
		switch message := message.(type) {
		case *Block:
			m.blocks.add(message)
		case *Certificate:
			if message.Kind == Finalize {
				c.finalizations, c.subjects = append(c.finalizations, message), append(c.subjects, message.Subject)
			}
		case *Vote:
			if message.Kind == Finalize {
				c.subjects = append(c.subjects, message.Subject)
			}
		case *logStateRecord:
			state = message.state
		}
	}
	c.health.addCopy(records, state)
	return nil
}

// SummarizeLog reads the records that follow base. Unlike New, it does not trust
// them, and verifies the finalization of LogSummary.Finalized.
func SummarizeLog(config Config, base BlockID, copies ...LogCopy) (summary LogSummary, err error) {
	m, err := New(config, nil, base, 0)
	if err != nil {
		return summary, err
	}
	var content logContent
	for _, records := range copies {
		if err := content.addCopy(m, records); err != nil {
			return summary, err
		}
	}
	summary.IsTrusted = content.health.state == logTrusted && content.health.hasCompleteCopy
	slices.SortStableFunc(content.finalizations, func(a, b *Certificate) int { return cmp.Compare(a.Subject.View, b.Subject.View) })
	for _, finalization := range slices.Backward(content.finalizations) {
		if chain, _, state := m.blocks.findChain(finalization.Subject); state == chainComplete {
			summary.Finalized, err = chain, m.handleCertificate(finalization)
			m.blocks.reset(finalization.Subject)
			break
		}
	}
	for _, subject := range content.subjects {
		if chain, _, state := m.blocks.findChain(subject); state != chainConflicts && subject != m.blocks.tip {
			summary.Voted = append(summary.Voted, chain)
		}
	}
	return summary, err
}

// FindFinalization returns the certificate that finalizes block, or nil unless block is the highest finalized one.
func (m *Machine) FindFinalization(block BlockID) *Certificate {
	if m.finalization == nil || m.finalization.Subject != block {
		return nil
	}
	return m.finalization
}
