package signature

import (
	"filippo.io/edwards25519"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"

	"kiwara.example/kiwara/internal/crypto/signature/keycache"
	"kiwara.example/kiwara/internal/crypto/signature/simd"
)

type (
	term  = simd.Term
	point = simd.Point
)

// backend is one implementation of the curve arithmetic. Package simd documents
// the functions.
type backend struct {
	multiplyBase func(scalars [][32]byte)
	sumTerms     func(terms []term) *edwards25519.Point
	checkTriples func(triples [][3]term) []bool
	// newTable is nil if the backend has no tables.
	newTable func(*edwards25519.Point) keyTable
	// maxPortableItems is the count of signatures up to which portableBackend is faster.
	maxPortableItems int
	// One sum covers more than maxExactItems and at most maxCombinedItems signatures.
	maxExactItems, maxCombinedItems int
}

// portableBackend uses curve25519-voi.
var portableBackend = &backend{
	multiplyBase: multiplyBasePortably, sumTerms: sumTermsPortably, checkTriples: checkTriplesPortably,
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

// decodedKeys saves the square root in decoding a key.
var decodedKeys keycache.Cache[curve.EdwardsPoint]

// loadPoint returns source decoded, in storage or in the cache, or nil if it is invalid.
func loadPoint(source *point, storage *curve.EdwardsPoint) *curve.EdwardsPoint {
	if source.IsKey {
		if cached := decodedKeys.Get(&source.Encoding); cached != nil {
			return cached
		}
	}
	if !decodePoint(&source.Encoding, storage) {
		return nil
	}
	if source.IsKey {
		decodedKeys.Put(&source.Encoding, *storage)
	}
	return storage
}

func multiplyBasePortably(scalars [][32]byte) {
	for i := range scalars {
		product := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, convertScalar(&scalars[i], scalar.New()))
		(*curve.CompressedEdwardsY)(&scalars[i]).SetEdwardsPoint(product)
	}
}

func sumTermsPortably(terms []term) *edwards25519.Point {
	scalarValues, pointValues := make([]scalar.Scalar, len(terms)), make([]curve.EdwardsPoint, len(terms))
	scalars, points := make([]*scalar.Scalar, len(terms)), make([]*curve.EdwardsPoint, len(terms))
	for i := range terms {
		if points[i] = loadPoint(terms[i].Point, &pointValues[i]); points[i] == nil {
			return nil
		}
		scalars[i] = convertScalar(&terms[i].Scalar, &scalarValues[i])
	}
	encoding := curve.NewCompressedEdwardsY().SetEdwardsPoint(curve.NewEdwardsPoint().MultiscalarMulVartime(scalars, points))
	sum, _ := new(edwards25519.Point).SetBytes(encoding[:]) // The encoding of a point is valid.
	return sum
}

// checkTriplesPortably relies on the layout that equation.getTriple gives.
func checkTriplesPortably(triples [][3]term) []bool {
	results := make([]bool, len(triples))
	for i := range triples {
		var sum, keyStorage, commitment curve.EdwardsPoint
		triple := &triples[i]
		if key := loadPoint(triple[0].Point, &keyStorage); key != nil && decodePoint(&triple[2].Point.Encoding, &commitment) {
			sum.DoubleScalarMulBasepointVartime(convertScalar(&triple[0].Scalar, scalar.New()), key, convertScalar(&triple[1].Scalar, scalar.New()))
			results[i] = sum.Add(&sum, &commitment).IsSmallOrder()
		}
	}
	return results
}
