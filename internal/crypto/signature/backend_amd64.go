package signature

import (
	"filippo.io/edwards25519"

	"kiwara.example/kiwara/internal/crypto/signature/simd"
)

var nativeBackend = selectBackend()

func selectBackend() *backend {
	if !simd.Supported {
		return portableBackend
	}
	maxPortableItemsByLaneCount := map[int]int{4: 8, 8: 2}
	return &backend{
		multiplyBase:     simd.MultiplyBase,
		sumTerms:         simd.Sum,
		checkTriples:     simd.CheckTriples,
		newTable:         func(key *edwards25519.Point) keyTable { return simd.NewTable(key) },
		maxPortableItems: maxPortableItemsByLaneCount[simd.LaneCount],
		maxExactItems:    simd.LaneCount, maxCombinedItems: (simd.MaxTerms - 1) / 2,
	}
}
