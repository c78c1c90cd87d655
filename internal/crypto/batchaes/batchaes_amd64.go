package batchaes

import "golang.org/x/sys/cpu"

var hasInstructions = cpu.X86.HasAES && cpu.X86.HasAVX

// encryptWithKey requires a positive count.
//
//go:noescape
func encryptWithKey(outputs, key, inputs *Block, count int)

// encryptWithKeys requires a count that is a positive multiple of interleavedKeys.
//
//go:noescape
func encryptWithKeys(outputs, keys, inputs *Block, count int)
