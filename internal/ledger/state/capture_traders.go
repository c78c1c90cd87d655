package state

import (
	"encoding/binary"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// savedTrader is what later batches have changed of a trader.
type savedTrader struct {
	// header is the encoding up to the first order.
	header []byte
	// orders is nil until one has changed.
	orders *orderSet
}

func (c *Capture) encodeTraders(output *block) {
	// stepBytes of traders and orders take about as long as stepRows accounts.
	const stepBytes = 64 << 10
	for end := len(output.data) + stepBytes; c.traderCount > 0 && len(output.data) < end; {
		if !c.state.hasTrader(c.nextTrader) {
			c.nextTrader++
			continue
		}
		saved := c.savedTraders[c.nextTrader]
		switch {
		case c.nextOrderID > 0:
		case saved.header != nil:
			output.data = append(output.data, saved.header...)
		default:
			output.data = c.state.appendTraderHeader(output.data, c.nextTrader)
		}
		live := c.state.orders.findSet(c.nextTrader)
		output.data = c.appendNextOrders(output.data, live, saved.orders)
		for c.nextOrderID > 0 && len(output.data) < end {
			output.data = c.appendNextOrders(output.data, live, saved.orders)
		}
		if c.nextOrderID > 0 {
			output.endPiece(incompleteSection)
			return
		}
		output.endPiece(traderSection)
		delete(c.savedTraders, c.nextTrader)
		c.nextTrader++
		c.traderCount--
	}
}

func (s *State) appendTraderHeader(buffer []byte, id protocol.TraderID) []byte {
	trader := s.traders[id]
	return codec.AppendCount(trader.Append(binary.AppendUvarint(buffer, uint64(id))), s.orders.findSet(id).countOrders())
}

// appendNextOrders appends the orders from c.nextOrderID to the end of its table in either set. After the last, c.nextOrderID is 0.
func (c *Capture) appendNextOrders(buffer []byte, live, saved *orderSet) []byte {
	liveTable, liveLastID := live.findTable(c.nextOrderID)
	savedTable, savedLastID := saved.findTable(c.nextOrderID)
	lastID, ids := min(liveLastID, savedLastID), c.orderIDs[:0]
	for _, table := range [...]*orderTable{liveTable, savedTable} {
		for order := range table.iterateOrders {
			if order.Batch <= c.result.Batch && order.ClientOrderID >= c.nextOrderID && order.ClientOrderID <= lastID {
				ids = append(ids, order.ClientOrderID)
			}
		}
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		order := savedTable.findOrder(id)
		if order == nil {
			order = liveTable.findOrder(id)
		}
		buffer = order.Append(buffer)
	}
	c.orderIDs, c.nextOrderID = ids, lastID+1 // It wraps after the last table.
	return buffer
}

func (c *Capture) needsTrader(id protocol.TraderID) bool {
	return c != nil && c.traderCount > 0 && id >= c.nextTrader
}

// saveTrader must precede each change of a hosted trader or of its orders. c may be nil.
func (c *Capture) saveTrader(id protocol.TraderID) {
	if c.needsTrader(id) && c.savedTraders[id].header == nil {
		c.savedTraders[id] = savedTrader{header: c.state.appendTraderHeader(nil, id)}
	}
}

// saveOrder must precede each change or removal of an open order, and follow saveTrader. c may be nil.
func (c *Capture) saveOrder(trader protocol.TraderID, order *ledgerrpc.OpenOrder) {
	if !c.needsTrader(trader) || order.Batch > c.result.Batch {
		return
	}
	saved := c.savedTraders[trader]
	if saved.orders == nil {
		saved.orders = newOrderSet(c.state.hashSeed)
		c.savedTraders[trader] = saved
	}
	if saved.orders.getOrder(order.ClientOrderID).Remaining == 0 {
		saved.orders.putOrder(order)
	}
}
