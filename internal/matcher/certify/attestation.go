// Package certify collects a quorum's signatures on each cut, result and snapshot, decides
// when this matcher may sign, and keeps the evidence of conflicting signatures.
package certify

import (
	"encoding/binary"
	"fmt"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

const attestationVersion = 1

const (
	// headerPrefixBytes is the format version and the big-endian batch number
	// that start the header of every Subject.
	headerPrefixBytes = 1 + 8
	// maxBatchHeaderBytes bounds the header of a cut or a result.
	maxBatchHeaderBytes = 256
	// MaxSnapshotParts bounds the part hashes in the header of a snapshot.
	MaxSnapshotParts = 1 << 16
	maxManifestBytes = headerPrefixBytes + 2*binary.MaxVarintLen64 + MaxSnapshotParts*codec.HashBytes
)

// Subject is the type of the header in an Attestation.
type Subject uint8

// The subjects.
const (
	// SubjectCut is a protocol.CutHeader.
	SubjectCut Subject = iota
	// SubjectResult is a protocol.ResultHeader.
	SubjectResult
	// SubjectSnapshot is the manifest of a snapshot.
	SubjectSnapshot
	// SubjectShardState is a shardstate.Header.
	SubjectShardState
	SubjectCount
)

var subjectDomains = [SubjectCount]protocol.Domain{protocol.DomainCut, protocol.DomainResult, protocol.DomainSnapshot, protocol.DomainShardState}

func (s Subject) String() string { return subjectDomains[s].String() }

// Attestation is a header that follows from the finalized markers, signed by one
// matcher or, as a certificate, by a quorum. A correct matcher signs only one
// header for a subject and batch.
type Attestation struct {
	Subject Subject
	// Header holds the canonical bytes of the header.
	Header     []byte
	Signatures protocol.Signatures
}

// NewAttestation signs header as the matcher at index signer.
func NewAttestation(network *protocol.Network, key *signature.PrivateKey, signer int, subject Subject, header []byte) *Attestation {
	attestation := &Attestation{Subject: subject, Header: header}
	attestation.Signatures = protocol.Signatures{network.SignAsMatcher(key, signer, attestation.Batch(), attestation.computeDigest(network))}
	return attestation
}

// Batch returns the batch that the header names.
func (a *Attestation) Batch() uint64 { return binary.BigEndian.Uint64(a.Header[1:headerPrefixBytes]) }

func (a *Attestation) computeDigest(network *protocol.Network) protocol.Hash {
	return network.Digest(subjectDomains[a.Subject], a.Header)
}

// verifySignatures checks each signature, however many there are.
func (a *Attestation) verifySignatures(network *protocol.Network) error {
	return network.VerifySignatures(a.Batch(), a.computeDigest(network), a.Signatures...)
}

// VerifyQuorum checks that a is a certificate.
func (a *Attestation) VerifyQuorum(network *protocol.Network) error {
	return network.VerifyQuorum(a.Batch(), a.computeDigest(network), a.Signatures)
}

// Append appends the canonical bytes of a.
func (a *Attestation) Append(buffer []byte) []byte {
	return a.Signatures.Append(codec.AppendBytes(append(buffer, attestationVersion, byte(a.Subject)), a.Header))
}

// DecodeAttestation decodes and retains data. It verifies no signature.
func DecodeAttestation(data []byte) (*Attestation, error) {
	decoder := codec.NewDecoder(data)
	attestation := readAttestation(decoder)
	if err := decoder.Finish(); err != nil {
		return nil, fmt.Errorf("decode attestation: %w", err)
	}
	return attestation, nil
}

func readAttestation(decoder *codec.Decoder) *Attestation {
	decoder.Version(attestationVersion)
	subject, maxHeaderBytes := Subject(decoder.Int(int(SubjectCount)-1)), maxBatchHeaderBytes
	if subject == SubjectSnapshot {
		maxHeaderBytes = maxManifestBytes
	}
	attestation := &Attestation{subject, decoder.Bytes(maxHeaderBytes), protocol.ReadSignatures(decoder)}
	if len(attestation.Header) < headerPrefixBytes || len(attestation.Signatures) == 0 {
		decoder.Failf("got %d header bytes and %d signatures, expected at least %d and 1",
			len(attestation.Header), len(attestation.Signatures), headerPrefixBytes)
	}
	return attestation
}

// formatHeader describes the header field by field.
func (a *Attestation) formatHeader(network *protocol.Network) string {
	switch a.Subject {
	case SubjectCut:
		return fmt.Sprintf("%+v", protocol.ReadCutHeader(codec.NewDecoder(a.Header)))
	case SubjectResult:
		return fmt.Sprintf("%+v", protocol.ReadResultHeader(codec.NewDecoder(a.Header)))
	}
	return fmt.Sprintf("{Batch:%d Digest:%s}", a.Batch(), a.computeDigest(network))
}
