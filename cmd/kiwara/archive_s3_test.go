package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/platform/objectstore/objectstoretest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var (
	archiveShardCount     = flag.Int("archive-shards", 4, "the shards in TestS3HistoryOutlastsAnyFaultOfOneStore, which logs its times")
	archiveSegmentBatches = flag.Uint64("archive-segment-batches", 8, "the batches per segment in that test")
)

func waitUntilPruned(t *testing.T, running *cluster.Cluster, batch uint64) {
	for index := range running.Network().Ledgers {
		require.Eventually(t, func() bool {
			status, err := running.Admin(node.Ledger(index)).GetStatus(t.Context())
			var details ledger.Details
			return err == nil && json.Unmarshal(status.Details, &details) == nil && details.PrunedBatch >= batch
		}, 3*time.Minute, 100*time.Millisecond)
	}
}

func delayRequest(writer http.ResponseWriter, request *http.Request, server http.Handler) {
	time.Sleep(100 * time.Millisecond)
	server.ServeHTTP(writer, request)
}

func TestS3HistoryOutlastsAnyFaultOfOneStore(t *testing.T) {
	server, executable := objectstoretest.StartServer(t), clustertest.BuildExecutable(t)
	proxies, archive := []*objectstoretest.Proxy{server.StartProxy(t), server.StartProxy(t)}, &config.Archive{RetainedBatches: 1}
	for index, proxy := range proxies {
		archive.Stores = append(archive.Stores, fmt.Sprint(proxy.BucketURL, "/", index, "?profile=test&region=us-east-1"))
	}
	genesis, s := clustertest.NewGenesis(), clustertest.NewShell(t, executable)
	genesis.Parameters.SnapshotIntervalBatches, genesis.Parameters.ShardCount = *archiveSegmentBatches/2, *archiveShardCount
	running := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3, Archive: archive})
	require.NoError(t, keyfile.Write(filepath.Join(s.Directory, "1.key"), protocoltest.DeriveKey("trader", 1)))
	runCommand := func(command string) string {
		return s.RequireSuccess("%s --network %s --trader 1 --key 1.key", command, running.NetworkPath())
	}
	for range 22 {
		runCommand("asset transfer USD 1 --from 2 --to 3")
	}
	expected := runCommand("statement")
	rows := parseRows(t, expected, 0)
	require.Len(t, rows, 88)
	var lastBatch uint64
	_, err := fmt.Sscan(strings.Fields(rows[len(rows)-1])[1], &lastBatch)
	require.NoError(t, err)
	waitUntilPruned(t, running, lastBatch)

	for _, fault := range append([]string{"none"}, slices.Sorted(maps.Keys(objectstoretest.Faults))...) {
		proxies[0].SetInterceptor(delayRequest)
		proxies[1].SetInterceptor(delayRequest)
		if fault != "none" {
			proxies[0].SetInterceptor(objectstoretest.Faults[fault])
		}
		// A restart empties the caches, and makes the first store the preferred one.
		for index := range running.Network().Ledgers {
			require.NoError(t, running.Restart(node.Ledger(index)))
		}
		require.NoError(t, running.WaitUntilReady(t.Context(), running.NodeIDs()...))
		runCommand("balances")
		for _, command := range []string{"statement", "statement --from " + strings.Fields(rows[0])[0]} {
			startedAt := time.Now()
			require.Equal(t, expected, runCommand(command), fault)
			t.Logf("fault %s: %s took %v", fault, command, time.Since(startedAt).Round(time.Millisecond))
		}
		proxies[1].SetInterceptor(nil)
		if fault == "corrupt" || fault == "unavailable" || fault == "hanging" {
			audit := fmt.Sprintf("audit --genesis %s --archive %s --archive %s --to %d", running.GenesisPath(), archive.Stores[0], archive.Stores[1], lastBatch)
			report, warnings := s.CaptureOutput("%s", audit)
			require.Contains(t, report, fmt.Sprintf("recomputed %d of %[1]d", lastBatch), warnings)
			require.NotContains(t, report, "FINDING")
			require.Contains(t, warnings, "warning: using another store")
		}
	}
}
