package sequencer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestReportSignatureCoversEveryByteAndTheNetwork(t *testing.T) {
	report := signReport(3, CutOf(9), 1000, newChain(1, 7, 10, 20))
	require.NoError(t, report.Verify(testNetwork))
	require.Error(t, report.Verify(protocoltest.NewNetwork(protocoltest.NewGenesis())))
	for offset := range report.Encoded {
		corrupted := slices.Clone(report.Encoded)
		corrupted[offset] ^= 1
		if decoded, err := DecodeReport(testNetwork, corrupted); err == nil {
			require.Error(t, decoded.Verify(testNetwork), "offset %d", offset)
		}
	}
}

func TestReportCannotListAChunkTwice(t *testing.T) {
	_, err := DecodeReport(testNetwork, signReport(0, CutOf(1), 0, slices.Repeat(newChain(0, 1, 1), 3)).Encoded)
	require.ErrorContains(t, err, "not above its predecessor")
}

func TestDecodePayloadRejectsMalformedMarkers(t *testing.T) {
	cut, closing := newMarker(CutOf(1)), newMarker(CloseOf(1))
	for name, markers := range map[string][]Marker{
		"no marker":       {},
		"four reports":    {cut[:4]},
		"repeated signer": {slices.Concat(cut[:4], cut[3:4])},
		"mixed phases":    {slices.Concat(cut[:4], closing[4:])},
		"two cuts":        {cut, newMarker(CutOf(2))},
	} {
		_, err := DecodePayload(testNetwork, EncodePayload(markers))
		require.Error(t, err, name)
	}
}

func TestEncodePayloadOmitsMarkersThatDoNotFit(t *testing.T) {
	chain := newChain(0, 1, slices.Repeat([]int{1}, 6000)...)
	marker := newMarker(CutOf(1), chain, chain, chain, chain, chain)
	decoded, err := DecodePayload(testNetwork, EncodePayload([]Marker{marker, marker}))
	require.NoError(t, err)
	require.Len(t, decoded, 1)
}

func FuzzDecodeReport(f *testing.F) {
	for name, report := range map[string]*Report{
		"cut_report":   signReport(3, CutOf(9), 1000, slices.Concat(newChain(0, 5, 1), newChain(1, 7, 10, 200))),
		"close_report": signReport(3, CloseOf(9), 1000, []Reference{newRevealReference(9, 1, 300)}),
	} {
		fixture.CheckBytes(f, name, report.Encoded)
		decoded, err := DecodeReport(testNetwork, report.Encoded)
		require.NoError(f, err)
		require.Equal(f, report, decoded)
		f.Add(report.Encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		report, err := DecodeReport(testNetwork, data)
		if err == nil && (report.version == readinessReportVersion) == (report.Phase == PhaseCut) && report.version != definitionReportVersion {
			encoded := SignReport(testNetwork, protocoltest.DeriveKey("matcher", 0), 0, report.Content)
			require.Equal(t, data[:report.unsignedBytes], encoded.Encoded[:encoded.unsignedBytes])
		}
	})
}

func FuzzDecodePayload(f *testing.F) {
	chain := newChain(1, 7, 10)
	payload := EncodePayload([]Marker{newMarker(CutOf(1), chain, chain, chain), newMarker(CloseOf(1))})
	fixture.CheckBytes(f, "payload", payload)
	f.Add(payload)
	f.Fuzz(func(t *testing.T, data []byte) {
		markers, err := DecodePayload(testNetwork, data)
		if err != nil || len(data) == 0 {
			return
		}
		require.Equal(t, data, EncodePayload(markers))
		if state, _, err := (State{}).Apply(testNetwork, markers); err == nil {
			require.LessOrEqual(t, state.ClosedBatch, state.CutBatch)
		}
	})
}
