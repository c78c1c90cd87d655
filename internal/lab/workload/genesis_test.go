package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestParametersOverrideThePreset(t *testing.T) {
	workload, err := readText(t, `{"site_round_trips_ms": [[0, 2], [2, 0]], "parameters": {"shard_count": 8, "max_expiry_batches": 99}, `+onePhase+"}")
	require.NoError(t, err)
	for preset, expectedPreset := range map[protocol.Preset]protocol.Preset{"": protocol.PresetMultiSite, protocol.PresetLowLatency: protocol.PresetLowLatency} {
		expected, err := expectedPreset.BuildParameters()
		require.NoError(t, err)
		expected.TestNetwork, expected.ShardCount, expected.MaxExpiryBatches = true, 8, 99
		workload.Preset = preset
		require.Equal(t, expected, NewPopulation(workload).BuildGenesis().Parameters)
	}
}

func TestInstrumentsHaveABandByDefault(t *testing.T) {
	for fields, expectedPPM := range map[string]int64{``: 100_000, `"band_ppm": 0,`: 0, `"band_ppm": 500,`: 500} {
		workload, err := readText(t, "{"+fields+onePhase+"}")
		require.NoError(t, err)
		require.Equal(t, expectedPPM, NewPopulation(workload).BuildGenesis().BandPPM)
	}
}

func TestGenesisWithEveryThreeLetterSymbolIsValid(t *testing.T) {
	workload := New("test", Phase{DurationSeconds: 1})
	workload.Instruments = 20_000
	genesis, members := NewPopulation(workload).BuildGenesis(), protocoltest.NewGenesis()
	genesis.Matchers, genesis.Ledgers, genesis.Gateways = members.Matchers, members.Ledgers, members.Gateways
	_, err := genesis.NewNetwork()
	require.NoError(t, err)
}

func TestSubscribersFollowTenDistinctInstrumentsByPopularity(t *testing.T) {
	workload := New("test", Phase{DurationSeconds: 1})
	workload.Instruments = 1000
	population, subscriberCounts := NewPopulation(workload), make([]int, workload.Instruments)
	for subscriber := range 1000 {
		instruments := population.ListSubscribedInstruments(subscriber)
		require.Len(t, instruments, 10)
		require.IsIncreasing(t, instruments)
		for _, instrument := range instruments {
			subscriberCounts[instrument]++
		}
	}
	require.Greater(t, subscriberCounts[0], 20*subscriberCounts[99])

	workload.Instruments, workload.InstrumentZipf = 3, 2000
	require.Equal(t, []uint32{0, 1, 2}, NewPopulation(workload).ListSubscribedInstruments(0))
}
