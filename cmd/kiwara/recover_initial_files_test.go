package main

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/node/datadir"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestInstallKeepsTheInitialFilesOfAPendingLedgerKey(t *testing.T) {
	directory, genesis, key := t.TempDir(), protocoltest.NewGenesis(), protocoltest.DeriveKey("replacement", 0)
	getPath := func(name string) string { return filepath.Join(directory, name) }
	network, member := protocoltest.NewNetwork(genesis), genesis.Ledgers[0]
	member.Key, member.Address = key.PublicKey(), "127.0.0.1:1"
	protocoltest.Amend(network, 500, network.ProposeMemberChange(node.Ledger(0), member))
	configuration := config.Node{Version: 1, GenesisFile: "genesis.json", KeyFile: "node.key", DataDirectory: "data", AmendmentFiles: []string{"change.json"}}
	plan := disaster.Plan{Version: 1, NetworkID: network.ID, LastBatch: 10, Amendments: network.LiveAmendments()}
	for name, content := range map[string]any{"genesis.json": genesis, "change.json": &plan.Amendments[0], "config.json": &configuration, planFileName: &plan} {
		require.NoError(t, jsonfile.Write(getPath(name), content))
	}
	require.NoError(t, keyfile.Write(getPath("node.key"), key))
	initialFiles, err := datadir.Create(getPath("data"), member.Key)
	require.NoError(t, err)
	require.NoError(t, witnessfile.RecordUnusedKey(initialFiles, member.Key))

	require.NoError(t, (&recoverInstallCommand{Directory: directory, Config: []string{getPath("config.json")}}).Run(t.Context()))
	_, filesPath, err := datadir.Find(getPath("data"), network.ID)
	require.NoError(t, err)
	files, err := storage.OpenDirectory(filesPath)
	require.NoError(t, err)
	require.True(t, witnessfile.HasUnusedKey(files, member.Key))
}
