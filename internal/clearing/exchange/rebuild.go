package exchange

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// Rebuilder advances a state by the results of batches whose inputs are lost.
//
// Results do not record a dead-man switch, the unrecorded rest of a mass close, or the progress of the withholding
// and history rules. So Finish fires every trader's switch, and restarts those rules.
type Rebuilder struct {
	// exchange has stale books, which snapshots do not hold.
	exchange *Exchange
	// sponsors holds the sender that first credited each empty balance in the current batch.
	sponsors map[holdingKey]sponsorID
	sequence uint32
}

// NewRebuilder takes ownership of start.
func NewRebuilder(start *Exchange) *Rebuilder {
	return &Rebuilder{exchange: start, sponsors: map[holdingKey]sponsorID{}}
}

// orderedSection is a section and its position among those of one batch.
type orderedSection struct {
	protocol.Section
	rank int
}

// ApplyResult takes the verified result of the next batch. shardSlices is indexed by shard.
// After an error, r must be discarded.
func (r *Rebuilder) ApplyResult(header protocol.ResultHeader, shardSlices [][]byte) error {
	r.exchange.header, r.sequence = header, 0
	clear(r.sponsors)
	sections, err := sortSections(shardSlices)
	newOwners := map[protocol.AccountID]protocol.TraderID{}
	err = cmp.Or(err, visitSections(sections, func(id uint32, record *protocol.Record) error {
		if record.Kind == protocol.RecordAccountCreated {
			newOwners[record.Account] = protocol.TraderID(id)
		}
		r.applyRegistryRecord(id, record)
		return nil
	}))
	for _, account := range slices.Sorted(maps.Keys(newOwners)) {
		r.exchange.addAccount(newOwners[account])
	}
	if err = cmp.Or(err, visitSections(sections, r.applyTradingRecord)); err != nil {
		return fmt.Errorf("apply the result of batch %d: %w", header.Batch, err)
	}
	return nil
}

// sortSections puts each trader's parts first, and then its sections from that of its own shard on.
func sortSections(shardSlices [][]byte) (sections []orderedSection, err error) {
	for shard, slice := range shardSlices {
		reader := protocol.NewSliceReader(slice)
		for reader.Next() {
			rank := protocol.GetPartIndex(protocol.TraderID(reader.ID), shard, len(shardSlices))
			switch {
			case reader.Kind == protocol.SectionOrderChanges || (reader.Kind == protocol.SectionAsset && shard > 0):
				continue
			case reader.Kind == protocol.SectionTrader:
				rank += len(shardSlices)
			}
			sections = append(sections, orderedSection{reader.Section, rank})
		}
		err = cmp.Or(err, reader.Err())
	}
	slices.SortFunc(sections, func(a, b orderedSection) int {
		return cmp.Or(cmp.Compare(min(a.Kind, protocol.SectionTrader), min(b.Kind, protocol.SectionTrader)), cmp.Compare(a.ID, b.ID), a.rank-b.rank)
	})
	return sections, err
}

func visitSections(sections []orderedSection, visit func(id uint32, record *protocol.Record) error) (err error) {
	var reader protocol.RecordReader
	for i := range sections {
		for reader.Reset(&sections[i].Section); err == nil && reader.Next(); {
			err = visit(sections[i].ID, &reader.Record)
		}
		err = cmp.Or(err, reader.Err())
	}
	return err
}

func (r *Rebuilder) hasRules2() bool {
	return r.exchange.network.RulesAt(r.exchange.header.Batch) >= protocol.Rules2
}

func (r *Rebuilder) applyRegistryRecord(id uint32, record *protocol.Record) {
	switch e := r.exchange; record.Kind {
	case protocol.RecordAssetRegistered:
		e.addAsset(record.Asset)
	case protocol.RecordInstrumentListed:
		e.addInstrument(record.Instrument)
	case protocol.RecordHaltChanged:
		e.instruments[id].isHalted = record.Halted
	case protocol.RecordSettingsChanged:
		settings := record.Settings
		settings.FeeChanges = slices.Clone(settings.FeeChanges)
		e.instruments[id].settings = &settings
	case protocol.RecordBandChanged:
		e.bands[id] = record.Band
	case protocol.RecordStatusChanged:
		e.setStatus(protocol.TraderID(id), record.Status)
	case protocol.RecordKeyAdded:
		r.addKey(protocol.TraderID(id), record.Key)
	case protocol.RecordKeyRevoked:
		e.traders[id].keys = slices.DeleteFunc(slices.Clone(e.traders[id].keys), func(key protocol.TraderKey) bool { return key.Key == record.Key.Key })
	case protocol.RecordLimitChanged:
		e.traders[id].replaceLimitState().limits[record.Limit.Kind] = record.Limit.Value
	default:
	}
}

func (r *Rebuilder) addKey(id protocol.TraderID, key protocol.TraderKey) {
	if e := r.exchange; int(id) < len(e.traders) {
		e.traders[id].keys = append(slices.Clip(e.traders[id].keys), key)
	} else if e.addTrader([]protocol.TraderKey{key}); r.hasRules2() {
		e.setRegistrationKey(id, key.Key)
	}
}

func (r *Rebuilder) applyTradingRecord(id uint32, record *protocol.Record) error {
	switch e := r.exchange; record.Kind {
	case protocol.RecordMarketData:
		r.applyMarketData(id, &record.MarketData)
	case protocol.RecordOrderOpened:
		r.openOrder(&e.traders[id], &record.Order)
	case protocol.RecordOrderClosed:
		return r.applyFill(id, &protocol.Fill{ClientOrderID: record.Closure.ClientOrderID})
	case protocol.RecordFill:
		return r.applyFill(id, &record.Fill)
	case protocol.RecordMovement:
		r.applyMovement(protocol.TraderID(id), &record.Movement)
	case protocol.RecordPosting:
		return r.applyPosting(&e.traders[id].balances, record.Posting)
	default:
	}
	return nil
}

func (r *Rebuilder) applyMarketData(id uint32, data *protocol.MarketData) {
	e := r.exchange
	if e.books[id].referencePrice = data.Price; !r.hasRules2() {
		return
	}
	records := &e.marketData[id]
	if records.latest = (marketRecord{e.header.Batch, data.Append(nil)}); data.Volume > 0 {
		records.auction = records.latest
	}
}

func (r *Rebuilder) openOrder(owner *trader, request *protocol.Order) {
	instrument := &r.exchange.instruments[request.Instrument]
	opened := order{sequence: r.sequence, holding: owner.balances.find(request.Account, instrument.reservedAsset(request.Side))}
	opened.setRequest(request, r.exchange.header.Batch, r.exchange.network.RulesAt(r.exchange.header.Batch))
	r.sequence++
	owner.insertOrder(&opened, instrument)
}

// applyFill closes the order if nothing remains.
func (r *Rebuilder) applyFill(id uint32, fill *protocol.Fill) error {
	owner := &r.exchange.traders[id]
	slot := owner.orders.find(fill.ClientOrderID)
	if slot == 0 {
		return fmt.Errorf("trader %d has no open order %d", id, fill.ClientOrderID)
	}
	owner.commitFill(fill, &r.exchange.instruments[owner.orders.slots.at(slot).instrument])
	return nil
}

func (r *Rebuilder) applyMovement(id protocol.TraderID, moved *protocol.Movement) {
	e, key := r.exchange, newHoldingKey(moved.Account, moved.Asset)
	switch owner, sender := &e.traders[id], e.owners[moved.Counterparty]; {
	case moved.Amount < 0 && moved.ID != 0:
		owner.movementIDs.removeExpired(e.header.TimeMS, 2)
		owner.addMovementID(usedMovementID{moved.ID, computeFingerprint(buildMovementOperation(moved)), e.header.TimeMS})
	case moved.Amount > 0 && moved.Kind != protocol.MovementPenalty && sender != id && owner.balances.getBalance(moved.Account, moved.Asset) == 0:
		r.sponsors[key] = cmp.Or(r.sponsors[key], sponsorID(sender+1))
	}
}

// buildMovementOperation is the inverse of newDebit, but for the fields that the operation's kind does not encode.
func buildMovementOperation(debit *protocol.Movement) *protocol.Operation {
	kinds := map[protocol.MovementKind]protocol.OperationKind{
		protocol.MovementTransfer: protocol.OperationTransfer, protocol.MovementIssuance: protocol.OperationIssue, protocol.MovementRedemption: protocol.OperationRedeem,
	}
	return &protocol.Operation{
		Kind: kinds[debit.Kind], Account: debit.Account, Destination: debit.Counterparty, Asset: debit.Asset, Amount: -debit.Amount,
		MovementID: debit.ID, Reference: debit.Reference,
	}
}

func (r *Rebuilder) applyPosting(balances *balanceStore, posting protocol.Posting) error {
	key := newHoldingKey(posting.Account, posting.Asset)
	index, _ := balances.findOrCreate(key)
	balances.addBalance(index, posting.Delta)
	h := &balances.holdings[index]
	if h.balance != posting.Balance {
		return fmt.Errorf("account %d has balance %d of asset %d, expected %d", posting.Account, h.balance, posting.Asset, posting.Balance)
	}
	balances.updateSponsor(h, r.sponsors[key], nil)
	return nil
}

// Finish returns the state as of header, and the keys and the quota of every trader.
// The batch after header closes every open order. r must not be used afterwards.
func (r *Rebuilder) Finish(header protocol.ResultHeader) (state *Snapshot, admissions []protocol.AdmissionUpdate) {
	e := r.exchange
	e.header, e.batch.parameters = header, e.network.ParametersAt(header.Batch)
	e.batch.defaultLimits = e.computeDefaultLimits()
	for id := range protocol.TraderID(len(e.traders)) {
		settings := &e.traders[id].traderSettings
		settings.deadManDeadlineMS, settings.orderBaseline, settings.baselineBatch = max(1, header.TimeMS), 0, 0
		settings.reducedQuotaSlots, settings.isIncidentCharged, settings.quotaReducedBatch, settings.incidentStarts = 0, false, 0, nil
		limits := settings.replaceLimitState()
		limits.historyDebt, limits.historyBatch, limits.isThrottled = 0, 0, false
		for _, key := range settings.keys {
			if !key.ReadOnly {
				admissions = append(admissions, protocol.AdmissionUpdate{Kind: protocol.AdmissionAddKey, Trader: id, Key: key.Key})
			}
		}
		admissions = append(admissions, e.newQuotaUpdate(id))
	}
	return e.Snapshot(), admissions
}
