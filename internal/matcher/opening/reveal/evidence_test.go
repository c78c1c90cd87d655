package reveal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/matcher/verdict"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

func TestMissIsExcusedWithoutEvidenceFromItsGateway(t *testing.T) {
	reveal := protocol.Reveal{Trader: 1, Nonce: 1, Body: []byte("a")}
	wrong, attestation := protocol.Reveal{Trader: 1, Nonce: 1, Body: []byte("b")}, protocol.NewMissAttestation(1, 1)
	carried := []protocol.Envelope{sealEnvelope(reveal)}
	bySecond, byBoth := [][]protocol.Envelope{nil, carried}, [][]protocol.Envelope{carried, carried}
	for name, testCase := range map[string]struct {
		commits  [][]protocol.Envelope
		closed   *verdict.CheckedChunk
		expected MissCounts
	}{
		"revealed":                    {bySecond, newRevealChunk(0, reveal), MissCounts{}},
		"attested":                    {bySecond, newRevealChunk(1, attestation), MissCounts{}},
		"wrong opening":               {bySecond, newRevealChunk(1, wrong), MissCounts{}},
		"attestation after the close": {bySecond, newRevealChunk(1), MissCounts{node.Gateway(1): 1}},
		"attested by another gateway": {bySecond, newRevealChunk(0, attestation, wrong), MissCounts{node.Gateway(1): 1}},
		"duplicated and attested":     {byBoth, newRevealChunk(0, attestation), MissCounts{}},
		"duplicated, lowest silent":   {byBoth, newRevealChunk(1, attestation), MissCounts{node.Gateway(0): 1}},
	} {
		cut, closed := admitChunks(testCase.commits...), []*verdict.CheckedChunk{testCase.closed}
		cut.observeReveals(newRevealChunk(1, attestation))
		require.False(t, cut.isFullyRevealed(), "an attestation does not shorten the window")
		input := cut.buildInput(closed)
		require.Equal(t, testCase.expected, cut.excuseMisses(closed), name)
		require.Equal(t, len(testCase.expected) > 0, input.Envelopes[0].Excused, name)
	}
}

func TestProvisionalExcusesDoNotReachTheFinalInput(t *testing.T) {
	cut := admitChunks(nil, []protocol.Envelope{sealEnvelope(protocol.Reveal{Trader: 1, Nonce: 1}), sealEnvelope(protocol.Reveal{Trader: 2, Nonce: 1})})
	cut.observeReveals(newRevealChunk(1, protocol.Reveal{Trader: 2, Nonce: 1, Body: []byte("wrong")}))
	input := cut.buildProvisionalInput()
	cut.excuseProvisionally(gatewaySet{1: true})
	require.Equal(t, []bool{true, false}, []bool{input.Envelopes[0].Excused, input.Envelopes[1].Excused})

	closed := []*verdict.CheckedChunk{newRevealChunk(1, protocol.NewMissAttestation(1, 1))}
	cut.buildInput(closed)
	require.Equal(t, MissCounts{node.Gateway(1): 1}, cut.excuseMisses(closed))
	require.Equal(t, []bool{false, true}, []bool{input.Envelopes[0].Excused, input.Envelopes[1].Excused})
	require.Zero(t, input.Envelopes[0].Gateway)
}

func TestRepeatedExcusesArePredictedAndVaryingOnesAreUnreliable(t *testing.T) {
	cut := admitChunks(nil, []protocol.Envelope{sealEnvelope(protocol.Reveal{Trader: 1, Nonce: 1})}).cut
	var predictor excusePredictor
	for index, step := range []struct{ isExcused, isPredicted, isUnreliable bool }{
		{true, false, false}, {true, true, false}, {false, false, false}, {true, false, true},
	} {
		counts := MissCounts{}
		if step.isExcused {
			counts[node.Gateway(1)] = 1
		}
		predictor.recordExcuses(counts)
		expected := excusePrediction{gatewaySet{1: step.isPredicted}, gatewaySet{true, true}, step.isUnreliable}
		require.Equal(t, expected, predictor.predictExcuses(cut), index)
	}
}
