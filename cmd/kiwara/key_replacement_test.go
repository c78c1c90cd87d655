package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// startReplacement returns a shell of trader, once the amendment that replaces old.key with new.key is in force.
func startReplacement(t *testing.T, trader int, delayMS int64) *clustertest.Shell {
	const leadBatches = 50
	executable, genesis := clustertest.BuildExecutable(t), protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS, genesis.Parameters.RevealMode, genesis.Parameters.KeyReplacementDelayMS = 100, protocol.RevealEscrow, delayMS
	running, s := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3}), clustertest.NewShell(t, executable)
	s.Environment = []string{"KIWARA_NETWORK=" + running.NetworkPath(), "KIWARA_KEY=old.key", fmt.Sprint("KIWARA_TRADER=", trader)}
	require.NoError(t, keyfile.Write(filepath.Join(s.Directory, "old.key"), protocoltest.DeriveKey("trader", trader)))
	newKey, flags, gateway := strings.TrimSpace(s.RequireSuccess("key generate new.key")), "a.json --network "+running.NetworkPath(), node.Gateway(0)
	s.RequireSuccess("order cancel-all")
	resumeBatches := clustertest.PauseBatches(t, running)
	status, err := running.Admin(gateway).GetStatus(t.Context())
	require.NoError(t, err)
	effectiveBatch := status.Batch + leadBatches
	propose := fmt.Sprintf("amendment propose %s --check-with %s --effective-batch %d --trader-key %d=", flags, running.ConfigPath(gateway), effectiveBatch, trader)
	s.RequireFailure("expected 64 hexadecimal digits", "%s12", propose)
	s.RequireSuccess("%s%s", propose, newKey)
	for signer := range 5 {
		s.RequireSuccess("amendment sign %s --key %s/node.key", flags, filepath.Dir(running.ConfigPath(node.Matcher(signer))))
	}
	resumeBatches()
	s.RequireSuccess("amendment submit a.json %s", running.ConfigPath(gateway))
	require.NoError(t, running.WaitForBatch(t.Context(), effectiveBatch+5))
	return s
}

func TestOperatorsReplaceAKey(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		trader  int
		delayMS int64
	}{"administrator": {0, 0}, "trader": {1, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startReplacement(t, test.trader, test.delayMS)
			s.RequireSuccess("trader create-account --key new.key")
			s.RequireFailure("is not registered", "balances")
		})
	}
	t.Run("objection", func(t *testing.T) {
		t.Parallel()
		s := startReplacement(t, 1, 0)
		require.Contains(t, s.RequireSuccess("trader status"), strings.TrimSpace(s.RequireSuccess("key show new.key")))
		s.RequireFailure("is not registered", "balances --key new.key")
		s.RequireSuccess("trader cancel-key-replacement")
		require.Contains(t, s.RequireSuccess("trader status --json"), `"replacement_key":null`)
	})
}

func TestRotationOfALostNodeNeedsNoOtherAdminListener(t *testing.T) {
	t.Parallel()
	executable, lost := clustertest.BuildExecutable(t), node.Matcher(6)
	running := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: protocoltest.NewGenesis(), LedgerCount: 3})
	require.NoError(t, running.Kill(lost))
	flags := fmt.Sprintf("--from %s --address 127.0.0.1:1 --in 1h", filepath.Dir(running.ConfigPath(lost)))
	s := clustertest.NewShell(t, executable)
	s.RequireSuccess("rotate prepare with-listener %s --check-with %s", flags, running.ConfigPath(node.Matcher(0)))

	command := exec.CommandContext(t.Context(), executable, strings.Fields("rotate prepare without-listener "+flags)...)
	command.Dir = s.Directory
	output, err := command.CombinedOutput()
	knownissue.ExpectFailure(t, 2034, func(t testing.TB) { require.NoError(t, err, "%s", output) })
}
