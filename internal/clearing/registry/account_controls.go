package registry

import (
	"fmt"

	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/protocol"
)

// saveControls must precede each change of the controls of account.
func (r *registry) saveControls(account protocol.AccountID) {
	if r.startControls == nil {
		r.startControls = map[protocol.TraderID]*protocol.AccountControls{}
	}
	if _, isSaved := r.startControls[r.Owners[account]]; !isSaved {
		r.startControls[r.Owners[account]] = r.GetAccountControls(account)
	}
}

// holdsSinceStart reports whether the controls of account satisfied condition at the batch's start, and do so now.
func (r *registry) holdsSinceStart(account protocol.AccountID, condition func(*protocol.AccountControls) bool) bool {
	start, isChanged := r.startControls[r.Owners[account]]
	return condition(r.GetAccountControls(account)) && (!isChanged || condition(start))
}

func (r *registry) addRecord(id protocol.TraderID, record *protocol.Record) {
	registrations := r.getRegistrations(id)
	registrations.Records = record.Append(registrations.Records)
}

func (r *registry) setAccountStatus(operation *trading.RegistryOperation) protocol.ResultCode {
	account, isBlock := operation.Account, operation.Flag == protocol.AccountBlocked
	if !r.HasAccount(account) || (isBlock && r.Owners[account] != operation.Sender) {
		return protocol.ResultUnknownAccount
	}
	controls := r.GetAccountControls(account)
	status := controls.GetStatus(account)
	flag := &status.Frozen
	if isBlock {
		flag = &status.Blocked
	}
	switch {
	case *flag == operation.Enabled:
		return protocol.ResultOK
	case isBlock && operation.Enabled && controls.CountBlocked() >= protocol.MaxBlockedAccounts:
		if r.Version >= protocol.Rules6 {
			panic(fmt.Sprintf("step 1 closed the orders of account %d, whose block exceeds the limit", account))
		}
		return protocol.ResultLimitExceeded
	case operation.Enabled:
		r.NextBarredAccounts = append(r.NextBarredAccounts, protocol.Holder{Account: account, Asset: state.AnyAsset})
	}
	*flag = operation.Enabled
	r.saveControls(account)
	r.ApplyAccountStatus(r.Header.Batch, status)
	r.addRecord(r.Owners[account], &protocol.Record{Kind: protocol.RecordAccountStatusChanged, AccountStatus: status})
	return protocol.ResultOK
}

// checkRestricted returns the failure of an operation that needs asset to be restricted.
func (r *registry) checkRestricted(asset protocol.AssetID) protocol.ResultCode {
	switch {
	case uint64(asset) >= uint64(len(r.Assets)):
		return protocol.ResultUnknownAsset
	case !r.Assets[asset].Restricted:
		return protocol.ResultNotAuthorized
	}
	return protocol.ResultOK
}

func (r *registry) setHolder(operation *trading.RegistryOperation) protocol.ResultCode {
	issuer, account, asset := operation.Sender, operation.Account, operation.Asset
	switch code := r.checkRestricted(asset); {
	case code != protocol.ResultOK:
		return code
	case r.GetIssuer(asset) != issuer:
		return protocol.ResultNotAuthorized
	case !r.HasAccount(account):
		return protocol.ResultUnknownAccount
	case r.GetAccountControls(account).IsHolder(account, asset) == operation.Enabled:
		return protocol.ResultOK
	case !operation.Enabled:
		r.NextBarredAccounts = append(r.NextBarredAccounts, protocol.Holder{Account: account, Asset: asset})
	case r.HolderCounts[issuer] >= r.GetLimit(issuer, protocol.LimitSponsoredBalances):
		return protocol.ResultLimitExceeded
	}
	record := &protocol.Record{Kind: protocol.RecordHolderChanged, Holder: protocol.HolderChange{Account: account, Asset: asset, Allowed: operation.Enabled}}
	r.saveControls(account)
	r.ApplyHolderChange(r.Header.Batch, record.Holder)
	if r.Owners[account] != issuer {
		r.addRecord(issuer, record)
	}
	record.Holder.OwnAccount = true
	r.addRecord(r.Owners[account], record)
	return protocol.ResultOK
}

// forceTransfer leaves the postings to step 3. An account that was frozen at the batch's start has no fill and no other debit
// of the asset in this batch, so only its withdrawn orders and the earlier forced transfers reduce its balance.
func (r *registry) forceTransfer(operation *protocol.Operation) protocol.ResultCode {
	source, destination, asset := operation.Account, operation.Destination, operation.Asset
	isFrozen := func(controls *protocol.AccountControls) bool { return controls.GetStatus(source).Frozen }
	isListed := func(controls *protocol.AccountControls) bool { return controls.IsHolder(destination, asset) }
	switch code := r.checkRestricted(asset); {
	case code != protocol.ResultOK:
		return code
	case !r.HasAccount(source) || !r.HasAccount(destination):
		return protocol.ResultUnknownAccount
	case !r.holdsSinceStart(source, isFrozen) || !r.holdsSinceStart(destination, isListed):
		return protocol.ResultNotAuthorized
	case operation.Amount < 1:
		return protocol.ResultInvalidAmount
	}
	owner, recipient, key := r.Owners[source], r.Owners[destination], portfolio.NewHoldingKey(source, asset)
	balances := &r.Traders[owner].Balances
	if balances.Holdings[balances.Find(source, asset)].Available()-r.forcedAmounts[key] < operation.Amount {
		return protocol.ResultInsufficientFunds
	}
	if r.forcedAmounts == nil {
		r.forcedAmounts = map[portfolio.HoldingKey]int64{}
	}
	r.forcedAmounts[key] += operation.Amount
	var sponsor portfolio.SponsorID
	if recipient != owner && r.Traders[recipient].Balances.GetBalance(destination, asset) == 0 {
		sponsor = portfolio.SponsorID(owner + 1)
	}
	debit := protocol.Movement{
		Kind: protocol.MovementTransfer, Account: source, Counterparty: destination, Asset: asset, Amount: -operation.Amount, Reference: operation.Reference,
	}
	r.Movements = trading.AppendMovement(r.Movements, r.Owners, debit, sponsor)
	return protocol.ResultOK
}
