// Package x25519 computes the function of RFC 7748 for one secret and many points, on vector lanes where the processor has them.
package x25519

import "github.com/oasisprotocol/curve25519-voi/primitives/x25519"

// Point is the u coordinate of a point: a public key or a shared secret.
type Point = [32]byte

// ComputePublicKey returns the product of secret and the base point.
func ComputePublicKey(secret *[32]byte) (public Point) {
	x25519.ScalarBaseMult(&public, secret)
	return public
}

// MultiplyEach replaces each of points with its product with secret. That of a point of small order is zero.
func MultiplyEach(secret *[32]byte, points []Point) { multiplyNatively(secret, points) }

func multiplyPortably(secret *[32]byte, points []Point) {
	for i := range points {
		x25519.ScalarMult(&points[i], secret, &points[i]) //nolint:staticcheck // The caller checks for zero.
	}
}
