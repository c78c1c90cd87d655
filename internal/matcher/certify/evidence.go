package certify

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/store"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const evidenceVersion = 1

// maxProofsByRole bounds the stored proofs against one node. One against a gateway holds two whole chunks.
var maxProofsByRole = map[node.Role]int{node.RoleMatcher: 4, node.RoleGateway: 1}

// The first byte of Evidence.Proof.
const (
	// proofOfVotes precedes a consensus.Evidence.
	proofOfVotes = iota + 1
	// proofOfAttestations precedes a matcher's Attestation and a conflicting one
	// by the same matcher or by a quorum.
	proofOfAttestations
	// proofOfFork precedes two commit chunks at one position of a gateway's chain.
	proofOfFork
)

// Evidence proves to anyone who knows the network that a matcher or a gateway is faulty.
type Evidence struct {
	Node node.ID `json:"node"`
	// Matcher repeats the index of Node if that is a matcher.
	Matcher     *int   `json:"matcher,omitempty"`
	Description string `json:"description"`
	// Proof is the input of VerifyEvidence.
	Proof []byte `json:"-"`
}

func newEvidence(accused node.ID, description string, proof []byte) Evidence {
	evidence := Evidence{Node: accused, Description: description, Proof: proof}
	if accused.Role == node.RoleMatcher {
		evidence.Matcher = &accused.Index
	}
	return evidence
}

// VerifyEvidence checks the signatures in proof and returns what they prove.
func VerifyEvidence(network *protocol.Network, proof []byte) (Evidence, error) {
	decoder := codec.NewDecoder(proof)
	switch kind := decoder.Uint8(); kind {
	case proofOfVotes:
		return verifyConflictingVotes(network, proof)
	case proofOfAttestations:
		signed, other := readAttestation(decoder), readAttestation(decoder)
		if err := decoder.Finish(); err != nil {
			return Evidence{}, fmt.Errorf("decode evidence: %w", err)
		}
		description, err := verifyConflictingAttestations(network, signed, other)
		return newEvidence(node.Matcher(int(signed.Signatures[0].Signer)), description, proof), err
	case proofOfFork:
		return verifyFork(network, proof)
	default:
		return Evidence{}, fmt.Errorf("evidence kind is %d, expected %d to %d", kind, proofOfVotes, proofOfFork)
	}
}

func verifyConflictingVotes(network *protocol.Network, proof []byte) (Evidence, error) {
	votes, err := consensus.DecodeEvidence(proof[1:])
	if err != nil {
		return Evidence{}, err
	}
	description := fmt.Sprintf("cast conflicting %s and %s votes in view %d", votes.First.Kind, votes.Second.Kind, votes.First.Subject.View)
	return newEvidence(node.Matcher(votes.First.Voter), description, proof), votes.Verify(network.ID, ordering.NewConsensusSigner(network, nil).Verify)
}

func verifyConflictingAttestations(network *protocol.Network, signed, other *Attestation) (description string, err error) {
	if signed.Subject != other.Subject || signed.Batch() != other.Batch() || bytes.Equal(signed.Header, other.Header) {
		return "", fmt.Errorf("the %s of batch %d does not conflict with the %s of batch %d", signed.Subject, signed.Batch(), other.Subject, other.Batch())
	}
	if other.Signatures[0].Signer == signed.Signatures[0].Signer {
		return fmt.Sprintf("signed two %s headers for batch %d", signed.Subject, signed.Batch()),
			errors.Join(signed.verifySignatures(network), other.verifySignatures(network))
	}
	return fmt.Sprintf("signed a %s header for batch %d that differs from the certified one", signed.Subject, signed.Batch()),
		errors.Join(signed.verifySignatures(network), other.VerifyQuorum(network))
}

func encodeEvidenceFile(entries []Evidence) []byte {
	content := []byte{evidenceVersion}
	for _, entry := range entries {
		content = codec.AppendBytes(content, entry.Proof)
	}
	return content
}

// decodeEvidenceFile returns the verified entries, up to the first error.
func decodeEvidenceFile(network *protocol.Network, content []byte) ([]Evidence, error) {
	decoder := codec.NewDecoder(content)
	decoder.Version(evidenceVersion)
	var entries []Evidence
	for decoder.Remaining() > 0 {
		entry, err := VerifyEvidence(network, decoder.Bytes(len(content)))
		if err != nil {
			return entries, fmt.Errorf("evidence entry %d: %w", len(entries), err)
		}
		entries = append(entries, entry)
	}
	return entries, decoder.Finish()
}

// ReadEvidence returns the verified entries of the evidence file.
func ReadEvidence(network *protocol.Network, files *store.Snapshots) ([]Evidence, error) {
	content, err := files.ReadEvidence()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return decodeEvidenceFile(network, content)
}

// EvidenceLog keeps the first proofs against each node, across restarts.
type EvidenceLog struct {
	environment node.Environment
	network     *protocol.Network
	files       *store.Snapshots
	// fileQueue serializes the writes to files.
	fileQueue node.Queue
	entries   []Evidence
	accuser   accuser
}

// OpenEvidenceLog reads the stored evidence, and skips what is damaged. It blocks.
func OpenEvidenceLog(environment node.Environment, network *protocol.Network, files *store.Snapshots, fileQueue node.Queue) (*EvidenceLog, error) {
	l := &EvidenceLog{environment: environment, network: network, files: files, fileQueue: fileQueue}
	err := files.MergeEvidence(l.mergeFile, func() []byte { return encodeEvidenceFile(l.entries) })
	if storage.IsUnavailable(err) {
		return nil, fmt.Errorf("read the evidence: %w", err)
	} else if err != nil {
		environment.Logger().Warn("stored evidence is unreadable", "error", err)
	}
	return l, nil
}

func (l *EvidenceLog) mergeFile(content []byte) error {
	entries, err := decodeEvidenceFile(l.network, content)
	for _, entry := range entries {
		if !l.hasProof(entry.Proof) {
			l.entries = append(l.entries, entry)
		}
	}
	return err
}

func (l *EvidenceLog) hasProof(proof []byte) bool {
	return slices.ContainsFunc(l.entries, func(entry Evidence) bool { return bytes.Equal(entry.Proof, proof) })
}

// List returns a copy of the entries.
func (l *EvidenceLog) List() []Evidence { return slices.Clone(l.entries) }

// AddVotes stores two conflicting votes.
func (l *EvidenceLog) AddVotes(votes *consensus.Evidence) {
	if proof, err := votes.AppendBinary([]byte{proofOfVotes}); err == nil {
		l.addProof(node.Matcher(votes.First.Voter), proof)
	}
}

func (l *EvidenceLog) addAttestations(signed, other *Attestation) {
	l.addProof(node.Matcher(int(signed.Signatures[0].Signer)), other.Append(signed.Append([]byte{proofOfAttestations})))
}

func (l *EvidenceLog) hasCapacity(accused node.ID) bool {
	proofCount := 0
	for _, entry := range l.entries {
		if entry.Node == accused {
			proofCount++
		}
	}
	return proofCount < maxProofsByRole[accused.Role]
}

func (l *EvidenceLog) addProof(accused node.ID, proof []byte) {
	l.environment.Metrics().AddCounter("conflicting_signatures", 1)
	if accused.Role == node.RoleMatcher {
		l.accuser.accuseMatcher(l.environment, l.network, accused.Index)
	}
	if !l.hasCapacity(accused) || l.hasProof(proof) {
		return
	}
	entry, err := VerifyEvidence(l.network, proof)
	if err != nil {
		l.environment.Logger().Error("discarding invalid evidence", "accused", accused, "error", err)
		return
	}
	l.environment.Logger().Warn("found evidence of a faulty node", "accused", accused, "evidence", entry.Description)
	l.entries = append(l.entries, entry)
	content := encodeEvidenceFile(l.entries)
	l.fileQueue.Run(func() {
		if err := l.files.WriteEvidence(content); err != nil {
			l.environment.Logger().Warn("storing evidence failed", "error", err)
		}
	}, nil)
}
