package batchhash

import "testing"

func TestWithoutAVX512(t *testing.T) {
	defer func(supported bool) { hasAVX512 = supported }(hasAVX512)
	hasAVX512 = false
	TestSumAgreesWithTheStandardLibraryForEveryPairOfLengths(t)
}

func TestWithoutAssembly(t *testing.T) {
	defer func(supported bool) { hasSHAExtensions = supported }(hasSHAExtensions)
	hasSHAExtensions = false
	TestWithoutAVX512(t)
}
