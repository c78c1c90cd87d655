package state

import (
	"cmp"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/ledger/wire"
	"kiwara.example/kiwara/internal/protocol"
)

// Apply applies the next batch, given the slice of every hosted shard. An error
// means that the certified result contradicts s, which is then unusable.
func (s *State) Apply(bundle *wire.Bundle) error {
	if bundle.Batch() != s.batch+1 {
		return fmt.Errorf("batch is %d, expected %d", bundle.Batch(), s.batch+1)
	}
	if !slices.EqualFunc(bundle.Slices, s.shards, func(slice wire.Slice, shard int) bool { return slice.Shard == shard }) {
		return fmt.Errorf("batch %d holds other shards than the expected %v", bundle.Batch(), s.shards)
	}
	s.batch++
	undo := s.startUndoLog()
	return visitBundle(bundle, func(shard int, id uint32, record *protocol.Record) error {
		return s.applyRecord(undo, shard, id, record)
	})
}

// visitBundle passes visit each record of bundle with its section's ID, up to the first error.
func visitBundle(bundle *wire.Bundle, visit func(shard int, id uint32, record *protocol.Record) error) error {
	for _, slice := range bundle.Slices {
		var visitErr error
		decodeErr := protocol.VisitRecords(slice.Data, func(section *protocol.Section, record *protocol.Record) {
			if visitErr != nil {
				return
			}
			if err := visit(slice.Shard, section.ID, record); err != nil {
				visitErr = fmt.Errorf("%s %d: %s: %w", section.Kind, section.ID, record, err)
			}
		})
		if err := cmp.Or(visitErr, decodeErr); err != nil {
			return fmt.Errorf("slice of shard %d in batch %d: %w", slice.Shard, bundle.Batch(), err)
		}
	}
	return nil
}

// startUndoLog appends an empty log, which reuses the memory of the one it evicts.
func (s *State) startUndoLog() *undoLog {
	undo := &undoLog{assetCount: len(s.assets)}
	if len(s.undoLogs) == s.maxUndoLogs {
		evicted := s.undoLogs[0]
		undo.balances, undo.orders, undo.listings = evicted.balances[:0], evicted.orders[:0], evicted.listings[:0]
		s.undoLogs = slices.Delete(s.undoLogs, 0, 1)
	}
	s.undoLogs = append(s.undoLogs, undo)
	return undo
}

func (s *State) applyRecord(undo *undoLog, shard int, id uint32, record *protocol.Record) error {
	trader := protocol.TraderID(id)
	switch record.Kind {
	case protocol.RecordPosting:
		return s.applyPosting(undo, trader, &record.Posting)
	case protocol.RecordOrderOpened:
		s.openOrder(trader, wire.OpenOrder{Order: record.Order, Batch: s.batch, Remaining: record.Order.Quantity})
	case protocol.RecordFill:
		return s.reduceOrder(undo, trader, record.Fill.ClientOrderID, record.Fill.Quantity, record.Fill.Remaining)
	case protocol.RecordOrderClosed:
		return s.reduceOrder(undo, trader, record.Closure.ClientOrderID, record.Closure.Remaining, 0)
	case protocol.RecordAccountCreated, protocol.RecordKeyAdded, protocol.RecordKeyRevoked:
		s.applyRegistration(undo, shard, trader, record)
	case protocol.RecordAssetRegistered:
		// Every shard's slice repeats the record.
		if int(id) == len(s.assets) {
			s.assets = append(s.assets, record.Asset)
		}
	case protocol.RecordInstrumentListed, protocol.RecordHaltChanged, protocol.RecordMarketData:
		s.updateListing(undo, protocol.InstrumentID(id), record)
	}
	return nil
}

func (s *State) applyPosting(undo *undoLog, owner protocol.TraderID, posting *protocol.Posting) error {
	account := s.findAccount(posting.Account)
	if account == nil || account.owner != owner {
		return fmt.Errorf("account %d is not a hosted account of this trader", posting.Account)
	}
	if err := protocol.CheckRange("asset", int(posting.Asset), 0, len(s.assets)-1); err != nil {
		return err
	}
	held := account.getHolding(posting.Asset)
	if held.amount+posting.Delta != posting.Balance {
		return fmt.Errorf("previous balance is %d, expected %d", held.amount, posting.Balance-posting.Delta)
	}
	undo.balances = append(undo.balances, wire.Balance{Account: posting.Account, Asset: posting.Asset, Amount: held.amount})
	held.amount = posting.Balance
	return nil
}

func (s *State) openOrder(trader protocol.TraderID, order wire.OpenOrder) {
	orders := s.orders[trader]
	if orders == nil {
		orders = map[uint64]wire.OpenOrder{}
		s.orders[trader] = orders
	}
	orders[order.ClientOrderID] = order
}

// reduceOrder removes removedLots from an order, which must leave remainingLots.
func (s *State) reduceOrder(undo *undoLog, trader protocol.TraderID, clientOrderID uint64, removedLots, remainingLots int64) error {
	orders := s.orders[trader]
	order, open := orders[clientOrderID]
	if !open || order.Remaining != removedLots+remainingLots {
		return fmt.Errorf("order has %d open lots, expected %d", order.Remaining, removedLots+remainingLots)
	}
	if order.Batch < s.batch {
		undo.orders = append(undo.orders, previousOrder{trader, order})
	}
	if order.Remaining = remainingLots; remainingLots > 0 {
		orders[clientOrderID] = order
	} else {
		delete(orders, clientOrderID)
	}
	return nil
}

func (s *State) applyRegistration(undo *undoLog, shard int, id protocol.TraderID, record *protocol.Record) {
	if record.Kind == protocol.RecordAccountCreated && s.getShard(uint64(record.Account)) == shard {
		s.createAccount(record.Account, id)
	}
	if s.getShard(uint64(id)) != shard {
		return
	}
	trader := s.traders[id]
	// Only the first change of a trader in a batch needs to copy its lists.
	if count := len(undo.traders); count == 0 || undo.traders[count-1].key != id {
		undo.traders = append(undo.traders, previousTrader{id, trader})
		trader = wire.Trader{Keys: slices.Clone(trader.Keys), Accounts: slices.Clone(trader.Accounts)}
	}
	switch record.Kind {
	case protocol.RecordKeyAdded:
		trader.Keys = append(trader.Keys, record.Key)
	case protocol.RecordKeyRevoked:
		trader.Keys = slices.DeleteFunc(trader.Keys, func(key protocol.TraderKey) bool { return key.Key == record.Key.Key })
	default:
		trader.Accounts = appendAccount(trader.Accounts, record.Account)
	}
	s.traders[id] = trader
}

func appendAccount(ranges []wire.AccountRange, id protocol.AccountID) []wire.AccountRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].First+protocol.AccountID(ranges[last].Count) == id {
		ranges[last].Count++
		return ranges
	}
	return append(ranges, wire.AccountRange{First: id, Count: 1})
}

func (s *State) updateListing(undo *undoLog, id protocol.InstrumentID, record *protocol.Record) {
	current, updated := s.listings[id], &listing{}
	if current != nil {
		*updated = *current
	}
	switch record.Kind {
	case protocol.RecordInstrumentListed:
		updated.instrument = record.Instrument
	case protocol.RecordHaltChanged:
		updated.halted = record.Halted
	default:
		var scratch [512]byte
		updated.latest = encodedMarket{s.batch, slices.Clone(record.MarketData.Append(scratch[:0]))}
		if record.MarketData.Volume > 0 {
			updated.auction = updated.latest
		}
	}
	undo.listings = append(undo.listings, previousListing{id, current})
	s.listings[id] = updated
}
