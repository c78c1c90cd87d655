// Package signature signs and verifies 32-byte digests with Ed25519.
//
// Validity follows ZIP-215 on every path: the cofactored equation, a canonical
// scalar, and any encoding of a curve point. A verdict is therefore a function
// of the key, the digest and the signature alone, whether it is checked singly
// or in a batch.
package signature

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"

	"kiwara.example/kiwara/internal/protocol/codec"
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
	if !decodePoint((*[32]byte)(&k), &point) {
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
