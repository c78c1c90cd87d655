package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const matcherSignatureBytes = 1 + len(signature.Signature{})

// MatcherSignature is one matcher's signature of a domain-separated digest.
type MatcherSignature struct {
	Signer    uint8               `json:"signer"`
	Signature signature.Signature `json:"signature"`
}

// Append appends the canonical bytes of s.
func (s *MatcherSignature) Append(buffer []byte) []byte {
	return append(append(buffer, s.Signer), s.Signature[:]...)
}

// ReadMatcherSignature reads what MatcherSignature.Append wrote.
func ReadMatcherSignature(decoder *codec.Decoder) MatcherSignature {
	signed := MatcherSignature{Signer: decoder.Uint8()}
	decoder.Fill(signed.Signature[:])
	return signed
}

// Signatures is the signature list of a certificate, in increasing signer order.
type Signatures []MatcherSignature

// Append appends the canonical bytes of s.
func (s Signatures) Append(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(s))
	for i := range s {
		buffer = s[i].Append(buffer)
	}
	return buffer
}

// ReadSignatures reads what Signatures.Append wrote.
func ReadSignatures(decoder *codec.Decoder) Signatures {
	signatures := make(Signatures, decoder.Count(matcherSignatureBytes))
	for i := range signatures {
		signatures[i] = ReadMatcherSignature(decoder)
	}
	return signatures
}

// With returns a copy of s in which signed is the signature of its signer.
func (s Signatures) With(signed MatcherSignature) Signatures {
	merged := append(slices.DeleteFunc(slices.Clone(s), func(other MatcherSignature) bool { return other.Signer == signed.Signer }), signed)
	slices.SortFunc(merged, func(left, right MatcherSignature) int { return int(left.Signer) - int(right.Signer) })
	return merged
}

// Sign adds the signature of digest by the matcher that has key as of batch.
func (s *Signatures) Sign(network *Network, key *signature.PrivateKey, batch uint64, digest Hash) error {
	for signer := range network.Matchers {
		if network.MatcherAt(signer, batch).Key == key.PublicKey() {
			*s = s.With(network.SignAsMatcher(key, signer, batch, digest))
			return nil
		}
	}
	return fmt.Errorf("key %s belongs to no matcher as of batch %d", key.PublicKey(), batch)
}

// bindEpoch returns SHA-256(digest, epoch), the message that a matcher signs.
func bindEpoch(digest Hash, epoch uint32) Hash {
	return sha256.Sum256(binary.BigEndian.AppendUint32(digest[:], epoch))
}

// SignAsMatcher signs digest with key, which belongs to signer as of batch.
func (n *Network) SignAsMatcher(key *signature.PrivateKey, signer int, batch uint64, digest Hash) MatcherSignature {
	return MatcherSignature{uint8(signer), key.Sign(bindEpoch(digest, n.MatcherAt(signer, batch).Epoch))}
}

// DescribeSignature returns the key and the message of signed, a signature of digest as of batch. Its signer must exist.
func (n *Network) DescribeSignature(batch uint64, digest Hash, signed MatcherSignature) signature.Item {
	matcher := n.MatcherAt(int(signed.Signer), batch)
	return signature.Item{Key: matcher.Key, Digest: bindEpoch(digest, matcher.Epoch), Signature: signed.Signature}
}

// VerifySignatures returns an error unless each of signatures is a valid
// signature of digest as of batch, and their signers are strictly increasing.
func (n *Network) VerifySignatures(batch uint64, digest Hash, signatures ...MatcherSignature) error {
	var items []signature.Item
	for i, signed := range signatures {
		if err := CheckRange("signer", int(signed.Signer), 0, len(n.Matchers)-1); err != nil {
			return err
		}
		if i > 0 && signed.Signer <= signatures[i-1].Signer {
			return fmt.Errorf("signer %d follows signer %d, expected distinct increasing signers", signed.Signer, signatures[i-1].Signer)
		}
		items = append(items, n.DescribeSignature(batch, digest, signed))
	}
	verdicts := signature.VerifyBatch(items)
	index := slices.Index(verdicts, false)
	switch {
	case index < 0:
		return nil
	case slices.Contains(verdicts, true):
		// The valid signatures show that the content is intact.
		cause := ErrReplacedKey
		if validCount := len(slices.DeleteFunc(verdicts, func(isValid bool) bool { return !isValid })); validCount > n.MaxFaulty() {
			cause = ErrPartlyVerified
		}
		return fmt.Errorf("the key of matcher %d does not verify its signature of batch %d, unlike other matchers' keys: %w",
			signatures[index].Signer, batch, cause)
	}
	return fmt.Errorf("signature of matcher %d is invalid for batch %d on network %s", signatures[index].Signer, batch, n.ID)
}

// ErrReplacedKey is wrapped by an error of VerifySignatures if only some of the signatures are invalid.
var ErrReplacedKey = errors.New("the amendment that replaced that key is missing, unless the signature is damaged")

// ErrPartlyVerified is an ErrReplacedKey with more than MaxFaulty valid signatures, so an honest matcher has signed the digest.
var ErrPartlyVerified = fmt.Errorf("%w", ErrReplacedKey)

// VerifyQuorum is VerifySignatures that also requires Quorum signatures.
func (n *Network) VerifyQuorum(batch uint64, digest Hash, signatures Signatures) error {
	if err := CheckRange("signature count", len(signatures), n.Quorum(), len(n.Matchers)); err != nil {
		return err
	}
	return n.VerifySignatures(batch, digest, signatures...)
}

// ListNonSigners returns the indexes of the matchers of which signatures has no valid one of digest, with the keys of keyBatch.
func (n *Network) ListNonSigners(keyBatch uint64, digest Hash, signatures Signatures) (indexes []int) {
	for index := range n.Matchers {
		isValid := func(signed MatcherSignature) bool {
			return int(signed.Signer) == index && n.VerifySignatures(keyBatch, digest, signed) == nil
		}
		if !slices.ContainsFunc(signatures, isValid) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
