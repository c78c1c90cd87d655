package archive

import (
	"math"
	"sort"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// computeKey returns a number that orders the sections as a slice does.
func computeKey[ID ~uint32](kind protocol.SectionKind, id ID) uint64 {
	return uint64(kind)<<32 | uint64(id)
}

// keyRange includes both ends.
type keyRange struct{ firstKey, lastKey uint64 }

func selectAll(keyRange) bool  { return true }
func selectNone(keyRange) bool { return false }

// overlapsQuery reports whether r has the key of a section that query selects.
func (r keyRange) overlapsQuery(query *ledgerrpc.Query) bool {
	hasInstruments := r.firstKey <= computeKey[uint32](protocol.SectionInstrument, math.MaxUint32) && r.lastKey >= computeKey[uint32](protocol.SectionInstrument, 0)
	return query.AllTraders || containsAny(r, protocol.SectionTrader, query.Traders) || containsAny(r, protocol.SectionTraderPart, query.Traders) ||
		containsAny(r, protocol.SectionInstrument, query.Instruments) || (query.AllInstruments && hasInstruments)
}

func containsAny[ID ~uint32](r keyRange, kind protocol.SectionKind, sortedIDs []ID) bool {
	index := sort.Search(len(sortedIDs), func(i int) bool { return computeKey(kind, sortedIDs[i]) >= r.firstKey })
	return index < len(sortedIDs) && computeKey(kind, sortedIDs[index]) <= r.lastKey
}
