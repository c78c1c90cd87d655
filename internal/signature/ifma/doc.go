// Package ifma implements the edwards25519 arithmetic of signing and batch
// verification on the eight lanes of AVX-512 IFMA. Its functions exist on amd64
// only, and require Supported.
package ifma

// Term is the product of a scalar and a point.
type Term struct {
	// Scalar is a little-endian integer below 2^254.
	Scalar [32]byte
	// Point is an encoding, which is decoded as ZIP-215 specifies.
	Point [32]byte
}
