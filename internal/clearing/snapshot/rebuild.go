package snapshot

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/protocol"
)

// Rebuilder advances a state by the results of batches whose inputs are lost.
//
// Results do not record a dead-man switch, the unrecorded rest of a mass close, or the progress of the withholding
// and history rules. So Finish fires every trader's switch, and restarts those rules.
// Nor do they record the sponsor of a balance that was not zero at a batch's start, which remains its owner's.
type Rebuilder struct {
	// current has stale books, which snapshots do not hold.
	current *state.State
	// sponsors holds the sender that first credited each empty balance in the current batch.
	sponsors map[portfolio.HoldingKey]portfolio.SponsorID
	sequence uint32
}

// NewRebuilder takes ownership of start.
func NewRebuilder(start *state.State) *Rebuilder {
	return &Rebuilder{current: start, sponsors: map[portfolio.HoldingKey]portfolio.SponsorID{}}
}

// orderedSection is a section and its position among those of one batch.
type orderedSection struct {
	protocol.Section
	rank int
}

// ApplyResult takes the verified result of the next batch. shardSlices is indexed by shard.
// After an error, r must be discarded.
func (r *Rebuilder) ApplyResult(header protocol.ResultHeader, shardSlices [][]byte) error {
	r.setLastHeader(header)
	if r.current.Network.FindRecovery(header.Batch) == nil {
		r.current.Calendars.Advance(header.TimeMS)
	}
	r.sequence = 0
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
		r.current.AddAccount(newOwners[account])
	}
	if err = cmp.Or(err, visitSections(sections, r.applyTradingRecord)); err != nil {
		return fmt.Errorf("apply the result of batch %d: %w", header.Batch, err)
	}
	return nil
}

// setLastHeader leaves it to the next cleared batch to publish what a skipped first batch of rules 3 or later would have.
func (r *Rebuilder) setLastHeader(header protocol.ResultHeader) {
	current, network := r.current, r.current.Network
	lastRules, nextRules := current.GetLastRules(), network.RulesAt(header.Batch)
	current.LastHeader, current.LastClearedRules = header, 0
	current.BarredAccounts, current.EndedCalls = nil, nil // The batch after Finish closes every order.
	clear(current.PreviousCallEndsMS)
	if network.FindRecovery(header.Batch) != nil && nextRules >= protocol.Rules3 && lastRules < nextRules {
		current.LastClearedRules = lastRules
	}
}

// sortSections puts each trader's parts first, and then its sections from that of its own shard on.
func sortSections(shardSlices [][]byte) (sections []orderedSection, err error) {
	for shard, slice := range shardSlices {
		reader := protocol.NewSliceReader(slice)
		for reader.Next() {
			rank := protocol.GetPartIndex(protocol.TraderID(reader.ID), shard, len(shardSlices))
			switch {
			case reader.Kind.IsStateOnly() || (reader.Kind == protocol.SectionAsset && shard > 0):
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
	return r.current.Network.RulesAt(r.current.LastHeader.Batch) >= protocol.Rules2
}

func (r *Rebuilder) applyRegistryRecord(id uint32, record *protocol.Record) {
	switch current := r.current; record.Kind {
	case protocol.RecordAssetRegistered:
		current.AddAsset(record.Asset)
	case protocol.RecordInstrumentListed:
		current.AddInstrument(record.Instrument)
	case protocol.RecordHaltChanged:
		current.Instruments[id].IsHalted = record.Halted
	case protocol.RecordSettingsChanged:
		settings := record.Settings
		settings.FeeChanges = slices.Clone(settings.FeeChanges)
		current.Instruments[id].Settings = &settings
	case protocol.RecordBandChanged:
		current.Bands[id] = record.Band
	case protocol.RecordPhaseScheduled:
		current.Calendars.Schedule(record.Transition)
	case protocol.RecordStatusChanged:
		current.SetStatus(protocol.TraderID(id), record.Status)
	case protocol.RecordKeyAdded:
		r.addKey(protocol.TraderID(id), record.Key)
	case protocol.RecordKeyRevoked:
		current.Traders[id].Keys = slices.DeleteFunc(slices.Clone(current.Traders[id].Keys), func(key protocol.TraderKey) bool { return key.Key == record.Key.Key })
	case protocol.RecordAdminAction:
		current.ApplyAdminAction(&record.Action)
	case protocol.RecordLimitChanged:
		current.SetLimit(protocol.TraderID(id), record.Limit)
	default:
	}
}

func (r *Rebuilder) addKey(id protocol.TraderID, key protocol.TraderKey) {
	if current := r.current; int(id) < len(current.Traders) {
		current.Traders[id].Keys = append(slices.Clip(current.Traders[id].Keys), key)
	} else if current.AddTrader([]protocol.TraderKey{key}); r.hasRules2() {
		current.SetRegistrationKey(id, key.Key)
	}
}

func (r *Rebuilder) applyTradingRecord(id uint32, record *protocol.Record) error {
	switch current := r.current; record.Kind {
	case protocol.RecordMarketData:
		r.applyMarketData(id, &record.MarketData)
	case protocol.RecordOrderOpened:
		r.openOrder(&current.Traders[id], &record.Order)
	case protocol.RecordOrderClosed:
		return r.applyFill(id, &protocol.Fill{ClientOrderID: record.Closure.ClientOrderID})
	case protocol.RecordFill:
		return r.applyFill(id, &record.Fill)
	case protocol.RecordMovement:
		r.applyMovement(protocol.TraderID(id), &record.Movement)
	case protocol.RecordPosting:
		return r.applyPosting(&current.Traders[id].Balances, record.Posting)
	case protocol.RecordAccountStatusChanged:
		current.ApplyAccountStatus(current.LastHeader.Batch, record.AccountStatus)
	case protocol.RecordHolderChanged:
		if record.Holder.OwnAccount {
			current.ApplyHolderChange(current.LastHeader.Batch, record.Holder)
		}
	case protocol.RecordOrderIDUsed:
		r.applyUsedOrderID(&current.Traders[id], record.UsedID)
	case protocol.RecordSessionOpened:
		current.Traders[id].Sessions.StoreSession(record.Session)
	case protocol.RecordSessionRequest:
		return r.applySessionRequest(id, &record.Request)
	default:
	}
	return nil
}

func (r *Rebuilder) applyMarketData(id uint32, data *protocol.MarketData) {
	current := r.current
	if current.Books[id].ReferencePrice = data.Price; !r.hasRules2() {
		return
	}
	records := &current.MarketData[id]
	if records.Latest = (market.Record{Batch: current.LastHeader.Batch, Payload: data.Append(nil)}); data.Volume > 0 {
		records.Auction = records.Latest
	}
}

func (r *Rebuilder) openOrder(owner *portfolio.Trader, request *protocol.Order) {
	instrument := &r.current.Instruments[request.Instrument]
	opened := portfolio.Order{Sequence: r.sequence, Holding: owner.Balances.Find(request.Account, instrument.ReservedAsset(request.Side))}
	opened.SetRequest(request, r.current.LastHeader.Batch, r.current.Network.RulesAt(r.current.LastHeader.Batch))
	r.sequence++
	owner.InsertOrder(&opened, instrument)
}

// applyFill closes the order if nothing remains.
func (r *Rebuilder) applyFill(id uint32, fill *protocol.Fill) error {
	owner := &r.current.Traders[id]
	slot := owner.Orders.Find(fill.ClientOrderID)
	if slot == 0 {
		return fmt.Errorf("trader %d has no open order %d", id, fill.ClientOrderID)
	}
	owner.CommitFill(fill, &r.current.Instruments[owner.Orders.Slots.At(slot).Instrument])
	return nil
}

func (r *Rebuilder) applyMovement(id protocol.TraderID, moved *protocol.Movement) {
	current, key := r.current, portfolio.NewHoldingKey(moved.Account, moved.Asset)
	switch owner, sender := &current.Traders[id], current.Owners[moved.Counterparty]; {
	case moved.Amount < 0 && moved.ID != 0:
		r.addUsedID(owner, portfolio.MovementIDs, moved.ID, portfolio.ComputeFingerprint(buildMovementOperation(moved)))
	case moved.Amount > 0 && moved.Kind != protocol.MovementPenalty && sender != id && owner.Balances.GetBalance(moved.Account, moved.Asset) == 0:
		r.sponsors[key] = cmp.Or(r.sponsors[key], portfolio.SponsorID(sender+1))
	}
}

// addUsedID removes more expired entries than it adds, so a long replay holds no more IDs than clearing did.
func (r *Rebuilder) addUsedID(owner *portfolio.Trader, kind portfolio.IDKind, id, value uint64) {
	const removalsPerAddition = 2
	timeMS := r.current.LastHeader.TimeMS
	owner.IDLogs[kind].RemoveExpired(timeMS, removalsPerAddition)
	owner.AddUsedID(kind, portfolio.UsedID{ID: id, Value: value, TimeMS: timeMS})
}

// applyUsedOrderID ignores the record of a repeated order.
func (r *Rebuilder) applyUsedOrderID(owner *portfolio.Trader, used protocol.UsedOrderID) {
	_, isRepeated := owner.IDLogs[portfolio.UniqueOrderIDs].FindValue(used.ClientOrderID, r.current.LastHeader.TimeMS)
	if !isRepeated {
		r.addUsedID(owner, portfolio.UniqueOrderIDs, used.ClientOrderID, used.FirstBatch)
	}
}

func (r *Rebuilder) applySessionRequest(id uint32, request *protocol.SessionRequest) error {
	sessions := &r.current.Traders[id].Sessions
	index := sessions.FindID(request.SessionID)
	if index < 0 {
		return fmt.Errorf("trader %d has no session %d", id, request.SessionID)
	}
	sessions.StoreSession(protocol.Session{ID: request.SessionID, Generation: (*sessions)[index].Generation, RequestCount: request.RequestCount})
	return nil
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

func (r *Rebuilder) applyPosting(balances *portfolio.BalanceStore, posting protocol.Posting) error {
	key := portfolio.NewHoldingKey(posting.Account, posting.Asset)
	index, _ := balances.FindOrCreate(key)
	balances.AddBalance(index, posting.Delta)
	h := &balances.Holdings[index]
	if h.Balance != posting.Balance {
		return fmt.Errorf("account %d has balance %d of asset %d, expected %d", posting.Account, h.Balance, posting.Asset, posting.Balance)
	}
	balances.UpdateSponsor(h, r.sponsors[key], nil)
	return nil
}

// Finish returns the state as of header, and the keys and the quota of every trader.
// The batch after header closes every open order. r must not be used afterwards.
func (r *Rebuilder) Finish(header protocol.ResultHeader) (snapshot *Snapshot, admissions []protocol.AdmissionUpdate) {
	current := r.current
	r.setLastHeader(header)
	batch := rules.Batch{State: current}
	batch.SelectParameters(header.Batch)
	for id := range protocol.TraderID(len(current.Traders)) {
		settings := &current.Traders[id].TraderSettings
		settings.DeadManDeadlineMS, settings.OrderBaseline, settings.BaselineBatch = max(1, header.TimeMS), 0, 0
		settings.ReducedQuotaSlots, settings.IsIncidentCharged, settings.QuotaReducedBatch, settings.IncidentStarts = 0, false, 0, nil
		limits := settings.ReplaceLimitState()
		limits.HistoryDebt, limits.VolumeDebt, limits.HistoryBatch, limits.IsThrottled = 0, 0, 0, false
		for _, key := range settings.Keys {
			if !key.ReadOnly {
				admissions = append(admissions, protocol.AdmissionUpdate{Kind: protocol.AdmissionAddKey, Trader: id, Key: key.Key})
			}
		}
		admissions = append(admissions, batch.NewQuotaUpdate(id))
	}
	return Take(current), admissions
}
