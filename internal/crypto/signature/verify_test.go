package signature

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature/simd"
)

// verifyOnEveryPath returns the number of valid items, on which each path
// must agree with the library's own ZIP-215 verifier.
func verifyOnEveryPath(t *testing.T, items []Item) (validCount int) {
	t.Helper()
	expected := make([]bool, len(items))
	for i, item := range items {
		expected[i] = voi.VerifyWithOptions(item.Key[:], item.Digest[:], item.Signature[:], &voi.Options{Verify: voi.VerifyOptionsZIP_215})
		require.Equal(t, expected[i], Verify(item.Key, item.Digest, item.Signature))
		if expected[i] {
			validCount++
		}
	}
	for _, backend := range []*backend{nativeBackend, portableBackend} {
		require.Equal(t, expected, backend.verifyBatch(items))
	}
	rare := slices.Clone(items)
	for i := range rare {
		rare[i].IsKeyRare = i%4 > 0
	}
	require.Equal(t, expected, VerifyBatch(rare))
	return validCount
}

func encodePoint(point *curve.EdwardsPoint) [32]byte {
	return *curve.NewCompressedEdwardsY().SetEdwardsPoint(point)
}

func TestSignaturesMatchTheStandardLibrary(t *testing.T) {
	var requests []Request
	var expected []Signature
	for i := range 1000 {
		seed, digest := Seed{byte(i % 7)}, [32]byte{byte(i), byte(i >> 8)}
		requests = append(requests, Request{NewPrivateKey(seed), digest})
		expected = append(expected, Signature(ed25519.Sign(ed25519.NewKeyFromSeed(seed[:]), digest[:])))
		require.Equal(t, expected[i], requests[i].Key.Sign(digest))
	}
	require.Equal(t, expected, nativeBackend.signBatch(requests))
	require.Equal(t, expected, portableBackend.signBatch(requests))
	require.Empty(t, SignBatch(nil))
}

func TestBisectionTakesOneSumPerLevel(t *testing.T) {
	valid := newItems(256, 100)
	for _, original := range []*backend{nativeBackend, portableBackend} {
		counting, sumCount := *original, 0
		counting.sumTerms = func(terms []term) *edwards25519.Point { sumCount++; return original.sumTerms(terms) }
		require.NotContains(t, counting.verifyBatch(valid), false)
		require.Equal(t, 1, sumCount)
		for _, index := range []int{0, 1, 100, len(valid) - 1} {
			items, expected := slices.Clone(valid), slices.Repeat([]bool{true}, len(valid))
			items[index].Digest[31], expected[index], sumCount = 1, false, 0
			require.Equal(t, expected, counting.verifyBatch(items))
			require.Equal(t, 1+8, sumCount)
		}
	}
}

func TestFactorsHave128RandomBits(t *testing.T) {
	items := newItems(256, 3)
	var setBits, clearBits simd.Scalar
	observing := *portableBackend
	observing.sumTerms = func(terms []term) *edwards25519.Point {
		for index, commitment := range terms[:len(items)] {
			signAndMagnitude := commitment.Scalar
			if commitment.Point.Encoding != *items[index].getCommitment() {
				signAndMagnitude[1] ^= 1 << 63
			}
			for i, word := range signAndMagnitude {
				setBits[i] |= word
				clearBits[i] |= ^word
			}
		}
		return portableBackend.sumTerms(terms)
	}
	require.NotContains(t, observing.verifyBatch(items), false)
	require.Equal(t, simd.Scalar{math.MaxUint64, math.MaxUint64}, setBits)
	require.Equal(t, simd.Scalar{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}, clearBits)
}

func TestReductionAgreesWithTheLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 5000 {
		var wide wideScalar
		var encoded []byte
		for i := range wide {
			wide[i] = []uint64{0, 1, 1<<64 - 1, 1<<64 - 1, groupOrder[i%4], random.Uint64()}[random.IntN(6)]
			encoded = binary.LittleEndian.AppendUint64(encoded, wide[i])
		}
		expected, err := edwards25519.NewScalar().SetUniformBytes(encoded)
		require.NoError(t, err)
		reduced := wide.reduce()
		require.Zero(t, reduced[3]>>62)
		reducedBytes := reduced.Encode()
		actual, err := edwards25519.NewScalar().SetUniformBytes(append(reducedBytes[:], make([]byte, 32)...))
		require.NoError(t, err)
		require.Equal(t, expected.Bytes(), actual.Bytes())
	}
}

func markFrequent(t testing.TB, items []Item) {
	for _, item := range items {
		item.Key.MarkFrequent()
		for range tableCostVerifications {
			Verify(item.Key, item.Digest, item.Signature)
		}
	}
	t.Cleanup(func() { clear(frequentKeys.byKey) })
}

func TestTablesOfFrequentKeysChangeNoVerdict(t *testing.T) {
	items := newItems(8, 3)
	for _, torsion := range curve.EIGHT_TORSION {
		items = append(items, signWithTorsion(t, torsion), Item{Key: encodePoint(torsion), Signature: Signature{1}})
	}
	markFrequent(t, append(items, Item{Key: PublicKey{2}}))
	require.Equal(t, len(items), verifyOnEveryPath(t, items))
	for bit := range 8 * len(Signature{}) {
		flipped := items[0]
		flipped.Signature[bit/8] ^= 1 << (bit % 8)
		require.Equal(t, 1, verifyOnEveryPath(t, []Item{flipped, items[1]}))
	}
	if nativeBackend.newTable != nil {
		require.Empty(t, appendEquations(nil, items[:maxTableItems], make([]bool, maxTableItems)))
	}
}

func TestValidateRejectsAnInvalidEncoding(t *testing.T) {
	require.NoError(t, GeneratePrivateKey().PublicKey().Validate())
	require.ErrorContains(t, PublicKey{2}.Validate(), "not a curve point")
}

// listSmallOrderEncodings returns the 8 canonical and 6 non-canonical encodings
// of the points of small order.
func listSmallOrderEncodings() (encodings [][32]byte) {
	for _, point := range curve.EIGHT_TORSION {
		encodings = append(encodings, encodePoint(point))
	}
	for _, ends := range [][2]byte{{0xec, 0xff}, {0xed, 0x7f}, {0xed, 0xff}, {0xee, 0x7f}, {0xee, 0xff}} {
		encodings = append(encodings, [32]byte(slices.Concat(ends[:1], bytes.Repeat([]byte{0xff}, 30), ends[1:])))
	}
	return append(encodings, [32]byte{0: 1, 31: 0x80})
}

func TestAllZIP215SmallOrderCasesAreValid(t *testing.T) {
	var items []Item
	for _, key := range listSmallOrderEncodings() {
		require.ErrorContains(t, PublicKey(key).Validate(), "small order")
		for _, commitment := range listSmallOrderEncodings() {
			item := Item{Key: key}
			copy(item.Signature[:], commitment[:])
			items = append(items, item)
		}
	}
	require.Equal(t, 196, verifyOnEveryPath(t, items))
	for few := range slices.Chunk(items, 7) {
		require.Equal(t, 7, verifyOnEveryPath(t, few))
	}
}

// signWithTorsion signs under the key 5B + torsion with the commitment 7B + torsion.
func signWithTorsion(t *testing.T, torsion *curve.EdwardsPoint) Item {
	encodeMixed := func(factor *scalar.Scalar) [32]byte {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, factor)
		return encodePoint(point.Add(point, torsion))
	}
	secret, nonce := scalar.NewFromUint64(5), scalar.NewFromUint64(7)
	item, commitment := Item{Key: encodeMixed(secret)}, encodeMixed(nonce)
	digest := sha512.Sum512(slices.Concat(commitment[:], item.Key[:], item.Digest[:]))
	response, err := scalar.NewFromBytesModOrderWide(digest[:])
	require.NoError(t, err)
	copy(item.Signature[:], commitment[:])
	require.NoError(t, response.Add(response.Mul(response, secret), nonce).ToBytes(item.Signature[32:]))
	return item
}

func TestSmallOrderComponentIsValidSinglyAndAmongOthers(t *testing.T) {
	for _, torsion := range curve.EIGHT_TORSION {
		item := signWithTorsion(t, torsion)
		require.Equal(t, 1, verifyOnEveryPath(t, []Item{item}))
		require.Equal(t, 64, verifyOnEveryPath(t, append(newItems(63, 63), item)))
	}
}

// addToResponse adds the little-endian addend to the signature's s, without reduction.
func addToResponse(item *Item, addend []byte) {
	carry := 0
	for i := range addend {
		carry += int(item.Signature[32+i]) + int(addend[i])
		item.Signature[32+i], carry = byte(carry), carry>>8
	}
}

func TestMalleatedAndCancellingResponsesAreInvalid(t *testing.T) {
	items, order := newItems(20, 1), make([]byte, 32)
	require.NoError(t, scalar.BASEPOINT_ORDER.ToBytes(order))
	addToResponse(&items[0], order)
	require.Equal(t, 19, verifyOnEveryPath(t, items))
	addToResponse(&items[1], append([]byte{1}, make([]byte, 31)...))
	addToResponse(&items[2], bytes.Repeat([]byte{0xff}, 32))
	require.Equal(t, 17, verifyOnEveryPath(t, items))
}

func TestFlippedBitsInvalidateExactlyTheirItems(t *testing.T) {
	random, valid := rand.New(rand.NewPCG(1, 0)), newItems(600, 150)
	for _, count := range []int{1, 2, 7, 8, 9, 15, 16, 17, 63, 127, 128, 129, 255, 256, 300, 600} {
		for _, invalidCount := range []int{0, 1, min(count, 2), count / 3, min(count, 17)} {
			var items []Item
			for _, index := range random.Perm(len(valid))[:count] {
				items = append(items, valid[index])
			}
			for _, index := range random.Perm(count)[:invalidCount] {
				field := [][]byte{items[index].Key[:], items[index].Digest[:], items[index].Signature[:]}[random.IntN(3)]
				field[random.IntN(len(field))] ^= 1 << random.IntN(8)
			}
			require.Equal(t, count-invalidCount, verifyOnEveryPath(t, items))
		}
	}
}

func FuzzPathsAgree(f *testing.F) {
	valid := newItems(12, 5)
	f.Add(valid[0].Key[:], valid[0].Signature[:32], valid[0].Signature[32:], uint8(0))
	for i, encoding := range listSmallOrderEncodings() {
		f.Add(encoding[:], encoding[:], []byte{}, uint8(i))
	}
	f.Fuzz(func(t *testing.T, key, commitment, response []byte, otherCount uint8) {
		var item Item
		copy(item.Key[:], key)
		copy(item.Signature[:32], commitment)
		copy(item.Signature[32:], response)
		others := slices.Clone(valid[:int(otherCount)%len(valid)])
		require.GreaterOrEqual(t, verifyOnEveryPath(t, append(others, item)), len(others))
	})
}
