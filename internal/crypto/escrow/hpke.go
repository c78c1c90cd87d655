package escrow

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/x25519"
	"kiwara.example/kiwara/internal/protocol"
)

// Keys travel under HPKE (RFC 9180) in base mode, with DHKEM(X25519, HKDF-SHA256), HKDF-SHA256
// and AES-128-GCM. The info string is the digest of the request.
//
// Messages that are encrypted together share their ephemeral key, which crypto/hpke does not allow. Each still has its own
// AEAD key and nonce, which derive from its recipient and its request's digest. journal/subkey-cost.md has the argument.

const (
	encapsulatedKeyBytes = len(RecipientKey{})
	// encryptionOverheadBytes is the length of the encapsulated key and the authentication tag.
	encryptionOverheadBytes = encapsulatedKeyBytes + 16
	// MaxEncryptedKeysBytes bounds the output of EncryptKeys for the 84 sets that one of MaxMatchers holds.
	MaxEncryptedKeysBytes = encryptionOverheadBytes + 84*KeyBytes

	// The version label and the suite IDs of RFC 9180, and the lengths Nk and Nn.
	kemLabel       = "HPKE-v1" + "KEM\x00\x20"
	suiteLabel     = "HPKE-v1" + "HPKE\x00\x20\x00\x01\x00\x01"
	aeadKeyBytes   = 16
	aeadNonceBytes = 12
)

var errSmallOrder = errors.New("the X25519 key has small order")

// scheduleContextPrefix is the base mode and the hash of its empty psk_id.
var scheduleContextPrefix = append([]byte{0}, extractLabeled(suiteLabel, nil, "psk_id_hash", nil)...)

// computeHMAC returns HMAC-SHA256 of the concatenated parts, under a key of at most one block. The allocations
// of crypto/hmac were a fifth of a response's cost.
func computeHMAC(key []byte, parts ...[]byte) []byte {
	const innerPad, outerPad = 0x36, 0x5c
	input := make([]byte, sha256.BlockSize, 4*sha256.BlockSize)
	copy(input, key)
	for i := range sha256.BlockSize {
		input[i] ^= innerPad
	}
	for _, part := range parts {
		input = append(input, part...)
	}
	digest := sha256.Sum256(input)
	for i := range sha256.BlockSize {
		input[i] ^= innerPad ^ outerPad
	}
	digest = sha256.Sum256(append(input[:sha256.BlockSize], digest[:]...))
	return digest[:]
}

func extractLabeled(suite string, salt []byte, label string, input []byte) []byte {
	return computeHMAC(salt, []byte(suite), []byte(label), input)
}

// expandLabeled returns at most one block of HKDF-Expand.
func expandLabeled(suite string, key []byte, label string, info []byte, byteCount uint8) []byte {
	return computeHMAC(key, []byte{0, byteCount}, []byte(suite), []byte(label), info, []byte{1})[:byteCount]
}

// scheduleSecret is the secret of HPKE's key schedule for one ephemeral key and one recipient. It is nil if either has small order.
type scheduleSecret []byte

// deriveScheduleSecrets exchanges keys with each distinct one of peers. isSender says whether own holds the ephemeral key.
func deriveScheduleSecrets(own *Recipient, peers []RecipientKey, isSender bool) map[RecipientKey]scheduleSecret {
	secrets, distinct := make(map[RecipientKey]scheduleSecret), []x25519.Point(nil)
	for _, peer := range peers {
		if _, isListed := secrets[peer]; !isListed {
			secrets[peer], distinct = nil, append(distinct, peer)
		}
	}
	products := slices.Clone(distinct)
	x25519.MultiplyEach(&own.secret, products)
	for i, peer := range distinct {
		if subtle.ConstantTimeCompare(products[i][:], new(x25519.Point)[:]) == 1 {
			continue
		}
		kemContext := slices.Concat(peer[:], own.public[:])
		if isSender {
			kemContext = slices.Concat(own.public[:], peer[:])
		}
		sharedSecret := expandLabeled(kemLabel, extractLabeled(kemLabel, nil, "eae_prk", products[i][:]), "shared_secret", kemContext, sha256.Size)
		secrets[peer] = extractLabeled(suiteLabel, sharedSecret, "secret", nil)
	}
	return secrets
}

// newCipher returns the cipher and the nonce of the one message whose info is requestDigest.
func (s scheduleSecret) newCipher(requestDigest protocol.Hash) (_ cipher.AEAD, nonce []byte) {
	context := slices.Concat(scheduleContextPrefix, extractLabeled(suiteLabel, nil, "info_hash", requestDigest[:]))
	// Only a wrong key or block length fails.
	block, _ := aes.NewCipher(expandLabeled(suiteLabel, s, "key", context, aeadKeyBytes))
	aead, _ := cipher.NewGCM(block)
	return aead, expandLabeled(suiteLabel, s, "base_nonce", context, aeadNonceBytes)
}

// decryptKeys fails unless encrypted, whose encapsulated key gave s, holds keyCount keys.
func (s scheduleSecret) decryptKeys(requestDigest protocol.Hash, encrypted []byte, keyCount int) ([]Key, error) {
	if expected := encryptionOverheadBytes + keyCount*KeyBytes; len(encrypted) != expected {
		return nil, fmt.Errorf("the encrypted keys have %d bytes, expected %d", len(encrypted), expected)
	}
	if s == nil {
		return nil, fmt.Errorf("decrypt keys: %w", errSmallOrder)
	}
	aead, nonce := s.newCipher(requestDigest)
	plaintext, err := aead.Open(nil, nonce, encrypted[encapsulatedKeyBytes:], nil)
	if err != nil {
		return nil, fmt.Errorf("decrypt keys: %w", err)
	}
	return viewBlocks(plaintext), nil
}

// getEncapsulatedKey pads a message that is too short, which decryptKeys then rejects.
func getEncapsulatedKey(encrypted []byte) (key RecipientKey) {
	copy(key[:], encrypted)
	return key
}

// RecipientKey is the public X25519 key of a Recipient.
type RecipientKey [32]byte

// Recipient decrypts the keys that answer requests. It is safe for concurrent use.
type Recipient struct {
	secret [32]byte
	public RecipientKey
}

// NewRecipient returns the Recipient whose private X25519 key is secret, which must be random.
func NewRecipient(secret [32]byte) *Recipient {
	return &Recipient{secret, x25519.ComputePublicKey(&secret)}
}

// PublicKey returns the key that a request carries.
func (r *Recipient) PublicKey() RecipientKey { return r.public }

// DecryptKeys reverses EncryptKeys, and fails unless encrypted holds keyCount keys.
func (r *Recipient) DecryptKeys(requestDigest protocol.Hash, encrypted []byte, keyCount int) ([]Key, error) {
	sender := getEncapsulatedKey(encrypted)
	return deriveScheduleSecrets(r, []RecipientKey{sender}, false)[sender].decryptKeys(requestDigest, encrypted, keyCount)
}

// encrypter encrypts to some recipients under one ephemeral key.
type encrypter struct {
	encapsulatedKey RecipientKey
	secrets         map[RecipientKey]scheduleSecret
}

func newEncrypter(recipients ...RecipientKey) encrypter {
	var secret [32]byte
	rand.Read(secret[:])
	ephemeral := NewRecipient(secret)
	return encrypter{ephemeral.public, deriveScheduleSecrets(ephemeral, recipients, true)}
}

// encryptKeys must get the same keys whenever it gets the same requestDigest, because that repeats the nonce.
func (e encrypter) encryptKeys(recipient RecipientKey, requestDigest protocol.Hash, keys []Key) ([]byte, error) {
	if e.secrets[recipient] == nil {
		return nil, errSmallOrder
	}
	aead, nonce := e.secrets[recipient].newCipher(requestDigest)
	encrypted := append(make([]byte, 0, encryptionOverheadBytes+len(keys)*KeyBytes), e.encapsulatedKey[:]...)
	return aead.Seal(encrypted, nonce, viewBytes(keys), nil), nil
}

// EncryptKeys encrypts keys to recipient. It fails if recipient has small order.
func EncryptKeys(recipient RecipientKey, requestDigest protocol.Hash, keys []Key) ([]byte, error) {
	return newEncrypter(recipient).encryptKeys(recipient, requestDigest, keys)
}
