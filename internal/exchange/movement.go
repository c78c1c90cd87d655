package exchange

import (
	"math"

	"kiwara.example/kiwara/internal/protocol"
)

// credit is an amount for an account that may belong to another task.
type credit struct {
	key    holdingKey
	amount int64
}

// addCredit merges consecutive credits of one holding, so that a task's fees usually take one entry.
func (t *traderTask) addCredit(account protocol.AccountID, asset protocol.AssetID, amount int64) {
	key := newHoldingKey(account, asset)
	if last := len(t.credits) - 1; last >= 0 && t.credits[last].key == key {
		t.credits[last].amount += amount
	} else if amount > 0 {
		t.credits = append(t.credits, credit{key, amount})
	}
}

// postCredits posts the credits of the phase that just ended. No later phase of the batch checks funds.
func (e *Exchange) postCredits() {
	for _, task := range e.getTraderTasks() {
		for _, credit := range task.credits {
			owner := e.owners[credit.key.account()]
			balances := &e.traders[owner].balances
			balances.post(balances.findOrCreate(credit.key.account(), credit.key.asset()), credit.amount)
			e.scratch.isActive[owner] = true
		}
		task.credits = task.credits[:0]
	}
}

// moveAsset applies a transfer, an issuance or a redemption.
func (t *traderTask) moveAsset(operation *protocol.Operation) protocol.ResultCode {
	e, balances := t.exchange, &t.trader.balances
	if uint64(operation.Asset) >= uint64(len(e.assets)) {
		return protocol.ResultUnknownAsset
	}
	source, destination := operation.Account, operation.Destination
	isIssuance := operation.Kind == protocol.OperationIssue
	if isIssuance {
		source = e.assets[operation.Asset].IssuerAccount
	} else if operation.Kind == protocol.OperationRedeem {
		destination = e.assets[operation.Asset].IssuerAccount
	}
	switch {
	case isIssuance && !e.isOwner(t.id, source):
		return protocol.ResultNotAuthorized
	case !e.isOwner(t.id, source) || !e.hasAccount(destination):
		return protocol.ResultUnknownAccount
	case operation.Amount < 1:
		return protocol.ResultInvalidAmount
	}
	switch available := balances.holdings[balances.find(source, operation.Asset)].available(); {
	case isIssuance && available < operation.Amount-math.MaxInt64:
		return protocol.ResultLimitExceeded
	case !isIssuance && available < operation.Amount:
		return protocol.ResultInsufficientFunds
	}
	balances.post(balances.findOrCreate(source, operation.Asset), -operation.Amount)
	t.addCredit(destination, operation.Asset, operation.Amount)
	return protocol.ResultOK
}
