package sequencer

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol/codec"
)

func applyMarker(t testing.TB, state State, marker Marker) (State, []Reference) {
	next, decisions, err := state.Apply(testNetwork, []Marker{marker})
	require.NoError(t, err)
	return next, decisions[0].Chunks
}

// applyCut applies a cut in which f + 1 reports list chunks.
func applyCut(t testing.TB, state State, chunks []Reference) (State, []Reference) {
	return applyMarker(t, state, newMarker(CutOf(state.CutBatch+1), chunks, chunks, chunks))
}

// Only matchers of release 0.4.0 list such a chunk. The gateway's next incarnation wraps around.
func TestNewChainFollowsTheLargestIncarnation(t *testing.T) {
	state, _ := applyCut(t, State{}, newChain(0, math.MaxUint64, 1))
	state, _ = applyCut(t, state, nil)
	_, included := applyCut(t, state, newChain(0, 1, 1))
	knownissue.ExpectFailure(t, 221, func(t testing.TB) { require.Len(t, included, 1) })
}

func TestCutIncludesChunksListedByThreeReports(t *testing.T) {
	chain := newChain(0, 1, 1, 1, 1)
	_, included := applyMarker(t, State{}, newMarker(CutOf(1), chain, chain, chain[:2]))
	require.Equal(t, chain[:2], included)
}

// Matchers 0 and 1 have received a faulty gateway's chunk in time. Matcher 2 is faulty, and signs its report last.
func TestOneLateReportCannotDecideWhetherAChunkIsIncluded(t *testing.T) {
	chain := newChain(0, 1, 1)
	_, listed := applyMarker(t, State{}, newMarker(CutOf(1), chain, chain, chain))
	_, omitted := applyMarker(t, State{}, newMarker(CutOf(1), chain, chain, nil))
	knownissue.ExpectFailure(t, 418, func(t testing.TB) { require.Len(t, omitted, len(listed)) })
}

func TestReportWithFalseSizeDoesNotCount(t *testing.T) {
	chain := newChain(0, 1, 5)
	_, included := applyMarker(t, State{}, newMarker(CutOf(1), chain, chain, newChain(0, 1, 6)))
	require.Empty(t, included)
}

func TestCutFollowsChainRules(t *testing.T) {
	chain, restarted, other := newChain(0, 1, 1, 1, 1), newChain(0, 2, 1, 1), newChain(1, 1, 1)
	fork := chain[1]
	fork.Digest[0] = 0
	large := newChain(0, 1, testNetwork.Parameters.GatewayBatchEnvelopes-1, 2, 1)
	for name, test := range map[string]struct{ listed, expected []Reference }{
		"a gap ends the chain":                    {[]Reference{chain[0], chain[2]}, chain[:1]},
		"the lowest digest wins a fork":           {slices.Concat(chain, []Reference{fork}), []Reference{chain[0], fork}},
		"a new incarnation replaces the chain":    {slices.Concat(chain, restarted), restarted},
		"a new incarnation needs its first chunk": {slices.Concat(chain, restarted[1:]), chain},
		"capacity is per gateway":                 {slices.Concat(large, other), slices.Concat(large[:1], other)},
		"an unregistered gateway is ignored":      {slices.Concat(other, newChain(2, 1, 1)), other},
	} {
		t.Run(name, func(t *testing.T) {
			_, included := applyCut(t, State{}, test.listed)
			require.Equal(t, test.expected, included)
		})
	}
}

func TestLaterCutIgnoresIncludedAndDiscardedChunks(t *testing.T) {
	chain := newChain(0, 2, 1, 1)
	first, _ := applyCut(t, State{}, chain[:1])
	second, included := applyCut(t, first, slices.Concat(newChain(0, 1, 1), chain))
	require.Equal(t, chain[1:], included)
	require.EqualValues(t, 2, second.GetHead(0).NextSequence)
	require.EqualValues(t, 1, first.GetHead(0).NextSequence, "Apply must not modify its receiver")
}

func TestCloseIncludesChunksListedByAnyReport(t *testing.T) {
	reveals := []Reference{newRevealReference(1, 1, 100), newRevealReference(1, 2, 100)}
	_, included := applyMarker(t, State{CutBatch: 1}, newMarker(CloseOf(1), reveals[1:], nil, reveals[:1], reveals[:1]))
	require.Equal(t, reveals, included)
}

func TestBatchTimeIsTheMonotonicMedian(t *testing.T) {
	var marker Marker
	for signer, clockMS := range []int64{math.MaxInt64, 1003, 1001, math.MaxInt64, 1002} {
		marker = append(marker, signReport(signer, CutOf(1), clockMS, nil))
	}
	for previousMS, expectedMS := range map[int64]int64{0: 1003, 2000: 2000} {
		state, _ := applyMarker(t, State{TimeMS: previousMS}, marker)
		require.Equal(t, expectedMS, state.TimeMS)
	}
}

func TestSaltSecretDependsOnEveryReportSignature(t *testing.T) {
	secrets := map[[32]byte]bool{}
	for signer := range testNetwork.Quorum() {
		marker := newMarker(CutOf(1))
		marker[signer].Signature[0] ^= 1
		_, decisions, err := State{}.Apply(testNetwork, []Marker{marker})
		require.NoError(t, err)
		secrets[decisions[0].SaltSecret] = true
	}
	require.Len(t, secrets, testNetwork.Quorum())
}

func TestApplyRejectsMarkersOutOfOrder(t *testing.T) {
	for _, id := range []MarkerID{CutOf(3), CutOf(5), CloseOf(3), CloseOf(4)} {
		_, _, err := State{CutBatch: 3, ClosedBatch: 3}.Apply(testNetwork, []Marker{newMarker(id)})
		require.ErrorContains(t, err, id.String()+" cannot follow cut 3 and close 3")
	}
}

func FuzzReadState(f *testing.F) {
	state, _ := applyCut(f, State{}, newChain(1, 7, 1, 1))
	fixture.CheckBytes(f, "state", state.Append(nil))
	require.Equal(f, state, ReadState(codec.NewDecoder(state.Append(nil))))
	f.Add(state.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := codec.NewDecoder(data)
		if decoded := ReadState(decoder); decoder.Finish() == nil {
			require.Equal(t, data, decoded.Append(nil))
		}
	})
}
