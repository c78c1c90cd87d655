package main

import (
	"fmt"
	"maps"
	"slices"

	"kiwara.example/kiwara/client"
)

const (
	partsPerMillion    = 1_000_000
	maxFeeDiscountPPM  = 500_000
	maxHaltAllPerBatch = 4
	maxKeysPerTrader   = 64

	limitSelfTradeScope, limitFeeDiscount, limitMakerDiscount client.LimitKind = 9, 10, 11
)

// registryModel holds what "Registry operations" of docs/market-rules.md changes, apart from the markets and the traders.
type registryModel struct {
	hasRestrictedAsset bool
	listedCount        int
	// accounts is the state after the latest operation, and initialAccounts that at the start of the batch's step 4.
	accounts, initialAccounts [accountCount]accountControls
	// In the previous batch, removedHolders left the allowlist and flaggedAccounts got a flag, even if that was reverted.
	removedHolders, flaggedAccounts map[client.AccountID]bool
	roles                           map[client.Role]*roleModel
	proposals                       map[client.ProposalID]*proposalModel
	calendars                       [calendarCount + 1]calendarModel
	haltAllCount                    int
}

type accountControls struct{ isBlocked, isFrozen, isHolder bool }

type roleModel struct {
	holders   map[uint32]bool
	threshold int
}

type proposalModel struct {
	role      client.Role
	approvers map[uint32]bool
	hasRun    bool
}

type calendarModel struct {
	phase       client.Phase
	transitions []client.PhaseTransition
}

// registryRequest is one registry operation or one proposal. codes is part of its envelope's results.
type registryRequest struct {
	sender     uint32
	operations []client.Operation
	codes      []client.ResultCode
}

func newRegistryModel() registryModel {
	registry := registryModel{
		listedCount: instrumentCount, removedHolders: map[client.AccountID]bool{}, flaggedAccounts: map[client.AccountID]bool{},
		roles: map[client.Role]*roleModel{}, proposals: map[client.ProposalID]*proposalModel{},
	}
	for _, role := range []client.Role{client.RoleOperations, client.RoleListing, client.RoleCompliance, client.RoleGovernance} {
		registry.roles[role] = &roleModel{holders: map[uint32]bool{administrator: true}, threshold: 1}
	}
	return registry
}

// findRole returns 0 if operation needs no role.
func findRole(operation *client.Operation) (role client.Role, needsOneHolder bool) {
	switch operation.Kind {
	case operationSetHalt, operationSetHaltAll:
		return client.RoleOperations, operation.Halted
	case operationSchedulePhase:
		return client.RoleOperations, false
	case operationRegisterRestrictedAsset, operationRegisterAsset, operationListInstrument, operationSetMarket, operationSetLimit:
		return client.RoleListing, false
	case operationSetSuspension:
		return client.RoleCompliance, operation.Suspended
	case operationForceTransfer:
		return client.RoleCompliance, false
	case operationSetAccountStatus:
		if operation.Flag == client.AccountFrozen {
			return client.RoleCompliance, operation.Enabled
		}
	case operationSetRole, operationSetThreshold:
		return client.RoleGovernance, false
	}
	return 0, false
}

func isRegistryOperation(operation *client.Operation) bool {
	role, _ := findRole(operation)
	return role != 0 || slices.Contains([]client.OperationKind{operationApprove, operationAddKey, operationRevokeKey, operationSetAccountStatus, operationSetHolder}, operation.Kind)
}

func newAdminRecord(sender uint32, operation *client.Operation, code client.ResultCode, proposalID client.ProposalID) Record {
	return Record{Kind: client.RecordAdminAction, Counterparty: uint64(sender), Code: uint8(code), Reference: fmt.Sprintf("%s, proposal %x", operation.Describe(), proposalID[:4])}
}

func newKeyRecord(kind client.RecordKind, key client.PublicKey) Record {
	return Record{Kind: kind, Reference: key.String()}
}

func newLimitRecord(limit client.Limit) Record {
	return Record{Kind: client.RecordLimitChanged, Code: uint8(limit.Kind), Quantity: int64(limit.Value)}
}

func newTransitionRecord(transition client.PhaseTransition) Record {
	return Record{Kind: client.RecordPhaseScheduled, Reference: fmt.Sprintf("%+v", transition)}
}

func newAccountStatusRecord(status client.AccountStatus) Record {
	return Record{Kind: client.RecordAccountStatusChanged, Account: uint64(status.Account), Reference: fmt.Sprintf("%+v", status)}
}

func newHolderRecord(change client.HolderChange) Record {
	return Record{Kind: client.RecordHolderChanged, Account: uint64(change.Account), Reference: fmt.Sprintf("%+v", change)}
}

// applyRegistryStep is step 4 of a batch.
func (m *Model) applyRegistryStep() {
	for trader := range uint32(len(m.traders)) {
		for key := range m.traders[trader].scopedKeys {
			if !m.isKeyValid(trader, key) {
				delete(m.traders[trader].scopedKeys, key)
				m.addRecord(trader, newKeyRecord(client.RecordKeyRevoked, key))
				m.eventCounts["expired_keys"]++
			}
		}
	}
	m.initialAccounts, m.haltAllCount = m.accounts, 0
	for _, request := range m.registryRequests {
		if request.operations[0].Kind == operationApprove {
			m.applyProposal(request)
			continue
		}
		operation := &request.operations[0]
		role, needsOneHolder := findRole(operation)
		isHolder := role != 0 && m.roles[role].holders[request.sender]
		if role == 0 || isHolder && (needsOneHolder || m.roles[role].threshold == 1) {
			request.codes[0] = m.applyRegistryOperation(request.sender, operation)
		} else {
			request.codes[0] = client.ResultNotAuthorized
			m.eventCounts["unauthorized_role_operations"]++
		}
		if isHolder {
			m.addRecord(administrator, newAdminRecord(request.sender, operation, request.codes[0], client.ProposalID{}))
		}
	}
	m.registryRequests = nil
}

func (m *Model) applyProposal(request registryRequest) {
	role, _ := findRole(&request.operations[1])
	id, code := client.ComputeProposalID(request.operations), client.ResultOK
	if m.proposals[id] == nil {
		m.proposals[id] = &proposalModel{role: role, approvers: map[uint32]bool{}}
	}
	switch proposal := m.proposals[id]; {
	case !m.roles[role].holders[request.sender]:
		code = client.ResultNotAuthorized
	case request.operations[0].DeadlineMS <= m.timeMS:
		code = client.ResultInvalidTime
	case proposal.hasRun:
		code = client.ResultAlreadyApplied
	default:
		proposal.approvers[request.sender] = true
		proposal.hasRun = len(proposal.approvers) >= m.roles[role].threshold
		if !proposal.hasRun {
			code = client.ResultApprovalPending
		}
	}
	m.eventCounts["proposals_"+code.String()]++
	for index := range request.operations {
		request.codes[index] = code
		if code == client.ResultNotAuthorized {
			continue
		}
		if index > 0 && code == client.ResultOK {
			request.codes[index] = m.applyRegistryOperation(request.sender, &request.operations[index])
		}
		m.addRecord(administrator, newAdminRecord(request.sender, &request.operations[index], request.codes[index], id))
	}
}

// applyRegistryOperation takes an operation whose sender has the role, if it needs one.
func (m *Model) applyRegistryOperation(sender uint32, operation *client.Operation) client.ResultCode {
	switch operation.Kind {
	case operationSetHalt:
		m.books[operation.Instrument].isHalted, m.books[operation.Instrument].isHaltedByAll = operation.Halted, false
	case operationSetHaltAll:
		return m.setHaltAll(operation.Halted)
	case operationSetSuspension:
		m.traders[operation.Trader].isSuspended = operation.Suspended
	case operationSetMarket:
		m.setMarket(&m.books[operation.Instrument], operation.Setting, operation.Amount)
	case operationSetLimit:
		return m.setLimit(uint32(operation.Trader), operation.Limit)
	case operationSchedulePhase:
		return m.schedulePhase(*operation.Transition)
	case operationRegisterAsset, operationRegisterRestrictedAsset:
		if m.hasRestrictedAsset {
			return client.ResultDuplicateSymbol
		}
		m.hasRestrictedAsset = true
	case operationListInstrument:
		if m.listedCount == marketCount {
			return client.ResultDuplicateSymbol
		}
		m.listedCount = marketCount
	case operationSetRole:
		return m.setRole(uint32(operation.Trader), operation.Role, operation.Enabled)
	case operationSetThreshold:
		if operation.Amount > int64(len(m.roles[operation.Role].holders)) {
			return client.ResultInvalidAmount
		}
		m.roles[operation.Role].threshold = int(operation.Amount)
	case operationSetAccountStatus:
		return m.setAccountStatus(sender, operation)
	case operationSetHolder:
		return m.setHolder(sender, operation)
	case operationForceTransfer:
		code := m.forceTransfer(operation)
		m.eventCounts["forced_transfers_"+code.String()]++
		return code
	case operationAddKey:
		return m.addKey(sender, operation)
	case operationRevokeKey:
		if m.traders[sender].scopedKeys[operation.Key] == nil {
			return client.ResultUnknownKey
		}
		delete(m.traders[sender].scopedKeys, operation.Key)
		m.addRecord(sender, newKeyRecord(client.RecordKeyRevoked, operation.Key))
	}
	return client.ResultOK
}

func (m *Model) setHaltAll(isHalted bool) client.ResultCode {
	m.haltAllCount++
	if m.haltAllCount > maxHaltAllPerBatch {
		return client.ResultLimitExceeded
	}
	for index := range m.listedCount {
		if book := &m.books[index]; isHalted && !book.isHalted || !isHalted && book.isHaltedByAll {
			book.isHalted, book.isHaltedByAll = isHalted, isHalted
		}
	}
	return client.ResultOK
}

func (m *Model) setMarket(book *bookModel, setting client.SettingKind, value int64) {
	switch setting {
	case client.SettingDelisted:
		book.isDelisted = value == 1
	case client.SettingCalendar:
		book.calendar = uint8(value)
	case client.SettingCallUntilMS:
		book.callUntilMS = value
	case client.SettingFeeRatePPM:
		book.feeChanges = slices.DeleteFunc(book.feeChanges, func(change feeChange) bool { return change.firstBatch > m.batch })
		change := feeChange{m.batch + 1, value}
		if value > book.getFeeRatePPM(m.batch) {
			change.firstBatch = m.batch + maxUnsettledBatches + maxExpiryBatches + 2
		}
		book.feeChanges = append(book.feeChanges, change)
	}
}

func (m *Model) setLimit(trader uint32, limit client.Limit) client.ResultCode {
	maxValues := map[client.LimitKind]uint32{limitSelfTradeScope: 1, limitFeeDiscount: maxFeeDiscountPPM, limitMakerDiscount: partsPerMillion}
	if limit.Value > maxValues[limit.Kind] {
		return client.ResultInvalidAmount
	}
	m.traders[trader].limits[limit.Kind] = int64(limit.Value)
	m.addRecord(trader, newLimitRecord(limit))
	return client.ResultOK
}

func (m *Model) schedulePhase(transition client.PhaseTransition) client.ResultCode {
	if transition.TimeMS <= m.timeMS {
		return client.ResultInvalidTime
	}
	calendar := &m.calendars[transition.Calendar]
	calendar.transitions = slices.DeleteFunc(calendar.transitions, func(other client.PhaseTransition) bool { return other.TimeMS >= transition.TimeMS })
	calendar.transitions = append(calendar.transitions, transition)
	m.addRecord(administrator, newTransitionRecord(transition))
	return client.ResultOK
}

func (m *Model) setRole(trader uint32, role client.Role, isHeld bool) client.ResultCode {
	holders := m.roles[role].holders
	if isHeld {
		holders[trader] = true
		return client.ResultOK
	}
	if holders[trader] && len(holders) == m.roles[role].threshold {
		return client.ResultLimitExceeded
	}
	delete(holders, trader)
	for _, proposal := range m.proposals {
		if proposal.role == role {
			delete(proposal.approvers, trader)
		}
	}
	return client.ResultOK
}

func (m *Model) setAccountStatus(sender uint32, operation *client.Operation) client.ResultCode {
	controls, owner := &m.accounts[operation.Account], getOwner(uint64(operation.Account))
	flag := &controls.isFrozen
	if operation.Flag == client.AccountBlocked {
		if owner != sender {
			return client.ResultUnknownAccount
		}
		flag = &controls.isBlocked
	}
	if *flag != operation.Enabled {
		*flag = operation.Enabled
		m.flaggedAccounts[operation.Account] = m.flaggedAccounts[operation.Account] || *flag
		m.addRecord(owner, newAccountStatusRecord(client.AccountStatus{Account: operation.Account, Blocked: controls.isBlocked, Frozen: controls.isFrozen}))
	}
	return client.ResultOK
}

func (m *Model) setHolder(sender uint32, operation *client.Operation) client.ResultCode {
	if sender != administrator || operation.Asset != restrictedAsset {
		return client.ResultNotAuthorized
	}
	if controls := &m.accounts[operation.Account]; controls.isHolder != operation.Enabled {
		controls.isHolder = operation.Enabled
		if !operation.Enabled {
			m.removedHolders[operation.Account] = true
		}
		change := client.HolderChange{Account: operation.Account, Asset: operation.Asset, Allowed: operation.Enabled}
		m.addRecord(administrator, newHolderRecord(change))
		change.OwnAccount = true
		m.addRecord(getOwner(uint64(operation.Account)), newHolderRecord(change))
	}
	return client.ResultOK
}

// forceTransfer needs no copy of the balance at the batch's start: a frozen account has no fill or debit, and credits are posted later.
func (m *Model) forceTransfer(operation *client.Operation) client.ResultCode {
	source, destination := uint64(operation.Account), uint64(operation.Destination)
	switch {
	case operation.Asset != restrictedAsset, !m.accounts[source].isFrozen, !m.initialAccounts[source].isFrozen,
		!m.accounts[destination].isHolder, !m.initialAccounts[destination].isHolder:
		return client.ResultNotAuthorized
	case m.balances[source][restrictedAsset] < operation.Amount:
		return client.ResultInsufficientFunds
	}
	m.addMovement(Record{Code: movementTransfer, Asset: restrictedAsset, Reference: operation.Reference}, source, destination, operation.Amount)
	return client.ResultOK
}

// addKey takes a trade-only key with a scope.
func (m *Model) addKey(trader uint32, operation *client.Operation) client.ResultCode {
	keys := m.traders[trader].scopedKeys
	switch expiryMS := operation.Scope.ExpiryMS; {
	case keys[operation.Key] != nil:
		return client.ResultDuplicateKey
	case expiryMS != 0 && expiryMS <= m.timeMS:
		return client.ResultInvalidTime
	case 1+len(keys) >= maxKeysPerTrader:
		return client.ResultLimitExceeded
	}
	keys[operation.Key] = operation.Scope
	m.addRecord(trader, newKeyRecord(client.RecordKeyAdded, operation.Key))
	return client.ResultOK
}

// isKeyValid takes a scoped key, or the zero value for the trader's genesis key.
func (m *Model) isKeyValid(trader uint32, key client.PublicKey) bool {
	scope := m.traders[trader].scopedKeys[key]
	return key == client.PublicKey{} || scope != nil && (scope.ExpiryMS == 0 || scope.ExpiryMS > m.timeMS)
}

func coversMarket(scope *client.KeyScope, account client.AccountID, instrument client.InstrumentID) bool {
	return account >= scope.FirstAccount && account <= scope.LastAccount && (len(scope.Instruments) == 0 || slices.Contains(scope.Instruments, instrument))
}

// isInScope implements "Scoped keys" for a scope that lacks some accounts. target is the open order that operation names, or nil.
func isInScope(scope *client.KeyScope, operation *client.Operation, target *orderModel) bool {
	order := &operation.Order
	coversTarget := target == nil || coversMarket(scope, target.Account, target.Instrument)
	coversOrder := coversMarket(scope, order.Account, order.Instrument) &&
		(scope.MaxOrderValue == 0 || order.Quantity*order.Price*getTickUnits(uint32(order.Instrument)) <= scope.MaxOrderValue)
	switch operation.Kind {
	case operationPlace:
		return coversOrder
	case operationReplace:
		return target == nil || coversOrder && coversTarget
	case operationCancel:
		return coversTarget
	case operationCancelAll:
		return operation.FilterByAccount && (operation.FilterByInstrument || len(scope.Instruments) == 0) && coversMarket(scope, operation.Account, operation.Instrument)
	}
	return false
}

func (m *Model) getPhase(book *bookModel) client.Phase {
	if m.timeMS < book.callUntilMS {
		return client.PhaseCall
	}
	return m.calendars[book.calendar].phase
}

// applyCalendars starts a batch.
func (m *Model) applyCalendars() {
	for index := range m.calendars {
		if calendar := &m.calendars[index]; len(calendar.transitions) > 0 && calendar.transitions[0].TimeMS <= m.timeMS {
			calendar.phase, calendar.transitions = calendar.transitions[0].Phase, calendar.transitions[1:]
		}
	}
	for index := range m.books {
		book := &m.books[index]
		book.phase = m.getPhase(book)
		if book.phase == client.PhaseCall {
			book.hasUnfinishedCall = true
		} else if book.hasUnfinishedCall && !book.isHalted {
			book.phase, book.hasUnfinishedCall = client.PhaseContinuous, false
			m.eventCounts["ended_calls"]++
		}
	}
}

// isEndedByControl reports whether an account control of the previous batch closes order.
func (m *Model) isEndedByControl(order *orderModel) bool {
	isEnded := m.flaggedAccounts[order.Account] || order.Instrument == restrictedInstrument && m.removedHolders[order.Account]
	if isEnded {
		m.eventCounts["orders_closed_by_controls"]++
	}
	return isEnded
}

// auctionFill is one fill of the running auction.
type auctionFill struct {
	order                   *orderModel
	quantity, notional, fee int64
	isMaker                 bool
}

// refundFees implements "Fee tiers and the self-trade scope" for the fills of one auction.
func (m *Model) refundFees(book *bookModel) {
	var makerLots [2]int64
	for _, fill := range m.fills {
		if fill.isMaker {
			makerLots[fill.order.Side] += fill.quantity
		}
	}
	for _, fill := range m.fills {
		account := uint64(fill.order.Account)
		limits, ownLots, otherLots := m.traders[getOwner(account)].limits, makerLots[fill.order.Side], makerLots[1-fill.order.Side]
		base, makerAmount := min(fill.fee, fill.notional*book.getFeeRatePPM(m.batch)/partsPerMillion), int64(0)
		if fill.isMaker && ownLots > otherLots {
			makerAmount = base * limits[limitMakerDiscount] / partsPerMillion * (ownLots - otherLots) / ownLots
		}
		if amount := base*limits[limitFeeDiscount]/partsPerMillion + makerAmount; amount > 0 {
			m.addBalance(account, quoteAsset, amount)
			m.addBalance(feeAccount, quoteAsset, -amount)
			m.addRecord(getOwner(account), Record{Kind: client.RecordFeeRefund, OrderID: fill.order.ClientOrderID, Account: account, Delta: amount, Fee: makerAmount})
			m.eventCounts["fee_refunds"]++
		}
	}
	m.fills = m.fills[:0]
}

// describeTrader returns the expected text of a readTrader.
func (m *Model) describeTrader(trader uint32) []string {
	facts := []string{fmt.Sprintf("suspended %t", m.traders[trader].isSuspended), fmt.Sprintf("keys %d", 1+len(m.traders[trader].scopedKeys))}
	for key, scope := range m.traders[trader].scopedKeys {
		facts = append(facts, fmt.Sprintf("key %x %v", key[:], *scope))
	}
	for kind, value := range m.traders[trader].limits {
		if value != 0 {
			facts = append(facts, fmt.Sprintf("limit %d %d", kind, value))
		}
	}
	for _, account := range listAccounts(trader) {
		controls := m.accounts[account]
		if controls.isBlocked || controls.isFrozen {
			facts = append(facts, fmt.Sprintf("account %d blocked %t frozen %t", account, controls.isBlocked, controls.isFrozen))
		}
		if controls.isHolder {
			facts = append(facts, fmt.Sprintf("holder %d of %d", account, restrictedAsset))
		}
	}
	return facts
}

// describeRoles returns the expected text of a readRoles.
func (m *Model) describeRoles() (facts []string) {
	for role, state := range m.roles {
		facts = append(facts, fmt.Sprintf("role %d threshold %d holders %v", role, state.threshold, slices.Sorted(maps.Keys(state.holders))))
	}
	return facts
}
