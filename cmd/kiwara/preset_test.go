package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/protocol"
)

func TestGenesisAndDemoTakeThePreset(t *testing.T) {
	t.Parallel()
	genesis, err := (&genesisCreateCommand{Preset: protocol.PresetLowLatency, Administrator: &protocol.PublicKey{}, FeeAsset: "USD"}).buildInitialState()
	require.NoError(t, err)
	require.Equal(t, 50, genesis.Parameters.BatchIntervalMS)

	s := clustertest.NewShell(t, clustertest.BuildExecutable(t))
	clustertest.ReserveCPU(t)
	s.RequireFailure(`preset is "fast"`, "demo --preset fast")
	s.RequireSuccess("demo --preset low-latency --duration 200ms --directory cluster")
	network, err := config.ReadNetwork(filepath.Join(s.Directory, "cluster", "network.json"))
	require.NoError(t, err)
	genesis.Parameters.TestNetwork = true
	require.Equal(t, genesis.Parameters, network.Parameters)
}

func TestBenchFlagsOverrideTheWorkload(t *testing.T) {
	t.Parallel()
	command := benchCommand{Workload: filepath.Join(t.TempDir(), "workload.json"), RateScale: 1, TimeScale: 1, Preset: protocol.PresetLowLatency}
	getParameters := func(fields string) protocol.Parameters {
		require.NoError(t, os.WriteFile(command.Workload, []byte(`{"name": "test", "phases": [{"duration_s": 1}]`+fields+`}`), 0o600))
		load, err := command.readWorkload()
		require.NoError(t, err)
		return workload.NewPopulation(load).BuildGenesis().Parameters
	}
	const traderReveals = `, "parameters": {"reveal_mode": "trader"}`
	require.Equal(t, 50, getParameters(`, "site_round_trips_ms": [[0, 2], [2, 0]]`).BatchIntervalMS)
	require.Equal(t, protocol.RevealEscrow, getParameters("").RevealMode)
	require.Equal(t, protocol.RevealTrader, getParameters(traderReveals).RevealMode)
	command.RevealMode = new(protocol.RevealEscrow)
	require.Equal(t, protocol.RevealEscrow, getParameters(traderReveals).RevealMode)

	command.Preset = "fast"
	_, err := command.readWorkload()
	require.ErrorContains(t, err, `preset is "fast"`)
}
