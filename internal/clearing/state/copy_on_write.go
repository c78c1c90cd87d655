package state

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// RemoveReleasedCopies forgets the copiers that have no more readers.
func (s *State) RemoveReleasedCopies() {
	s.PendingCopies = slices.DeleteFunc(s.PendingCopies, portfolio.Copier.IsReleased)
}

// GetWritableTrader must precede a batch's first change of a trader.
func (s *State) GetWritableTrader(id protocol.TraderID) *portfolio.Trader {
	for _, copier := range s.PendingCopies {
		copier.CopyTrader(id)
	}
	return &s.Traders[id]
}

// MakeHoldingWritable must precede each change of a balance or its sponsor, and follow GetWritableTrader.
func (s *State) MakeHoldingWritable(id protocol.TraderID, index uint32) {
	for _, copier := range s.PendingCopies {
		copier.SaveHolding(id, s.Traders[id].Balances.Holdings, index)
	}
}
