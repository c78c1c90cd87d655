package escrow

import (
	"math/bits"

	"kiwara.example/kiwara/internal/protocol"
)

// MaxMatchers bounds a network that uses escrow, whose cost grows with the number of sets.
const MaxMatchers = protocol.MaxEscrowMatchers

// Set is a bit mask of f matcher indexes. Its holders are the other matchers.
type Set uint16

// IsHeldBy reports whether matcher holds the keys of s.
func (s Set) IsHeldBy(matcher int) bool { return s>>matcher&1 == 0 }

var setsByMatcherCount = func() (sets [MaxMatchers + 1][]Set) {
	for matcherCount := range sets {
		for set := range Set(1) << matcherCount {
			if bits.OnesCount16(uint16(set)) == (matcherCount-1)/3 {
				sets[matcherCount] = append(sets[matcherCount], set)
			}
		}
	}
	return sets
}()

// ListSets returns the sets of network in increasing order, and none if it has more than
// MaxMatchers. A set index is an index into this read-only list.
func ListSets(network *protocol.Network) []Set {
	if len(network.Matchers) > MaxMatchers {
		return nil
	}
	return setsByMatcherCount[len(network.Matchers)]
}

// ListHeldSetIndexes returns the increasing indexes of the sets that matcher holds.
func ListHeldSetIndexes(network *protocol.Network, matcher int) []int {
	sets := ListSets(network)
	setIndexes := make([]int, 0, len(sets))
	for index, set := range sets {
		if set.IsHeldBy(matcher) {
			setIndexes = append(setIndexes, index)
		}
	}
	return setIndexes
}
