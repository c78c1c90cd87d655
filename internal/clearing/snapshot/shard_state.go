package snapshot

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// ScanShardState passes visitor the rows that the ledger's shards must hold after the batch of s.
func (s *Snapshot) ScanShardState(visitor shardstate.Visitor) {
	defer s.requireUnreleased()
	ranges := s.scanAccounts(visitor)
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
	var row ledgerrpc.Trader
	var orders orderScanner
	traders := traderReader{snapshot: s}
	for id := range protocol.TraderID(len(s.liveTraders)) {
		var settings portfolio.TraderSettings
		traders.readTrader(id, func(trader *traderSnapshot) {
			settings = trader.settings
			orders.readOrders(trader.orders)
		})
		row.Keys, row.Status, row.Accounts = settings.Keys, settings.Status, row.Accounts[:0]
		for ; len(ranges) > 0 && ranges[0].owner == id; ranges = ranges[1:] {
			row.Accounts = append(row.Accounts, ranges[0].AccountRange)
		}
		if s.rules >= protocol.Rules3 {
			row.Limits = settings.Limits
		}
		row.Roles, row.Controls = nil, settings.Controls
		if id == s.administrator {
			row.SetRoles(id, s.roles)
		}
		visitor.VisitTrader(id, &row)
		orders.scanOrders(visitor, id)
	}
}

// Header returns the header of the batch of s.
func (s *Snapshot) Header() protocol.ResultHeader { return s.header }

type ownedRange struct {
	ledgerrpc.AccountRange
	owner protocol.TraderID
}

// scanAccounts returns the account ranges, sorted by owner and then by account.
func (s *Snapshot) scanAccounts(visitor shardstate.Visitor) []ownedRange {
	ranges, isSeen := make([]ownedRange, 0, len(s.liveTraders)), make([]bool, len(s.liveTraders))
	// deferred holds the balances of the later accounts of traders whose accounts are not consecutive.
	deferred := map[protocol.TraderID][]keyedBalance{}
	var sorter balanceSorter
	traders := traderReader{snapshot: s}
	var row shardstate.Account
	for start, end := 0, 0; start < len(s.owners); start = end {
		row.Owner = s.owners[start]
		balances := deferred[row.Owner]
		if !isSeen[row.Owner] {
			traders.readTrader(row.Owner, func(trader *traderSnapshot) { sorter.holdings = trader.balances.readHoldings(sorter.holdings) })
			balances = sorter.sortBalances()
		}
		for ; end < len(s.owners) && s.owners[end] == row.Owner; end++ {
			for row.ID, row.Holdings = protocol.AccountID(end), row.Holdings[:0]; len(balances) > 0 && balances[0].key.Account() == row.ID; balances = balances[1:] {
				row.Holdings = append(row.Holdings, shardstate.Holding{Asset: balances[0].key.Asset(), Amount: balances[0].amount})
			}
			visitor.VisitAccount(&row)
		}
		if isSeen[row.Owner] {
			deferred[row.Owner] = balances
		} else if len(balances) > 0 {
			deferred[row.Owner] = slices.Clone(balances)
		}
		isSeen[row.Owner] = true
		ranges = append(ranges, ownedRange{ledgerrpc.AccountRange{First: protocol.AccountID(start), Count: uint32(end - start)}, row.Owner})
	}
	slices.SortFunc(ranges, func(a, b ownedRange) int { return cmp.Or(cmp.Compare(a.owner, b.owner), cmp.Compare(a.First, b.First)) })
	return ranges
}

type keyedBalance struct {
	key    portfolio.HoldingKey
	amount int64
}

// balanceSorter reuses its lists.
type balanceSorter struct {
	holdings         []portfolio.Holding
	sorted, unsorted []keyedBalance
}

// sortBalances returns the non-zero balances of d.holdings in key order, until the next call.
// They are stored in creation order, in which most are sorted already, so it sorts only the others.
func (d *balanceSorter) sortBalances() []keyedBalance {
	sorted, unsorted := d.sorted[:0], d.unsorted[:0]
	for i := range d.holdings {
		switch balance := (keyedBalance{d.holdings[i].Key, d.holdings[i].Balance}); {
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

// orderScanner reuses its buffers.
type orderScanner struct {
	orderReader
	row ledgerrpc.OpenOrder
}

func (s *orderScanner) scanOrders(visitor shardstate.Visitor, trader protocol.TraderID) {
	keys := s.sortByClientOrderID()
	for position := range keys {
		o := s.getOrder(keys, position)
		s.row = ledgerrpc.OpenOrder{Batch: o.Batch, Remaining: o.Remaining, Order: o.GetRequest(), IsWithdrawn: o.WithdrawalReason != 0}
		visitor.VisitOrder(trader, &s.row)
	}
}
