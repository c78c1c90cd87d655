package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestAmendmentListFailsIfItCannotWrite(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	started := clustertest.Start(t, cluster.Options{Genesis: protocoltest.NewGenesis(), Executable: executable, LedgerCount: 3, GatewayCount: 1})
	readOnly, err := os.Open(started.NetworkPath())
	require.NoError(t, err)
	defer readOnly.Close()
	command := exec.CommandContext(t.Context(), executable, "amendment", "list", started.ConfigPath(started.NodeIDs(node.RoleGateway)[0]))
	command.Stdout = readOnly
	var stderr strings.Builder
	command.Stderr = &stderr
	require.Error(t, command.Run())
	require.Contains(t, stderr.String(), "write /dev/stdout")
}
