package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
)

// Each command writes an error to stderr, and reaches its exit only if that write raises no fatal signal.
func TestServersSurviveAWriteToAClosedLog(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	for _, arguments := range []string{
		"matcher --config missing.json", "ledger --config missing.json", "gateway --config missing.json",
		"fix --network missing.json --trader 1 --key missing.key --password secret --directory fix",
		"rest --network missing.json --trader 1 --key missing.key --token secret",
	} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		require.NoError(t, reader.Close())
		command := exec.CommandContext(t.Context(), executable, strings.Fields(arguments)...)
		command.Dir, command.Stderr = t.TempDir(), writer
		require.EqualError(t, command.Run(), "exit status 1", arguments)
		require.NoError(t, writer.Close())
	}
}
