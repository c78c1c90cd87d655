// Package clustertest runs clusters and commands as real processes for tests.
package clustertest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	logTailBytes = 2 << 10
	// A batch closes as soon as every trader has revealed, so a long window only tolerates a busy machine.
	busyMachineRevealWindowMS = 2000
)

// NewGenesis returns protocoltest.NewGenesis with a reveal window that a client which waits for a CPU does not miss.
func NewGenesis() *protocol.Genesis {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealWindowMS = busyMachineRevealWindowMS
	return genesis
}

// Start returns a ready cluster that stops when t ends, and fails t if a node crashed.
// options.Genesis defaults to NewGenesis, and options.Executable to BuildExecutable.
// It first waits in ReserveCPU, so a test starts its timeouts after it.
func Start(t testing.TB, options cluster.Options) *cluster.Cluster {
	t.Helper()
	if options.Executable == "" {
		options.Executable = BuildExecutable(t)
	}
	if options.Genesis == nil {
		options.Genesis = NewGenesis()
	}
	ReserveCPU(t)
	started, err := cluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			printLogs(t, started)
		}
		assert.NoError(t, started.Err())
		assert.NoError(t, started.Stop())
	})
	return started
}

// PauseBatches pauses the last f + 1 matchers, so that the network cuts no batch until resume is called.
// A test can then prepare an amendment for a near batch, however long its commands take.
func PauseBatches(t testing.TB, running *cluster.Cluster) (resume func()) {
	t.Helper()
	paused := running.NodeIDs(node.RoleMatcher)[running.Network().Quorum()-1:]
	for _, id := range paused {
		require.NoError(t, running.Pause(id))
	}
	return func() {
		for _, id := range paused {
			require.NoError(t, running.Resume(id))
		}
	}
}

// FindFreeAddress returns a loopback address that is reserved for t.
func FindFreeAddress(t testing.TB) string {
	t.Helper()
	address, release, err := cluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	return address
}

func printLogs(t testing.TB, started *cluster.Cluster) {
	t.Helper()
	for _, id := range started.NodeIDs() {
		if text, err := os.ReadFile(started.LogPath(id)); err == nil {
			t.Logf("end of the log of %s:\n%s", id, text[max(len(text)-logTailBytes, 0):])
		}
	}
}
