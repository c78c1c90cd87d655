package model

import (
	"cmp"
	"fmt"
	"maps"

	"kiwara.example/kiwara/internal/protocol"
)

type asset struct {
	protocol.Asset
	allocations []protocol.Allocation
}

type balanceKey struct {
	account protocol.AccountID
	asset   protocol.AssetID
}

type balance struct {
	balanceKey
	// maxCost is the most that the open orders can cost.
	amount, reserved, maxCost int64
	// previousAmount is the amount before changedInBatch.
	previousAmount int64
	changedInBatch uint64
	sponsor        *trader
	// lateSponsor is the first sender in this batch that would sponsor the balance if lateAmount were all that remains.
	lateSponsor *trader
	lateAmount  int64
}

// credit is an amount that an account receives after the auctions.
type credit struct {
	balanceKey
	amount int64
	// record is nil for a trading fee, and under rules 1.
	record *protocol.Movement
	// lateSponsor, unless it is nil, may come to sponsor a balance that was not zero.
	lateSponsor *trader
}

func (b *balance) available() int64 { return b.amount - b.reserved }

func (b *balance) computePosting() protocol.Posting {
	return protocol.Posting{Account: b.account, Asset: b.asset, Delta: b.amount - b.previousAmount, Balance: b.amount}
}

func includesAccount(allocation *protocol.Allocation, account protocol.AccountID) bool {
	if account <= allocation.FirstAccount {
		return account == allocation.FirstAccount
	}
	offset, stride := uint64(account-allocation.FirstAccount), uint64(allocation.AccountStride)
	return offset < stride*uint64(allocation.AccountCount) && offset%stride == 0
}

func (a *asset) computeGenesisAmount(account protocol.AccountID) (amount int64) {
	for index := range a.allocations {
		allocation := &a.allocations[index]
		if includesAccount(allocation, account) {
			amount += allocation.Amount
		}
		if account == a.IssuerAccount {
			amount -= allocation.Amount * int64(allocation.AccountCount)
		}
	}
	return amount
}

// loadBalance returns a balance of one of t's accounts.
func (m *Model) loadBalance(t *trader, account protocol.AccountID, assetID protocol.AssetID) *balance {
	key := balanceKey{account, assetID}
	b := t.balances[key]
	if b == nil {
		b = &balance{balanceKey: key, amount: m.assets[assetID].computeGenesisAmount(account)}
		t.balances[key] = b
	}
	return b
}

func (m *Model) changeBalance(t *trader, b *balance, delta int64) {
	if b.changedInBatch != m.batch {
		b.changedInBatch, b.previousAmount = m.batch, b.amount
		t.active, t.changedBalances = true, append(t.changedBalances, b)
	}
	b.amount += delta
}

// Balances returns the non-zero balances of account.
func (m *Model) Balances(account protocol.AccountID) map[protocol.AssetID]int64 {
	amounts := map[protocol.AssetID]int64{}
	if uint64(account) >= uint64(len(m.owners)) {
		return amounts
	}
	for _, id := range m.allocations.listAssets(account) {
		amounts[id] = m.assets[id].computeGenesisAmount(account)
	}
	for key, b := range m.traders[m.owners[account]].balances {
		if key.account == account {
			amounts[key.asset] = b.amount
		}
	}
	maps.DeleteFunc(amounts, func(_ protocol.AssetID, amount int64) bool { return amount == 0 })
	return amounts
}

func (t *trader) addCredit(account protocol.AccountID, assetID protocol.AssetID, amount int64) {
	t.credits = append(t.credits, credit{balanceKey{account, assetID}, amount, nil, nil})
}

// addFee joins consecutive fees of one asset, because credits are posted on one goroutine.
func (t *trader) addFee(account protocol.AccountID, assetID protocol.AssetID, amount int64) {
	if last := len(t.credits) - 1; last >= 0 && t.credits[last].record == nil && t.credits[last].balanceKey == (balanceKey{account, assetID}) {
		t.credits[last].amount += amount
		return
	}
	t.addCredit(account, assetID, amount)
}

func (m *Model) postCredits(sender *trader, credits []credit) {
	for _, c := range credits {
		owner := m.traders[m.owners[c.account]]
		b := m.loadBalance(owner, c.account, c.asset)
		if m.changeBalance(owner, b, c.amount); c.record == nil {
			continue
		}
		owner.records = c.record.Append(owner.beginRecord(protocol.RecordMovement))
		if b.previousAmount == 0 && b.sponsor == nil && owner != sender && c.record.Kind != protocol.MovementPenalty {
			b.sponsor = sender
		}
		if c.lateSponsor != nil {
			b.lateSponsor, b.lateAmount = cmp.Or(b.lateSponsor, c.lateSponsor), b.lateAmount+c.amount
		}
	}
}

// checkAccounting verifies that each asset's postings sum to zero and that only
// issuer accounts are negative.
func (m *Model) checkAccounting(traders []*trader) error {
	sums := make([]int64, len(m.assets))
	for _, t := range traders {
		for _, b := range t.changedBalances {
			if b.amount < b.maxCost && b.account != m.assets[b.asset].IssuerAccount {
				return fmt.Errorf("account %d holds %d of asset %d and its orders can cost %d", b.account, b.amount, b.asset, b.maxCost)
			}
			sums[b.asset] += b.amount - b.previousAmount
		}
	}
	for id, sum := range sums {
		if sum != 0 {
			return fmt.Errorf("the postings of asset %d sum to %d, expected 0", id, sum)
		}
	}
	return nil
}
