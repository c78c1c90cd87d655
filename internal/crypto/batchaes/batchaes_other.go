//go:build !amd64

package batchaes

var hasInstructions, hasWideInstructions bool

func encryptWithKey(_, _, _ *Block, _ int) { panic("encryptWithKey requires amd64") }

func encryptWithKeys(_, _, _ *Block, _ int) { panic("encryptWithKeys requires amd64") }
