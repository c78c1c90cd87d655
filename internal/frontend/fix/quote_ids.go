package fix

import (
	"slices"

	"github.com/quickfixgo/enum"

	"kiwara.example/kiwara/client"
)

// A quote reuses the client order ID of the open or pending quote that it supersedes, after a cancel of that ID in the
// same envelope. So one cancel closes whichever predecessor is open, and a MassQuote depends on no earlier envelope.

// quoteKey selects the orders that a MassQuote entry replaces.
type quoteKey struct {
	account    client.AccountID
	instrument client.InstrumentID
}

// listQuotes returns the current versions of the open and pending quotes with key, oldest first.
func (s *state) listQuotes(key quoteKey) (orders []*order) {
	for _, orderID := range s.quoteIDs[key] {
		if !s.isChainClosed(orderID) {
			orders = append(orders, s.getResidentChain(orderID))
		}
	}
	return orders
}

// indexQuote also drops the closed quotes with the same key.
func (s *state) indexQuote(o *order) {
	key := quoteKey{o.Account, o.Instrument}
	s.quoteIDs[key] = append(slices.DeleteFunc(s.quoteIDs[key], s.isChainClosed), o.OrderID)
}

// reuseClientOrderID gives the new quote o the client order ID of the last of earlierQuotes on its side, if there is one.
func (o *order) reuseClientOrderID(earlierQuotes []*order) {
	for _, earlier := range slices.Backward(earlierQuotes) {
		if earlier.Side == o.Side {
			o.ClientOrderID, o.RequestID = earlier.ClientOrderID, o.ClientOrderID
			return
		}
	}
}

func (s *state) indexReusedID(o *order) {
	if o.RequestID != 0 {
		s.reusingIDs[o.ClientOrderID] = append(s.reusingIDs[o.ClientOrderID], o.RequestID)
	}
}

func (s *state) removeReusedID(o *order) {
	if o.RequestID == 0 {
		return
	}
	s.reusingIDs[o.ClientOrderID] = slices.DeleteFunc(s.reusingIDs[o.ClientOrderID], func(id uint64) bool { return id == o.RequestID })
	if len(s.reusingIDs[o.ClientOrderID]) == 0 {
		delete(s.reusingIDs, o.ClientOrderID)
	}
}

// findVersion returns the last version with clientOrderID that isSelected accepts, or nil.
func (s *state) findVersion(clientOrderID uint64, isSelected func(*order) bool) *order {
	for _, id := range slices.Backward(s.reusingIDs[clientOrderID]) {
		if isSelected(s.Orders[id]) {
			return s.Orders[id]
		}
	}
	if first := s.Orders[clientOrderID]; first != nil && first.RequestID == 0 && isSelected(first) {
		return first
	}
	return nil
}

// findOpenVersion returns the version that a fill or a closure of clientOrderID concerns, or nil. A gateway may have
// omitted the opening of a pending one, unless that is a quote, whose ID a later version may have used.
func (s *state) findOpenVersion(clientOrderID uint64) *order {
	return s.findVersion(clientOrderID, func(o *order) bool {
		return o.isActive() && (o.Status != enum.OrdStatus_PENDING_NEW || !o.isQuote() || s.Session.Generation == 0)
	})
}

// isIDTaken reports whether a later open or pending quote has the client order ID of o. No cancel or replace may then name o.
func (s *state) isIDTaken(o *order) bool {
	return s.findVersion(o.ClientOrderID, func(other *order) bool { return other == o || other.isActive() }) != o
}

// findEarlierQuote returns the last open or pending version that had the client order ID of o before it, or nil.
func (s *state) findEarlierQuote(o *order) *order {
	return s.findVersion(o.ClientOrderID, func(other *order) bool { return other.getID() < o.getID() && other.isActive() })
}
