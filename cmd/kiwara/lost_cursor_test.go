package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/protocol"
)

const restToken = "0123456789abcdef"

func sendGet(t testing.TB, url string, header ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+restToken)
	if header != nil {
		request.Header.Set(header[0], header[1])
	}
	return http.DefaultClient.Do(request)
}

func TestEveryInterfaceRefusesALostCursor(t *testing.T) {
	t.Parallel()
	d := startRecoveryDrill(t, clustertest.BuildExecutable(t), protocol.RevealEscrow, true)
	status, err := d.cluster.Admin(node.Matcher(0)).GetStatus(t.Context())
	require.NoError(t, err)
	d.waitForLedgers(func(details ledger.Details) bool { return details.PrunedBatch > status.Batch })
	backup := filepath.Join(t.TempDir(), "store")
	d.controlNodes(d.cluster.Pause)
	require.NoError(t, os.CopyFS(backup, os.DirFS(d.stores[0])))
	d.controlNodes(d.cluster.Resume)

	index, indexAddress := newIndexDrill(t, d.Shell, d.cluster.NetworkPath()), clustertest.FindFreeAddress(t)
	indexProcess := index.startIndex(indexAddress, "")
	var lost, lostFill, lastFill struct{ Batch uint64 }
	require.NoError(t, json.Unmarshal([]byte(d.runAs(1, "asset transfer NEW 1 --to 4 --json")), &lost))
	require.NoError(t, json.Unmarshal([]byte(d.runAs(2, "order buy NEW-USD 0.5 7.30 --json")), &lostFill))
	index.waitForBatch(lostFill.Batch)
	index.killIndex(indexProcess)
	fixBridge := fixtest.StartBridge(t, d.Executable, d.cluster.NetworkPath(), 1)
	fixBridge.ConnectRaw().RunScript("> " + fixtest.Logon + "; < 35=A; > 35=D 11=A 55=AAA-USD 54=1 40=2 38=1 44=1 59=1; < 11=A 150=0")
	fixBridge.Kill()
	d.controlNodes(d.cluster.Wipe)
	for _, store := range d.stores {
		require.NoError(t, os.RemoveAll(store))
		require.NoError(t, os.CopyFS(store, os.DirFS(backup)))
	}
	d.recoverNetwork(disaster.LostEverything, fmt.Sprintf("--genesis %s --archive %s", d.cluster.GenesisPath(), d.stores[0]))

	flags := fmt.Sprintf("--network %s --trader 1 --key 1.key", d.cluster.NetworkPath())
	_, stderr := d.CaptureOutput("balances %s", flags)
	require.Contains(t, stderr, "discard what earlier commands showed")
	d.RequireFailure("batch_lost", "statement --from %d %s", lost.Batch+1, flags)
	d.RequireFailure("batch_lost", "proof balance --output balance.proof --first-batch %d %s", lost.Batch, flags)
	d.RequireFailure("batch_lost", "market trades NEW-USD --last-batch %d --network %s", lost.Batch, d.cluster.NetworkPath())
	d.RequireFailure("use a new directory", "%s", fixBridge.FormatCommand())

	d.RequireFailure("--delete-lost-batches", "%s", index.formatCommand(indexAddress, ""))
	index.startIndex(indexAddress, "--delete-lost-batches")

	address := clustertest.FindFreeAddress(t)
	restBridge, _ := d.StartCommand("rest --token %s --listen %s %s", restToken, address, flags)
	t.Cleanup(func() { _ = restBridge.Wait() }) // The end of the test has killed it.
	rest, gateway := "http://"+address+"/v1/", "http://"+d.cluster.BrowserAddress(0)+"/v1/"
	require.Eventually(t, func() bool {
		response, err := sendGet(t, rest+"assets")
		return err == nil && response.Body.Close() == nil
	}, time.Minute, 50*time.Millisecond)
	requireLost := func(url string, header ...string) {
		response, err := sendGet(t, url, header...)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusGone, response.StatusCode, url)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Regexp(t, `(?is)batch_lost.*restored batch`, string(body), url)
	}
	for _, url := range []string{
		rest + "events?after_batch=", rest + "markets/NEW-USD/events?after_batch=", rest + "markets/NEW-USD/trades?last_batch=",
		gateway + "trades?instrument=0&last_batch=", gateway + "depth?instrument=0&batch=", gateway + "catalog?batch=",
	} {
		requireLost(fmt.Sprint(url, lost.Batch))
	}
	requireLost(fmt.Sprint(rest, "statement?from=", lost.Batch+1))
	requireLost(rest+"events", "Last-Event-ID", fmt.Sprint(lost.Batch))

	d.runAs(1, "order sell NEW-USD 0.5 7.10")
	require.NoError(t, json.Unmarshal([]byte(d.runAs(2, "order buy NEW-USD 0.5 7.10 --json")), &lastFill))
	index.waitForBatch(lastFill.Batch)
	require.Equal(t, 2, index.requireExchangeData(indexAddress, "NEW-USD"))
	require.Regexp(t, `(?s) 7\.10* .* 7\.30* `, d.RequireSuccess("market trades NEW-USD --network %s", d.cluster.NetworkPath()), "pages cross the lost batches")
}
