// Package clustertest runs clusters and commands as real processes for tests.
package clustertest

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const logTailBytes = 2 << 10

// BuildExecutable builds the kiwara binary and returns its path, which is valid until t ends.
// It skips t under -short.
func BuildExecutable(t testing.TB) string {
	t.Helper()
	if testing.Short() {
		t.Skip("-short excludes tests that start processes")
	}
	path := filepath.Join(t.TempDir(), "kiwara")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-pgo=off", "-ldflags=-s", "-o", path,
		"kiwara.example/kiwara/cmd/kiwara").CombinedOutput()
	require.NoError(t, err, "go build: %s", output)
	return path
}

// Start returns a ready cluster that stops when t ends, and fails t if a node crashed.
// options.Genesis defaults to protocoltest.NewGenesis, and options.Executable to a new build.
func Start(t testing.TB, options cluster.Options) *cluster.Cluster {
	t.Helper()
	if options.Executable == "" {
		options.Executable = BuildExecutable(t)
	}
	if options.Genesis == nil {
		options.Genesis = protocoltest.NewGenesis()
	}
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
