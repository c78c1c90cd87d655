package portfolio

import "kiwara.example/kiwara/internal/protocol"

// Copier preserves an earlier state of the traders. Its methods may run concurrently, and do nothing for a trader that it does not need.
type Copier interface {
	CopyTrader(id protocol.TraderID)
	// SaveHolding takes the current holdings of a trader that has been copied.
	SaveHolding(id protocol.TraderID, holdings []Holding, index uint32)
	// SaveOrder takes a slot of a trader that has been copied.
	SaveOrder(id protocol.TraderID, slot uint32)
	IsReleased() bool
}

// makeSlotWritable must precede each change of a slot, except of the fields that Restore derives: its heap links, Holding and BookEntry.
func (s *OrderStore) makeSlotWritable(slot uint32) {
	if s.copiers == nil {
		return
	}
	for _, copier := range *s.copiers {
		copier.SaveOrder(s.owner, slot)
	}
}

// SetCopiers makes s, the orders of owner, report its changes to the current elements of copiers.
func (s *OrderStore) SetCopiers(owner protocol.TraderID, copiers *[]Copier) {
	s.owner, s.copiers = owner, copiers
}
