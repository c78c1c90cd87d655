package consensus

import (
	"fmt"
	"slices"
)

// LogSummary is what the log of a stopped voter shows.
type LogSummary struct {
	// Finalized holds the blocks after the base, oldest first, up to the last finalization whose chain is complete.
	Finalized []*Block
	// Voted holds, for each later finalize vote or finalization, its chain after Finalized, or nil if the log lacks one of those blocks.
	Voted [][]*Block
	// IsTrusted is false if the voter would abstain, because the log may lack some of its votes.
	IsTrusted bool
}

// SummarizeLog reads the records that follow base. Unlike New, it does not trust
// them, and verifies the finalization of LogSummary.Finalized.
func SummarizeLog(config Config, base BlockID, records [][]byte) (summary LogSummary, err error) {
	m, err := New(config, nil, base, nil, 0)
	if err != nil {
		return summary, err
	}
	var finalizations []*Certificate
	var subjects []BlockID
	for index, data := range records {
		message, err := DecodeMessage(config.NetworkID, data)
		if err != nil {
			return summary, fmt.Errorf("log record %d: %w", index, err)
		}
		switch message := message.(type) {
		case *Block:
			m.blocks.add(message)
		case *Certificate:
			if message.Kind == Finalize {
				finalizations, subjects = append(finalizations, message), append(subjects, message.Subject)
			}
		case *Vote:
			if message.Kind == Finalize {
				subjects = append(subjects, message.Subject)
			}
		case *logStateRecord:
			summary.IsTrusted = message.state == logTrusted
		}
	}
	for _, finalization := range slices.Backward(finalizations) {
		if chain, _, state := m.blocks.findChain(finalization.Subject); state == chainComplete {
			summary.Finalized, err = chain, m.handleCertificate(finalization)
			m.blocks.reset(finalization.Subject)
			break
		}
	}
	for _, subject := range subjects {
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
