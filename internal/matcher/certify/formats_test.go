package certify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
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
	fixture.FuzzCanonicalFormat(f, "evidence", []Evidence{{2, "signed two cut headers for batch 9", proof}}, decode, encodeEvidenceFile)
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
