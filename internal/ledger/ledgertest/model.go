package ledgertest

import (
	"cmp"
	"slices"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// ComputeBalances sums the postings of accounts from the genesis to batch.
func (g *Generator) ComputeBalances(batch uint64, accounts []protocol.AccountID) (balances []ledgerrpc.Balance) {
	amounts := map[ledgerrpc.Balance]int64{}
	for posting := range g.Genesis.Postings() {
		amounts[ledgerrpc.Balance{Account: posting.Account, Asset: posting.Asset}] += posting.Amount
	}
	g.VisitRecords(batch, func(_ uint64, _ *protocol.Section, record *protocol.Record) {
		if record.Kind == protocol.RecordPosting {
			amounts[ledgerrpc.Balance{Account: record.Posting.Account, Asset: record.Posting.Asset}] += record.Posting.Delta
		}
	})
	for balance, amount := range amounts {
		if balance.Amount = amount; amount != 0 && slices.Contains(accounts, balance.Account) {
			balances = append(balances, balance)
		}
	}
	slices.SortFunc(balances, ledgerrpc.CompareBalanceKeys)
	return balances
}

// ComputeOpenOrders replays the order events of trader up to batch.
func (g *Generator) ComputeOpenOrders(batch uint64, trader protocol.TraderID) (open []ledgerrpc.OpenOrder) {
	orders := map[uint64]*ledgerrpc.OpenOrder{}
	g.VisitRecords(batch, func(batch uint64, section *protocol.Section, record *protocol.Record) {
		switch {
		case section.ID != uint32(trader):
		case record.Kind == protocol.RecordOrderOpened:
			orders[record.Order.ClientOrderID] = &ledgerrpc.OpenOrder{Order: record.Order, Batch: batch, Remaining: record.Order.Quantity}
		case record.Kind == protocol.RecordFill:
			orders[record.Fill.ClientOrderID].Remaining -= record.Fill.Quantity
		case record.Kind == protocol.RecordOrderClosed:
			orders[record.Closure.ClientOrderID].Remaining = 0
		}
	})
	for _, order := range orders {
		if order.Remaining > 0 {
			open = append(open, *order)
		}
	}
	slices.SortFunc(open, func(a, b ledgerrpc.OpenOrder) int { return cmp.Compare(a.ClientOrderID, b.ClientOrderID) })
	return open
}

// VisitRecords calls visit for every record up to lastBatch.
func (g *Generator) VisitRecords(lastBatch uint64, visit func(batch uint64, section *protocol.Section, record *protocol.Record)) {
	for _, entry := range g.Entries[:lastBatch] {
		for _, slice := range entry.Slices {
			require.NoError(g.t, protocol.VisitRecords(slice.Data, func(section *protocol.Section, record *protocol.Record) {
				visit(entry.Batch(), section, record)
			}))
		}
	}
}
