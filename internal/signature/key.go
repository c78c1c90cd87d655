// Package signature signs and verifies 32-byte digests with Ed25519.
//
// Validity follows ZIP-215 on every path: the cofactored equation, a canonical
// scalar, and any encoding of a curve point. A verdict is therefore a function
// of the key, the digest and the signature alone, whether it is checked singly
// or in a batch.
package signature

import (
	"crypto/ed25519"
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"kiwara.example/kiwara/internal/codec"
)

// PublicKey is an Ed25519 public key. Its text form is hexadecimal.
type PublicKey [ed25519.PublicKeySize]byte

func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) error { return codec.DecodeHex(k[:], text) }

// Validate returns an error if k must not be registered: it is not a curve
// point, or it has small order, so that anyone can sign for it.
func (k PublicKey) Validate() error {
	var point curve.EdwardsPoint
	if _, err := point.SetCompressedY((*curve.CompressedEdwardsY)(&k)); err != nil {
		return fmt.Errorf("public key %s is not a curve point", k)
	}
	if point.IsSmallOrder() {
		return fmt.Errorf("public key %s has small order", k)
	}
	return nil
}

// Signature is an Ed25519 signature. Its text form is hexadecimal.
type Signature [ed25519.SignatureSize]byte

// MarshalText implements encoding.TextMarshaler.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Signature) UnmarshalText(text []byte) error { return codec.DecodeHex(s[:], text) }

// Seed is the secret from which a PrivateKey is derived (RFC 8032).
type Seed = [ed25519.SeedSize]byte

// PrivateKey signs digests. It is safe for concurrent use.
type PrivateKey struct {
	key voi.PrivateKey
}

// GeneratePrivateKey returns a key with a random seed.
func GeneratePrivateKey() *PrivateKey {
	var seed Seed
	rand.Read(seed[:])
	return NewPrivateKey(seed)
}

// NewPrivateKey derives a key from seed.
func NewPrivateKey(seed Seed) *PrivateKey { return &PrivateKey{voi.NewKeyFromSeed(seed[:])} }

// Seed returns the secret seed.
func (k *PrivateKey) Seed() Seed { return Seed(k.key) }

// PublicKey returns the public half of k.
func (k *PrivateKey) PublicKey() PublicKey { return PublicKey(k.key[ed25519.SeedSize:]) }

// StandardKey returns k in the form that crypto/tls and crypto/x509 accept.
func (k *PrivateKey) StandardKey() ed25519.PrivateKey { return ed25519.PrivateKey(k.key) }

// Sign returns the deterministic signature whose message is digest.
func (k *PrivateKey) Sign(digest codec.Hash) Signature { return Signature(voi.Sign(k.key, digest[:])) }
