package main

import (
	"fmt"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestClientsStopOnANetworkThatIsRestoredFromBackups(t *testing.T) {
	t.Parallel()
	const lostBatchCount = 20
	executable, genesis := clustertest.BuildExecutable(t), clustertest.NewGenesis()
	genesis.Parameters.TestNetwork = false
	running := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3})
	s := clustertest.NewShell(t, executable)
	require.NoError(t, keyfile.Write(filepath.Join(s.Directory, "1.key"), protocoltest.DeriveKey("trader", 1)))
	restartAfter := func(actions ...func(node.ID) error) {
		for _, action := range append(append([]func(node.ID) error{running.Kill}, actions...), running.Restart) {
			for _, id := range running.NodeIDs() {
				require.NoError(t, action(id))
			}
		}
		require.NoError(t, running.WaitUntilReady(t.Context()))
	}
	dialClient := func(seen client.SeenCut) (*client.Client, error) {
		sdk, err := client.Dial(t.Context(), client.Config{Network: running.Network().Clone(), SeenCut: seen})
		if err == nil {
			t.Cleanup(sdk.Close)
		}
		return sdk, err
	}
	connected, err := dialClient(client.SeenCut{})
	require.NoError(t, err)
	seenBeforeBackup := connected.GetSeenCut()
	require.NoError(t, running.WaitForBatch(t.Context(), seenBeforeBackup.Batch+1))
	restartAfter(running.SaveDisk)
	progress, err := connected.GetProgress(t.Context())
	require.NoError(t, err, "an ordinary restart stops no client")
	require.Eventually(t, func() bool { return connected.GetSeenCut().Batch > progress.CutBatch+lostBatchCount }, time.Minute, 50*time.Millisecond)

	fixBridge := fixtest.StartBridge(t, executable, running.NetworkPath(), 1)
	fixBridge.ConnectRaw().RunScript("> " + fixtest.Logon + "; < 35=A; > 35=D 11=A 55=AAA-USD 54=1 40=2 38=1 44=1 59=1; < 11=A 150=0")
	fixBridge.Kill()
	balances := fmt.Sprintf("balances --network %s --trader 1 --key 1.key", running.NetworkPath())
	s.RequireSuccess("%s", balances)
	restAddress := clustertest.FindFreeAddress(t)
	restCommand := fmt.Sprintf("rest --network %s --trader 1 --key 1.key --token 0123456789abcdef --listen %s", running.NetworkPath(), restAddress)
	restBridge, _ := s.StartCommand("%s", restCommand)
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + restAddress)
		return err == nil && response.Body.Close() == nil
	}, time.Minute, 50*time.Millisecond)
	require.NoError(t, restBridge.Process.Kill())
	require.Error(t, restBridge.Wait())
	restartAfter(running.Rollback)

	select {
	case <-connected.Done():
	case <-time.After(time.Minute):
		require.Fail(t, "the running client continues")
	}
	seen := connected.GetSeenCut()
	expected := fmt.Sprintf("batch %d was lost", seen.Batch)
	require.True(t, client.IsBatchLost(connected.Err()))
	require.ErrorContains(t, connected.Err(), expected)

	// The second chain has now passed every lost batch.
	require.NoError(t, running.WaitForBatch(t.Context(), seen.Batch+lostBatchCount))
	_, err = dialClient(seen)
	require.ErrorContains(t, err, expected)
	s.RequireFailure("were restored from backups", "%s", fixBridge.FormatCommand())
	for range 2 {
		s.RequireFailure("were restored from backups", "%s", balances)
		s.RequireFailure("were restored from backups", "%s", restCommand)
	}
	_, err = dialClient(seenBeforeBackup)
	require.NoError(t, err)
}
