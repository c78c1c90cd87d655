package state

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func (r *read) readBalances() (reply ledgerrpc.Reply) {
	for _, id := range r.Accounts {
		if account := r.state.findAccount(id); account == nil || account.createdBatch > r.Batch || account.owner != r.Trader {
			return ledgerrpc.Reply{Status: ledgerrpc.StatusNotOwner}
		}
	}
	// endPageAt ends the page before the balance at index, if there is one.
	endPageAt := func(index int) {
		if index < len(reply.Balances) {
			reply.Balances, reply.NextBalance, reply.HasMore = reply.Balances[:index], reply.Balances[index].Key(), true
		}
	}
	reply.Balances = r.listLatestBalances(r.GetPageRows() + 1)
	endPageAt(r.GetPageRows())
	r.undoBalances(&reply)
	endPageAt(r.GetPageRows())
	return reply
}

func (r *read) listLatestBalances(maxCount int) (balances []ledgerrpc.Balance) {
	for i, id := range r.Accounts {
		account, start := r.state.findAccount(id), 0
		if i == 0 {
			start, _ = account.findHolding(r.FirstAsset)
		}
		for _, held := range account.holdings[start:min(len(account.holdings), start+maxCount-len(balances))] {
			balances = append(balances, ledgerrpc.Balance{Account: id, Asset: held.Asset, Amount: held.Amount})
		}
	}
	return balances
}

// undoBalances turns a page of the latest balances into that of r.Batch over the same keys.
func (r *read) undoBalances(page *ledgerrpc.Reply) {
	// removedAmounts holds the balances that have become zero since.
	removedAmounts := map[ledgerrpc.BalanceKey]int64{}
	for undone := range iterateUndone(r, r.Trader, (*undoLog).getBalances) {
		accountIndex, isQueried := slices.BinarySearch(r.Accounts, undone.Account)
		if !isQueried || (accountIndex == 0 && undone.Asset < r.FirstAsset) || (page.HasMore && undone.Key().Compare(page.NextBalance) >= 0) {
			continue
		}
		if index, found := slices.BinarySearchFunc(page.Balances, *undone, ledgerrpc.CompareBalanceKeys); found {
			page.Balances[index] = *undone
		} else {
			removedAmounts[undone.Key()] = undone.Amount
		}
	}
	for key, amount := range removedAmounts {
		page.Balances = append(page.Balances, ledgerrpc.Balance{Account: key.Account, Asset: key.Asset, Amount: amount})
	}
	slices.SortFunc(page.Balances, ledgerrpc.CompareBalanceKeys)
	page.Balances = slices.DeleteFunc(page.Balances, func(balance ledgerrpc.Balance) bool { return balance.Amount == 0 })
}

func (r *read) readOpenOrder() (reply ledgerrpc.Reply) {
	order := r.state.orders.findSet(r.Trader).getOrder(r.FirstOrderID)
	for undone := range iterateUndone(r, r.Trader, (*undoLog).getOrders) {
		if undone.ClientOrderID == r.FirstOrderID {
			order = *undone
		}
	}
	if order.Remaining != 0 && order.Batch <= r.Batch {
		reply.Orders = []ledgerrpc.OpenOrder{order}
	}
	return reply
}

func (r *read) readOpenOrders() (reply ledgerrpc.Reply) {
	page := orderPage{maxCount: r.GetPageRows() + 1, maxID: math.MaxUint64}
	for order := range r.state.orders.findSet(r.Trader).iterateFrom(r.FirstOrderID) {
		if r.scannedCount++; order.Batch <= r.Batch {
			page.orders = append(page.orders, order)
		}
		if len(page.orders) == page.maxCount {
			page.maxID = order.ClientOrderID
			break
		}
	}
	for order := range iterateUndone(r, r.Trader, (*undoLog).getOrders) {
		if order.Batch <= r.Batch && order.ClientOrderID >= r.FirstOrderID && order.ClientOrderID <= page.maxID {
			page.addOlderValue(order)
		}
	}
	page.discardHigherIDs()
	for _, order := range page.orders[:min(len(page.orders), r.GetPageRows())] {
		reply.Orders = append(slices.Grow(reply.Orders, len(page.orders)-len(reply.Orders)), *order)
	}
	reply.HasMore = len(page.orders) > len(reply.Orders)
	return reply
}

// orderPage selects the oldest value of each of the maxCount lowest client order IDs.
type orderPage struct {
	orders   []*ledgerrpc.OpenOrder
	maxCount int
	// maxID bounds the IDs that can still enter the page.
	maxID uint64
}

func (p *orderPage) addOlderValue(order *ledgerrpc.OpenOrder) {
	if p.orders = append(p.orders, order); len(p.orders) >= 2*p.maxCount {
		p.discardHigherIDs()
	}
}

func (p *orderPage) discardHigherIDs() {
	compareIDs := func(a, b *ledgerrpc.OpenOrder) int { return cmp.Compare(a.ClientOrderID, b.ClientOrderID) }
	slices.SortStableFunc(p.orders, compareIDs)
	kept := p.orders[:0]
	for i, order := range p.orders {
		if i+1 == len(p.orders) || compareIDs(order, p.orders[i+1]) != 0 {
			kept = append(kept, order)
		}
	}
	if p.orders = kept; len(kept) >= p.maxCount {
		p.orders, p.maxID = kept[:p.maxCount], kept[p.maxCount-1].ClientOrderID
	}
}
