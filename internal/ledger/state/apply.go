package state

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Apply applies the next batch, given the slice of every hosted shard. An error
// means that the certified result contradicts s, which is then unusable.
func (s *State) Apply(entry *ledgerrpc.Entry) error {
	if entry.Batch() != s.batch+1 {
		return fmt.Errorf("batch is %d, expected %d", entry.Batch(), s.batch+1)
	}
	if entry = entry.SelectShards(s.shards); len(entry.Slices) != len(s.shards) {
		return fmt.Errorf("batch %d holds other shards than the expected %v", entry.Batch(), s.shards)
	}
	s.batch++
	applier := sliceApplier{State: s, undo: s.startUndoLog(), timeMS: entry.Certificate.Header.TimeMS, updates: make([]update, 0, updateGroupSize)}
	for _, slice := range entry.Slices {
		if err := applier.applySlice(slice); err != nil {
			return fmt.Errorf("slice of shard %d in batch %d: %w", slice.Shard, entry.Batch(), err)
		}
	}
	if s.batch == s.firstBookBatch {
		s.buildBooks()
	}
	return nil
}

// applyRegistryRecord may overtake queued updates, because it changes no balance or order.
func (s *State) applyRegistryRecord(undo *undoLog, shard int, id uint32, record *protocol.Record) {
	switch record.Kind {
	case protocol.RecordAccountCreated, protocol.RecordKeyAdded, protocol.RecordKeyRevoked, protocol.RecordStatusChanged, protocol.RecordAccountStatusChanged:
		s.applyRegistration(undo, shard, protocol.TraderID(id), record)
	case protocol.RecordAdminAction:
		if record.Action.ChangesRoles() {
			s.applyRegistration(undo, shard, protocol.TraderID(id), record)
		}
	case protocol.RecordHolderChanged:
		if record.Holder.OwnAccount {
			s.applyRegistration(undo, shard, protocol.TraderID(id), record)
		}
	case protocol.RecordAssetRegistered:
		// Every shard's slice repeats the record.
		if int(id) == len(s.assets) {
			s.assets = append(s.assets, record.Asset)
		}
	case protocol.RecordTermsChanged:
		if int(id) == len(s.terms) {
			s.terms = append(s.terms, record.Terms)
		} else if int(id) < len(s.terms) {
			s.terms[id] = record.Terms
		}
	case protocol.RecordInstrumentListed:
		s.replaceListing(undo, protocol.InstrumentID(id)).instrument = record.Instrument
	case protocol.RecordHaltChanged:
		s.replaceListing(undo, protocol.InstrumentID(id)).halted = record.Halted
	case protocol.RecordSettingsChanged:
		s.replaceListing(undo, protocol.InstrumentID(id)).settings = new(record.Settings)
	case protocol.RecordBandChanged:
		s.replaceListing(undo, protocol.InstrumentID(id)).band = record.Band
	}
}

func (s *State) getOrders(trader protocol.TraderID) *orderSet {
	orders := s.orders.findSet(trader)
	if orders == nil {
		orders = newOrderSet(s.hashSeed)
		s.orders.putSet(trader, orders)
	}
	return orders
}

func (s *State) applyRegistration(undo *undoLog, shard int, id protocol.TraderID, record *protocol.Record) {
	if record.Kind == protocol.RecordAccountCreated && s.getShard(uint64(record.Account)) == shard {
		s.createAccount(record.Account, id)
	}
	if s.getShard(uint64(id)) != shard {
		return
	}
	s.capture.saveTrader(id)
	trader := s.traders[id]
	// Only the first change of a trader in a batch needs to copy its lists.
	if !undo.traders.endsWith(id) {
		undo.traders.add(id, &trader)
		trader.Keys, trader.Accounts = slices.Clone(trader.Keys), slices.Clone(trader.Accounts)
	}
	switch record.Kind {
	case protocol.RecordKeyAdded:
		trader.Keys = append(trader.Keys, record.Key)
	case protocol.RecordKeyRevoked:
		trader.Keys = slices.DeleteFunc(trader.Keys, func(key protocol.TraderKey) bool { return key.Key == record.Key.Key })
	case protocol.RecordStatusChanged:
		trader.Status = record.Status
	case protocol.RecordLimitChanged:
		trader.Limits[record.Limit.Kind] = record.Limit.Value
	case protocol.RecordAdminAction:
		trader.SetRoles(id, trader.GetRoles(id).ApplyChange(record.Action.Operation))
	case protocol.RecordAccountStatusChanged:
		trader.Controls = trader.Controls.ApplyStatus(s.batch, record.AccountStatus)
	case protocol.RecordHolderChanged:
		trader.Controls = trader.Controls.ApplyHolderChange(s.batch, record.Holder)
	default:
		trader.AddAccount(record.Account)
	}
	s.traders[id] = trader
}

// replaceListing stores and returns a copy of a listing, for the caller to change.
func (s *State) replaceListing(undo *undoLog, id protocol.InstrumentID) *listing {
	current, updated := s.listings[id], &listing{}
	if current != nil {
		*updated = *current
	} else {
		updated.settings = &protocol.MarketSettings{}
	}
	undo.listings.add(id, &current)
	s.listings[id] = updated
	return updated
}

// updateMarket takes an encoded protocol.MarketData, which starts with the price and the volume.
func (s *State) updateMarket(undo *undoLog, id protocol.InstrumentID, data []byte) {
	updated, decoder := s.replaceListing(undo, id), codec.NewDecoder(data)
	updated.latest = encodedMarket{s.batch, slices.Clone(data)}
	if _, volume := decoder.Uvarint(), decoder.Uvarint(); volume > 0 {
		updated.auction = updated.latest
	}
}
