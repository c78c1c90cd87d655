package model

import (
	"math"

	"kiwara.example/kiwara/internal/protocol"
)

// movementIDs holds a trader's successful movements whose IDs are in use.
type movementIDs struct {
	operations map[uint64]protocol.Operation
	// uses is oldest first.
	uses []idUse
}

type idUse struct {
	id     uint64
	timeMS int64
}

func (u *movementIDs) removeExpired(timeMS int64) {
	for ; len(u.uses) > 0 && timeMS >= u.uses[0].timeMS+24*3600*1000; u.uses = u.uses[1:] {
		delete(u.operations, u.uses[0].id)
	}
}

func (u *movementIDs) checkID(operation *protocol.Operation, timeMS int64) protocol.ResultCode {
	u.removeExpired(timeMS)
	if earlier, isUsed := u.operations[operation.MovementID]; !isUsed {
		return protocol.ResultOK
	} else if earlier == *operation {
		return protocol.ResultAlreadyApplied
	}
	return protocol.ResultMovementIDConflict
}

func (u *movementIDs) useID(operation *protocol.Operation, timeMS int64) {
	if u.operations == nil {
		u.operations = map[uint64]protocol.Operation{}
	}
	u.operations[operation.MovementID], u.uses = *operation, append(u.uses, idUse{operation.MovementID, timeMS})
}

// moveAssets applies a transfer, an issuance or a redemption. It reads a balance of another trader.
func (m *Model) moveAssets(t *trader, operation *protocol.Operation) protocol.ResultCode {
	if code := t.movementIDs.checkID(operation, m.timeMS); code != protocol.ResultOK {
		return code
	}
	if t.status.Suspended {
		return protocol.ResultTraderSuspended
	}
	if int(operation.Asset) >= len(m.assets) {
		return protocol.ResultUnknownAsset
	}
	debit := protocol.Movement{
		Kind: protocol.MovementTransfer, Account: operation.Account, Counterparty: operation.Destination,
		Asset: operation.Asset, Amount: -operation.Amount, ID: operation.MovementID, Reference: operation.Reference,
	}
	switch operation.Kind {
	case protocol.OperationIssue:
		debit.Kind, debit.Account = protocol.MovementIssuance, m.assets[operation.Asset].IssuerAccount
	case protocol.OperationRedeem:
		debit.Kind, debit.Counterparty = protocol.MovementRedemption, m.assets[operation.Asset].IssuerAccount
	}
	if m.accounts.frozen[debit.Account] && m.ownsAccount(t, debit.Account) {
		return protocol.ResultTraderSuspended
	}
	if code := m.checkDebit(t, &debit, operation.Amount); code != protocol.ResultOK {
		return code
	}
	if operation.Kind != protocol.OperationRedeem && !m.mayReceive(debit.Counterparty, debit.Asset) {
		return protocol.ResultNotAuthorized
	}
	if debit.ID != 0 && len(t.movementIDs.uses) >= m.getLimit(t, protocol.LimitMovementIDs) {
		return protocol.ResultLimitExceeded
	}
	sponsor, isAdmitted := m.admitCredit(t, &debit)
	if !isAdmitted {
		return protocol.ResultLimitExceeded
	}
	if m.postMovement(t, debit); debit.ID != 0 {
		t.movementIDs.useID(operation, m.timeMS)
	}
	credited := m.loadBalance(m.traders[m.owners[debit.Counterparty]], debit.Counterparty, debit.Asset)
	if !m.startedAtZero(credited) {
		t.credits[len(t.credits)-1].lateSponsor = sponsor
	}
	return protocol.ResultOK
}

func (m *Model) checkDebit(t *trader, debit *protocol.Movement, amount int64) protocol.ResultCode {
	issuing := debit.Kind == protocol.MovementIssuance
	switch {
	case issuing && !m.ownsAccount(t, debit.Account):
		return protocol.ResultNotAuthorized
	case !m.ownsAccount(t, debit.Account) || uint64(debit.Counterparty) >= uint64(len(m.owners)):
		return protocol.ResultUnknownAccount
	case amount < 1:
		return protocol.ResultInvalidAmount
	}
	debited := m.loadBalance(t, debit.Account, debit.Asset)
	if issuing && debited.amount < amount-math.MaxInt64 {
		return protocol.ResultLimitExceeded
	}
	if !issuing && debited.available() < amount {
		return protocol.ResultInsufficientFunds
	}
	return protocol.ResultOK
}

// admitCredit reports whether the balance limits allow the credit that matches debit, and if so counts it.
// sponsor is the trader against which the balance may come to count, or nil. That is its owner for an exempt balance.
func (m *Model) admitCredit(t *trader, debit *protocol.Movement) (sponsor *trader, isAdmitted bool) {
	recipient := m.traders[m.owners[debit.Counterparty]]
	credited := m.loadBalance(recipient, debit.Counterparty, debit.Asset)
	isNew := m.startedAtZero(credited)
	switch {
	case debit.Counterparty == m.assets[debit.Asset].IssuerAccount && !isNew,
		debit.Kind == protocol.MovementRedemption,
		!isNew && (!m.hasRules4() || recipient == t || credited.sponsor != nil):
		return nil, true
	case !m.hasRules2():
		return nil, debit.Kind == protocol.MovementIssuance || !m.isAtBalanceLimit()
	case recipient == t:
		return nil, !m.isAtOwnBalanceLimit(t)
	case t.limits.sponsoringCount+t.sponsoringCreditCount >= m.getLimit(t, protocol.LimitSponsoredBalances):
		ownOrExemptCount := recipient.balanceCount - recipient.limits.sponsoredCount + recipient.limits.exemptCount
		return recipient, !isNew && ownOrExemptCount < m.getLimit(recipient, protocol.LimitBalances)
	}
	t.sponsoringCreditCount++
	return t, true
}

// postMovement debits t at once, and queues the credit.
func (m *Model) postMovement(t *trader, debit protocol.Movement) {
	m.changeBalance(t, m.loadBalance(t, debit.Account, debit.Asset), debit.Amount)
	record := debit
	record.Account, record.Counterparty, record.Amount = debit.Counterparty, debit.Account, -debit.Amount
	t.addCredit(record.Account, record.Asset, record.Amount)
	if m.hasRules2() {
		t.records, t.credits[len(t.credits)-1].record = debit.Append(t.beginRecord(protocol.RecordMovement)), &record
	}
}
