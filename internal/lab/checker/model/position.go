package model

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

type positionKey struct {
	account    protocol.AccountID
	instrument protocol.InstrumentID
}

// position holds what an account's open orders on one instrument share. Its
// arrays are indexed by side. Like a balance, it is kept once it has been used.
type position struct {
	ranks [2]rankCounts
	// funding holds the quote balance and the base balance.
	funding [2]*balance
}

// rankCounts counts the open orders by the rank of their limit, in increasing order of rank.
type rankCounts []rankCount

type rankCount struct{ rank, orderCount int64 }

func (m *Model) loadPosition(t *trader, account protocol.AccountID, b *book) *position {
	key := positionKey{account, b.id}
	p := t.positions[key]
	if p == nil {
		p = &position{funding: [2]*balance{m.loadBalance(t, account, b.Quote), m.loadBalance(t, account, b.Base)}}
		t.positions[key] = p
	}
	return p
}

func (c rankCounts) findRank(rank int64) (index int, isFound bool) {
	return slices.BinarySearchFunc(c, rank, func(entry rankCount, rank int64) int { return cmp.Compare(entry.rank, rank) })
}

func (c *rankCounts) addRank(rank int64) {
	index, isFound := c.findRank(rank)
	if !isFound {
		*c = slices.Insert(*c, index, rankCount{rank: rank})
	}
	(*c)[index].orderCount++
}

func (c *rankCounts) removeRank(rank int64) {
	index, _ := c.findRank(rank)
	(*c)[index].orderCount--
	if (*c)[index].orderCount == 0 {
		*c = slices.Delete(*c, index, index+1)
	}
}
