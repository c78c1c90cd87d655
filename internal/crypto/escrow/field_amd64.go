package escrow

import "github.com/klauspost/cpuid/v2"

const registerBytes = 32

var hasAVX2 = cpuid.CPU.Supports(cpuid.AVX2)

// addProductAVX2 requires a positive multiple of registerBytes.
//
//go:noescape
func addProductAVX2(sum, source *byte, byteCount int, table *multiplier)

// addProductPrefix is addProduct for a prefix of sum, whose length it returns.
func (m *multiplier) addProductPrefix(sum, source []byte) int {
	byteCount := len(sum) &^ (registerBytes - 1)
	if !hasAVX2 || byteCount == 0 {
		return 0
	}
	addProductAVX2(&sum[0], &source[:byteCount][0], byteCount, m)
	return byteCount
}
