package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/cluster/clustertest"
	"kiwara.example/kiwara/internal/config"
)

// shell runs the built binary in one directory.
type shell struct {
	t                     *testing.T
	executable, directory string
}

func newShell(t *testing.T) *shell { return &shell{t, clustertest.BuildExecutable(t), t.TempDir()} }

// newCommand splits the formatted command line at spaces.
func (s *shell) newCommand(format string, arguments ...any) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), s.executable, strings.Fields(fmt.Sprintf(format, arguments...))...)
	command.Dir = s.directory
	return command
}

func (s *shell) requireSuccess(format string, arguments ...any) string {
	s.t.Helper()
	output, err := s.newCommand(format, arguments...).CombinedOutput()
	require.NoError(s.t, err, "%s", output)
	return strings.TrimSpace(string(output))
}

func (s *shell) requireFailure(expected, format string, arguments ...any) {
	s.t.Helper()
	output, err := s.newCommand(format, arguments...).CombinedOutput()
	require.Error(s.t, err)
	require.Contains(s.t, string(output), expected)
}

// formNetwork creates the nodes matcher0 to matcher6, ledger0 to ledger2 and gateway0, and their genesis.
func (s *shell) formNetwork() {
	descriptors := ""
	for role, count := range map[string]int{"matcher": 7, "ledger": 3, "gateway": 1} {
		for index := range count {
			name := fmt.Sprint(role, index)
			s.requireSuccess("init %s %s --name %[2]s --address %[2]s.example:7000", role, name)
			descriptors += " " + name + "/descriptor.json"
		}
	}
	template := "\ufeff" + `{"parameters": {"shard_count": 8}, "assets": [{"symbol": "USD", "decimals": 2}]}` + "\r\n"
	require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, "template.json"), []byte(template), 0o600))
	s.requireSuccess("genesis create --name example --preset multi-site --template template.json --administrator %s %s",
		s.requireSuccess("key generate administrator.key"), descriptors)
}

func TestOperatorsFormAndAmendANetwork(t *testing.T) {
	s := newShell(t)
	s.formNetwork()
	genesisPath := filepath.Join(s.directory, "genesis.json")
	genesis, network, err := config.ReadGenesis(genesisPath)
	require.NoError(t, err)
	require.Equal(t, 8, genesis.Parameters.ShardCount)
	require.False(t, genesis.Parameters.TestNetwork)
	require.Equal(t, s.requireSuccess("key show administrator.key"), genesis.Traders[genesis.Administrator].Key.String())

	s.requireSuccess("init matcher new --name new --address new.example:7000")
	s.requireFailure("file already exists", "init matcher new --name new --address new.example:7000")
	s.requireSuccess("genesis verify genesis.json matcher3/descriptor.json --network-id %s", network.ID)
	s.requireFailure("has network ID "+network.ID.String(), "genesis verify genesis.json --network-id %064d", 0)
	s.requireFailure(`no node with the key of "new"`, "genesis verify genesis.json new/descriptor.json")

	s.requireSuccess("amendment propose 1.json --network network.json --node matcher:3 --effective-batch 500 --descriptor new/descriptor.json")
	s.requireFailure("belongs to no matcher", "amendment sign 1.json --network network.json --key ledger0/node.key")
	for count, signer := range []int{6, 0, 4, 2, 5} {
		s.requireFailure(fmt.Sprint("signature count is ", count), "amendment apply 1.json --network network.json")
		s.requireSuccess("amendment sign 1.json --network network.json --key matcher%d/node.key", signer)
	}
	require.Contains(t, s.requireSuccess("amendment apply 1.json --network network.json"), "new.example:7000")

	_, nodeNetwork, err := config.ReadGenesis(genesisPath, filepath.Join(s.directory, "1.json"))
	require.NoError(t, err)
	clientNetwork, err := config.ReadNetwork(filepath.Join(s.directory, "network.json"))
	require.NoError(t, err)
	require.Equal(t, nodeNetwork.NetworkFile, clientNetwork.NetworkFile)
}
