package trading

import (
	"math"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/protocol"
)

// Movement is a debit or a credit that step 3 posts, for an account that may belong to another task.
type Movement struct {
	protocol.Movement
	Owner protocol.TraderID
	// Sponsor is set for a credit that may create another trader's balance, or from rules 4 be all that remains of it.
	Sponsor portfolio.SponsorID
}

// movementUsage holds what the current trader's earlier movements of the batch mean for its later ones.
type movementUsage struct {
	issuedAmounts    map[protocol.AssetID]int64
	sponsorshipCount int
}

// addMovement queues debit, which is the current trader's, and the matching credit.
func (t *traderRun) addMovement(debit protocol.Movement, sponsor portfolio.SponsorID) {
	effects := t.useEffects()
	effects.Movements = AppendMovement(effects.Movements, t.step.Owners, debit, sponsor)
}

// AppendMovement appends debit and the matching credit. owners is indexed by account.
func AppendMovement(movements []Movement, owners []protocol.TraderID, debit protocol.Movement, sponsor portfolio.SponsorID) []Movement {
	credit := debit
	credit.Account, credit.Counterparty, credit.Amount = debit.Counterparty, debit.Account, -debit.Amount
	return append(movements, Movement{debit, owners[debit.Account], 0}, Movement{credit, owners[credit.Account], sponsor})
}

// moveAsset applies a transfer, an issuance or a redemption.
func (t *traderRun) moveAsset(operation *protocol.Operation) protocol.ResultCode {
	if t.usage.movements == nil {
		t.usage.movements = &movementUsage{issuedAmounts: map[protocol.AssetID]int64{}}
	}
	step, usage := t.step, t.usage.movements
	if code := t.checkMovementID(operation); code != protocol.ResultOK {
		return code
	}
	if t.trader.Status.Suspended {
		return protocol.ResultTraderSuspended
	}
	if uint64(operation.Asset) >= uint64(len(step.Assets)) {
		return protocol.ResultUnknownAsset
	}
	debit := step.newDebit(operation)
	if t.trader.Controls.GetStatus(debit.Account).Frozen {
		return protocol.ResultTraderSuspended
	}
	if code := t.checkDebit(&debit); code != protocol.ResultOK {
		return code
	}
	if step.isUnlisted(&debit) {
		return protocol.ResultNotAuthorized
	}
	sponsor, isAllowed := t.checkCreditedBalance(&debit)
	if !isAllowed || (debit.ID != 0 && t.countUsedIDs(portfolio.MovementIDs) >= step.GetLimit(t.id, protocol.LimitMovementIDs)) {
		return protocol.ResultLimitExceeded
	}

	t.reserveDebit(&debit)
	if t.addMovement(debit, sponsor); sponsor != 0 {
		usage.sponsorshipCount++
	}
	if debit.ID != 0 {
		t.addUsedID(portfolio.MovementIDs, debit.ID, portfolio.ComputeFingerprint(operation))
	}
	return protocol.ResultOK
}

func (t *traderRun) checkMovementID(operation *protocol.Operation) protocol.ResultCode {
	fingerprint, isInUse := t.findUsedID(portfolio.MovementIDs, operation.MovementID)
	switch {
	case !isInUse:
		return protocol.ResultOK
	case fingerprint == portfolio.ComputeFingerprint(operation):
		return protocol.ResultAlreadyApplied
	}
	return protocol.ResultMovementIDConflict
}

func (s *Step) newDebit(operation *protocol.Operation) protocol.Movement {
	debit := protocol.Movement{
		Kind: protocol.MovementTransfer, Account: operation.Account, Counterparty: operation.Destination,
		Asset: operation.Asset, Amount: -max(0, operation.Amount), ID: operation.MovementID, Reference: operation.Reference,
	}
	if issuer := s.Assets[operation.Asset].IssuerAccount; operation.Kind == protocol.OperationIssue {
		debit.Kind, debit.Account = protocol.MovementIssuance, issuer
	} else if operation.Kind == protocol.OperationRedeem {
		debit.Kind, debit.Counterparty = protocol.MovementRedemption, issuer
	}
	return debit
}

func (t *traderRun) checkDebit(debit *protocol.Movement) protocol.ResultCode {
	step, balances, isIssuance := t.step, &t.trader.Balances, debit.Kind == protocol.MovementIssuance
	switch {
	case isIssuance && !step.IsOwner(t.id, debit.Account):
		return protocol.ResultNotAuthorized
	case !step.IsOwner(t.id, debit.Account) || !step.HasAccount(debit.Counterparty):
		return protocol.ResultUnknownAccount
	case debit.Amount == 0:
		return protocol.ResultInvalidAmount
	}
	switch available := balances.Holdings[balances.Find(debit.Account, debit.Asset)].Available(); {
	case isIssuance && available-t.usage.movements.issuedAmounts[debit.Asset] < -debit.Amount-math.MaxInt64:
		return protocol.ResultLimitExceeded
	case !isIssuance && available < -debit.Amount:
		return protocol.ResultInsufficientFunds
	}
	return protocol.ResultOK
}

// checkCreditedBalance applies the limits on new balances. It may read a trader of another task, because step 1 changes
// no balance and adds no holding.
func (t *traderRun) checkCreditedBalance(debit *protocol.Movement) (sponsor portfolio.SponsorID, isAllowed bool) {
	step, recipient := t.step, t.step.Owners[debit.Counterparty]
	balances := &step.Traders[recipient].Balances
	credited := &balances.Holdings[balances.Find(debit.Counterparty, debit.Asset)]
	// The recipient may spend such a balance in this batch, after which only the credit keeps it from being empty.
	mayNeedSponsor := step.Version >= protocol.Rules4 && credited.Balance > 0 && credited.Sponsor == 0 && recipient != t.id
	canSponsor := t.trader.SponsoringCount+t.usage.movements.sponsorshipCount < step.GetLimit(t.id, protocol.LimitSponsoredBalances)
	switch {
	case mayNeedSponsor && canSponsor:
		return portfolio.SponsorID(t.id + 1), true
	case mayNeedSponsor:
		return portfolio.ExemptSponsor, step.CanExemptBalances(recipient)
	case credited.Balance != 0:
		return 0, true
	case step.Version == protocol.Rules1:
		return 0, debit.Kind != protocol.MovementTransfer || !step.IsAtRules1BalanceLimit()
	case recipient == t.id:
		return 0, !step.IsAtBalanceLimit(t.id)
	}
	return portfolio.SponsorID(t.id + 1), canSponsor
}

// reserveDebit makes debit count for the current trader's later operations. An issuer account never has funds, so an
// issuance matters only to later issuances.
func (t *traderRun) reserveDebit(debit *protocol.Movement) {
	if debit.Kind != protocol.MovementIssuance {
		t.reserveFunds(t.trader.Balances.Find(debit.Account, debit.Asset), -debit.Amount)
		return
	}
	issuedAmounts := t.usage.movements.issuedAmounts
	if effects := t.useEffects(); issuedAmounts[debit.Asset] == 0 {
		effects.IssuedAssets = append(effects.IssuedAssets, debit.Asset)
	}
	issuedAmounts[debit.Asset] -= debit.Amount
}
