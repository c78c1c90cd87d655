package matcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/matcher/sequencer"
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

// fuzzCanonicalFormat checks example against its fixture, and that every input
// that decodes is encoded to the same bytes.
func fuzzCanonicalFormat[T any](f *testing.F, name string, example T, decode func([]byte) (T, error), encode func(T) []byte) {
	fixture.CheckBytes(f, name, encode(example))
	decoded, err := decode(encode(example))
	require.NoError(f, err)
	require.Equal(f, example, decoded)
	f.Add(encode(example))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decode(data); err == nil {
			require.Equal(t, data, encode(decoded))
		}
	})
}

func FuzzDecodeAttestation(f *testing.F) {
	encode := func(attestation *Attestation) []byte { return attestation.Append(nil) }
	fuzzCanonicalFormat(f, "attestation", signCut(2, protocol.CutHeader{Batch: 9, TimeMS: 1000}), DecodeAttestation, encode)
}

func FuzzDecodeManifest(f *testing.F) {
	fuzzCanonicalFormat(f, "manifest", newManifest(150, make([]byte, snapshotPartBytes+1)), decodeManifest, manifest.encode)
}

func FuzzDecodeSnapshotPart(f *testing.F) {
	fuzzCanonicalFormat(f, "snapshot_part", snapshotPart{150, 3, []byte("data")}, decodeSnapshotPart, snapshotPart.encode)
}

func FuzzDecodeChunkRequest(f *testing.F) {
	fuzzCanonicalFormat(f, "chunk_request", []protocol.Hash{{1}, {2}}, decodeChunkRequest, encodeChunkRequest)
}

func FuzzDecodeEvidenceFile(f *testing.F) {
	proof := encodeConflict(signCut(2, protocol.CutHeader{Batch: 9}), signCut(2, protocol.CutHeader{Batch: 9, TimeMS: 1}))
	decode := func(content []byte) ([]Evidence, error) { return decodeEvidenceFile(fixtureNetwork, content) }
	fuzzCanonicalFormat(f, "evidence", []Evidence{{2, "signed two cut headers for batch 9", proof}}, decode, encodeEvidenceFile)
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

// captureEmptyBatches returns the first snapshot of a network without traffic.
func captureEmptyBatches(t testing.TB, genesis *protocol.Genesis) *capturedState {
	state, captured := newGenesisState(genesis, fixtureNetwork), &capturedState{}
	for number := uint64(1); captured.admission == nil; number++ {
		captured.position = chainPosition{consensus.BlockID{View: number, Height: number}, sequencer.State{CutBatch: number}}
		batch := sequencedBatch{position: captured.position}
		cut := batch.decideCut(fixtureNetwork, state.admission, nil)
		state.admission.Commit()
		result, err := state.exchange.ApplyBatch(cut.BuildInput(nil))
		require.NoError(t, err)
		captured.admission = state.admission.RecordResult(number, result.AdmissionUpdates)
	}
	captured.exchange = state.exchange.Snapshot()
	return captured
}

func FuzzRestoreContent(f *testing.F) {
	genesis := protocoltest.NewGenesis()
	captured := captureEmptyBatches(f, genesis)
	var content []byte
	captured.encode(func(piece []byte) { content = append(content, piece...) })
	// Packages admission and exchange have the fixtures of the rest.
	const lengthBytes = 8
	fixture.CheckBytes(f, "snapshot_prefix", content[:len(content)-len(captured.exchange.Append(captured.admission.Append(nil)))-lengthBytes])
	restored, err := restoreContent(genesis, fixtureNetwork, content)
	require.NoError(f, err)
	require.Equal(f, captured.position, restored.position)
	f.Add(content)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := restoreContent(genesis, fixtureNetwork, data); err == nil {
			_, err = restoreContent(genesis, fixtureNetwork, data[:len(data)-1])
			require.Error(t, err, "a truncated snapshot was accepted")
		}
	})
}
