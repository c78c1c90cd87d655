package sequencer

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newMovingState returns a network with one placement change for each of effectiveBatches, and a state that holds those amendments.
func newMovingState(effectiveBatches ...uint64) (*protocol.Network, State) {
	network := protocoltest.NewFixtureNetwork()
	for index, batch := range effectiveBatches {
		hosts := slices.Repeat([][]int{{0, 1, 3 + index}}, network.Parameters.ShardCount)
		protocoltest.Amend(network, batch, network.NewPlacementChange(hosts, []protocol.Member{protocoltest.NewLedgerMember(3 + index)}, nil))
	}
	return network, State{Amendments: network.LiveAmendments()}
}

// applyReadiness applies a cut whose first reports name readyConfigurations, and whose others name 0.
func applyReadiness(t *testing.T, network *protocol.Network, state State, readyConfigurations ...uint32) State {
	marker := make(Marker, network.Quorum())
	for signer := range marker {
		marker[signer] = &Report{Content: Content{MarkerID: CutOf(state.CutBatch + 1)}, version: readinessReportVersion}
		if signer < len(readyConfigurations) {
			marker[signer].ReadyConfiguration = readyConfigurations[signer]
		}
	}
	state, _, err := state.Apply(network, []Marker{marker})
	require.NoError(t, err)
	return state
}

func TestThreeReportsPromoteAConfigurationThatIsInForce(t *testing.T) {
	network, state := newMovingState(3)
	state = applyReadiness(t, network, applyReadiness(t, network, state), 1, 1, 1, 1, 1)
	require.Equal(t, &protocol.Voters{}, state.Voters.GetStated(), "the configuration is pending")
	for _, reports := range [][]uint32{{1, 1}, {2, 2, 2}, {1, 1, 9, 9, 9}} {
		state = applyReadiness(t, network, state, reports...)
		require.Equal(t, &protocol.Voters{}, state.Voters.GetStated(), reports)
	}
	state = applyReadiness(t, network, state, 9, 9, 1, 1, 1)
	fixture.CheckBytes(t, "transition_state", State{CutBatch: state.CutBatch, Voters: state.Voters}.Append(nil))
	for range network.Parameters.MaxUnsettledBatches {
		require.Equal(t, &protocol.Voters{Next: 1}, state.Voters.GetStated())
		state = applyReadiness(t, network, ReadState(codec.NewDecoder(state.Append(nil))), 1, 1, 1)
	}
	require.Equal(t, &protocol.Voters{Current: 1, Next: 1}, state.Voters.GetStated())
}

func TestThreeReportsCancelOrRedirectATransition(t *testing.T) {
	network, state := newMovingState(2, 3)
	state = applyReadiness(t, network, applyReadiness(t, network, applyReadiness(t, network, state)), 2, 2, 2)
	for range 2 * network.Parameters.MaxUnsettledBatches {
		state = applyReadiness(t, network, state, 2, 2, 1)
		require.Equal(t, &protocol.Voters{Next: 2}, state.Voters.GetStated(), "no three reports agree")
	}
	require.Equal(t, &protocol.Voters{Current: 2, Next: 2}, applyReadiness(t, network, state, 2, 2, 2).Voters.GetStated())
	require.Equal(t, &protocol.Voters{}, applyReadiness(t, network, state, 2, 2).Voters.GetStated())
	for range network.Parameters.MaxUnsettledBatches {
		state = applyReadiness(t, network, state, 1, 1, 1)
		require.Equal(t, &protocol.Voters{Next: 1}, state.Voters.GetStated())
	}
	require.Equal(t, &protocol.Voters{Current: 1, Next: 1}, applyReadiness(t, network, state, 1, 1, 1).Voters.GetStated())
}

// The read quorum relies on this, whatever the matchers report.
func TestEachBatchNamesTheVotersOfEveryBatchThatMayBeCutBeforeItsSuccessorSettles(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		network, state := newMovingState(2, 3, 20, 21)
		var history []protocol.Voters
		reports := make([]uint32, network.Quorum())
		for range 1000 {
			reports[random.IntN(len(reports))] = []uint32{reports[0], reports[0], random.Uint32N(6)}[random.IntN(3)]
			state = applyReadiness(t, network, state, reports...)
			require.LessOrEqual(t, state.Voters.Next, network.ConfigurationAt(state.CutBatch).Number)
			for _, earlier := range history[max(0, len(history)-int(network.Parameters.MaxUnsettledBatches)):] {
				require.Contains(t, []uint32{earlier.Current, earlier.Next}, state.Voters.Current, "seed %d, batch %d", seed, state.CutBatch)
			}
			history = append(history, state.Voters.Voters)
		}
		require.NotZero(t, state.Voters.Current, "seed %d", seed)
	}
}

func TestVotersAreStatedOnlyAfterAnAmendmentAndReportsOfVersion3(t *testing.T) {
	network, amended := newMovingState(1)
	require.Nil(t, applyReadiness(t, network, State{}).Voters.GetStated())
	require.Equal(t, &protocol.Voters{Current: 1, Next: 1}, applyReadiness(t, network, amended).Voters.GetStated())

	markers, err := DecodePayload(network, fixture.ReadBytes(t, "payload_0.5.0", nil))
	require.NoError(t, err)
	require.NoError(t, NewReportSet(network).VerifyMarkers(markers))
	for newCount, isStated := range []bool{false, false, false, true} {
		marker := slices.Concat(newMarker(CutOf(1))[:newCount], markers[0][newCount:])
		state, _, err := amended.Apply(network, []Marker{marker})
		require.NoError(t, err)
		require.Equal(t, isStated, state.Voters.GetStated() != nil, "%d reports of version 3", newCount)
	}
}
