package exchange

import (
	"math"

	"kiwara.example/kiwara/internal/protocol"
)

// movement is a debit or a credit that step 3 posts, for an account that may belong to another task.
type movement struct {
	protocol.Movement
	owner protocol.TraderID
	// sponsor is set for a credit that may create another trader's balance.
	sponsor sponsorID
}

// movementUsage holds what the current trader's earlier movements of the batch mean for its later ones.
type movementUsage struct {
	// fingerprints is keyed by movement ID.
	fingerprints     map[uint64]uint64
	issuedAmounts    map[protocol.AssetID]int64
	sponsorshipCount int
}

// addMovement queues debit, which is the current trader's, and the matching credit.
func (t *traderTask) addMovement(debit protocol.Movement, sponsor sponsorID) {
	credit, effects := debit, t.useEffects()
	credit.Account, credit.Counterparty, credit.Amount = debit.Counterparty, debit.Account, -debit.Amount
	effects.movements = append(effects.movements, movement{debit, t.id, 0}, movement{credit, t.exchange.owners[credit.Account], sponsor})
}

// routeMovements groups the movements of effects by the tasks of their owners.
func (e *Exchange) routeMovements(effects []*traderEffects) {
	var outboxes []outbox[movement]
	for _, effect := range effects {
		destinations := make([]uint32, len(effect.movements))
		for i := range destinations {
			destinations[i] = e.findTaskIndex(effect.movements[i].owner)
		}
		outboxes = append(outboxes, outbox[movement]{destinations, effect.movements})
	}
	e.scratch.movements.route(len(e.scratch.traderRanges), outboxes, nil)
}

// moveAsset applies a transfer, an issuance or a redemption.
func (t *traderTask) moveAsset(operation *protocol.Operation) protocol.ResultCode {
	if t.usage.movements == nil {
		t.usage.movements = &movementUsage{fingerprints: map[uint64]uint64{}, issuedAmounts: map[protocol.AssetID]int64{}}
	}
	e, usage := t.exchange, t.usage.movements
	if code := t.checkMovementID(operation); code != protocol.ResultOK {
		return code
	}
	if t.trader.status.Suspended {
		return protocol.ResultTraderSuspended
	}
	if uint64(operation.Asset) >= uint64(len(e.assets)) {
		return protocol.ResultUnknownAsset
	}
	debit := e.newDebit(operation)
	if code := t.checkDebit(&debit); code != protocol.ResultOK {
		return code
	}
	sponsor, isAllowed := t.checkCreditedBalance(&debit)
	timeMS := e.batch.header.TimeMS
	if !isAllowed || (debit.ID != 0 && t.trader.movementIDs.countInUse(timeMS)+len(usage.fingerprints) >= e.getLimit(t.id, protocol.LimitMovementIDs)) {
		return protocol.ResultLimitExceeded
	}

	t.reserveDebit(&debit)
	if t.addMovement(debit, sponsor); sponsor != 0 {
		usage.sponsorshipCount++
	}
	if debit.ID != 0 {
		used, effects := usedMovementID{debit.ID, computeFingerprint(operation), timeMS}, t.useEffects()
		usage.fingerprints[used.id], effects.usedMovementIDs = used.fingerprint, append(effects.usedMovementIDs, used)
	}
	return protocol.ResultOK
}

func (t *traderTask) checkMovementID(operation *protocol.Operation) protocol.ResultCode {
	fingerprint, isInUse := t.usage.movements.fingerprints[operation.MovementID]
	if !isInUse {
		fingerprint, isInUse = t.trader.movementIDs.findFingerprint(operation.MovementID, t.exchange.batch.header.TimeMS)
	}
	switch {
	case !isInUse:
		return protocol.ResultOK
	case fingerprint == computeFingerprint(operation):
		return protocol.ResultAlreadyApplied
	}
	return protocol.ResultMovementIDConflict
}

func (e *Exchange) newDebit(operation *protocol.Operation) protocol.Movement {
	debit := protocol.Movement{
		Kind: protocol.MovementTransfer, Account: operation.Account, Counterparty: operation.Destination,
		Asset: operation.Asset, Amount: -max(0, operation.Amount), ID: operation.MovementID, Reference: operation.Reference,
	}
	if issuer := e.assets[operation.Asset].IssuerAccount; operation.Kind == protocol.OperationIssue {
		debit.Kind, debit.Account = protocol.MovementIssuance, issuer
	} else if operation.Kind == protocol.OperationRedeem {
		debit.Kind, debit.Counterparty = protocol.MovementRedemption, issuer
	}
	return debit
}

func (t *traderTask) checkDebit(debit *protocol.Movement) protocol.ResultCode {
	e, balances, isIssuance := t.exchange, &t.trader.balances, debit.Kind == protocol.MovementIssuance
	switch {
	case isIssuance && !e.isOwner(t.id, debit.Account):
		return protocol.ResultNotAuthorized
	case !e.isOwner(t.id, debit.Account) || !e.hasAccount(debit.Counterparty):
		return protocol.ResultUnknownAccount
	case debit.Amount == 0:
		return protocol.ResultInvalidAmount
	}
	switch available := balances.holdings[balances.find(debit.Account, debit.Asset)].available(); {
	case isIssuance && available-t.usage.movements.issuedAmounts[debit.Asset] < -debit.Amount-math.MaxInt64:
		return protocol.ResultLimitExceeded
	case !isIssuance && available < -debit.Amount:
		return protocol.ResultInsufficientFunds
	}
	return protocol.ResultOK
}

// checkCreditedBalance applies the limits on new balances. It may read a trader of another task, because step 1 changes
// no balance and adds no holding.
func (t *traderTask) checkCreditedBalance(debit *protocol.Movement) (sponsor sponsorID, isAllowed bool) {
	e := t.exchange
	switch recipient := e.owners[debit.Counterparty]; {
	case e.traders[recipient].balances.getBalance(debit.Counterparty, debit.Asset) != 0:
		return 0, true
	case e.batch.rules == protocol.Rules1:
		return 0, debit.Kind != protocol.MovementTransfer || !e.isAtRules1BalanceLimit()
	case recipient == t.id:
		return 0, !e.isAtBalanceLimit(t.id)
	}
	return sponsorID(t.id + 1), t.trader.sponsoringCount+t.usage.movements.sponsorshipCount < e.getLimit(t.id, protocol.LimitSponsoredBalances)
}

// reserveDebit makes debit count for the current trader's later operations. An issuer account never has funds, so an
// issuance matters only to later issuances.
func (t *traderTask) reserveDebit(debit *protocol.Movement) {
	if debit.Kind != protocol.MovementIssuance {
		t.reserveFunds(t.trader.balances.find(debit.Account, debit.Asset), -debit.Amount)
		return
	}
	issuedAmounts := t.usage.movements.issuedAmounts
	if effects := t.useEffects(); issuedAmounts[debit.Asset] == 0 {
		effects.issuedAssets = append(effects.issuedAssets, debit.Asset)
	}
	issuedAmounts[debit.Asset] -= debit.Amount
}
