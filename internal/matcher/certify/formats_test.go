package certify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var fixtureNetwork = protocoltest.NewFixtureNetwork()

func signCut(signer int, header protocol.CutHeader) *Attestation {
	return NewAttestation(fixtureNetwork, protocoltest.DeriveKey("matcher", signer), signer, SubjectCut, header.Append(nil))
}

func encodeConflict(share, other *Attestation) []byte {
	return other.Append(share.Append([]byte{proofOfAttestations}))
}

func FuzzDecodeAttestation(f *testing.F) {
	encode := func(attestation *Attestation) []byte { return attestation.Append(nil) }
	fixture.FuzzCanonicalFormat(f, "attestation", signCut(2, protocol.CutHeader{Batch: 9, TimeMS: 1000}), DecodeAttestation, encode)
}

func FuzzDecodeEvidenceFile(f *testing.F) {
	proof := encodeConflict(signCut(2, protocol.CutHeader{Batch: 9}), signCut(2, protocol.CutHeader{Batch: 9, TimeMS: 1}))
	decode := func(content []byte) ([]Evidence, error) { return decodeEvidenceFile(fixtureNetwork, content) }
	fixture.FuzzCanonicalFormat(f, "evidence", []Evidence{newEvidence(node.Matcher(2), "signed two cut headers for batch 9", proof)}, decode, encodeEvidenceFile)
}

func TestEvidenceCannotAccuseACorrectMatcher(t *testing.T) {
	share, forged := signCut(2, protocol.CutHeader{Batch: 9}), signCut(3, protocol.CutHeader{Batch: 9, TimeMS: 1})
	forged.Signatures[0].Signer = 2
	for name, other := range map[string]*Attestation{
		"same header":           share,
		"other batch":           signCut(2, protocol.CutHeader{Batch: 10}),
		"one dissenting signer": signCut(3, protocol.CutHeader{Batch: 9, TimeMS: 1}),
		"forged signature":      forged,
	} {
		_, err := VerifyEvidence(fixtureNetwork, encodeConflict(share, other))
		require.Error(t, err, name)
	}
}

func signChunk(signer int, header protocol.ChunkHeader) []byte {
	return protocol.NewCommitChunk(fixtureNetwork, protocoltest.DeriveKey("gateway", signer), header, nil).Encoded
}

func TestForkEvidenceAccusesOnlyAGatewayThatForked(t *testing.T) {
	first := signChunk(1, protocol.ChunkHeader{Gateway: 1, Incarnation: 7, Sequence: 2})
	sibling := protocol.ChunkHeader{Gateway: 1, Incarnation: 7, Sequence: 2, Previous: protocol.Hash{1}}
	proof := encodeFork(first, signChunk(1, sibling))
	fixture.CheckBytes(t, "fork_evidence", proof)
	evidence, err := VerifyEvidence(fixtureNetwork, proof)
	require.NoError(t, err)
	require.Equal(t, Evidence{Node: node.Gateway(1), Description: "signed two commit chunks at sequence 2 of incarnation 7", Proof: proof}, evidence)

	signReveals := func(reveals ...protocol.Reveal) []byte {
		return protocol.NewRevealChunk(fixtureNetwork, protocoltest.DeriveKey("gateway", 1), sibling, reveals).Encoded
	}
	for name, invalidProof := range map[string][]byte{
		"same chunk":        encodeFork(first, first),
		"other sequence":    encodeFork(first, signChunk(1, protocol.ChunkHeader{Gateway: 1, Incarnation: 7, Sequence: 3})),
		"other incarnation": encodeFork(first, signChunk(1, protocol.ChunkHeader{Gateway: 1, Incarnation: 8, Sequence: 2})),
		"other gateway":     encodeFork(first, signChunk(0, protocol.ChunkHeader{Gateway: 0, Incarnation: 7, Sequence: 2})),
		"forged signature":  encodeFork(first, signChunk(0, sibling)),
		"reveal chunks":     encodeFork(signReveals(), signReveals(protocol.Reveal{Nonce: 1})),
		"truncated":         proof[:len(proof)-1],
	} {
		_, err := VerifyEvidence(fixtureNetwork, invalidProof)
		require.Error(t, err, name)
	}
}
