// Package registry runs step 4 of a batch: the operations that change keys, accounts, limits, assets and instruments.
package registry

import (
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/protocol"
)

// Registrations holds the changes of one trader's keys, limits and accounts in the running batch.
type Registrations struct {
	Records []byte
	// LimitRecords is for the trader's SectionOrderChanges.
	LimitRecords []byte
	Accounts     []protocol.AccountID
}

// Changes is what the step has done in one batch. Its zero value is no change.
type Changes struct {
	// AssetSections and TermsSections are copied to every slice.
	AssetSections, TermsSections []byte
	// instrumentRecords is indexed by instrument, or empty.
	instrumentRecords [][]byte
	Registrations     map[protocol.TraderID]*Registrations
	// RegisteredTraders has the keys of registrations in ascending order.
	RegisteredTraders []protocol.TraderID
	// Movements has a debit and a credit for each forced transfer, which step 3 posts after those of step 1.
	Movements []trading.Movement
	// KeyUpdates precede the quota updates of step 1, and LimitQuotaUpdates follow them.
	KeyUpdates, LimitQuotaUpdates []protocol.AdmissionUpdate
}

// GetInstrumentRecords returns the encoded records of an instrument.
func (c *Changes) GetInstrumentRecords(id int) []byte {
	if len(c.instrumentRecords) == 0 {
		return nil
	}
	return c.instrumentRecords[id]
}

// registry applies the operations that change shared state. It runs on one goroutine.
type registry struct {
	*rules.Batch
	*Changes
	hasNewSettings, hasNewTerms map[protocol.InstrumentID]bool
	haltAllCount                int
	// newestInstrument is what protocol.NewestInstrument names. It has that value unless the latest listing has succeeded.
	newestInstrument protocol.InstrumentID
	hasStalePhases   bool
	// approvalCounts is nil until getApprovalCounts computes it.
	approvalCounts map[protocol.TraderID]int
	// startControls has, as of the batch's start, the account controls that have changed since.
	startControls map[protocol.TraderID]*protocol.AccountControls
	forcedAmounts map[portfolio.HoldingKey]int64
}

// HasWork reports whether Apply may change anything.
func HasWork(batch *rules.Batch, effects []*trading.Effects) bool {
	return batch.IsAmended() || batch.KeyExpiries.MayBeDue(batch.Header.TimeMS) ||
		len(batch.CallEnds)+len(batch.RephasedInstruments) > 0 || (&registry{Batch: batch}).listDueKeyReplacements() != nil ||
		slices.ContainsFunc(effects, func(effect *trading.Effects) bool { return len(effect.RegistryOperations) > 0 })
}

// Apply runs step 4, which has no rollback.
func Apply(batch *rules.Batch, effects []*trading.Effects) *Changes {
	changes := &Changes{instrumentRecords: make([][]byte, len(batch.Instruments))}
	r := registry{Batch: batch, Changes: changes, hasNewSettings: map[protocol.InstrumentID]bool{}, hasNewTerms: map[protocol.InstrumentID]bool{}}
	r.newestInstrument = protocol.NewestInstrument
	r.endCalls()
	r.revokeExpiredKeys()
	for _, effect := range effects {
		r.applyOperations(effect.RegistryOperations)
	}
	r.applyKeyReplacements()
	if r.IsAmended() {
		r.applyAmendedLimits()
		r.startApproverQuotas()
	}
	r.publishPhases()
	r.recordSettings()
	r.recordTerms()
	r.RegisteredTraders = slices.Sorted(maps.Keys(r.Registrations))
	return changes
}

// applyOperation takes an operation whose sender is authorized. recordAction applies a change of the roles.
func (r *registry) applyOperation(operation *trading.RegistryOperation) protocol.ResultCode {
	switch operation.Kind {
	case protocol.OperationCreateAccount:
		return r.createAccount(operation)
	case protocol.OperationAddKey:
		return r.addKey(operation.Sender, operation.GetTraderKey())
	case protocol.OperationRevokeKey:
		return r.revokeKey(operation.Sender, operation.Key)
	case protocol.OperationCancelKeyReplacement:
		return r.cancelKeyReplacement(operation.Sender)
	case protocol.OperationSetAccountStatus:
		return r.setAccountStatus(operation)
	case protocol.OperationSetHolder:
		return r.setHolder(operation)
	case protocol.OperationForceTransfer:
		return r.forceTransfer(&operation.Operation)
	case protocol.OperationSetRole:
		return r.checkRoleChange(&operation.Operation)
	case protocol.OperationSetThreshold:
		return r.checkThreshold(operation.Role, operation.Amount)
	case protocol.OperationRegisterTrader:
		return r.registerTrader(operation)
	case protocol.OperationRegisterAsset:
		return r.registerAsset(operation)
	case protocol.OperationListInstrument:
		return r.listInstrument(operation)
	case protocol.OperationSetLimit:
		return r.setLimit(operation.Trader, operation.Limit)
	case protocol.OperationSetMarket:
		return r.setMarket(operation.Instrument, operation.Setting, operation.Amount)
	case protocol.OperationSchedulePhase:
		return r.schedulePhase(operation.Sender, operation.Transition)
	case protocol.OperationSetHaltAll:
		return r.setHaltAll(operation.Halted)
	case protocol.OperationSetSuspension:
		return r.setSuspension(operation.Trader, operation.Suspended)
	default:
		return r.setHalt(operation.Instrument, operation.Halted)
	}
}

func (r *registry) getRegistrations(id protocol.TraderID) *Registrations {
	if r.Registrations == nil {
		r.Registrations = map[protocol.TraderID]*Registrations{}
	}
	if r.Registrations[id] == nil {
		r.Registrations[id] = &Registrations{}
	}
	return r.Registrations[id]
}

func (r *registry) recordKeyChange(id protocol.TraderID, key protocol.TraderKey, kind protocol.RecordKind, update protocol.AdmissionUpdateKind) {
	registrations := r.getRegistrations(id)
	registrations.Records = (&protocol.Record{Kind: kind, Key: key}).Append(registrations.Records)
	// Admission does not know a read-only key, whose envelopes therefore use no nonce or quota and cause no fee.
	if !key.ReadOnly {
		r.KeyUpdates = append(r.KeyUpdates, protocol.AdmissionUpdate{Kind: update, Trader: id, Key: key.Key})
	}
}

func (r *registry) openAccount(owner protocol.TraderID) protocol.AccountID {
	account, registrations := r.AddAccount(owner), r.getRegistrations(owner)
	registrations.Accounts = append(registrations.Accounts, account)
	return account
}

func (r *registry) createAccount(operation *trading.RegistryOperation) protocol.ResultCode {
	if len(r.Owners) >= protocol.MaxAccounts || r.Traders[operation.Sender].AccountCount >= r.GetLimit(operation.Sender, protocol.LimitAccounts) {
		return protocol.ResultLimitExceeded
	}
	account := r.openAccount(operation.Sender)
	operation.ReportCreation(uint64(account), account)
	return protocol.ResultOK
}

func (r *registry) addKey(id protocol.TraderID, key protocol.TraderKey) protocol.ResultCode {
	trader := &r.Traders[id]
	switch {
	case key.Key.Validate() != nil:
		return protocol.ResultInvalidKey
	case trader.FindKey(key.Key) >= 0:
		return protocol.ResultDuplicateKey
	case key.IsExpired(r.Header.TimeMS):
		return protocol.ResultInvalidTime
	case len(trader.Keys) >= r.getMaxKeyCount():
		return protocol.ResultLimitExceeded
	}
	r.KeyExpiries.TrackKeys(id, key)
	trader.Keys = append(slices.Clip(trader.Keys), key)
	r.recordKeyChange(id, key, protocol.RecordKeyAdded, protocol.AdmissionAddKey)
	return protocol.ResultOK
}

func (r *registry) revokeKey(id protocol.TraderID, key protocol.PublicKey) protocol.ResultCode {
	trader := &r.Traders[id]
	index := trader.FindKey(key)
	if index < 0 {
		return protocol.ResultUnknownKey
	}
	remaining := slices.Concat(trader.Keys[:index], trader.Keys[index+1:])
	if !slices.ContainsFunc(remaining, func(other protocol.TraderKey) bool { return !other.TradeOnly && !other.ReadOnly }) {
		return protocol.ResultLastKey
	}
	r.recordKeyChange(id, trader.Keys[index], protocol.RecordKeyRevoked, protocol.AdmissionRevokeKey)
	trader.Keys = remaining
	return protocol.ResultOK
}

func (r *registry) registerTrader(operation *trading.RegistryOperation) protocol.ResultCode {
	switch existing, isRepeated := r.TradersByRegistrationKey[operation.Key]; {
	case isRepeated && r.Traders[existing].FindKey(operation.Key) < 0:
		return protocol.ResultDuplicateKey
	case isRepeated:
		operation.ReportCreation(uint64(existing), r.Traders[existing].FirstAccount)
		return protocol.ResultOK
	case operation.Key.Validate() != nil:
		return protocol.ResultInvalidKey
	case len(r.Owners) >= protocol.MaxAccounts:
		return protocol.ResultLimitExceeded
	}
	key := protocol.TraderKey{Key: operation.Key}
	id := r.AddTrader([]protocol.TraderKey{key})
	if r.Version >= protocol.Rules2 {
		r.SetRegistrationKey(id, operation.Key)
	}
	r.recordKeyChange(id, key, protocol.RecordKeyAdded, protocol.AdmissionAddKey)
	// Admission gives a new trader the quota of the genesis.
	if r.GetQuota(id) != r.Network.Parameters.TraderQuotaSlots {
		r.updateQuota(id)
	}
	operation.ReportCreation(uint64(id), r.openAccount(id))
	return protocol.ResultOK
}

func (r *registry) setLimit(id protocol.TraderID, limit protocol.Limit) protocol.ResultCode {
	switch {
	case !r.HasTrader(id):
		return protocol.ResultUnknownTrader
	case limit.Value > limit.Kind.GetMaxValue():
		return protocol.ResultInvalidAmount
	}
	r.SetLimit(id, limit)
	registrations := r.getRegistrations(id)
	registrations.Records = limit.Append(append(registrations.Records, byte(limit.Kind.GetEncodedKind())))
	r.publishLimit(id, limit)
	r.updateQuota(id)
	return protocol.ResultOK
}

// publishLimit puts limit in the state of the trader's shard, where gateways read it.
func (r *registry) publishLimit(id protocol.TraderID, limit protocol.Limit) {
	if r.Version >= protocol.Rules3 {
		registrations := r.getRegistrations(id)
		registrations.LimitRecords = limit.Append(append(registrations.LimitRecords, byte(limit.Kind.GetEncodedKind())))
	}
}

// applyAmendedLimits follows a change of the default quota, and publishes every set limit in the first batch of rules 3 or later. See recordTerms.
func (r *registry) applyAmendedLimits() {
	previous, isFirstBatch := r.Network.ParametersAt(r.LastHeader.Batch), r.GetLastRules() < r.Version
	for id := range protocol.TraderID(len(r.Traders)) {
		if previous.TraderQuotaSlots != r.Parameters.TraderQuotaSlots {
			r.updateQuota(id)
		}
		if isFirstBatch {
			for _, limit := range r.Traders[id].Limits.ListSet() {
				r.publishLimit(id, limit)
			}
		}
	}
}

func (r *registry) updateQuota(id protocol.TraderID) {
	r.LimitQuotaUpdates = append(r.LimitQuotaUpdates, r.NewQuotaUpdate(id))
}

func (r *registry) registerAsset(operation *trading.RegistryOperation) protocol.ResultCode {
	switch {
	case operation.NewAsset.Validate(protocol.AccountID(len(r.Owners))) != nil:
		return protocol.ResultInvalidDefinition
	case r.AssetSymbols[operation.NewAsset.Symbol]:
		return protocol.ResultDuplicateSymbol
	}
	id := r.AddAsset(*operation.NewAsset)
	record := protocol.Record{Kind: protocol.RecordAssetRegistered, Asset: *operation.NewAsset}
	r.AssetSections = protocol.AppendSection(r.AssetSections, protocol.SectionAsset, uint32(id), record.Append(nil))
	operation.ReportCreation(uint64(id), 0)
	return protocol.ResultOK
}

func (r *registry) listInstrument(operation *trading.RegistryOperation) protocol.ResultCode {
	r.newestInstrument = protocol.NewestInstrument
	switch {
	case operation.NewInstrument.Validate(len(r.Assets)) != nil || r.Assets[operation.NewInstrument.Quote].Restricted:
		return protocol.ResultInvalidDefinition
	case r.InstrumentSymbols[operation.NewInstrument.Symbol]:
		return protocol.ResultDuplicateSymbol
	}
	id := r.AddInstrument(*operation.NewInstrument)
	record := protocol.Record{Kind: protocol.RecordInstrumentListed, Instrument: *operation.NewInstrument}
	r.instrumentRecords = append(r.instrumentRecords, record.Append(nil))
	r.NextBands, r.hasNewTerms[id], r.newestInstrument = append(r.NextBands, protocol.BandState{}), true, id
	if r.Version >= protocol.Rules2 {
		r.useSettings(id).BandPPM = protocol.DefaultBandPPM
	}
	operation.ReportCreation(uint64(id), 0)
	return protocol.ResultOK
}

func (r *registry) setHalt(id protocol.InstrumentID, isHalted bool) protocol.ResultCode {
	if !r.HasInstrument(id) {
		return protocol.ResultUnknownInstrument
	}
	if r.Instruments[id].IsHalted = isHalted; r.Instruments[id].Settings.HaltedByAll {
		r.useSettings(id).HaltedByAll = false
	}
	record := protocol.Record{Kind: protocol.RecordHaltChanged, Halted: isHalted}
	r.instrumentRecords[id] = record.Append(r.instrumentRecords[id])
	return protocol.ResultOK
}
