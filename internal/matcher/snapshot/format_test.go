package snapshot

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/consensus"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/matcher/ordering"
	"kiwara.example/kiwara/internal/matcher/sequencer"
	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/bulk"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var fixtureNetwork = protocoltest.NewFixtureNetwork()

func FuzzDecodeManifest(f *testing.F) {
	fixture.FuzzCanonicalFormat(f, "manifest", newManifest(150, make([]byte, snapshotPartBytes+1)), decodeManifest, manifest.encode)
}

func FuzzDecodeSnapshotPart(f *testing.F) {
	fixture.FuzzCanonicalFormat(f, "snapshot_part", bulk.Part{ContentID: 150, Index: 3, Data: []byte("data")}, bulk.DecodePart, bulk.Part.Encode)
}

// captureEmptyBatches returns the first snapshot of a network without traffic.
func captureEmptyBatches(t testing.TB, genesis *protocol.Genesis) *Capture {
	state, captured := NewGenesisState(genesis, fixtureNetwork, 0), &Capture{}
	for number := uint64(1); captured.Verdicts == nil; number++ {
		captured.Position = ordering.Position{BlockID: consensus.BlockID{View: number, Height: number}, State: sequencer.State{CutBatch: number}}
		cut := state.Verdicts.Decide(verdict.Terms{}, nil)
		state.Verdicts.Commit()
		result, err := state.Exchange.ApplyBatch(&cut.Input)
		require.NoError(t, err)
		captured.Verdicts = state.Verdicts.RecordResult(number, result.AdmissionUpdates)
	}
	captured.Exchange = state.Exchange.Snapshot()
	return captured
}

func FuzzRestoreContent(f *testing.F) {
	genesis := protocoltest.NewGenesis()
	captured := captureEmptyBatches(f, genesis)
	var content []byte
	captured.encodeSections(func(_ int, piece []byte) { content = append(content, piece...) })
	// Packages verdict and exchange have the fixtures of the rest.
	const lengthBytes = 8
	fixture.CheckBytes(f, "snapshot_prefix", content[:len(content)-len(captured.Exchange.Append(captured.Verdicts.Append(nil)))-lengthBytes])
	restored, err := Restore(genesis, fixtureNetwork, content, 0)
	require.NoError(f, err)
	require.Equal(f, captured.Position, restored.Position)
	f.Add(content)
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := Restore(genesis, fixtureNetwork, data, 0); err == nil {
			_, err = Restore(genesis, fixtureNetwork, data[:len(data)-1], 0)
			require.Error(t, err, "a truncated snapshot was accepted")
		}
	})
}
