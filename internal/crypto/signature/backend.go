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
	decodePoints func(points []point)
	// newTable is nil if the backend has no tables.
	newTable func(*edwards25519.Point) keyTable
}

// portableBackend uses curve25519-voi.
var portableBackend = &backend{multiplyBase: multiplyBasePortably, sumTerms: sumTermsPortably, decodePoints: decodePointsPortably}

func convertScalar(encoded [32]byte, out *scalar.Scalar) *scalar.Scalar {
	_, _ = out.SetBits(encoded[:]) // Only a wrong length fails.
	return out
}

func decodePoint(encoding *[32]byte, out *curve.EdwardsPoint) (valid bool) {
	_, err := out.SetCompressedY((*curve.CompressedEdwardsY)(encoding))
	return err == nil
}

// decodedKeys saves the square root in decoding a key.
var decodedKeys = keycache.New[curve.EdwardsPoint](1 << 17)

// loadKey returns a read-only point, or nil if encoding is invalid.
func loadKey(encoding *[32]byte) *curve.EdwardsPoint {
	if cached := decodedKeys.Get(encoding); cached != nil {
		return cached
	}
	var key curve.EdwardsPoint
	if !decodePoint(encoding, &key) {
		return nil
	}
	return decodedKeys.Put(encoding, key)
}

func decodePointsPortably(points []point) {
	for i := range points {
		if decoded := &points[i]; decoded.IsRecurring {
			decoded.Portable = loadKey(&decoded.Encoding)
			decoded.IsValid = decoded.Portable != nil
		} else {
			decoded.Portable = curve.NewEdwardsPoint()
			decoded.IsValid = decodePoint(&decoded.Encoding, decoded.Portable)
		}
	}
}

func multiplyBasePortably(scalars [][32]byte) {
	for i := range scalars {
		product := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, convertScalar(scalars[i], scalar.New()))
		(*curve.CompressedEdwardsY)(&scalars[i]).SetEdwardsPoint(product)
	}
}

func sumTermsPortably(terms []term) *edwards25519.Point {
	scalarValues, scalars, points := make([]scalar.Scalar, len(terms)), make([]*scalar.Scalar, len(terms)), make([]*curve.EdwardsPoint, len(terms))
	for i := range terms {
		scalars[i], points[i] = convertScalar(terms[i].Scalar.Encode(), &scalarValues[i]), terms[i].Point.Portable
	}
	encoding := curve.NewCompressedEdwardsY().SetEdwardsPoint(curve.NewEdwardsPoint().MultiscalarMulVartime(scalars, points))
	sum, _ := new(edwards25519.Point).SetBytes(encoding[:]) // The encoding of a point is valid.
	return sum
}

// isValid is the exact check of one equation.
func (e *equation) isValid() bool {
	var sum, commitment curve.EdwardsPoint
	key := loadKey((*[32]byte)(&e.item.Key))
	if key == nil || !decodePoint(e.item.getCommitment(), &commitment) {
		return false
	}
	sum.DoubleScalarMulBasepointVartime(convertScalar(e.challenge.Encode(), scalar.New()), key, convertScalar(e.negatedS.Encode(), scalar.New()))
	return sum.Add(&sum, &commitment).IsSmallOrder()
}
