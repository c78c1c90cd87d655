package main

// hashSignaturePatches replace Ed25519, which takes most of a run's time, with
// SHA-256(key, digest). Anyone could forge that, but no simulated adversary tries.
var hashSignaturePatches = []patch{
	{"internal/signature", `"crypto/rand"`, `"crypto/rand"; "crypto/sha256"`},
	{"internal/signature", "func (k *PrivateKey) Sign(", `
		func signWithHash(key PublicKey, digest codec.Hash) (signature Signature) {
			copy(signature[copy(signature[:], key[:]):], digest[:])
			sum := sha256.Sum256(signature[:])
			copy(signature[copy(signature[:], sum[:]):], sum[:])
			return signature
		}
		func (k *PrivateKey) Sign(digest codec.Hash) Signature { return signWithHash(k.PublicKey(), digest) }
		func (k *PrivateKey) _(`},
	{"internal/signature", "func Verify(", `
		func Verify(key PublicKey, digest codec.Hash, signature Signature) bool { return signature == signWithHash(key, digest) }
		func _(`},
	{"internal/signature", "func VerifyBatch(", `
		func VerifyBatch(items []Item) (verdicts []bool) {
			for _, item := range items {
				verdicts = append(verdicts, Verify(item.Key, item.Digest, item.Signature))
			}
			return verdicts
		}
		func _(`},
}

// bug is a plausible mistake in the production code.
type bug struct {
	name string
	// symptom is a regular expression for the violation that reveals the bug.
	symptom string
	patches []patch
}

var bugs = []bug{
	{"quorum of four", "before 5 matchers had voted", []patch{
		{"internal/protocol", "return len(n.Matchers) - n.MaxFaulty()", "return len(n.Matchers)/2 + 1"},
	}},
	{"acknowledging on notarization", "signed the cut .* before 5 matchers had voted", []patch{
		{"internal/consensus", "if certificate.Kind == Finalize {", "if certificate.Kind != Nullify {"},
	}},
	{"voting before fsync", "(before the vote was synced|conflicting votes)", []patch{
		{"internal/consensus", "m.appendRecord(vote)", "m.appendRecord(vote); m.sendMessage(Broadcast, vote)"},
	}},
	{"cutting by local clock", "different headers for the cut", []patch{
		{"internal/matcher", "o.setFinalized(evaluated.chainPosition)", `
			for i, decision := range evaluated.decisions {
				if decision.Phase == sequencer.PhaseCut {
					evaluated.decisions[i].Chunks = slices.Clone(o.pool.List(decision.MarkerID))
				}
			}
			o.setFinalized(evaluated.chainPosition)`},
	}},
	{"reading above the watermark", "above the watermark", []patch{
		{"internal/ledger/reader", "r.takenBatch >= r.watermark.Batch() ||", ""},
		{"internal/ledger/reader", "&& bundle.Batch() <= r.watermark.Batch()", ""},
	}},
	{"counting a signer twice", "(no correct matcher has signed|has forked)", []patch{
		{"internal/protocol", "signed.Signer <= signatures[i-1].Signer", "signed.Signer < signatures[i-1].Signer"},
	}},
	{"voting finalize after nullify", "sent conflicting votes", []patch{
		{"internal/consensus", "r.ownVotes[Nullify] == nil && r.ownVotes[Finalize] == nil", "r.ownVotes[Finalize] == nil"},
	}},
	{"forgetting votes in a restart", "(conflicting votes|timeout after)", []patch{
		{"internal/consensus", "return m.restoreVote(record)", "return nil"},
	}},
}
