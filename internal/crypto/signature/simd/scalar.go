package simd

import "encoding/binary"

const (
	scalarWords = 4
	wordBits    = 64
)

// Scalar is a little-endian integer.
type Scalar [scalarWords]uint64

// DecodeScalar reads a little-endian integer.
func DecodeScalar(encoded *[32]byte) (scalar Scalar) {
	for i := range scalar {
		scalar[i] = binary.LittleEndian.Uint64(encoded[8*i:])
	}
	return scalar
}

// Encode reverses DecodeScalar.
func (s *Scalar) Encode() (encoded [32]byte) {
	for i, word := range s {
		binary.LittleEndian.PutUint64(encoded[8*i:], word)
	}
	return encoded
}
