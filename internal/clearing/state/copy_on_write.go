package state

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// Copier copies a State lazily. Its methods may run concurrently, and do nothing for a trader that it has or does not need.
type Copier interface {
	CopyTrader(id protocol.TraderID)
	CopyBalances(id protocol.TraderID)
	IsComplete() bool
}

// ReleaseCompleteCopies forgets the copiers that need no more traders.
func (s *State) ReleaseCompleteCopies() {
	s.PendingCopies = slices.DeleteFunc(s.PendingCopies, Copier.IsComplete)
}

// GetWritableTrader must precede a batch's first change of a trader's orders, reservations or settings.
func (s *State) GetWritableTrader(id protocol.TraderID) *portfolio.Trader {
	for _, copier := range s.PendingCopies {
		copier.CopyTrader(id)
	}
	return &s.Traders[id]
}

// MakeBalancesWritable must precede a batch's first change of a trader's holdings, other than of their reservations.
func (s *State) MakeBalancesWritable(id protocol.TraderID) {
	for _, copier := range s.PendingCopies {
		copier.CopyBalances(id)
	}
}
