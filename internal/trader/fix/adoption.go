package fix

import (
	"fmt"
	"strconv"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// A directory that is an old copy lacks the later requests of its session. The records show which order a replacement
// continues, so its chain adopts it. They show neither its ClOrdID, nor which other orders belong to the session.

// listAdoptableReplacements maps the index, from 1, of each closure by a replace to the order of the next record.
// It is empty unless e may lack orders.
func (e *entry) listAdoptableReplacements() map[int]client.Order {
	if e.MayLackOrdersBeforeMS == 0 {
		return nil
	}
	replacements, index, followsReplace := map[int]client.Order{}, 0, false
	for record := range (clientcore.TraderRecords{Encoded: e.Records}).All() {
		if followsReplace && record.Kind == client.RecordOrderOpened {
			replacements[index] = client.Order(record.Order)
		}
		index++
		followsReplace = record.Kind == client.RecordOrderClosed && record.Closure.Reason == client.CloseReplaced
	}
	return replacements
}

// canAdopt reports whether the session may have replaced the order with targetID by replacementID, in a request that the state lacks.
func (s *state) canAdopt(targetID, replacementID uint64) bool {
	target := s.Orders[targetID]
	if target == nil || !target.isActive() || s.Orders[replacementID] != nil {
		return false
	}
	// The session's IDs increase, but can be below the OrderID of a claimed order.
	return replacementID > target.OrderID || target.AdoptedDepth > 0 && replacementID != target.OrderID
}

// newAdoptedVersion returns the version that continues the open order o as replacement.
func (o *order) newAdoptedVersion(replacement client.Order) *order {
	return &order{
		Order: replacement, ClOrdID: o.ClOrdID, OrderID: o.OrderID, Status: o.Status, AdoptedDepth: o.AdoptedDepth + 1,
		TotalLots: o.FilledLots + replacement.Quantity, FilledLots: o.FilledLots, FilledValue: o.FilledValue,
		IsDayOrder: o.IsDayOrder && replacement.ExpiryMS == o.ExpiryMS, QuoteEntryID: o.QuoteEntryID, Route: o.Route,
	}
}

// adoptReplacement makes replacement the current version of the chain of target, under the same ClOrdID.
func (e orderEvent) adoptReplacement(target *order, replacement client.Order) {
	received := e.getReceipt(target)
	if received.Terms == 0 && target.ClientOrderID == target.OrderID {
		received.Terms = hashTerms(&target.Order)
	}
	e.addReceipts(map[string]receipt{target.ClOrdID: received})
	o := target.newAdoptedVersion(replacement)
	e.Orders[o.ClientOrderID], e.ClOrdIDs[o.ClOrdID] = o, o.ClientOrderID
	e.unarchivedIDs = append(e.unarchivedIDs, o.ClientOrderID)
	e.advanceChain(target, o)
	e.addReport(o, enum.ExecType_RESTATED).Fields = fields{
		tag.ExecRestatementReason: string(enum.ExecRestatementReason_OTHER), tag.Text: client.CloseReplaced.String(),
	}
}

// findNamedChain is findChain, except that OrderID (37) can name a chain whose latest ClOrdID the directory may lack.
// That ClOrdID may have been reused from a closed order from before the start. The result is nil for an unclaimed order.
func (t *translator) findNamedChain(clOrdID string) *order {
	s, orderID := t.state, t.parseOrderID()
	current := s.findChain(clOrdID)
	if s.MayLackOrdersBeforeMS == 0 || orderID == 0 {
		return current
	}
	// A refused replace gives clOrdID a receipt from after the start, so that of the chain's own ClOrdID counts too.
	if current != nil && (current.isActive() || !s.isFromBeforeStart(clOrdID) && !s.isFromBeforeStart(current.ClOrdID)) {
		return current
	}
	switch named := s.getChain(orderID); {
	case named == nil && s.unclaimedChains[orderID] != nil:
		return nil
	case named != nil && (named.AdoptedDepth > 0 && named.isActive() || current == nil && s.isFromBeforeStart(named.ClOrdID)):
		return named
	}
	return current
}

// isFromBeforeStart reports whether clOrdID has no receipt after MayLackOrdersBeforeMS.
func (s *state) isFromBeforeStart(clOrdID string) bool {
	return s.findLatestReceipt(clOrdID).TimeMS <= s.MayLackOrdersBeforeMS
}

// parseOrderID returns OrderID (37), or 0, which no order of the session has, if that is absent or invalid.
func (t *translator) parseOrderID() uint64 {
	orderID, err := strconv.ParseUint(t.getField(tag.OrderID), 10, 64)
	if err != nil {
		return 0
	}
	return orderID
}

// describeMissingOrders returns "" unless the directory may lack orders of the session.
func (s *state) describeMissingOrders() string {
	if s.MayLackOrdersBeforeMS == 0 {
		return ""
	}
	return fmt.Sprintf("if the bridge started from an old copy of its directory, it lacks orders and ClOrdIDs from before %s; check with kiwara order list",
		formatTime(s.MayLackOrdersBeforeMS))
}
