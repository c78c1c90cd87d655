package model

import "kiwara.example/kiwara/internal/protocol"

// minLimitedTraderBalances is the number of balances from which the limit of rules 1 applies to a trader's orders.
const minLimitedTraderBalances = 65_536

func (m *Model) isAtBalanceLimit() bool { return m.balanceCount >= 1<<25+16*len(m.owners) }

// startedAtZero reports whether b was zero at the start of the batch.
func (m *Model) startedAtZero(b *balance) bool {
	if b.changedInBatch == m.batch {
		return b.previousAmount == 0
	}
	return b.amount == 0
}

func (m *Model) addBalanceCount(t *trader, delta int) {
	t.balanceCount += delta
	m.balanceCount += delta
}

func (m *Model) countGenesisBalances() {
	// lastAssets holds the asset for which each account was last counted, since allocations may overlap.
	lastAssets := make([]*asset, len(m.owners))
	for index := range m.assets {
		a := &m.assets[index]
		if lastAssets[a.IssuerAccount] = a; a.computeGenesisAmount(a.IssuerAccount) != 0 {
			m.addBalanceCount(m.traders[m.owners[a.IssuerAccount]], 1)
		}
		for _, allocation := range a.allocations {
			for offset := range protocol.AccountID(allocation.AccountCount) {
				if account := allocation.FirstAccount + offset*protocol.AccountID(allocation.AccountStride); lastAssets[account] != a {
					lastAssets[account] = a
					m.addBalanceCount(m.traders[m.owners[account]], 1)
				}
			}
		}
	}
}

func (m *Model) countChangedBalances(traders []*trader) {
	for _, t := range traders {
		for _, b := range t.changedBalances {
			updateSponsor(t, b)
			if b.previousAmount == 0 {
				m.addBalanceCount(t, 1)
			}
			if b.amount == 0 {
				m.addBalanceCount(t, -1)
			}
		}
	}
}
