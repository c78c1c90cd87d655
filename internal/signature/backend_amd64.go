package signature

import "kiwara.example/kiwara/internal/signature/simd"

var nativeBackend = selectBackend()

func selectBackend() *backend {
	if !simd.Supported {
		return portableBackend
	}
	return &backend{
		multiplyBase:  simd.MultiplyBase,
		sumTerms:      simd.Sum,
		checkTriples:  simd.CheckTriples,
		maxExactItems: simd.LaneCount, maxCombinedItems: (simd.MaxTerms - 1) / 2,
	}
}
