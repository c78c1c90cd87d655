package exchange

import (
	"math"

	"kiwara.example/kiwara/internal/protocol"
)

// movement is a debit or a credit that step 3 posts, for an account that may belong to another task.
type movement struct {
	key    holdingKey
	amount int64
}

// addMovement moves amount > 0 from the current trader's holding at source to destination. Step 1 changes no balance,
// so the amount is reserved until the batch is committed.
func (t *traderTask) addMovement(source uint32, destination protocol.AccountID, amount int64) {
	h, effects := &t.trader.balances.holdings[source], t.useEffects()
	h.reserved += amount
	effects.movements = append(effects.movements, movement{h.key, -amount}, movement{newHoldingKey(destination, h.key.asset()), amount})
}

// releaseDebits releases what addMovement reserved for effects, which are the current trader's.
func (t *traderTask) releaseDebits(effects *traderEffects) {
	balances := &t.trader.balances
	for _, moved := range effects.movements {
		if moved.amount < 0 {
			balances.holdings[balances.find(moved.key.account(), moved.key.asset())].reserved += moved.amount
		}
	}
}

// routeMovements groups the movements of effects by the owners of their accounts.
func (e *Exchange) routeMovements(effects []*traderEffects) {
	var movements outbox[movement]
	for _, effect := range effects {
		for _, moved := range effect.movements {
			movements.send(uint32(e.owners[moved.key.account()]), moved)
		}
	}
	e.scratch.movements.route(len(e.traders), []outbox[movement]{movements})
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
	index := balances.find(source, operation.Asset)
	switch available := balances.holdings[index].available(); {
	case isIssuance && available < operation.Amount-math.MaxInt64:
		return protocol.ResultLimitExceeded
	case !isIssuance && available < operation.Amount:
		return protocol.ResultInsufficientFunds
	case operation.Kind == protocol.OperationTransfer && e.isTransferOverBalanceLimit(destination, operation.Asset):
		return protocol.ResultLimitExceeded
	}
	if index == 0 {
		index = t.createIssuerHolding(newHoldingKey(source, operation.Asset))
	}
	t.addMovement(index, destination, operation.Amount)
	return protocol.ResultOK
}

func (t *traderTask) createIssuerHolding(key holdingKey) uint32 {
	t.useEffects()
	t.exchange.holdingsMutex.Lock()
	defer t.exchange.holdingsMutex.Unlock()
	index, _ := t.trader.balances.findOrCreate(key)
	return index
}
