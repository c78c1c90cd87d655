package signature

import (
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"kiwara.example/kiwara/internal/codec"
	"kiwara.example/kiwara/internal/signature/ifma"
)

var zip215Options = &voi.Options{Verify: voi.VerifyOptionsZIP_215}

// Item is one signature to verify.
type Item = ifma.Item

// Verify reports whether signature is key's signature of digest.
func Verify(key PublicKey, digest codec.Hash, signature Signature) bool {
	return voi.VerifyWithOptions(key[:], digest[:], signature[:], zip215Options)
}

// VerifyBatch returns the verdict of Verify for each of items, at a lower cost
// per item. It runs on the calling goroutine.
func VerifyBatch(items []Item) []bool {
	if len(items) == 1 {
		return []bool{Verify(items[0].Key, items[0].Digest, items[0].Signature)}
	}
	return verifyNatively(items)
}

func verifyPortably(items []Item) []bool {
	verifier := voi.NewBatchVerifierWithCapacity(len(items))
	for i := range items {
		item := &items[i]
		verifier.AddWithOptions(item.Key[:], item.Digest[:], item.Signature[:], zip215Options)
	}
	_, verdicts := verifier.Verify(nil)
	return verdicts
}
