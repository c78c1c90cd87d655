package model

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

const maxAccountCount = 1 << 30

// registration is a registry operation that waits for the last step of its batch.
type registration struct {
	protocol.Operation
	outcome *protocol.Outcome
	index   int
}

func (r *registration) addCreation(id int, account protocol.AccountID) {
	r.outcome.Creations = append(r.outcome.Creations, protocol.Creation{Index: r.index, ID: uint64(id), Account: account})
}

func (m *Model) applyRegistrations(t *trader) {
	for index := 0; index < len(t.registrations); index++ {
		if r := &t.registrations[index]; r.Kind == protocol.OperationApprove {
			index += m.applyProposal(t, t.registrations[index:]) - 1
		} else {
			r.outcome.Results[r.index] = m.applyAlone(t, r)
		}
	}
}

func (m *Model) applyRegistration(t *trader, r *registration) protocol.ResultCode {
	switch {
	case r.Kind == protocol.OperationCreateAccount:
		return m.createAccount(t, r)
	case r.Kind == protocol.OperationAddKey:
		return m.addKey(t, protocol.TraderKey{Key: r.Key, TradeOnly: r.TradeOnly, ReadOnly: r.ReadOnly, Scope: r.Scope})
	case r.Kind == protocol.OperationRevokeKey:
		return t.revokeKey(r.Key)
	case r.Kind == protocol.OperationCancelKeyReplacement:
		return t.cancelKeyReplacement()
	case r.Kind == protocol.OperationSetAccountStatus:
		return m.setAccountStatus(t, r)
	case r.Kind == protocol.OperationSetHolder:
		return m.setHolder(t, r)
	case r.Kind == protocol.OperationForceTransfer:
		return m.forceTransfer(r)
	case r.Kind == protocol.OperationSetRole:
		return m.setRole(r)
	case r.Kind == protocol.OperationSetThreshold:
		return m.setThreshold(r)
	case r.Kind == protocol.OperationRegisterTrader:
		return m.registerTrader(r)
	case r.Kind == protocol.OperationRegisterAsset:
		return m.registerAsset(r)
	case r.Kind == protocol.OperationListInstrument:
		return m.listInstrument(r)
	case r.Kind == protocol.OperationSetLimit:
		return m.setLimit(r)
	case r.Kind == protocol.OperationSetHaltAll:
		return m.setHaltAll(r.Halted)
	case r.Kind == protocol.OperationSetSuspension:
		return m.setSuspension(r)
	case r.Kind == protocol.OperationSchedulePhase:
		return m.schedulePhase(t, r.Transition)
	case r.Kind == protocol.OperationSetMarket && r.Instrument == 1<<32-1 && m.newestBook != nil && m.hasRules5():
		return m.setMarket(m.newestBook, r.Setting, r.Amount)
	case int(r.Instrument) >= len(m.books):
		return protocol.ResultUnknownInstrument
	case r.Kind == protocol.OperationSetMarket:
		return m.setMarket(m.books[r.Instrument], r.Setting, r.Amount)
	}
	m.books[r.Instrument].halted, m.books[r.Instrument].haltedByAll = r.Halted, false
	return protocol.ResultOK
}

func (m *Model) createAccount(t *trader, r *registration) protocol.ResultCode {
	account := len(m.owners)
	if t.accountCount >= m.getLimit(t, protocol.LimitAccounts) || account >= maxAccountCount {
		return protocol.ResultLimitExceeded
	}
	t.accountCount++
	m.owners = append(m.owners, t.id)
	r.addCreation(account, protocol.AccountID(account))
	return protocol.ResultOK
}

func (m *Model) addKey(t *trader, key protocol.TraderKey) protocol.ResultCode {
	switch {
	case key.Key.Validate() != nil:
		return protocol.ResultInvalidKey
	case t.findKey(key.Key) >= 0:
		return protocol.ResultDuplicateKey
	case m.hasExpired(key):
		return protocol.ResultInvalidTime
	case len(t.keys) >= 64, len(t.keys) >= 16 && !m.hasRules5():
		return protocol.ResultLimitExceeded
	}
	t.keys = append(t.keys, key)
	t.emitKeyRecord(protocol.RecordKeyAdded, key)
	return protocol.ResultOK
}

func (t *trader) revokeKey(key protocol.PublicKey) protocol.ResultCode {
	index := t.findKey(key)
	if index < 0 {
		return protocol.ResultUnknownKey
	}
	if !slices.ContainsFunc(t.keys, func(other protocol.TraderKey) bool { return other.Key != key && !other.TradeOnly && !other.ReadOnly }) {
		return protocol.ResultLastKey
	}
	t.emitKeyRecord(protocol.RecordKeyRevoked, t.keys[index])
	t.keys = slices.Delete(t.keys, index, index+1)
	return protocol.ResultOK
}

func (m *Model) registerTrader(r *registration) protocol.ResultCode {
	if r.Key.Validate() != nil {
		return protocol.ResultInvalidKey
	}
	if t := m.registeredTraders[r.Key]; t != nil {
		if t.findKey(r.Key) < 0 {
			return protocol.ResultDuplicateKey
		}
		r.addCreation(int(t.id), t.firstAccount)
		return protocol.ResultOK
	}
	if len(m.owners) >= maxAccountCount {
		return protocol.ResultLimitExceeded
	}
	t := m.addTrader(r.Key, 1)
	m.updateQuota(t)
	if m.hasRules2() {
		m.registeredTraders[r.Key] = t
	}
	t.active, t.records = true, t.keys[0].Append(t.beginRecord(protocol.RecordKeyAdded))
	r.addCreation(int(t.id), t.firstAccount)
	return protocol.ResultOK
}

func (m *Model) registerAsset(r *registration) protocol.ResultCode {
	if r.NewAsset.Validate(protocol.AccountID(len(m.owners))) != nil {
		return protocol.ResultInvalidDefinition
	}
	if slices.ContainsFunc(m.assets, func(a asset) bool { return a.Symbol == r.NewAsset.Symbol }) {
		return protocol.ResultDuplicateSymbol
	}
	r.addCreation(len(m.assets), 0)
	m.assets = append(m.assets, asset{Asset: *r.NewAsset})
	return protocol.ResultOK
}

func (m *Model) listInstrument(r *registration) protocol.ResultCode {
	m.newestBook = nil
	if r.NewInstrument.Validate(len(m.assets)) != nil || m.assets[r.NewInstrument.Quote].Restricted {
		return protocol.ResultInvalidDefinition
	}
	if slices.ContainsFunc(m.books, func(b *book) bool { return b.Symbol == r.NewInstrument.Symbol }) {
		return protocol.ResultDuplicateSymbol
	}
	r.addCreation(len(m.books), 0)
	m.addBook(*r.NewInstrument, 100_000)
	m.newestBook = m.books[len(m.books)-1]
	return protocol.ResultOK
}

func (t *trader) emitKeyRecord(kind protocol.RecordKind, key protocol.TraderKey) {
	t.recordOffsets = append(t.recordOffsets, len(t.records))
	t.records = (&protocol.Record{Kind: kind, Key: key}).Append(t.records)
}
