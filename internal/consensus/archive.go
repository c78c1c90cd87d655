package consensus

import (
	"fmt"
	"slices"
)

// ReadFinalizedBlocks returns the blocks after base, oldest first, up to the last
// finalization in records whose chain is complete. Unlike New, it does not trust
// the records, and verifies that finalization.
func ReadFinalizedBlocks(config Config, base BlockID, records [][]byte) ([]*Block, error) {
	m, err := New(config, nil, base, nil, 0)
	if err != nil {
		return nil, err
	}
	var finalizations []*Certificate
	for index, data := range records {
		message, err := DecodeMessage(config.NetworkID, data)
		if err != nil {
			return nil, fmt.Errorf("log record %d: %w", index, err)
		}
		if block, isBlock := message.(*Block); isBlock {
			m.blocks.add(block)
		} else if certificate, isCertificate := message.(*Certificate); isCertificate && certificate.Kind == Finalize {
			finalizations = append(finalizations, certificate)
		}
	}
	for _, finalization := range slices.Backward(finalizations) {
		if chain, _, state := m.blocks.findChain(finalization.Subject); state == chainComplete {
			return chain, m.handleCertificate(finalization)
		}
	}
	return nil, nil
}

// FindFinalization returns the certificate that finalizes block, or nil unless block is the highest finalized one.
func (m *Machine) FindFinalization(block BlockID) *Certificate {
	if m.finalization == nil || m.finalization.Subject != block {
		return nil
	}
	return m.finalization
}
