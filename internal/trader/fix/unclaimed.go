package fix

import (
	"strconv"
	"strings"

	"github.com/quickfixgo/enum"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/protocol"
)

// An unclaimed order was opened around a start by no request of the state. It belongs to another client, or to the
// session if the directory is an old copy. It has no report until a cancel claims it by naming its OrderID.

// trackUnclaimed applies record to UnclaimedOrders. replacement is that of a closure, or has the ID 0.
func (s *state) trackUnclaimed(record *protocol.Record, replacement client.Order, mayLackOrders bool) {
	switch record.Kind {
	case client.RecordOrderOpened:
		if id := record.Order.ClientOrderID; mayLackOrders && s.Orders[id] == nil && s.UnclaimedOrders[id] == nil {
			s.addUnclaimed(&order{Order: client.Order(record.Order), OrderID: id, TotalLots: record.Order.Quantity, FilledValue: zeroValue, Status: enum.OrdStatus_NEW})
		}
	case client.RecordFill:
		if o := s.UnclaimedOrders[record.Fill.ClientOrderID]; o != nil {
			o.addFill(client.Fill(record.Fill))
			if !o.isActive() {
				s.removeUnclaimed(o.ClientOrderID)
			}
		}
	case client.RecordOrderClosed:
		o := s.UnclaimedOrders[record.Closure.ClientOrderID]
		s.removeUnclaimed(record.Closure.ClientOrderID)
		if o != nil && replacement.ClientOrderID != 0 && s.Orders[replacement.ClientOrderID] == nil {
			s.addUnclaimed(o.newAdoptedVersion(replacement))
		}
	}
}

func (s *state) addUnclaimed(o *order) {
	if s.UnclaimedOrders == nil {
		s.UnclaimedOrders = map[uint64]*order{}
	}
	s.UnclaimedOrders[o.ClientOrderID], s.unclaimedChains[o.OrderID] = o, o
}

func (s *state) removeUnclaimed(id uint64) {
	if o := s.UnclaimedOrders[id]; o != nil && s.unclaimedChains[o.OrderID] == o {
		delete(s.unclaimedChains, o.OrderID)
	}
	delete(s.UnclaimedOrders, id)
}

// findClaimable returns a copy of the unclaimed order that OrderID (37) names, with clOrdID, or nil.
func (t *translator) findClaimable(clOrdID string) *order {
	o := t.state.unclaimedChains[t.parseOrderID()]
	if o == nil || o.OrderID == 0 || t.state.Orders[o.ClientOrderID] != nil || int(o.Instrument) >= len(t.catalog.Instruments) {
		return nil
	}
	claimed := *o
	claimed.ClOrdID, claimed.Route, claimed.AdoptedDepth = strings.Clone(clOrdID), t.message.GetReplyRoute(), max(1, o.AdoptedDepth)
	return &claimed
}

// claimOrder makes an unclaimed order a chain of the session.
func (s *state) claimOrder(claimed *order, timeMS int64) {
	o := new(*claimed)
	o.isNew, o.receivedMS = true, timeMS
	s.removeUnclaimed(o.ClientOrderID)
	s.Orders[o.ClientOrderID], s.ClOrdIDs[o.ClOrdID] = o, o.ClientOrderID
	s.unarchivedIDs = append(s.unarchivedIDs, o.ClientOrderID)
	if o.ClientOrderID != o.OrderID {
		s.laterVersions[o.OrderID] = o
	}
	s.addActiveID(o.OrderID)
	s.countInstrument(o)
}

// recordClaim follows the addition of the cancel that has claimed the chain with orderID.
func (s *state) recordClaim(orderID uint64) {
	if s.ClaimIDs == nil {
		s.ClaimIDs = map[uint64]uint64{}
	}
	s.ClaimIDs[orderID] = s.LastID
}

// claimReportedOrder claims the unclaimed order that message, a stored one, names. After a damaged entry, its report
// may be the only evidence that an order is the session's.
func (s *state) claimReportedOrder(message []byte) {
	const secondaryOrderIDPrefix, clOrdIDPrefix = "\x01198=", "\x0111="
	id, err := strconv.ParseUint(string(findEncodedField(message, secondaryOrderIDPrefix)), 10, 64)
	if err != nil || s.UnclaimedOrders[id] == nil || s.Orders[id] != nil {
		return
	}
	claimed := *s.UnclaimedOrders[id]
	claimed.ClOrdID = string(findEncodedField(message, clOrdIDPrefix))
	s.claimOrder(&claimed, 0)
	s.recordClaim(claimed.OrderID)
}
