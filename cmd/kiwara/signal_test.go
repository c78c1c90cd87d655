//go:build unix

package main

import (
	"os"
	"os/signal"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestFIXBridgeCancelsItsOrdersOnEverySignalThatEndsIt(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	started := clustertest.Start(t, cluster.Options{Executable: executable, LedgerCount: 3})
	// Under nohup the bridges would inherit that SIGHUP is ignored. They do not inherit a handler.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	for index, test := range []struct {
		signal         syscall.Signal
		expectedStatus int
	}{{syscall.SIGTERM, 0}, {syscall.SIGHUP, 129}, {syscall.SIGQUIT, 131}} {
		trader := client.TraderID(index + 1)
		bridge := fixtest.StartBridge(t, executable, started.NetworkPath(), int(trader), "--cancel-on-disconnect")
		initiator := bridge.Connect()
		require.NoError(t, initiator.Send("35=D 11=A 55=AAA-USD 54=1 40=2 38=1 44=1 59=1"))
		require.Contains(t, fixtest.ListFields(<-initiator.Messages), "150=0")
		for range 2 { // A terminal and its shell each send one.
			require.NoError(t, bridge.Command.Process.Signal(test.signal))
		}
		_ = bridge.Command.Wait() // The status is the result.
		require.Equal(t, test.expectedStatus, bridge.Command.ProcessState.ExitCode(), test.signal)

		sdk, err := client.Dial(t.Context(), client.Config{Network: started.Network(), Traders: []client.Trader{{ID: trader, Key: protocoltest.DeriveKey("trader", int(trader))}}})
		require.NoError(t, err)
		t.Cleanup(sdk.Close)
		require.NoError(t, sdk.CatchUp(t.Context()))
		open, err := sdk.GetOpenOrders(t.Context(), trader)
		require.NoError(t, err)
		require.Empty(t, open.Orders, test.signal)
	}
}
