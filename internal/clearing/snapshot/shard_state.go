package snapshot

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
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
	if s.rules >= protocol.Rules3 && len(s.instruments) > 0 {
		terms := make([]protocol.Terms, len(s.instruments))
		for id := range terms {
			terms[id] = s.instruments[id].GetTerms()
		}
		visitor.VisitTerms(terms)
	}
	for id := range s.instruments {
		visitor.VisitListing(&ledgerrpc.Listing{
			ID: protocol.InstrumentID(id), Instrument: s.instruments[id].Instrument, Halted: s.instruments[id].IsHalted,
			Latest: decodeMarketState(s.marketData[id].Latest), Auction: decodeMarketState(s.marketData[id].Auction), Settings: *s.instruments[id].Settings, Band: s.bands[id],
		})
	}
	for id := range protocol.TraderID(len(traders)) {
		traders[id].Keys, traders[id].Status = s.getTrader(id).settings.Keys, s.getTrader(id).settings.Status
		if s.rules >= protocol.Rules3 {
			traders[id].Limits = s.getTrader(id).settings.Limits
		}
		visitor.VisitTrader(id, &traders[id])
		scanOrders(visitor, id, s.getTrader(id).orders)
	}
}

// Header returns the header of the batch of s.
func (s *Snapshot) Header() protocol.ResultHeader { return s.header }

// scanAccounts returns each trader's account ranges.
func (s *Snapshot) scanAccounts(visitor shardstate.Visitor) []ledgerrpc.Trader {
	traders := make([]ledgerrpc.Trader, len(s.liveTraders))
	// deferred holds the balances of the later accounts of traders whose accounts are not consecutive.
	deferred := map[protocol.TraderID][]keyedBalance{}
	var decoder balanceDecoder
	var row shardstate.Account
	for start, end := 0, 0; start < len(s.owners); start = end {
		row.Owner = s.owners[start]
		trader, balances := &traders[row.Owner], deferred[row.Owner]
		if trader.Accounts == nil {
			balances = decoder.decodeBalances(s.getBalances(row.Owner))
		}
		for ; end < len(s.owners) && s.owners[end] == row.Owner; end++ {
			for row.ID, row.Holdings = protocol.AccountID(end), row.Holdings[:0]; len(balances) > 0 && balances[0].key.Account() == row.ID; balances = balances[1:] {
				row.Holdings = append(row.Holdings, shardstate.Holding{Asset: balances[0].key.Asset(), Amount: balances[0].amount})
			}
			visitor.VisitAccount(&row)
		}
		if trader.Accounts != nil {
			deferred[row.Owner] = balances
		} else if len(balances) > 0 {
			deferred[row.Owner] = slices.Clone(balances)
		}
		trader.Accounts = append(trader.Accounts, ledgerrpc.AccountRange{First: protocol.AccountID(start), Count: uint32(end - start)})
	}
	return traders
}

type keyedBalance struct {
	key    portfolio.HoldingKey
	amount int64
}

// balanceDecoder reuses its lists.
type balanceDecoder struct{ sorted, unsorted []keyedBalance }

// decodeBalances returns the non-zero balances of a traderSnapshot in key order, until the next call.
// They are stored in creation order, in which most are sorted already, so it sorts only the others.
func (d *balanceDecoder) decodeBalances(encoded []byte) []keyedBalance {
	sorted, unsorted, decoder, account := d.sorted[:0], d.unsorted[:0], codec.NewDecoder(encoded), protocol.AccountID(0)
	for range decoder.Count(3) {
		account += protocol.AccountID(decoder.Varint())
		switch balance := (keyedBalance{portfolio.NewHoldingKey(account, protocol.AssetID(decoder.Uvarint())), decoder.Varint()}); {
		case balance.amount == 0:
		case len(sorted) == 0 || sorted[len(sorted)-1].key < balance.key:
			sorted = append(sorted, balance)
		default:
			unsorted = append(unsorted, balance)
		}
	}
	slices.SortFunc(unsorted, func(a, b keyedBalance) int { return cmp.Compare(a.key, b.key) })
	d.sorted, d.unsorted = append(sorted, unsorted...), unsorted
	for i, j := len(sorted)-1, len(unsorted)-1; j >= 0; {
		if i >= 0 && d.sorted[i].key > unsorted[j].key {
			d.sorted[i+j+1] = d.sorted[i]
			i--
		} else {
			d.sorted[i+j+1] = unsorted[j]
			j--
		}
	}
	return d.sorted
}

func decodeMarketState(r market.Record) ledgerrpc.MarketState {
	if r.Batch == 0 {
		return ledgerrpc.MarketState{}
	}
	return ledgerrpc.MarketState{Batch: r.Batch, MarketData: protocol.ReadMarketData(codec.NewDecoder(r.Payload))}
}

func scanOrders(visitor shardstate.Visitor, trader protocol.TraderID, orders container.PagedList[portfolio.Order]) {
	type sortKey struct {
		clientOrderID uint64
		index         uint32
	}
	keys := make([]sortKey, orders.GetLength())
	for i := range uint32(len(keys)) {
		keys[i] = sortKey{orders.At(i).ClientOrderID, i}
	}
	slices.SortFunc(keys, func(a, b sortKey) int { return cmp.Compare(a.clientOrderID, b.clientOrderID) })
	var row ledgerrpc.OpenOrder
	for _, key := range keys {
		o := orders.At(key.index)
		row = ledgerrpc.OpenOrder{Batch: o.Batch, Remaining: o.Remaining, Order: o.GetRequest(), IsWithdrawn: o.WithdrawalReason != 0}
		visitor.VisitOrder(trader, &row)
	}
}
