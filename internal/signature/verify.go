package signature

import (
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"kiwara.example/kiwara/internal/codec"
)

var zip215Options = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// Item is one signature to verify.
type Item struct {
	Key       PublicKey
	Digest    codec.Hash
	Signature Signature
}

// Verify reports whether signature is key's signature of digest.
func Verify(key PublicKey, digest codec.Hash, signature Signature) bool {
	return voi.VerifyWithOptions(key[:], digest[:], signature[:], zip215Options)
}

// VerifyBatch returns the verdict of Verify for each of items, at a lower cost
// per item. It runs on the calling goroutine.
func VerifyBatch(items []Item) []bool {
	verifier := voi.NewBatchVerifierWithCapacity(len(items))
	for i := range items {
		item := &items[i]
		verifier.AddWithOptions(item.Key[:], item.Digest[:], item.Signature[:], zip215Options)
	}
	_, verdicts := verifier.Verify(nil)
	return verdicts
}
