package session

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// maxPrefetchedTraders is the length up to which a search loads all of a traderList at once.
const maxPrefetchedTraders = 32

// traderList is sorted by ID. A session's list is rarely in the processor's cache, where a map costs four consecutive misses.
type traderList []traderEntry

type traderEntry struct {
	id     protocol.TraderID
	trader *Trader
}

func (l traderList) findIndex(id protocol.TraderID) (index int, isFound bool) {
	if len(l) <= maxPrefetchedTraders {
		memory.PrefetchSlice(l)
	}
	return slices.BinarySearchFunc(l, id, func(entry traderEntry, id protocol.TraderID) int { return cmp.Compare(entry.id, id) })
}

// findTrader returns nil if l lacks id.
func (l traderList) findTrader(id protocol.TraderID) *Trader {
	if index, isFound := l.findIndex(id); isFound {
		return l[index].trader
	}
	return nil
}

// putTrader replaces any trader with the same ID.
func (l *traderList) putTrader(trader *Trader) {
	index, isFound := l.findIndex(trader.ID)
	if !isFound {
		*l = slices.Insert(*l, index, traderEntry{id: trader.ID})
	}
	(*l)[index].trader = trader
}
