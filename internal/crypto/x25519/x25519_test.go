package x25519

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// listEdgePoints returns the points of small order, and encodings at and above the prime.
func listEdgePoints(t *testing.T) []Point {
	points := []Point{{}, {1}, {9}, {31: 0x80}, Point(bytes.Repeat([]byte{0xff}, 32))}
	for _, text := range []string{
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800", "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
		"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
		"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f", "f6ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	} {
		decoded, err := hex.DecodeString(text)
		require.NoError(t, err)
		points = append(points, Point(decoded))
	}
	return points
}

func TestMultiplyEachMatchesTheStandardLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{1})
	secrets := [][32]byte{{}, [32]byte(bytes.Repeat([]byte{0xff}, 32))}
	for range 18 {
		secrets = append(secrets, [32]byte{})
		_, _ = random.Read(secrets[len(secrets)-1][:])
	}
	for randomCount, secret := range secrets {
		points := make([]Point, randomCount)
		for i := range points {
			_, _ = random.Read(points[i][:])
		}
		points = append(points, listEdgePoints(t)...)
		privateKey, err := ecdh.X25519().NewPrivateKey(secret[:])
		require.NoError(t, err)
		require.Equal(t, Point(privateKey.PublicKey().Bytes()), ComputePublicKey(&secret))
		expected := make([]Point, len(points))
		for i := range points {
			publicKey, err := ecdh.X25519().NewPublicKey(points[i][:])
			require.NoError(t, err)
			shared, _ := privateKey.ECDH(publicKey) // It fails for a zero product.
			copy(expected[i][:], shared)
		}
		for _, multiply := range []func(*[32]byte, []Point){MultiplyEach, multiplyPortably} {
			products := slices.Clone(points)
			multiply(&secret, products)
			require.Equal(t, expected, products)
		}
	}
}

func BenchmarkMultiplyEach(b *testing.B) {
	for name, multiply := range map[string]func(*[32]byte, []Point){"native": MultiplyEach, "portable": multiplyPortably} {
		for _, count := range []int{1, 8} {
			b.Run(fmt.Sprintf("%s/%d", name, count), func(b *testing.B) {
				points := slices.Repeat([]Point{{9}}, count)
				for b.Loop() {
					multiply(&[32]byte{5: 1}, points)
				}
			})
		}
	}
}
