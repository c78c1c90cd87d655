package history

import (
	"cmp"
	"math"
	"slices"
	"sort"
)

const (
	// minOrderRangeBits makes a range cover at most 1,024 consecutive client order IDs at first.
	minOrderRangeBits = 10
	// maxOrderRanges bounds one trader's ranges in a block. Beyond it, the ranges are widened.
	maxOrderRanges = 512
)

// orderRange holds the batches of a block with an event of a client order ID from minID to maxID.
type orderRange struct {
	batches      batchSet
	minID, maxID uint64
}

var emptyOrderRange = orderRange{minID: math.MaxUint64}

func (r *orderRange) contains(id uint64) bool { return id >= r.minID && id <= r.maxID }

func (r *orderRange) addEvent(id uint64, offset int) {
	r.minID, r.maxID = min(r.minID, id), max(r.maxID, id)
	r.batches.add(offset)
}

// traderRow describes one trader's sections in a block. The zero value has none.
//
// Each client counts its order IDs up from a random start, so a trader's IDs form a few
// clusters that lie far apart. One range over all of them would contain almost every ID.
type traderRow struct {
	// all has every batch with a section, and bounds every client order ID.
	all orderRange
	// hasParts is set if a section is a protocol.SectionTraderPart.
	hasParts bool
	// ranges is increasing. It is empty or covers every order event.
	ranges []orderRange
}

// findOrderBatches returns the batches that may have an event of the order id.
func (r *traderRow) findOrderBatches(id uint64) batchSet {
	if len(r.ranges) == 0 && r.all.contains(id) {
		return r.all.batches
	}
	if index := sort.Search(len(r.ranges), func(i int) bool { return r.ranges[i].maxID >= id }); index < len(r.ranges) && r.ranges[index].contains(id) {
		return r.ranges[index].batches
	}
	return batchSet{}
}

// rowBuilder keeps one range for the IDs that are equal above their low rangeBits.
type rowBuilder struct {
	traderRow
	rangeBits uint
	// lastIndex is the range of the previous event, which is likely to hold the next one.
	lastIndex int
}

func (b *rowBuilder) addOrderEvent(id uint64, offset int) {
	b.all.addEvent(id, offset)
	if prefix := id >> b.rangeBits; b.lastIndex >= len(b.ranges) || b.ranges[b.lastIndex].minID>>b.rangeBits != prefix {
		index, found := sort.Find(len(b.ranges), func(i int) int { return cmp.Compare(prefix, b.ranges[i].minID>>b.rangeBits) })
		if b.lastIndex = index; !found {
			b.ranges = slices.Insert(b.ranges, index, emptyOrderRange)
		}
	}
	for b.ranges[b.lastIndex].addEvent(id, offset); len(b.ranges) > maxOrderRanges; {
		b.widenRanges()
	}
}

func (b *rowBuilder) widenRanges() {
	b.rangeBits++
	merged := b.ranges[:1]
	for _, next := range b.ranges[1:] {
		if last := &merged[len(merged)-1]; last.minID>>b.rangeBits == next.minID>>b.rangeBits {
			last.maxID = next.maxID
			last.batches.addAll(next.batches)
		} else {
			merged = append(merged, next)
		}
	}
	b.ranges = merged
}
