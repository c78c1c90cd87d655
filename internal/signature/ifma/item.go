// Package ifma verifies Ed25519 signatures under ZIP-215 with the eight lanes of
// AVX-512 IFMA. It handles public data only and does not run in constant time.
//
// A signature (R, s) of a digest under the key A is valid if s is canonical, R and
// A decode to curve points, and R + kA - sB has small order, where B is the base
// point and k = SHA-512(R, A, digest).
//
// Many signatures are checked as one sum of these expressions, each times a
// random 126-bit factor, in which signatures under one key share a term. If that
// sum fails, or there are only a few, each lane checks one signature exactly. An
// invalid signature therefore costs at most both checks.
package ifma

// Item is one signature to verify.
type Item struct {
	Key       [32]byte
	Digest    [32]byte
	Signature [64]byte
}
