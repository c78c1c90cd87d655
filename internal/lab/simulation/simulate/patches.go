package main

import "fmt"

// hashSignaturePatches replace Ed25519, which takes most of a run's time, with
// SHA-256(key, digest). Anyone could forge that, but no simulated adversary tries.
var hashSignaturePatches = []patch{
	{"internal/crypto/signature", "func SignBatch(", "func _("},
	{"internal/crypto/signature", "func Verify(", "func _("},
	{"internal/crypto/signature", "func VerifyBatch(", "func _("},
	{"internal/crypto/signature", "", `package signature
		import "crypto/sha256"
		import "kiwara.example/kiwara/internal/protocol/codec"
		func signWithHash(key PublicKey, digest codec.Hash) (signature Signature) {
			copy(signature[copy(signature[:], key[:]):], digest[:])
			sum := sha256.Sum256(signature[:])
			copy(signature[copy(signature[:], sum[:]):], sum[:])
			return signature
		}
		func SignBatch(requests []Request) (signatures []Signature) {
			for _, request := range requests {
				signatures = append(signatures, signWithHash(request.Key.PublicKey(), request.Digest))
			}
			return signatures
		}
		func Verify(key PublicKey, digest codec.Hash, signature Signature) bool { return signature == signWithHash(key, digest) }
		func VerifyBatch(items []Item) (verdicts []bool) {
			for _, item := range items {
				verdicts = append(verdicts, Verify(item.Key, item.Digest, item.Signature))
			}
			return verdicts
		}`},
}

// smallLimitPatches let a run of a few seconds reach the code that production
// reaches after gigabytes: segment rollover and reuse, pruning, history blocks,
// multi-part transfers, cache misses and shared signature verification.
var smallLimitPatches = []patch{
	overrideConstant("internal/matcher/chunks", "MinSharedEnvelopes", 1),
	overrideConstant("internal/matcher/opening/escrow", "partEnvelopes", 2),
	overrideConstant("internal/matcher/snapshot", "snapshotPartBytes", 256),
	overrideConstant("internal/protocol", "RetainedNoticeBatches", 12),
	overrideConstant("internal/matcher/store", "voteSegmentBytes", 8192),
	overrideConstant("internal/matcher/store", "chunkSegmentBytes", 2048),
	overrideConstant("internal/matcher/store", "keySegmentBytes ", 512),
	overrideConstant("internal/ledger/archive", "targetPartitionBytes", 256),
	overrideConstant("internal/ledger/snapshot", "minPatchedBytes", 1),
	overrideConstant("internal/ledger/history", "segmentBytes", 4096),
	overrideConstant("internal/ledger/history", "blockBatches", 4),
	overrideConstant("internal/ledger/history", "cachedBlockCount", 1),
	overrideConstant("internal/ledger/history", "maxPageBytes", 512),
	overrideConstant("internal/ledger/history", "maxRecentBytes", 2048),
	overrideConstant("internal/protocol/ledgerrpc", "RecentHistoryBatches", 2),
	overrideConstant("internal/ledger/commit", "maxInlineValidationBytes", 64),
	overrideConstant("internal/ledger/recovery", "maxReplayIntervals", 0),
	overrideConstant("internal/matcher/feed", "maxAttachedBytes", 64),
}

// overrideConstant sets an integer constant and turns its former value into a comment.
func overrideConstant(directory, name string, value int) patch {
	return patch{directory, name + " = ", fmt.Sprintf("%s = %d // ", name, value)}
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
		{"internal/protocol", "return len(t.Matchers) - t.MaxFaulty()", "return len(t.Matchers)/2 + 1"},
	}},
	{"acknowledging on notarization", "signed the cut .* before 5 matchers had voted", []patch{
		{"internal/consensus", "if certificate.Kind == Finalize {", "if certificate.Kind != Nullify {"},
	}},
	{"voting before fsync", "(before the vote was synced|conflicting votes)", []patch{
		{"internal/consensus", "m.appendRecord(vote)", "m.appendRecord(vote); m.sendMessage(Broadcast, vote)"},
	}},
	{"cutting by local clock", "different headers for the cut", []patch{
		{"internal/matcher/ordering", "o.setFinalized(evaluated.Position)", `
			for i, decision := range evaluated.Decisions {
				if decision.Phase == sequencer.PhaseCut {
					evaluated.Decisions[i].Chunks = slices.Clone(o.pool.List(decision.MarkerID))
				}
			}
			o.setFinalized(evaluated.Position)`},
	}},
	{"reading above the watermark", "above the watermark", []patch{
		{"internal/gateway/ledgerclient", "f.takenBatch >= f.replicas.watermark.Batch() ||", ""},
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
	{"announcing a batch before fsync", "after it had announced", []patch{
		{"internal/ledger/commit", "p.uncommitted, p.isCommitting = nil, true", `p.uncommitted, p.isCommitting = nil, true
			p.durable = DescribeRecord(entries[len(entries)-1])
			p.config.OnDurable()`},
	}},
	{"releasing shares on notarization", "released shares .* before 5 matchers had voted", []patch{
		{"internal/matcher/opening/escrow", "(isReleased || b.own.isEncrypted)", "true"},
	}},
	{"sending masks with the notarize vote", "sent the masks of batch .* before its finalize vote", []patch{
		{"internal/consensus", "if vote.Kind == Finalize {\n\t\tm.output.FinalizeVotes", "if vote.Kind != Nullify {\n\t\tm.output.FinalizeVotes"},
	}},
	{"wrapping a key for four masks", "4 masks decrypt the shares", []patch{
		{"internal/matcher/opening/escrow", "crypto.WrapKey(ownSeed, seeds, block, quorum)", "crypto.WrapKey(ownSeed, seeds, block, quorum-1)"},
	}},
	{"accepting three shares", "(different headers for the result|is malformed with results .*, expected applied)", []patch{
		{"internal/matcher/opening/escrow", "hasUntriedSubset(2*maxFaulty+1)", "hasUntriedSubset(maxFaulty+1)"},
		{"internal/matcher/opening/escrow", "iterateSubsets(2*maxFaulty + 1)", "iterateSubsets(maxFaulty + 1)"},
		{"internal/crypto/escrow", "len(matchers)/2 + 1", "len(matchers)"},
	}},
	{"accepting shares without their digests", "(different headers for the result|is malformed with results .*, expected applied)", []patch{
		overrideConstant("internal/matcher/opening/escrow", "partEnvelopes", 2),
		{"internal/matcher/opening/escrow", "predicted == others[0].digest", "predicted != (protocol.Hash{})"},
	}},
	{"opening a copy that was not admitted", "released .* shares of batch .*, which admitted", []patch{
		{"internal/matcher/opening/escrow", "return source.Verdict == protocol.VerdictAdmitted", "return source.Verdict != 0"},
	}},
}

// syncOrderBugs let a signature leave before what it depends on is durable, or misread a disk. The runs with power loss must find them.
var syncOrderBugs = []bug{
	{"voting before the chunks are synced", "before chunk .* was synced", []patch{
		{"internal/consensus", "r.isProposalDurable = validity == Valid", "r.isProposalDurable = true"},
	}},
	{"sending a restored vote without its chunks", "before chunk .* was synced", []patch{
		{"internal/consensus", "r.proposal = m.blocks.find(vote.Subject)", "r.proposal, r.isProposalDurable = m.blocks.find(vote.Subject), true"},
	}},
	{"voting once one copy of the vote log is synced", "before the vote was synced", []patch{
		{"internal/matcher/store", "pendingCount := len(v.copies)", "pendingCount := 1"},
	}},
	{"restoring only the first copy of the vote log", "(conflicting votes|timeout after)", []patch{
		{"internal/consensus", "m.restoreLog(copies)", "m.restoreLog(copies[:min(len(copies), 1)])"},
	}},
	{"signing a result before its keys are synced", "before its envelope keys were synced", []patch{
		{"internal/matcher", " && !m.store.Keys.IsSyncing(batch)", ""},
	}},
	{"signing a result before its finalization is synced", "before its finalization was synced", []patch{
		{"internal/matcher/ordering", "batch <= s.durableClosedBatch && ", ""},
	}},
	{"signing a result before its chunks are synced", "signed the .* before chunk .* was synced", []patch{
		{"internal/matcher/ordering", "isDurable = false", ""},
	}},
}

// voterBugs weaken the rules for ledger voters. The runs with voter changes must find them.
var voterBugs = []bug{
	{"a transition that is one batch shorter", "expected . batches that name it as Next", []patch{
		{"internal/matcher/sequencer", "batch >= v.transitionBatch+", "batch+1 >= v.transitionBatch+"},
	}},
	{"settling with a majority of Next", "(but a majority of the voters has synced only|above the watermark)", []patch{
		{"internal/protocol", "return l.hasMajority(shard, voters.Current, hasBatch)", "return l.hasMajority(shard, voters.Current, hasBatch) || l.hasMajority(shard, voters.Next, hasBatch)"},
	}},
	{"a read quorum without Current", "the survey of .* ended at batch", []patch{
		{"internal/protocol", "l.hasMajority(shard, voters.Current, isWitness) && ", ""},
	}},
	{"a read quorum without Next", "the survey of .* ended at batch", []patch{
		{"internal/protocol", " && l.hasMajority(shard, voters.Next, isWitness)", ""},
	}},
	{"a wiped host that stays a witness", "the survey of .* ended at batch", []patch{
		{"internal/ledger", "case hasBatch || key != nil &&", "case true || hasBatch || key != nil &&"},
	}},
	{"a wiped host that is a witness once it has the settled batches", "the plan from .* ends at batch", []patch{
		{"internal/ledger", "peerSet.FindAnnouncementBound(", "peerSet.FindSettlementBound("},
	}},
	{"promoting on the word of two matchers", "as Next, of which . replicas of shard . were ever ready", []patch{
		{"internal/matcher/sequencer", "if readyCount >= threshold &&", "if readyCount >= threshold-1 &&"},
	}},
	{"a plan without a read quorum of Next", "the plan from .* ends at batch", []patch{
		{"internal/operator/recover", "return []protocol.Voters{*stated}", "return []protocol.Voters{{Current: stated.Current, Next: stated.Current}}"},
	}},
	{"releasing a shard before the voters have its history", "the (release|exit) of .* leaves . copies", []patch{
		{"internal/ledger", "return required.Subtract(inventory.Holdings.ListVerified(shard)) != nil", "return required != nil && false"},
	}},
	{"approving a wipe before the others have the history", "the approved wipe of .* leaves . copies", []patch{
		{"internal/operator/maintenance", "if lacking == nil {", "if lacking == nil || true {"},
	}},
}
