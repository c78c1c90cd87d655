package model

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// everyAsset is the asset of a closure of all of an account's orders.
const everyAsset = math.MaxUint32

// accountControls changes only in the last step of a batch.
type accountControls struct {
	blocked, frozen map[protocol.AccountID]bool
	listed          map[balanceKey]bool
}

func (c accountControls) clone() accountControls {
	return accountControls{maps.Clone(c.blocked), maps.Clone(c.frozen), maps.Clone(c.listed)}
}

// controlsBatch is the part of the account controls that concerns the latest batch only.
type controlsBatch struct {
	// atStart is nil unless the batch has changed the controls.
	atStart *accountControls
	// closures holds the accounts and base assets whose orders the next batch closes.
	closures      map[balanceKey]bool
	forcedAmounts map[balanceKey]int64
}

// beginControls hands the closures of the previous batch to their traders.
func (m *Model) beginControls() {
	compareKeys := func(a, b balanceKey) int {
		return cmp.Or(cmp.Compare(a.account, b.account), cmp.Compare(a.asset, b.asset))
	}
	for _, closure := range slices.SortedFunc(maps.Keys(m.controlsBatch.closures), compareKeys) {
		t := m.traders[m.owners[closure.account]]
		t.active, t.closures = true, append(t.closures, closure)
	}
	m.controlsBatch = controlsBatch{closures: map[balanceKey]bool{}, forcedAmounts: map[balanceKey]int64{}}
}

func (m *Model) closeOrdersOfAccounts(t *trader) {
	for _, closure := range t.closures {
		if closure.asset == everyAsset {
			m.closeSelected(t, protocol.CloseSuspended, func(o *order) bool { return o.Account == closure.account })
		}
		for _, b := range m.books {
			if b.Base == closure.asset {
				m.closeSelected(t, protocol.CloseSuspended, func(o *order) bool { return o.Account == closure.account && o.Instrument == b.id })
			}
		}
	}
}

func (m *Model) isBarred(t *trader, account protocol.AccountID) bool {
	return (m.accounts.blocked[account] || m.accounts.frozen[account]) && m.ownsAccount(t, account)
}

func (m *Model) mayReceive(account protocol.AccountID, assetID protocol.AssetID) bool {
	return !m.assets[assetID].Restricted || m.accounts.listed[balanceKey{account, assetID}]
}

// setMembership also saves the controls as of the batch's start.
func setMembership[Key comparable](m *Model, set map[Key]bool, key Key, isMember bool) {
	if m.controlsBatch.atStart == nil {
		m.controlsBatch.atStart = new(m.accounts.clone())
	}
	if delete(set, key); isMember {
		set[key] = true
	}
}

func countKeys[Key comparable](set map[Key]bool, isCounted func(Key) bool) (count int) {
	for key := range set {
		if isCounted(key) {
			count++
		}
	}
	return count
}

func (m *Model) setAccountStatus(t *trader, r *registration) protocol.ResultCode {
	isOwn := func(account protocol.AccountID) bool { return m.ownsAccount(t, account) }
	flagged, isBlock := m.accounts.frozen, r.Flag == protocol.AccountBlocked
	if isBlock {
		flagged = m.accounts.blocked
	}
	switch {
	case uint64(r.Account) >= uint64(len(m.owners)), isBlock && !isOwn(r.Account):
		return protocol.ResultUnknownAccount
	case flagged[r.Account] == r.Enabled:
		return protocol.ResultOK
	case isBlock && r.Enabled && countKeys(flagged, isOwn) >= 4096:
		return protocol.ResultLimitExceeded
	}
	if setMembership(m, flagged, r.Account, r.Enabled); r.Enabled {
		m.controlsBatch.closures[balanceKey{r.Account, everyAsset}] = true
	}
	owner, status := m.traders[m.owners[r.Account]], protocol.AccountStatus{Account: r.Account, Blocked: m.accounts.blocked[r.Account], Frozen: m.accounts.frozen[r.Account]}
	owner.active, owner.records = true, status.Append(owner.beginRecord(protocol.RecordAccountStatusChanged))
	return protocol.ResultOK
}

func (m *Model) setHolder(t *trader, r *registration) protocol.ResultCode {
	isIssued := func(key balanceKey) bool { return m.ownsAccount(t, m.assets[key.asset].IssuerAccount) }
	key := balanceKey{r.Account, r.Asset}
	switch {
	case int(r.Asset) >= len(m.assets):
		return protocol.ResultUnknownAsset
	case !m.assets[r.Asset].Restricted || !isIssued(key):
		return protocol.ResultNotAuthorized
	case uint64(r.Account) >= uint64(len(m.owners)):
		return protocol.ResultUnknownAccount
	case m.accounts.listed[key] == r.Enabled:
		return protocol.ResultOK
	case r.Enabled && countKeys(m.accounts.listed, isIssued) >= m.getLimit(t, protocol.LimitSponsoredBalances):
		return protocol.ResultLimitExceeded
	}
	if setMembership(m, m.accounts.listed, key, r.Enabled); !r.Enabled {
		m.controlsBatch.closures[key] = true
	}
	owner := m.traders[m.owners[r.Account]]
	for _, informed := range slices.Compact([]*trader{t, owner}) {
		change := protocol.HolderChange{Account: r.Account, Asset: r.Asset, Allowed: r.Enabled, OwnAccount: informed == owner}
		informed.active, informed.records = true, change.Append(informed.beginRecord(protocol.RecordHolderChanged))
	}
	return protocol.ResultOK
}

func (m *Model) forceTransfer(r *registration) protocol.ResultCode {
	isAllowed := func(controls *accountControls) bool {
		return controls == nil || controls.frozen[r.Account] && controls.listed[balanceKey{r.Destination, r.Asset}]
	}
	switch {
	case int(r.Asset) >= len(m.assets):
		return protocol.ResultUnknownAsset
	case !m.assets[r.Asset].Restricted:
		return protocol.ResultNotAuthorized
	case uint64(max(r.Account, r.Destination)) >= uint64(len(m.owners)):
		return protocol.ResultUnknownAccount
	case !isAllowed(&m.accounts) || !isAllowed(m.controlsBatch.atStart):
		return protocol.ResultNotAuthorized
	case r.Amount < 1:
		return protocol.ResultInvalidAmount
	}
	owner := m.traders[m.owners[r.Account]]
	source := m.loadBalance(owner, r.Account, r.Asset)
	startAmount := source.amount
	if source.changedInBatch == m.batch {
		startAmount = source.previousAmount
	}
	if startAmount < 0 || startAmount-source.reserved-m.controlsBatch.forcedAmounts[source.balanceKey] < r.Amount {
		return protocol.ResultInsufficientFunds
	}
	m.controlsBatch.forcedAmounts[source.balanceKey] += r.Amount
	m.postMovement(owner, protocol.Movement{
		Kind: protocol.MovementTransfer, Account: r.Account, Counterparty: r.Destination, Asset: r.Asset, Amount: -r.Amount, Reference: r.Reference,
	})
	m.postCredits(owner, owner.credits[len(owner.credits)-1:])
	return protocol.ResultOK
}
