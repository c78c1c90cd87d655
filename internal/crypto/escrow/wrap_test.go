package escrow

import (
	"encoding/hex"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

const wrapThreshold = 5

func newSeeds() (seeds []*MaskSeed) {
	for matcher := range byte(7) {
		seeds = append(seeds, &MaskSeed{matcher})
	}
	return seeds
}

// deriveMasks returns those of the matchers in set.
func deriveMasks(seeds []*MaskSeed, block protocol.Hash, set uint) []*Key {
	masks := make([]*Key, len(seeds))
	for matcher, seed := range seeds {
		if set>>matcher&1 == 1 {
			masks[matcher] = new(seed.DeriveMask(block))
		}
	}
	return masks
}

func TestAnyFiveMasksUnwrapAKeyAndFewerGiveAnother(t *testing.T) {
	seeds, block := newSeeds(), protocol.Hash{1}
	key, wrapped := WrapKey(seeds[0], seeds, block, wrapThreshold)
	for set := uint(1); set < 1<<len(seeds); set++ {
		masks, maskCount := deriveMasks(seeds, block, set), bits.OnesCount(set)
		unwrapped, isUnwrapped := wrapped.Unwrap(masks, wrapThreshold)
		require.Equal(t, maskCount >= wrapThreshold, isUnwrapped)
		require.Equal(t, isUnwrapped, unwrapped == key)
		interpolated, _ := wrapped.Unwrap(masks, maskCount)
		require.Equal(t, isUnwrapped, interpolated == key)
	}
}

func TestWrongMasksAreSkipped(t *testing.T) {
	seeds, block := newSeeds(), protocol.Hash{1}
	key, wrapped := WrapKey(seeds[0], append([]*MaskSeed{nil}, seeds[1:]...), block, wrapThreshold)
	masks := deriveMasks(seeds, block, 0b1111111)
	masks[1][0] ^= 1
	unwrapped, _ := wrapped.Unwrap(masks, wrapThreshold)
	require.Equal(t, key, unwrapped)

	masks[2] = new(seeds[2].DeriveMask(protocol.Hash{2}))
	_, isUnwrapped := wrapped.Unwrap(masks, wrapThreshold)
	require.False(t, isUnwrapped)
}

// The expected values are those of sha256sum and of openssl enc -aes-128-ctr.
func TestMasksAndStreamsAreStable(t *testing.T) {
	mask := new(MaskSeed).DeriveMask(protocol.Hash{})
	require.Equal(t, "efbb03b7a7f6fd3c29391d4d0281e183", hex.EncodeToString(mask[:]))
	require.Equal(t, "788bcd111ecf73d4e78d2e21bef55460da", hex.EncodeToString(EncryptStream(Key{}, 1, make([]byte, KeyBytes+1))))
}
