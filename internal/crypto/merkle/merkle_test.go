package merkle_test

import (
	"crypto/sha256"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/merkle"
	"kiwara.example/kiwara/internal/protocol/codec"
)

func newHashes(count int) (hashes []codec.Hash) {
	for i := range count {
		hashes = append(hashes, sha256.Sum256([]byte{byte(i)}))
	}
	return hashes
}

// computeRecursiveRoot splits at the largest power of two, as RFC 6962 does.
func computeRecursiveRoot(hashes []codec.Hash) codec.Hash {
	if len(hashes) == 1 {
		return hashes[0]
	}
	split := 1 << (bits.Len(uint(len(hashes)-1)) - 1)
	left, right := computeRecursiveRoot(hashes[:split]), computeRecursiveRoot(hashes[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func TestProofsVerifyExactlyTheirLeaves(t *testing.T) {
	require.Zero(t, merkle.NewTree(nil).Root())
	random := rand.New(rand.NewPCG(1, 0))
	for count := 1; count <= 70; count++ {
		hashes := newHashes(count)
		tree, root := merkle.NewTree(hashes), computeRecursiveRoot(hashes)
		require.Equal(t, root, tree.Root())
		require.Equal(t, root, merkle.ReduceToRoot(slices.Clone(hashes)))

		indexes := slices.Sorted(slices.Values(random.Perm(count)[:1+random.IntN(count)]))
		var leaves []merkle.Leaf
		for _, index := range indexes {
			leaves = append(leaves, merkle.Leaf{Index: index, Hash: hashes[index]})
		}
		proof := tree.Prove(indexes...)
		require.NoError(t, merkle.Verify(root, count, leaves, proof))
		for _, index := range indexes {
			path, err := merkle.ExtractPath(count, leaves, proof, index)
			require.NoError(t, err)
			require.True(t, slices.Equal(tree.Prove(index), path))
		}

		require.ErrorContains(t, merkle.Verify(root, count, leaves, append(proof, root)), "unused")
		require.ErrorContains(t, merkle.Verify(root, count, append(leaves, leaves[0]), proof), "leaf index")
		leaves[random.IntN(len(leaves))].Hash[0] ^= 1
		require.ErrorContains(t, merkle.Verify(root, count, leaves, proof), "leads to root")
	}
}

func FuzzVerify(f *testing.F) {
	hashes := newHashes(11)
	tree := merkle.NewTree(hashes)
	f.Add(11, 5, uint8(0))
	f.Fuzz(func(t *testing.T, leafCount, index int, omitted uint8) {
		proof := tree.Prove(5)[omitted%5:]
		if merkle.Verify(tree.Root(), leafCount, []merkle.Leaf{{Index: index, Hash: hashes[5]}}, proof) == nil {
			require.Len(t, proof, 4)
			require.True(t, leafCount != len(hashes) || index == 5)
		}
	})
}
