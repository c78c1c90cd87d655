package main

import (
	"cmp"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
)

const (
	runningClientToken   = "0123456789abcdef"
	runningClientTimeout = time.Minute
	administratorFlags   = " --network network.json --trader 0 --key 0.key"
	firstTraderFlags     = " --network network.json --trader 1 --key 1.key"
)

// checkRunningClient requires that a bridge of the previous release gets its outcomes while its trader has the records of the latest rules.
func checkRunningClient(t *testing.T, f releaseFixture) {
	previous, address := *f.Shell, clustertest.FindFreeAddress(t)
	previous.Executable = cmp.Or(os.Getenv("KIWARA_PREVIOUS_RELEASE"), f.Executable)
	bridge, _ := previous.StartCommand("rest --listen %s --token %s"+firstTraderFlags, address, runningClientToken)
	t.Cleanup(func() { _ = bridge.Wait() }) // The end of the test has killed it.
	require.Eventually(t, func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	}, runningClientTimeout, upgradePollInterval, "the bridge does not listen")
	requireBridgeOrder(t, address, "its start")

	key := f.RequireSuccess("key generate scoped.key")
	f.RequireSuccess("trader add-key %s --trade-only --symbol ACME-USD"+firstTraderFlags, key)
	requireBridgeOrder(t, address, "the addition of a scoped key")
	f.RequireSuccess("trader revoke-key %s"+firstTraderFlags, key)
	requireBridgeOrder(t, address, "the revocation of a scoped key")

	f.RequireSuccess("trader set-limit 1 fee_discount_ppm 1000" + administratorFlags)
	requireBridgeOrder(t, address, "a limit of rules 5")

	f.RequireSuccess("order sell ACME-USD 1 102 --network network.json --trader 2 --key 2.key")
	f.RequireFailure("would_cross", "order buy ACME-USD 1 102 --post-only"+firstTraderFlags)
	requireBridgeOrder(t, address, "would_cross")

	f.RequireSuccess("admin grant operations 1" + administratorFlags)
	f.RequireSuccess("admin set-threshold operations 2" + administratorFlags)
	require.Contains(t, f.RequireSuccess("market resume ACME-USD --propose 1h"+firstTraderFlags), "approval_pending")
	requireBridgeOrder(t, address, "approval_pending")

	previous.RequireSuccess("statement" + firstTraderFlags)
	f.RequireSuccess("audit --json --genesis genesis.json %s", strings.Join(f.listPaths("[lm]*/data"), " "))
}

func requireBridgeOrder(t *testing.T, address, precedingEvent string) {
	const order = `{"symbol": "ACME-USD", "side": "buy", "quantity": "1", "price": "1"}`
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/v1/orders", strings.NewReader(order))
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+runningClientToken)
	response, err := (&http.Client{Timeout: runningClientTimeout}).Do(request)
	require.NoError(t, err, "the order after %s", precedingEvent)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "the order after %s: %s", precedingEvent, body)
}
