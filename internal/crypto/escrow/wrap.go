package escrow

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// A matcher sends its shares before their block is final, encrypted under a key that it divides among all matchers with Shamir's scheme.
// It publishes each fragment under a mask, which only it and that fragment's matcher can derive. Each matcher publishes its masks with
// its finalize vote, so the key can be computed exactly when a finalization can be. docs/escrow.md has the argument.

// MaskSeed is the secret from which one matcher's masks for one peer derive.
type MaskSeed [32]byte

// Labels that separate the values derived from a MaskSeed.
const (
	labelMask byte = iota
	labelCoefficient
)

func (s *MaskSeed) deriveKey(label, index byte, block protocol.Hash) Key {
	var preimage [len(s) + 2 + len(block)]byte
	sum := sha256.Sum256(block.Append(append(append(preimage[:0], s[:]...), label, index)))
	return Key(sum[:])
}

// DeriveMask returns the mask of the block with that digest.
func (s *MaskSeed) DeriveMask(block protocol.Hash) Key { return s.deriveKey(labelMask, 0, block) }

func hashMask(mask Key) Key {
	sum := sha256.Sum256(mask[:])
	return Key(sum[:])
}

// MaskedFragment is one matcher's share of a key, XOR its mask. It is zero if the key's owner lacks that matcher's seed.
type MaskedFragment struct{ Masked, MaskHash Key }

// WrappedKey is indexed by matcher.
type WrappedKey []MaskedFragment

// WrapKey derives the key of block from ownSeed, which no peer may know. Any threshold masks of block unwrap it, and fewer
// disclose nothing. seeds is indexed by matcher, and may have nil elements.
func WrapKey(ownSeed *MaskSeed, seeds []*MaskSeed, block protocol.Hash, threshold int) (Key, WrappedKey) {
	coefficients := make([]Key, threshold)
	for degree := range coefficients {
		coefficients[degree] = ownSeed.deriveKey(labelCoefficient, byte(degree), block)
	}
	wrapped := make(WrappedKey, len(seeds))
	for matcher, seed := range seeds {
		if seed == nil {
			continue
		}
		mask, fragment := seed.DeriveMask(block), evaluatePolynomials(coefficients, getPoint(matcher))
		subtle.XORBytes(wrapped[matcher].Masked[:], fragment[:], mask[:])
		wrapped[matcher].MaskHash = hashMask(mask)
	}
	return coefficients[0], wrapped
}

// evaluatePolynomials evaluates one polynomial for each byte of a Key.
func evaluatePolynomials(coefficients []Key, x byte) (value Key) {
	factor := newMultiplier(x)
	for _, next := range slices.Backward(coefficients) {
		factor.addProduct(next[:], value[:])
		value = next
	}
	return value
}

// Unwrap returns the key if at least threshold of masks are right. masks is indexed by matcher, and may have nil elements.
func (w WrappedKey) Unwrap(masks []*Key, threshold int) (key Key, isUnwrapped bool) {
	var matchers []int
	var fragments []Vector
	for matcher := 0; matcher < min(len(w), len(masks)) && len(matchers) < threshold; matcher++ {
		if mask := masks[matcher]; mask != nil && hashMask(*mask) == w[matcher].MaskHash {
			fragment := make(Vector, KeyBytes)
			subtle.XORBytes(fragment, w[matcher].Masked[:], mask[:])
			matchers, fragments = append(matchers, matcher), append(fragments, fragment)
		}
	}
	if len(matchers) < threshold {
		return Key{}, false
	}
	NewKeyInterpolation(matchers).Evaluate(fragments, key[:])
	return key, true
}

// EncryptStream returns a copy of text under AES-128 in counter mode, which is its own inverse. Each text of a key needs its own stream.
func EncryptStream(key Key, stream uint64, text []byte) []byte {
	block, _ := aes.NewCipher(key[:]) // Only another key length fails.
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], stream)
	result := make([]byte, len(text))
	cipher.NewCTR(block, counter[:]).XORKeyStream(result, text)
	return result
}
