package state

import (
	"iter"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// The estimated times of a read, of each row that it returns or account that it checks,
// and of each other row that it passes.
const (
	readCost        = 5 * time.Microsecond
	returnedRowCost = 150 * time.Nanosecond
	scannedRowCost  = 20 * time.Nanosecond
	listingCost     = 2 * time.Microsecond
)

// read is one query in progress. Its work depends only on its page and its own trader's recent changes.
type read struct {
	*ledgerrpc.Query
	state        *State
	scannedCount int
}

// AnswerQuery answers any query but those of history. Later batches do not modify the
// reply. It keeps query.Batch readable for the next page.
func (s *State) AnswerQuery(query *ledgerrpc.Query) ledgerrpc.Reply {
	if query.Kind == ledgerrpc.QueryLevelChanges {
		return s.readLevelChanges(query)
	}
	if query.Batch > s.batch || s.batch-query.Batch > uint64(len(s.undoLogs)) || !slices.Contains(s.shards, query.Shard) {
		return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable, Cost: readCost}
	}
	if later := s.getLaterLogs(query.Batch); len(later) > 0 {
		later[0].leaseEndBatch = s.batch + s.leaseBatches
	}
	r := &read{Query: query, state: s}
	reply := r.buildReply()
	rowCount := len(query.Accounts) + len(reply.Balances) + len(reply.Orders) + len(reply.Trader.Accounts) + len(reply.Assets) + reply.Levels.CountLevels()
	reply.Cost = readCost + time.Duration(rowCount)*returnedRowCost + time.Duration(r.scannedCount)*scannedRowCost + time.Duration(len(reply.Listings))*listingCost
	return reply
}

func (r *read) buildReply() ledgerrpc.Reply {
	switch r.Kind {
	case ledgerrpc.QueryTrader:
		return r.readTrader()
	case ledgerrpc.QueryBalances:
		return r.readBalances()
	case ledgerrpc.QueryOpenOrders:
		return r.readOpenOrders()
	case ledgerrpc.QueryOpenOrder:
		return r.readOpenOrder()
	case ledgerrpc.QueryAccountOrders:
		return r.readAccountOrders()
	case ledgerrpc.QueryLevels:
		return r.readLevels()
	case ledgerrpc.QueryListings:
		return r.readListings()
	default:
		return ledgerrpc.Reply{Status: ledgerrpc.StatusUnavailable}
	}
}

func (r *read) readTrader() ledgerrpc.Reply {
	trader := r.state.traders[r.Trader]
	for undone := range iterateUndone(r, r.Trader, (*undoLog).getTraders) {
		trader = *undone
	}
	if len(trader.Keys) == 0 && len(trader.Accounts) == 0 {
		return ledgerrpc.Reply{Status: ledgerrpc.StatusNotFound}
	}
	return ledgerrpc.Reply{Trader: trader}
}

func (r *read) readListings() (reply ledgerrpc.Reply) {
	ids := r.Instruments
	if len(ids) == 0 {
		for id := protocol.InstrumentID(r.Shard); r.state.listings[id] != nil; id += protocol.InstrumentID(len(r.state.accounts)) {
			ids = append(ids, id)
		}
		if r.Shard == 0 {
			reply.Assets = r.state.readAssets(r.Batch)
		}
	}
	for _, id := range ids {
		if listed := r.findListing(id); listed != nil && r.state.getShard(uint64(id)) == r.Shard {
			reply.Listings = append(reply.Listings, listed.decode(id))
		} else if len(r.Instruments) > 0 {
			return ledgerrpc.Reply{Status: ledgerrpc.StatusNotFound}
		}
	}
	return reply
}

func (r *read) findListing(id protocol.InstrumentID) *listing {
	listed := r.state.listings[id]
	for undone := range iterateUndone(r, id, (*undoLog).getListings) {
		listed = *undone
	}
	return listed
}

func (s *State) readAssets(batch uint64) []protocol.Asset {
	if later := s.getLaterLogs(batch); len(later) > 0 {
		return s.assets[:later[0].assetCount]
	}
	return s.assets
}

func (l *listing) decode(id protocol.InstrumentID) ledgerrpc.Listing {
	return ledgerrpc.Listing{ID: id, Instrument: l.instrument, Halted: l.halted, Latest: l.latest.decode(), Auction: l.auction.decode(), Settings: *l.settings, Band: l.band}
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
					if !yield(ledgerrpc.Balance{Account: id, Asset: held.Asset, Amount: held.Amount}) {
						return
					}
				}
			}
		}
	}
}
