package exchange

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// registryOperation is an operation that waits for step 4. Its result belongs at outcome.Results[index].
type registryOperation struct {
	protocol.Operation
	sender  protocol.TraderID
	outcome *protocol.Outcome
	index   int
}

func (o *registryOperation) reportCreation(id uint64, account protocol.AccountID) {
	o.outcome.Creations = append(o.outcome.Creations, protocol.Creation{Index: o.index, ID: id, Account: account})
}

// traderRegistrations holds the changes of one trader's keys, limits and accounts in the running batch.
type traderRegistrations struct {
	records []byte
	// limitRecords is for the trader's SectionOrderChanges.
	limitRecords []byte
	accounts     []protocol.AccountID
}

// registry applies the operations that change shared state. It runs on one goroutine.
type registry struct {
	*Exchange
	admissionUpdates []protocol.AdmissionUpdate
	hasNewSettings   map[protocol.InstrumentID]bool
	haltAllCount     int
}

// applyRegistryOperations runs step 4, and returns its changes of keys.
func (e *Exchange) applyRegistryOperations(effects []*traderEffects) []protocol.AdmissionUpdate {
	r, tasks := registry{Exchange: e, hasNewSettings: map[protocol.InstrumentID]bool{}}, e.getTraderTasks()
	for _, effect := range effects {
		for i := range effect.registryOperations {
			operation := &effect.registryOperations[i]
			operation.outcome.Results[operation.index] = r.applyOperation(operation)
		}
	}
	r.applyKeyReplacements()
	if e.isAmended() {
		r.applyAmendedLimits()
	}
	r.recordSettings()
	// The last task encodes the sections of new traders.
	tasks[len(tasks)-1].ids.end = len(e.traders)
	e.batch.registeredTraders = slices.Sorted(maps.Keys(e.batch.registrations))
	return r.admissionUpdates
}

func (r *registry) applyOperation(operation *registryOperation) protocol.ResultCode {
	switch kind := operation.Kind; {
	case kind == protocol.OperationCreateAccount:
		return r.createAccount(operation)
	case kind == protocol.OperationAddKey:
		return r.addKey(operation.sender, operation.GetTraderKey())
	case kind == protocol.OperationRevokeKey:
		return r.revokeKey(operation.sender, operation.Key)
	case kind == protocol.OperationCancelKeyReplacement:
		return r.cancelKeyReplacement(operation.sender)
	case operation.sender != r.administrator:
		return protocol.ResultNotAuthorized
	case kind == protocol.OperationRegisterTrader:
		return r.registerTrader(operation)
	case kind == protocol.OperationRegisterAsset:
		return r.registerAsset(operation)
	case kind == protocol.OperationListInstrument:
		return r.listInstrument(operation)
	case kind == protocol.OperationSetLimit:
		return r.setLimit(operation.Trader, operation.Limit)
	case kind == protocol.OperationSetMarket:
		return r.setMarket(operation.Instrument, operation.Setting, operation.Amount)
	case kind == protocol.OperationSetHaltAll:
		return r.setHaltAll(operation.Halted)
	case kind == protocol.OperationSetSuspension:
		return r.setSuspension(operation.Trader, operation.Suspended)
	default:
		return r.setHalt(operation.Instrument, operation.Halted)
	}
}

func (r *registry) getRegistrations(id protocol.TraderID) *traderRegistrations {
	if r.batch.registrations == nil {
		r.batch.registrations = map[protocol.TraderID]*traderRegistrations{}
	}
	if r.batch.registrations[id] == nil {
		r.batch.registrations[id] = &traderRegistrations{}
	}
	return r.batch.registrations[id]
}

func (r *registry) recordKeyChange(id protocol.TraderID, key protocol.TraderKey, kind protocol.RecordKind, update protocol.AdmissionUpdateKind) {
	registrations := r.getRegistrations(id)
	registrations.records = (&protocol.Record{Kind: kind, Key: key}).Append(registrations.records)
	// Admission does not know a read-only key, whose envelopes therefore use no nonce or quota and cause no fee.
	if !key.ReadOnly {
		r.admissionUpdates = append(r.admissionUpdates, protocol.AdmissionUpdate{Kind: update, Trader: id, Key: key.Key})
	}
}

func (r *registry) openAccount(owner protocol.TraderID) protocol.AccountID {
	account, registrations := r.addAccount(owner), r.getRegistrations(owner)
	registrations.accounts = append(registrations.accounts, account)
	return account
}

func (r *registry) createAccount(operation *registryOperation) protocol.ResultCode {
	if len(r.owners) >= protocol.MaxAccounts || r.traders[operation.sender].accountCount >= r.getLimit(operation.sender, protocol.LimitAccounts) {
		return protocol.ResultLimitExceeded
	}
	account := r.openAccount(operation.sender)
	operation.reportCreation(uint64(account), account)
	return protocol.ResultOK
}

func (r *registry) addKey(id protocol.TraderID, key protocol.TraderKey) protocol.ResultCode {
	trader := &r.traders[id]
	switch {
	case key.Key.Validate() != nil:
		return protocol.ResultInvalidKey
	case trader.findKey(key.Key) >= 0:
		return protocol.ResultDuplicateKey
	case len(trader.keys) >= protocol.MaxKeysPerTrader:
		return protocol.ResultLimitExceeded
	}
	trader.keys = append(slices.Clip(trader.keys), key)
	r.recordKeyChange(id, key, protocol.RecordKeyAdded, protocol.AdmissionAddKey)
	return protocol.ResultOK
}

func (r *registry) revokeKey(id protocol.TraderID, key protocol.PublicKey) protocol.ResultCode {
	trader := &r.traders[id]
	index := trader.findKey(key)
	if index < 0 {
		return protocol.ResultUnknownKey
	}
	remaining := slices.Concat(trader.keys[:index], trader.keys[index+1:])
	if !slices.ContainsFunc(remaining, func(other protocol.TraderKey) bool { return !other.TradeOnly && !other.ReadOnly }) {
		return protocol.ResultLastKey
	}
	r.recordKeyChange(id, trader.keys[index], protocol.RecordKeyRevoked, protocol.AdmissionRevokeKey)
	trader.keys = remaining
	return protocol.ResultOK
}

func (r *registry) registerTrader(operation *registryOperation) protocol.ResultCode {
	switch existing, isRepeated := r.tradersByRegistrationKey[operation.Key]; {
	case isRepeated && r.traders[existing].findKey(operation.Key) < 0:
		return protocol.ResultDuplicateKey
	case isRepeated:
		operation.reportCreation(uint64(existing), r.traders[existing].firstAccount)
		return protocol.ResultOK
	case operation.Key.Validate() != nil:
		return protocol.ResultInvalidKey
	case len(r.owners) >= protocol.MaxAccounts:
		return protocol.ResultLimitExceeded
	}
	key := protocol.TraderKey{Key: operation.Key}
	id := r.addTrader([]protocol.TraderKey{key})
	if r.batch.rules >= protocol.Rules2 {
		r.setRegistrationKey(id, operation.Key)
	}
	r.recordKeyChange(id, key, protocol.RecordKeyAdded, protocol.AdmissionAddKey)
	// Admission gives a new trader the quota of the genesis.
	if r.getQuota(id) != r.network.Parameters.TraderQuotaSlots {
		r.updateQuota(id)
	}
	operation.reportCreation(uint64(id), r.openAccount(id))
	return protocol.ResultOK
}

func (e *Exchange) setRegistrationKey(id protocol.TraderID, key protocol.PublicKey) {
	e.traders[id].registrationKey, e.tradersByRegistrationKey[key] = &key, id
}

func (r *registry) setLimit(id protocol.TraderID, limit protocol.Limit) protocol.ResultCode {
	switch {
	case !r.hasTrader(id):
		return protocol.ResultUnknownTrader
	case limit.Value > protocol.MaxLimitValue:
		return protocol.ResultInvalidAmount
	}
	r.getWritableTrader(id).replaceLimitState().limits[limit.Kind] = limit.Value
	registrations := r.getRegistrations(id)
	registrations.records = limit.Append(append(registrations.records, byte(protocol.RecordLimitChanged)))
	r.publishLimit(id, limit)
	r.updateQuota(id)
	return protocol.ResultOK
}

// publishLimit puts limit in the state of the trader's shard, where gateways read it.
func (r *registry) publishLimit(id protocol.TraderID, limit protocol.Limit) {
	if r.batch.rules >= protocol.Rules3 {
		registrations := r.getRegistrations(id)
		registrations.limitRecords = limit.Append(append(registrations.limitRecords, byte(protocol.RecordLimitChanged)))
	}
}

// applyAmendedLimits follows a change of the default quota, and publishes the limits that were set before rules 3.
func (r *registry) applyAmendedLimits() {
	previous := r.network.ParametersAt(r.header.Batch)
	for id := range protocol.TraderID(len(r.traders)) {
		if previous.TraderQuotaSlots != r.batch.parameters.TraderQuotaSlots {
			r.updateQuota(id)
		}
		if previous.RulesVersion < protocol.Rules3 {
			for _, limit := range r.traders[id].limits.ListSet() {
				r.publishLimit(id, limit)
			}
		}
	}
}

func (r *registry) updateQuota(id protocol.TraderID) {
	r.batch.limitQuotaUpdates = append(r.batch.limitQuotaUpdates, r.newQuotaUpdate(id))
}

func (r *registry) registerAsset(operation *registryOperation) protocol.ResultCode {
	switch {
	case operation.NewAsset.Validate(protocol.AccountID(len(r.owners))) != nil:
		return protocol.ResultInvalidDefinition
	case r.assetSymbols[operation.NewAsset.Symbol]:
		return protocol.ResultDuplicateSymbol
	}
	id := r.addAsset(*operation.NewAsset)
	record := protocol.Record{Kind: protocol.RecordAssetRegistered, Asset: *operation.NewAsset}
	r.batch.assetSections = protocol.AppendSection(r.batch.assetSections, protocol.SectionAsset, uint32(id), record.Append(nil))
	operation.reportCreation(uint64(id), 0)
	return protocol.ResultOK
}

func (r *registry) listInstrument(operation *registryOperation) protocol.ResultCode {
	switch {
	case operation.NewInstrument.Validate(len(r.assets)) != nil:
		return protocol.ResultInvalidDefinition
	case r.instrumentSymbols[operation.NewInstrument.Symbol]:
		return protocol.ResultDuplicateSymbol
	}
	id := r.addInstrument(*operation.NewInstrument)
	record := protocol.Record{Kind: protocol.RecordInstrumentListed, Instrument: *operation.NewInstrument}
	r.scratch.instrumentRecords = append(r.scratch.instrumentRecords, record.Append(nil))
	if r.scratch.auctions = append(r.scratch.auctions, auctionOutput{}); r.batch.rules >= protocol.Rules2 {
		r.useSettings(id).BandPPM = protocol.DefaultBandPPM
	}
	operation.reportCreation(uint64(id), 0)
	return protocol.ResultOK
}

func (r *registry) setHalt(id protocol.InstrumentID, isHalted bool) protocol.ResultCode {
	if !r.hasInstrument(id) {
		return protocol.ResultUnknownInstrument
	}
	if r.instruments[id].isHalted = isHalted; r.instruments[id].settings.HaltedByAll {
		r.useSettings(id).HaltedByAll = false
	}
	record := protocol.Record{Kind: protocol.RecordHaltChanged, Halted: isHalted}
	r.scratch.instrumentRecords[id] = record.Append(r.scratch.instrumentRecords[id])
	return protocol.ResultOK
}
