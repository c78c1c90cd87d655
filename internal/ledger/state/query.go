package state

import (
	"iter"
	"maps"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// AnswerQuery answers any query but those of history. Later batches do not
// modify the reply.
func (s *State) AnswerQuery(query *ledgerrpc.Query) ledgerrpc.Reply {
	if query.Batch <= s.batch && s.batch-query.Batch <= uint64(len(s.undoLogs)) && slices.Contains(s.shards, query.Shard) {
		switch query.Kind {
		case ledgerrpc.QueryTrader:
			return s.readTrader(query)
		case ledgerrpc.QueryBalances:
			return s.readBalances(query)
		case ledgerrpc.QueryOpenOrders:
			return s.readOpenOrders(query)
		case ledgerrpc.QueryOpenOrder:
			return s.readOpenOrder(query)
		case ledgerrpc.QueryListings:
			return s.readListings(query)
		case ledgerrpc.QuerySnapshot:
			return ledgerrpc.Reply{Snapshot: s.extractShard(query.Shard, query.Batch).AppendSnapshot(nil)}
		}
	}
	return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable}
}

// getLaterLogs returns the undo logs of the batches after batch.
func (s *State) getLaterLogs(batch uint64) []*undoLog {
	return s.undoLogs[len(s.undoLogs)-int(s.batch-batch):]
}

// iterateUndone yields one list of the undo logs after batch, newest entry
// first, so that the last entry for a key holds its value as of batch.
func iterateUndone[T any](s *State, batch uint64, getList func(*undoLog) []T) iter.Seq[*T] {
	return func(yield func(*T) bool) {
		for _, undo := range slices.Backward(s.getLaterLogs(batch)) {
			list := getList(undo)
			for i := len(list) - 1; i >= 0; i-- {
				if !yield(&list[i]) {
					return
				}
			}
		}
	}
}

func (s *State) readTrader(query *ledgerrpc.Query) ledgerrpc.Reply {
	trader := s.traders[query.Trader]
	for entry := range iterateUndone(s, query.Batch, (*undoLog).getTraders) {
		if entry.key == query.Trader {
			trader = entry.value
		}
	}
	if len(trader.Keys) == 0 && len(trader.Accounts) == 0 {
		return ledgerrpc.Reply{Status: ledgerrpc.StatusNotFound}
	}
	return ledgerrpc.Reply{Trader: trader}
}

func (s *State) readBalances(query *ledgerrpc.Query) ledgerrpc.Reply {
	var balances []ledgerrpc.Balance
	for _, id := range query.Accounts {
		account := s.findAccount(id)
		if account == nil || account.createdBatch > query.Batch || account.owner != query.Trader {
			return ledgerrpc.Reply{Status: ledgerrpc.StatusNotOwner}
		}
		if len(balances)+len(account.holdings) > ledgerrpc.MaxReplyRows {
			return ledgerrpc.Reply{Status: ledgerrpc.StatusTooLarge}
		}
		for _, held := range account.holdings {
			balances = append(balances, ledgerrpc.Balance{Account: id, Asset: held.asset, Amount: held.amount})
		}
	}
	// removedAmounts holds the balances that have become zero since, under keys without an amount.
	removedAmounts := map[ledgerrpc.Balance]int64{}
	for balance := range iterateUndone(s, query.Batch, (*undoLog).getBalances) {
		if index, found := slices.BinarySearchFunc(balances, *balance, ledgerrpc.CompareBalanceKeys); found {
			balances[index] = *balance
		} else if _, isQueried := slices.BinarySearch(query.Accounts, balance.Account); isQueried {
			removedAmounts[ledgerrpc.Balance{Account: balance.Account, Asset: balance.Asset}] = balance.Amount
		}
	}
	for key, amount := range removedAmounts {
		balances = append(balances, ledgerrpc.Balance{Account: key.Account, Asset: key.Asset, Amount: amount})
	}
	slices.SortFunc(balances, ledgerrpc.CompareBalanceKeys)
	return ledgerrpc.Reply{Balances: slices.DeleteFunc(balances, func(balance ledgerrpc.Balance) bool { return balance.Amount == 0 })}
}

func (s *State) readOpenOrder(query *ledgerrpc.Query) (reply ledgerrpc.Reply) {
	var order ledgerrpc.OpenOrder
	if orders := s.orders[query.Trader]; orders != nil {
		order = orders.slots[orders.findIndex(query.FirstOrderID)]
	}
	for entry := range iterateUndone(s, query.Batch, (*undoLog).getOrders) {
		if entry.key == query.Trader && entry.value.ClientOrderID == query.FirstOrderID {
			order = entry.value
		}
	}
	if order.Remaining != 0 && order.Batch <= query.Batch {
		reply.Orders = []ledgerrpc.OpenOrder{order}
	}
	return reply
}

func (s *State) readOpenOrders(query *ledgerrpc.Query) (reply ledgerrpc.Reply) {
	current, undone := s.orders[query.Trader], map[uint64]*ledgerrpc.OpenOrder{}
	for entry := range iterateUndone(s, query.Batch, (*undoLog).getOrders) {
		if entry.key == query.Trader && entry.value.Batch <= query.Batch {
			undone[entry.value.ClientOrderID] = &entry.value
		}
	}
	for _, id := range selectOrderIDs(query, current.iterateOrders, maps.Values(undone)) {
		order, changed := undone[id]
		if !changed {
			order = &current.slots[current.findIndex(id)]
		}
		reply.Orders = append(reply.Orders, *order)
	}
	return reply
}

// selectOrderIDs returns the query.Limit lowest IDs that match query. It discards
// the higher half of its candidates whenever they double, so a page of a large
// book costs one pass and no full sort.
func selectOrderIDs(query *ledgerrpc.Query, sources ...iter.Seq[*ledgerrpc.OpenOrder]) (ids []uint64) {
	maxID := uint64(math.MaxUint64)
	discardHigherIDs := func() {
		slices.Sort(ids)
		if ids = slices.Compact(ids); len(ids) > query.Limit {
			ids, maxID = ids[:query.Limit], ids[query.Limit]
		}
	}
	for _, orders := range sources {
		for order := range orders {
			id := order.ClientOrderID
			if id < query.FirstOrderID || id > maxID || order.Batch > query.Batch {
				continue
			}
			if ids = append(ids, id); len(ids) > 2*query.Limit {
				discardHigherIDs()
			}
		}
	}
	discardHigherIDs()
	return ids
}

func (s *State) readListings(query *ledgerrpc.Query) (reply ledgerrpc.Reply) {
	listings, ids := s.copyListings(query.Shard, query.Batch), query.Instruments
	if len(ids) == 0 {
		ids = slices.Sorted(maps.Keys(listings))
		if query.Shard == 0 {
			reply.Assets = s.readAssets(query.Batch)
		}
	}
	for _, id := range ids {
		if listings[id] == nil {
			return ledgerrpc.Reply{Status: ledgerrpc.StatusNotFound}
		}
		reply.Listings = append(reply.Listings, listings[id].decode(id))
	}
	return reply
}

func (s *State) copyListings(shard int, batch uint64) map[protocol.InstrumentID]*listing {
	listings := maps.Clone(s.listings)
	for entry := range iterateUndone(s, batch, (*undoLog).getListings) {
		listings[entry.key] = entry.value
	}
	maps.DeleteFunc(listings, func(id protocol.InstrumentID, listed *listing) bool {
		return listed == nil || s.getShard(uint64(id)) != shard
	})
	return listings
}

func (s *State) readAssets(batch uint64) []protocol.Asset {
	if later := s.getLaterLogs(batch); len(later) > 0 {
		return s.assets[:later[0].assetCount]
	}
	return s.assets
}

func (l *listing) decode(id protocol.InstrumentID) ledgerrpc.Listing {
	return ledgerrpc.Listing{ID: id, Instrument: l.instrument, Halted: l.halted, Latest: l.latest.decode(), Auction: l.auction.decode()}
}

func (m encodedMarket) decode() ledgerrpc.MarketState {
	if m.batch == 0 {
		return ledgerrpc.MarketState{}
	}
	return ledgerrpc.MarketState{Batch: m.batch, MarketData: protocol.ReadMarketData(codec.NewDecoder(m.data))}
}

// IterateBalances yields the latest balances of every hosted account.
func (s *State) IterateBalances() iter.Seq[ledgerrpc.Balance] {
	return func(yield func(ledgerrpc.Balance) bool) {
		for shard, accounts := range s.accounts {
			for index, account := range accounts {
				id := protocol.AccountID(shard + index*len(s.accounts))
				for _, held := range account.holdings {
					if !yield(ledgerrpc.Balance{Account: id, Asset: held.asset, Amount: held.amount}) {
						return
					}
				}
			}
		}
	}
}
