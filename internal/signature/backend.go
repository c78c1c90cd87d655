package signature

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"kiwara.example/kiwara/internal/signature/ifma"
)

type term = ifma.Term

// backend is one implementation of the curve arithmetic. Package ifma documents
// the three functions. The first keyCount terms of a sum have points that recur in later calls.
type backend struct {
	multiplyBase func(scalars [][32]byte)
	checkSum     func(terms []term, keyCount int) bool
	checkTriples func(triples [][3]term) []bool
	// One sum covers more than maxExactItems and at most maxCombinedItems signatures.
	maxExactItems, maxCombinedItems int
}

// portableBackend uses curve25519-voi.
var portableBackend = &backend{
	multiplyBase: multiplyBasePortably, checkSum: checkSumPortably, checkTriples: checkTriplesPortably,
	maxExactItems: 1, maxCombinedItems: 256,
}

func convertScalar(encoded *[32]byte, out *scalar.Scalar) *scalar.Scalar {
	_, _ = out.SetBits(encoded[:]) // Only a wrong length fails.
	return out
}

func decodePoint(encoding *[32]byte, out *curve.EdwardsPoint) (valid bool) {
	_, err := out.SetCompressedY((*curve.CompressedEdwardsY)(encoding))
	return err == nil
}

type decodedKey struct {
	encoding [32]byte
	valid    bool
	point    curve.EdwardsPoint
}

// keyCache saves the square root in decoding a key. It is direct-mapped, and
// holds at most 27 MB of immutable entries.
var (
	keyCache     [1 << 17]atomic.Pointer[decodedKey]
	keyCacheSeed = maphash.MakeSeed()
)

func decodeKey(encoding *[32]byte) *decodedKey {
	slot := &keyCache[maphash.Bytes(keyCacheSeed, encoding[:])%uint64(len(keyCache))]
	key := slot.Load()
	if key == nil || key.encoding != *encoding {
		key = &decodedKey{encoding: *encoding}
		key.valid = decodePoint(encoding, &key.point)
		slot.Store(key)
	}
	return key
}

func multiplyBasePortably(scalars [][32]byte) {
	for i := range scalars {
		product := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, convertScalar(&scalars[i], scalar.New()))
		(*curve.CompressedEdwardsY)(&scalars[i]).SetEdwardsPoint(product)
	}
}

func checkSumPortably(terms []term, keyCount int) bool {
	scalarValues, pointValues := make([]scalar.Scalar, len(terms)), make([]curve.EdwardsPoint, len(terms)-keyCount)
	scalars, points := make([]*scalar.Scalar, len(terms)), make([]*curve.EdwardsPoint, len(terms))
	for i := range terms {
		var valid bool
		if i < keyCount {
			key := decodeKey(&terms[i].Point)
			points[i], valid = &key.point, key.valid
		} else {
			points[i] = &pointValues[i-keyCount]
			valid = decodePoint(&terms[i].Point, points[i])
		}
		if !valid {
			return false
		}
		scalars[i] = convertScalar(&terms[i].Scalar, &scalarValues[i])
	}
	return curve.NewEdwardsPoint().MultiscalarMulVartime(scalars, points).IsSmallOrder()
}

// checkTriplesPortably relies on the layout that equation.getTriple gives.
func checkTriplesPortably(triples [][3]term) []bool {
	results := make([]bool, len(triples))
	for i := range triples {
		var sum, commitment curve.EdwardsPoint
		triple := &triples[i]
		if key := decodeKey(&triple[0].Point); key.valid && decodePoint(&triple[2].Point, &commitment) {
			sum.DoubleScalarMulBasepointVartime(convertScalar(&triple[0].Scalar, scalar.New()), &key.point, convertScalar(&triple[1].Scalar, scalar.New()))
			results[i] = sum.Add(&sum, &commitment).IsSmallOrder()
		}
	}
	return results
}
