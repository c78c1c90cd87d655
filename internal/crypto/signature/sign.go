package signature

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"

	"filippo.io/edwards25519"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// Seed is the secret from which a PrivateKey is derived (RFC 8032).
type Seed = [ed25519.SeedSize]byte

// PrivateKey signs digests. It is safe for concurrent use.
type PrivateKey struct {
	seed        Seed
	public      PublicKey
	scalar      edwards25519.Scalar
	noncePrefix [32]byte
}

// GeneratePrivateKey returns a key with a random seed.
func GeneratePrivateKey() *PrivateKey {
	var seed Seed
	rand.Read(seed[:])
	return NewPrivateKey(seed)
}

// NewPrivateKey derives a key from seed.
func NewPrivateKey(seed Seed) *PrivateKey {
	expanded := sha512.Sum512(seed[:])
	key := &PrivateKey{seed: seed, noncePrefix: [32]byte(expanded[32:])}
	_, _ = key.scalar.SetBytesWithClamping(expanded[:32]) // Only a wrong length fails.
	product := [][32]byte{[32]byte(key.scalar.Bytes())}
	nativeBackend.multiplyBase(product)
	key.public = product[0]
	return key
}

// Seed returns the secret seed.
func (k *PrivateKey) Seed() Seed { return k.seed }

// PublicKey returns the public half of k.
func (k *PrivateKey) PublicKey() PublicKey { return k.public }

// StandardKey returns k in the form that crypto/tls and crypto/x509 accept.
func (k *PrivateKey) StandardKey() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(k.seed[:]) }

// Sign returns the deterministic RFC 8032 signature whose message is digest.
func (k *PrivateKey) Sign(digest codec.Hash) Signature { return SignBatch([]Request{{k, digest}})[0] }

// Request is one digest to sign.
type Request struct {
	Key    *PrivateKey
	Digest codec.Hash
}

// SignBatch returns the result of Sign for each of requests, at a lower cost per
// request on processors with AVX2. It runs on the calling goroutine.
func SignBatch(requests []Request) []Signature { return nativeBackend.signBatch(requests) }

func (b *backend) signBatch(requests []Request) []Signature {
	nonces, commitments := make([]edwards25519.Scalar, len(requests)), make([][32]byte, len(requests))
	for i, request := range requests {
		nonces[i] = hashToScalar(request.Key.noncePrefix, request.Digest)
		commitments[i] = [32]byte(nonces[i].Bytes())
	}
	b.multiplyBase(commitments)
	signatures := make([]Signature, len(requests))
	for i, request := range requests {
		challenge := hashToScalar(commitments[i], request.Key.public, request.Digest)
		copy(signatures[i][:32], commitments[i][:])
		copy(signatures[i][32:], challenge.MultiplyAdd(&challenge, &request.Key.scalar, &nonces[i]).Bytes())
	}
	return signatures
}

// hashToScalar returns SHA-512 of the concatenated parts, modulo the group order.
func hashToScalar(parts ...[32]byte) (scalar edwards25519.Scalar) {
	preimage := make([]byte, 0, 3*32)
	for i := range parts {
		preimage = append(preimage, parts[i][:]...)
	}
	digest := sha512.Sum512(preimage)
	_, _ = scalar.SetUniformBytes(digest[:]) // Only a wrong length fails.
	return scalar
}
