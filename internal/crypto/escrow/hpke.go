package escrow

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"

	"kiwara.example/kiwara/internal/protocol"
)

// Keys travel under HPKE (RFC 9180) in base mode, with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256
// and AES-128-GCM. The info string is the digest of the request. Each message has its own ephemeral key.

// encryptionOverheadBytes is the length of the encapsulated key and the authentication tag.
const encryptionOverheadBytes = 32 + 16

// MaxEncryptedKeysBytes bounds the output of EncryptKeys for the 84 sets that one of MaxMatchers holds.
const MaxEncryptedKeysBytes = encryptionOverheadBytes + 84*KeyBytes

// RecipientKey is the public X25519 key of a Recipient.
type RecipientKey [32]byte

// Recipient decrypts the keys that answer requests. It is safe for concurrent use.
type Recipient struct{ key hpke.PrivateKey }

// NewRecipient returns the Recipient whose private X25519 key is secret, which must be random.
func NewRecipient(secret [32]byte) *Recipient {
	key, _ := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(secret[:]) // Only a wrong length fails.
	return &Recipient{key}
}

// PublicKey returns the key that a request carries.
func (r *Recipient) PublicKey() RecipientKey { return RecipientKey(r.key.PublicKey().Bytes()) }

// EncryptKeys encrypts keys to recipient. It fails if recipient has small order.
func EncryptKeys(recipient RecipientKey, requestDigest protocol.Hash, keys []Key) ([]byte, error) {
	publicKey, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(recipient[:])
	if err != nil {
		return nil, err
	}
	return hpke.Seal(publicKey, hpke.HKDFSHA256(), hpke.AES128GCM(), requestDigest[:], viewBytes(keys))
}

// DecryptKeys reverses EncryptKeys, and fails unless encrypted holds keyCount keys.
func (r *Recipient) DecryptKeys(requestDigest protocol.Hash, encrypted []byte, keyCount int) ([]Key, error) {
	if expected := encryptionOverheadBytes + keyCount*KeyBytes; len(encrypted) != expected {
		return nil, fmt.Errorf("the encrypted keys have %d bytes, expected %d", len(encrypted), expected)
	}
	plaintext, err := hpke.Open(r.key, hpke.HKDFSHA256(), hpke.AES128GCM(), requestDigest[:], encrypted)
	if err != nil {
		return nil, fmt.Errorf("decrypt keys: %w", err)
	}
	return viewBlocks(plaintext), nil
}
