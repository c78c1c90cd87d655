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
	return target != nil && target.isActive() && replacementID > target.OrderID && s.Orders[replacementID] == nil
}

// adoptReplacement makes replacement the current version of the chain of target, under the same ClOrdID.
func (e orderEvent) adoptReplacement(target *order, replacement client.Order) {
	received := e.getReceipt(target)
	if received.Terms == 0 && target.ClientOrderID == target.OrderID {
		received.Terms = hashTerms(&target.Order)
	}
	e.addReceipts(map[string]receipt{target.ClOrdID: received})
	o := &order{
		Order: replacement, ClOrdID: target.ClOrdID, OrderID: target.OrderID, Status: target.Status, AdoptedDepth: target.AdoptedDepth + 1,
		TotalLots: target.FilledLots + replacement.Quantity, FilledLots: target.FilledLots, FilledValue: target.FilledValue,
		IsDayOrder: target.IsDayOrder && replacement.ExpiryMS == target.ExpiryMS, QuoteEntryID: target.QuoteEntryID, Route: target.Route,
	}
	e.Orders[o.ClientOrderID], e.ClOrdIDs[o.ClOrdID] = o, o.ClientOrderID
	e.unarchivedIDs = append(e.unarchivedIDs, o.ClientOrderID)
	e.advanceChain(target, o)
	e.addReport(o, enum.ExecType_RESTATED).Fields = fields{
		tag.ExecRestatementReason: string(enum.ExecRestatementReason_OTHER), tag.Text: client.CloseReplaced.String(),
	}
}

// findNamedChain is findChain, except that OrderID (37) can name a chain whose latest ClOrdID the directory may lack.
func (t *translator) findNamedChain(clOrdID string) *order {
	if current := t.state.findChain(clOrdID); current != nil || t.state.MayLackOrdersBeforeMS == 0 {
		return current
	}
	orderID, err := strconv.ParseUint(t.getField(tag.OrderID), 10, 64)
	if err != nil {
		return nil
	}
	return t.state.getChain(orderID)
}

// describeMissingOrders returns "" unless the directory may lack orders of the session.
func (s *state) describeMissingOrders() string {
	if s.MayLackOrdersBeforeMS == 0 {
		return ""
	}
	return fmt.Sprintf("if the bridge started from an old copy of its directory, it lacks orders and ClOrdIDs from before %s; check with kiwara order list",
		formatTime(s.MayLackOrdersBeforeMS))
}
