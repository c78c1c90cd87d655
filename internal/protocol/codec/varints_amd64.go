package codec

import "github.com/klauspost/cpuid/v2"

// zen3Family is the first AMD family whose PEXT is not microcode.
const zen3Family = 25

var hasFastBitExtract = cpuid.CPU.Supports(cpuid.AVX2, cpuid.BMI1, cpuid.BMI2, cpuid.LZCNT) && (cpuid.CPU.VendorID == cpuid.Intel || cpuid.CPU.Family >= zen3Family)

// decodeShortVarints fills values, which must not be empty, and returns the bytes that they take. It returns 0
// unless each is a canonical varint of at most 8 bytes, within the first 32 of data. It may also return 0 otherwise.
//
//go:noescape
func decodeShortVarints(values []uint64, data []byte) (byteCount int)

// encodeVarints writes values, which must not be empty, and returns their length. output must have binary.MaxVarintLen64 bytes for each.
//
//go:noescape
func encodeVarints(output *byte, values []uint64) (byteCount int)
