package batchaes

import (
	"crypto/aes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func drawBlocks(random *rand.ChaCha8, count int) []Block {
	blocks := make([]Block, count)
	for i := range blocks {
		_, _ = random.Read(blocks[i][:])
	}
	return blocks
}

func encryptWithLibrary(t *testing.T, key, input Block) (output Block) {
	cipher, err := aes.NewCipher(key[:])
	require.NoError(t, err)
	cipher.Encrypt(output[:], input[:])
	return output
}

// The last block of each list must stay unchanged.
func TestEncryptionAgreesWithTheStandardLibrary(t *testing.T) {
	defer func(isSupported bool) { hasInstructions = isSupported }(hasInstructions)
	random := rand.NewChaCha8([32]byte{})
	for _, hasInstructions = range []bool{hasInstructions, false} {
		for count := range 70 {
			keys, inputs := drawBlocks(random, count+1), drawBlocks(random, count+1)
			expectedBlocks, expectedEach := slices.Clone(inputs), slices.Clone(keys)
			for i := range count {
				expectedBlocks[i], expectedEach[i] = encryptWithLibrary(t, keys[count], inputs[i]), encryptWithLibrary(t, keys[i], inputs[i])
			}
			EncryptEach(keys[:count], keys, inputs)
			require.Equal(t, expectedEach, keys)
			EncryptBlocks(inputs[:count], &keys[count], inputs)
			require.Equal(t, expectedBlocks, inputs)
		}
	}
}
