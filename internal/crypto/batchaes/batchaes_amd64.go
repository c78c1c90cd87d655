package batchaes

import "github.com/klauspost/cpuid/v2"

var (
	hasInstructions     = cpuid.CPU.Supports(cpuid.AESNI, cpuid.AVX)
	hasWideInstructions = cpuid.CPU.Supports(cpuid.VAES, cpuid.AVX2)
)

// encryptWithKey requires a positive count.
//
//go:noescape
func encryptWithKey(outputs, key, inputs *Block, count int)

// encryptWithKeys requires hasWideInstructions, and a count that is a positive multiple of InterleavedKeys.
//
//go:noescape
func encryptWithKeys(outputs, keys, inputs *Block, count int)
