// Package batchaes encrypts blocks with AES-128 under keys that each serve a few blocks.
//
// crypto/aes allocates and expands a key for both directions, which takes as long as dozens of blocks.
// With AES-NI this package expands keys in registers (journal/escrow-speed.md). Elsewhere it calls crypto/aes.
package batchaes

import "crypto/aes"

// Block is a block or a key.
type Block [aes.BlockSize]byte

// EncryptBlocks sets each of outputs to the encryption under key of the input at its index.
// outputs may be inputs.
func EncryptBlocks(outputs []Block, key *Block, inputs []Block) {
	if !hasInstructions {
		encryptPortably(outputs, *key, inputs)
	} else if len(outputs) > 0 {
		encryptWithKey(&outputs[0], key, &inputs[:len(outputs)][0], len(outputs))
	}
}

// EncryptEach sets each of outputs to the encryption of the input at its index under the key at its index.
// outputs may be keys or inputs.
func EncryptEach(outputs, keys, inputs []Block) {
	done := 0
	if hasInstructions && hasWideInstructions && len(outputs) >= InterleavedKeys {
		done = len(outputs) - len(outputs)%InterleavedKeys
		encryptWithKeys(&outputs[0], &keys[:done][0], &inputs[:done][0], done)
	}
	for i := done; i < len(outputs); i++ {
		EncryptBlocks(outputs[i:i+1], &keys[i], inputs[i:])
	}
}

// encryptPortably works on a copy of each block, so that the callers' buffers do not escape to the heap.
func encryptPortably(outputs []Block, key Block, inputs []Block) {
	cipher, _ := aes.NewCipher(key[:]) // Only a wrong length fails.
	var block Block
	for i := range outputs {
		block = inputs[i]
		cipher.Encrypt(block[:], block[:])
		outputs[i] = block
	}
}

// InterleavedKeys is the number of key expansions that hide each other's latency.
const InterleavedKeys = 8
