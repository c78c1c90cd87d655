// Package simd implements the edwards25519 arithmetic of signing and batch
// verification on vector lanes: eight with AVX-512 IFMA, or else four with AVX2.
// Its functions exist on amd64 only, and require Supported.
//
// Only the field arithmetic and the moves between lanes and memory are assembly,
// with one version per instruction set. GODEBUG=cpu.avx512vl=off selects AVX2
// on a processor that has both.
package simd

// Term is the product of a scalar and a point.
type Term struct {
	// Scalar is a little-endian integer below 2^254.
	Scalar [32]byte
	Point  *Point
}

// Point is an encoding, which is decoded as ZIP-215 specifies. The first function
// that uses a Point stores the result in it, so it is not safe for concurrent use.
type Point struct {
	Encoding [32]byte
	// IsKey says that Encoding recurs, so that caching its decoding is worthwhile.
	IsKey bool

	isDecoded, isValid bool
	x                  laneWords
}

const limbCount = 5

// laneWords is one lane of a field element, in the instruction set's representation.
type laneWords [limbCount]uint64
