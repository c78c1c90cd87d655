// Package simd implements the edwards25519 arithmetic of signing and batch
// verification on vector lanes: eight with AVX-512 IFMA, or else four with AVX2 and FMA.
// Its functions exist on amd64 only, and require Supported.
//
// Only the field arithmetic, one point addition and the moves between lanes and memory are assembly,
// with one version per instruction set. GODEBUG=cpu.avx512vl=off selects AVX2
// on a processor that has both.
package simd

import "github.com/oasisprotocol/curve25519-voi/curve"

// Term is the product of a scalar and a point.
type Term struct {
	// Scalar is below 2^254.
	Scalar Scalar
	Point  *Point
}

// Point is an encoding, which is decoded as ZIP-215 specifies.
type Point struct {
	Encoding [32]byte
	// IsRecurring says that Encoding is a key that may be worth caching. DecodePoints clears it for one that it does not cache.
	IsRecurring bool
	// IsValid is set by DecodePoints.
	IsValid bool
	// Portable belongs to the implementation for other processors.
	Portable *curve.EdwardsPoint

	// A recurring point has multiples, and any other point has affine.
	multiples *keyMultiples
	affine    affineRow
}

// keyMultiples is a point times the weight of each word of a Scalar.
type keyMultiples [scalarWords]affineRow

// affineRow is one lane of an affinePoint.
type affineRow [3]laneWords

const limbCount = 5

// laneWords is one lane of a field element, in the instruction set's representation.
type laneWords [limbCount]uint64
