package exchange

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// ScanShardState passes visitor the rows that the ledger's shards must hold after the batch of s.
func (s *Snapshot) ScanShardState(visitor shardstate.Visitor) {
	s.CopyTraders()
	traders := s.scanAccounts(visitor)
	visitor.VisitAssets(s.assets)
	for id := range s.instruments {
		visitor.VisitListing(&ledgerrpc.Listing{
			ID: protocol.InstrumentID(id), Instrument: s.instruments[id].Instrument, Halted: s.instruments[id].isHalted,
			Latest: s.marketData[id].latest.decode(), Auction: s.marketData[id].auction.decode(),
		})
	}
	for id := range protocol.TraderID(len(traders)) {
		traders[id].Keys = s.getTrader(id).settings.keys
		visitor.VisitTrader(id, &traders[id])
		scanOrders(visitor, id, s.getTrader(id).orders)
	}
}

// Header returns the header of the batch of s.
func (s *Snapshot) Header() protocol.ResultHeader { return s.header }

// scanAccounts returns each trader's account ranges.
func (s *Snapshot) scanAccounts(visitor shardstate.Visitor) []ledgerrpc.Trader {
	// unvisited holds the balances of each trader's later accounts, from its first account on.
	traders, unvisited := make([]ledgerrpc.Trader, len(s.liveTraders)), make([][]keyedBalance, len(s.liveTraders))
	var row shardstate.Account
	for id, owner := range s.owners {
		balances := unvisited[owner]
		if traders[owner].Accounts == nil {
			balances = decodeBalances(s.getTrader(owner).balances)
		}
		row.ID, row.Owner, row.Holdings = protocol.AccountID(id), owner, row.Holdings[:0]
		for ; len(balances) > 0 && balances[0].key.account() == row.ID; balances = balances[1:] {
			row.Holdings = append(row.Holdings, shardstate.Holding{Asset: balances[0].key.asset(), Amount: balances[0].amount})
		}
		if unvisited[owner] = balances; len(balances) == 0 {
			unvisited[owner] = nil
		}
		traders[owner].AddAccount(row.ID)
		visitor.VisitAccount(&row)
	}
	return traders
}

type keyedBalance struct {
	key    holdingKey
	amount int64
}

// decodeBalances returns the non-zero balances of a traderSnapshot, in key order.
func decodeBalances(encoded []byte) []keyedBalance {
	decoder := codec.NewDecoder(encoded)
	count := decoder.Count(3)
	balances, account := make([]keyedBalance, 0, count), protocol.AccountID(0)
	for range count {
		account += protocol.AccountID(decoder.Varint())
		if balance := (keyedBalance{newHoldingKey(account, protocol.AssetID(decoder.Uvarint32())), decoder.Varint()}); balance.amount != 0 {
			balances = append(balances, balance)
		}
	}
	slices.SortFunc(balances, func(a, b keyedBalance) int { return cmp.Compare(a.key, b.key) })
	return balances
}

func (r marketRecord) decode() ledgerrpc.MarketState {
	if r.batch == 0 {
		return ledgerrpc.MarketState{}
	}
	return ledgerrpc.MarketState{Batch: r.batch, MarketData: protocol.ReadMarketData(codec.NewDecoder(r.payload))}
}

func scanOrders(visitor shardstate.Visitor, trader protocol.TraderID, orders []order) {
	type sortKey struct {
		clientOrderID uint64
		index         int
	}
	keys := make([]sortKey, len(orders))
	for i := range orders {
		keys[i] = sortKey{orders[i].clientOrderID, i}
	}
	slices.SortFunc(keys, func(a, b sortKey) int { return cmp.Compare(a.clientOrderID, b.clientOrderID) })
	var row ledgerrpc.OpenOrder
	for _, key := range keys {
		o := &orders[key.index]
		row = ledgerrpc.OpenOrder{Batch: o.batch, Remaining: o.remaining, Order: o.getRequest()}
		visitor.VisitOrder(trader, &row)
	}
}
