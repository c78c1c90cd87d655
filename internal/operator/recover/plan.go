// Package recover restarts a stopped network that has lost the disks of all its matchers, of all its
// ledger nodes, or of both. docs/recovery.md has the procedure.
//
// BuildPlan collects every result that survives or can be recomputed. The operators sign the Plan, which
// replaces the lost certificates and, without matchers, the consensus that a live amendment needs. Install
// then writes each node's part to its data directory, from which the node starts as usual.
package recover

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/crypto/signature"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	planVersion  = 1
	snapshotName = "snapshot"
)

func formatResultName(batch uint64) string { return fmt.Sprintf("%012d.result", batch) }

// Loss says whose disks are lost.
type Loss string

// The kinds of loss. Only LostEverything can lose a settled batch.
const (
	LostMatchers   Loss = "matchers"
	LostLedger     Loss = "ledger"
	LostEverything Loss = "everything"
)

// Plan is the part of a recovery that the operators sign. It authenticates the files that accompany it.
type Plan struct {
	Version   int           `json:"version"`
	NetworkID protocol.Hash `json:"network_id"`
	// LastBatch is the last batch that has a result.
	LastBatch uint64 `json:"last_batch"`
	// Amendments holds every live amendment. If the matchers are lost, they end with the protocol.Recovery and then the
	// repeated replacements of traders' keys.
	Amendments []protocol.LiveAmendment `json:"amendments"`
	// Results holds the recomputed batches, and the logged ones that an empty ledger node could not get otherwise, in increasing order.
	Results []protocol.ResultCertificate `json:"results"`
	// LastOptionalBatch is the last of Results that only restores a lost segment of the archive and that some replaced matcher key
	// would have to sign. Install omits the results up to it that lack signatures, so that no recovery depends on such keys.
	LastOptionalBatch uint64 `json:"last_optional_batch,omitempty"`
	// LostRecords holds, in increasing order, the batches that no source has. Each range ends with a certified snapshot, which has their effects.
	LostRecords []inputarchive.Range `json:"lost_records,omitempty"`
	// Snapshot is nil if the matchers keep their disks.
	Snapshot *SignedManifest `json:"snapshot,omitempty"`
	// MayLoseSettled is set for LostEverything. DiscardedLogs holds the last batch of each ledger node that the planner has read
	// and that is ahead of the last result. Neither is signed: they only tell Install which logs the operators have not considered.
	MayLoseSettled bool               `json:"may_lose_settled,omitempty"`
	DiscardedLogs  map[node.ID]uint64 `json:"discarded_logs,omitempty"`
	// ReplacedMarkers names the markers of the other plans that were installed when this one was built. It is not signed either.
	ReplacedMarkers []string `json:"replaced_markers,omitempty"`
}

// SignedManifest describes the snapshot from which the matchers resume.
type SignedManifest struct {
	Manifest   []byte              `json:"manifest"`
	Signatures protocol.Signatures `json:"signatures"`
}

func (m *SignedManifest) encodeCertificate() []byte {
	return (&certify.Attestation{Subject: certify.SubjectSnapshot, Header: m.Manifest, Signatures: m.Signatures}).Append(nil)
}

// statement is one digest of a Plan that needs signatures.
type statement struct {
	description string
	// keyBatch selects the matchers' keys.
	keyBatch      uint64
	digest        protocol.Hash
	signatures    *protocol.Signatures
	requiredCount int
	// isOptional is set for a result up to Plan.LastOptionalBatch.
	isOptional, isAmendment bool
}

func (p *Plan) listStatements(network *protocol.Network) (statements []statement) {
	for i := range p.Amendments {
		a, description := &p.Amendments[i], fmt.Sprint("live amendment ", p.Amendments[i].Sequence)
		statements = append(statements,
			statement{description, a.KeyBatch, a.Digest(network), &a.Signatures, network.Quorum(), false, true},
			statement{"the confirmation of " + description, a.KeyBatch, a.ConfirmationDigest(network), &a.Confirmations, network.MaxFaulty() + 1, false, true})
	}
	if p.Snapshot != nil {
		digest := network.Digest(protocol.DomainSnapshot, p.Snapshot.Manifest)
		statements = append(statements, statement{"the snapshot", p.GetResumeBatch() - 1, digest, &p.Snapshot.Signatures, network.Quorum(), false, false})
	}
	for i := range p.Results {
		header := &p.Results[i].Header
		statements = append(statements, statement{
			description: fmt.Sprint("the result of batch ", header.Batch), keyBatch: header.Batch, digest: header.Digest(network),
			signatures: &p.Results[i].Signatures, requiredCount: network.Quorum(), isOptional: header.Batch <= p.LastOptionalBatch,
		})
	}
	return statements
}

// GetRecovery returns the amendment of kind protocol.ChangeRecovery that p adds, or nil if the matchers keep their disks.
func (p *Plan) GetRecovery() *protocol.LiveAmendment {
	for index := len(p.Amendments) - 1; index >= 0 && p.Snapshot != nil; index-- {
		if p.Amendments[index].Change.Kind == protocol.ChangeRecovery {
			return &p.Amendments[index]
		}
	}
	return nil
}

// GetResumeBatch returns the batch that follows LastBatch and those that p skips.
func (p *Plan) GetResumeBatch() uint64 {
	if recovery := p.GetRecovery(); recovery != nil {
		return recovery.EffectiveBatch
	}
	return p.LastBatch + 1
}

// amendNetwork returns a clone of network with the unverified amendments of p. They select the keys that sign p.
func (p *Plan) amendNetwork(network *protocol.Network) (*protocol.Network, error) {
	amended := network.Clone()
	for i := range p.Amendments {
		if err := amended.AdoptFinalized(&p.Amendments[i]); err != nil {
			return nil, err
		}
	}
	return amended, nil
}

// Validate checks all but the signatures. The other methods require that it has succeeded.
func (p *Plan) Validate(network *protocol.Network) error {
	if p.NetworkID != network.ID {
		return fmt.Errorf("network_id is %s, expected %s", p.NetworkID, network.ID)
	}
	amended, err := p.amendNetwork(network)
	if err != nil {
		return err
	}
	if recovery := amended.FindRecovery(p.LastBatch + 1); p.Snapshot != nil && (recovery == nil || recovery.LastBatch != p.LastBatch || recovery.ResumeBatch != p.GetResumeBatch()) {
		return fmt.Errorf("the last amendment of kind recovery is missing or is not a recovery of last_batch %d", p.LastBatch)
	}
	return errors.Join(protocol.CheckRange("version", p.Version, 1, planVersion), p.validateLostRecords())
}

// ComputeDigest identifies all that an operator signs.
func (p *Plan) ComputeDigest(network *protocol.Network) protocol.Hash {
	encoded := fmt.Append(nil, p.NetworkID, p.LastBatch)
	if p.LastOptionalBatch > 0 {
		encoded = fmt.Appendf(encoded, " optional %d", p.LastOptionalBatch)
	}
	for _, lost := range p.LostRecords {
		encoded = fmt.Appendf(encoded, " lost %d %d", lost.FirstBatch, lost.LastBatch)
	}
	for _, statement := range p.listStatements(network) {
		encoded = append(encoded, statement.digest[:]...)
	}
	return sha256.Sum256(encoded)
}

// Sign adds the signatures of the matcher that has key, and removes the invalid ones of any matcher. It skips the
// batches in which that matcher had another key.
func (p *Plan) Sign(network *protocol.Network, key *signature.PrivateKey) error {
	network, err := p.amendNetwork(network)
	if err != nil {
		return err
	}
	statements, signedCount := p.listStatements(network), 0
	for _, statement := range statements {
		*statement.signatures = slices.DeleteFunc(slices.Clone(*statement.signatures), func(signed protocol.MatcherSignature) bool {
			return network.VerifySignatures(statement.keyBatch, statement.digest, signed) != nil
		})
		if statement.signatures.Sign(network, key, statement.keyBatch, statement.digest) == nil {
			signedCount++
		}
	}
	if signedCount == 0 && len(statements) > 0 {
		return fmt.Errorf("key %s belongs to no matcher of network %s", key.PublicKey(), network.ID)
	}
	return nil
}

// CountMissingSignatures returns the least number of operators that must still sign.
func (p *Plan) CountMissingSignatures(network *protocol.Network) (count int) {
	for _, statement := range p.selectCertifiedResults(network).listStatements(network) {
		count = max(count, statement.requiredCount-len(*statement.signatures))
	}
	return count
}

// ListMissingSigners returns CountMissingSignatures, and the matchers that have not signed a statement that lacks so many.
func (p *Plan) ListMissingSigners(network *protocol.Network) (count int, indexes []int) {
	count = p.CountMissingSignatures(network)
	amended, _ := p.amendNetwork(network) // Validate has succeeded.
	for _, s := range p.selectCertifiedResults(network).listStatements(network) {
		if count > 0 && s.requiredCount-len(*s.signatures) == count {
			return count, amended.ListNonSigners(s.keyBatch, s.digest, *s.signatures)
		}
	}
	return count, nil
}

func (p *Plan) verifySignatures(network *protocol.Network) error {
	network, err := p.amendNetwork(network)
	if err != nil {
		return err
	}
	for _, s := range p.listStatements(network) {
		if err := errors.Join(
			protocol.CheckRange("the count of operators' signatures", len(*s.signatures), s.requiredCount, len(network.Matchers)),
			network.VerifySignatures(s.keyBatch, s.digest, *s.signatures...),
		); err != nil {
			return fmt.Errorf("%s: %w", s.description, err)
		}
	}
	return nil
}
