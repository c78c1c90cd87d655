package signature

import (
	"sync/atomic"

	"filippo.io/edwards25519"

	"kiwara.example/kiwara/internal/crypto/signature/simd"
)

// portableProductCount is how many products a process computes before it builds the vector
// tables. That takes over a millisecond, which a command that sends one order would not recover.
const portableProductCount = 16

var productCount atomic.Int64

var nativeBackend = selectBackend()

func multiplyBaseNatively(scalars [][32]byte) {
	if productCount.Load() < portableProductCount && productCount.Add(int64(len(scalars))) <= portableProductCount {
		multiplyBasePortably(scalars)
	} else {
		simd.MultiplyBase(scalars)
	}
}

func selectBackend() *backend {
	if !simd.Supported {
		return portableBackend
	}
	maxPortableItemsByLaneCount := map[int]int{4: 8, 8: 2}
	return &backend{
		multiplyBase:     multiplyBaseNatively,
		sumTerms:         simd.Sum,
		checkTriples:     simd.CheckTriples,
		newTable:         func(key *edwards25519.Point) keyTable { return simd.NewTable(key) },
		maxPortableItems: maxPortableItemsByLaneCount[simd.LaneCount],
		maxExactItems:    simd.LaneCount, maxCombinedItems: (simd.MaxTerms - 1) / 2,
	}
}
