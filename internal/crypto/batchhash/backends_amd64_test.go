package batchhash

import "testing"

func TestWithoutAssembly(t *testing.T) {
	defer func(sha, avx512 bool) { hasSHAExtensions, hasAVX512 = sha, avx512 }(hasSHAExtensions, hasAVX512)
	hasSHAExtensions, hasAVX512 = false, false
	TestSumAgreesWithTheStandardLibraryForEveryPairOfLengths(t)
	TestSumTriplesAgreesWithTheStandardLibrary(t)
}
