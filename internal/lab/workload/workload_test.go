package workload

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const onePhase = `"name": "test", "phases": [{"duration_s": 10, "rate": 100}]`

func readText(t *testing.T, text string) (*Workload, error) {
	path := filepath.Join(t.TempDir(), "workload.json")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Read(path)
}

func TestShippedWorkloadsAreValid(t *testing.T) {
	paths, err := filepath.Glob("../../../workloads/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	nestedPaths, err := filepath.Glob("../../../workloads/*/*.json")
	require.NoError(t, err)
	for _, path := range append(paths, nestedPaths...) {
		_, err := Read(path)
		require.NoError(t, err)
	}
}

func TestOmittedFieldsGetDefaultsAndZeroIsKept(t *testing.T) {
	minimal, err := readText(t, "\ufeff{"+onePhase+"}\r\n")
	require.NoError(t, err)
	require.Equal(t, New("test", Phase{DurationSeconds: 10, Rate: 100}), minimal)
	require.Equal(t, minimal.Traders, minimal.Connections)

	explicit, err := readText(t, `{"traders": 5000, "market_makers": 0, "reads_per_s": 0, `+onePhase+"}")
	require.NoError(t, err)
	require.Equal(t, 2000, explicit.Connections)
	require.Zero(t, explicit.MarketMakers)
	require.Zero(t, explicit.ReadsPerSecond)
}

func TestErrorsNameTheFieldAndValue(t *testing.T) {
	for fields, expected := range map[string]string{
		`"tradres": 5`:                  `tradres`,
		`"cancel_share": 1.5`:           `cancel_share is 1.5, expected 0 to 1`,
		`"traders": 10, "accounts": 9`:  `accounts is 9, expected 10 to`,
		`"instrument_zipf": -1`:         `instrument_zipf is -1`,
		`"band_ppm": 900001`:            `band_ppm is 900001`,
		`"cold_trader_share": 2`:        `cold_trader_share is 2`,
		`"market_data_subscribers": -1`: `market_data_subscribers is -1`,

		`"parameters": {"shards": 4}`:            `parameters: json: unknown field "shards"`,
		`"parameters": {"batch_interval_ms": 1}`: `parameters: batch_interval_ms is 1`,
		`"parameters": {"test_network": false}`:  `parameters: test_network is false`,
		`"parameters": [1]`:                      `parameters: line 1`,

		`"cold_trader_share": 0.5, "faults": [{"target": "client", "kind": "dust"}]`: `cold_trader_share is 0.5, expected 0 with the fault dust`,

		`"site_round_trips_ms": [[0, 30], [30]]`:    `site_round_trips_ms[1] has 1 entries, expected 2`,
		`"site_round_trips_ms": [[0, 30], [31, 0]]`: `site_round_trips_ms[1][0] is 31, expected 30`,
		`"site_round_trips_ms": [[0, -1], [-1, 0]]`: `site_round_trips_ms[1][0] is -1, expected 0 to`,
		`"site_round_trips_ms": [[1]]`:              `site_round_trips_ms[0][0] is 1, expected 0`,

		`"faults": [{"target": "site:2", "kind": "kill"}]`:             `target is site:2, but site_round_trips_ms has 0 sites`,
		`"faults": [{"kind": "kill"}]`:                                 `faults[0]: target is missing`,
		`"faults": [{"target": "matcher", "kind": "kill"}]`:            `target is "matcher"`,
		`"faults": [{"target": "leader", "kind": "crash"}]`:            `kind is "crash"`,
		`"faults": [{"target": "shard:1", "kind": "censor"}]`:          `target is shard:1, expected matcher:N or leader`,
		`"faults": [{"at_s": 11, "target": "leader", "kind": "kill"}]`: `at_s is 11, expected 0 to 10`,
	} {
		_, err := readText(t, "{"+fields+", "+onePhase+"}")
		require.ErrorContains(t, err, expected)
	}
	_, err := readText(t, `{}`)
	require.ErrorContains(t, err, "name")
	require.ErrorContains(t, err, "phases")
}

func TestScaleMultipliesRatesAndTimesOfACopy(t *testing.T) {
	original := New("test", Phase{DurationSeconds: 10, Rate: 100})
	original.Faults = []Fault{{AtSeconds: 4, DurationSeconds: 2}}
	scaled := original.Scale(3, 0.5)
	require.Equal(t, []Phase{{DurationSeconds: 5, Rate: 300}}, scaled.Phases)
	require.Equal(t, []Fault{{AtSeconds: 2, DurationSeconds: 1}}, scaled.Faults)
	require.Equal(t, 10*time.Second, original.Duration())
}

func TestBurstCompressesEachPeriod(t *testing.T) {
	require.Equal(t, 410*time.Millisecond, Phase{BurstMS: 20}.ApplyBurst(500*time.Millisecond))
	require.Equal(t, 500*time.Millisecond, Phase{}.ApplyBurst(500*time.Millisecond))
}

func TestDriftCompoundsAcrossPhases(t *testing.T) {
	drifting := New("test", Phase{DurationSeconds: 2, PriceDriftBPS: 1000}, Phase{DurationSeconds: 5, PriceDriftBPS: -5000})
	require.InDelta(t, 1.1, drifting.DriftFactor(time.Second), 1e-9)
	require.InDelta(t, 1.1*1.1*0.5, drifting.DriftFactor(3*time.Second), 1e-9)
}

func FuzzTarget(f *testing.F) {
	f.Add("matcher:3")
	f.Add("leader")
	f.Fuzz(func(t *testing.T, text string) {
		var target, reparsed Target
		if target.UnmarshalText([]byte(text)) == nil {
			require.NoError(t, reparsed.UnmarshalText([]byte(target.String())))
			require.Equal(t, target, reparsed)
		}
	})
}
