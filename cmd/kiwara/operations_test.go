package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// initializeNodes creates the nodes matcher0 to matcher6, ledger0 to ledger2 and gateway0, and lists their descriptors.
func initializeNodes(s *clustertest.Shell) (descriptors string) {
	for role, count := range map[string]int{"matcher": 7, "ledger": 3, "gateway": 1} {
		for index := range count {
			name := fmt.Sprint(role, index)
			s.RequireSuccess("init %s %s --name %[2]s --address %[2]s.example:7000", role, name)
			descriptors += " " + name + "/descriptor.json"
		}
	}
	return descriptors
}

func TestGenesisNeedsNoTemplate(t *testing.T) {
	t.Parallel()
	s := clustertest.NewShell(t, clustertest.BuildExecutable(t))
	command := "genesis create --name example --administrator " + s.RequireSuccess("key generate administrator.key") + initializeNodes(s)
	s.RequireFailure("pass --fee-asset", "%s", command)
	s.RequireSuccess("%s --fee-asset USD --fee-asset-decimals 2", command)
	genesis, _, err := config.ReadGenesis(filepath.Join(s.Directory, "genesis.json"))
	require.NoError(t, err)
	require.Equal(t, []protocol.Asset{{Symbol: "USD", Decimals: 2}}, genesis.Assets)

	genesis.Matchers[0].Name = "forged\nID: 0"
	require.NoError(t, jsonfile.Write(filepath.Join(s.Directory, "edited.json"), genesis))
	require.Contains(t, s.RequireSuccess("genesis verify edited.json"), `forged\nID: 0`)

	s.RequireFailure("expected a genesis file: network.json", "genesis verify network.json")
	s.RequireFailure("expected a network file: genesis.json", "market list --network genesis.json")
	s.RequireFailure("expected a descriptor file: matcher0/config.json", "genesis verify genesis.json matcher0/config.json")
	s.RequireFailure("expected the data_directory", "audit --genesis genesis.json ledger0")
}

func TestGenesisRefusesAnAmbiguousTemplate(t *testing.T) {
	t.Parallel()
	s := clustertest.NewShell(t, clustertest.BuildExecutable(t))
	command := "genesis create --name example --template template.json --fee-asset EUR --fee-asset-decimals 2 --administrator " +
		s.RequireSuccess("key generate administrator.key") + initializeNodes(s)
	for _, testCase := range []struct{ template, expected string }{
		{`{"assets": [{"symbol": "USD", "decimals": 2}], "Assets": [{"symbol": "BTC"}]}`, `"assets" is repeated`},
		{`{"assets": [{"symbol": "USD"}]}`, `"decimals" is required`},
		{`{"instruments": [{"symbol": "BTC/USD", "base": 1}]}`, `"quote" is required`},
		{`{"allocations": [{"first_account": 1, "amount": 5}]}`, `"first_asset" is required`},
		{`{"parameters": {"test_network": true}}`, "pass --test-network"},
	} {
		require.NoError(t, os.WriteFile(filepath.Join(s.Directory, "template.json"), []byte(testCase.template), 0o600))
		s.RequireFailure(testCase.expected, "%s", command)
	}
	require.Contains(t, s.RequireSuccess("%s --test-network", command), "Test network:  true")
}

func TestOperatorsFormAndAmendANetwork(t *testing.T) {
	t.Parallel()
	s := clustertest.NewShell(t, clustertest.BuildExecutable(t))
	require.Contains(t, s.RequireSuccess(""), "Usage: kiwara")
	template := "\ufeff" + `{"parameters": {"shard_count": 8}, "assets": [{"symbol": "USD", "decimals": 2}]}` + "\r\n"
	require.NoError(t, os.WriteFile(filepath.Join(s.Directory, "template.json"), []byte(template), 0o600))
	s.RequireSuccess("genesis create --name example --preset multi-site --template template.json --administrator %s %s",
		s.RequireSuccess("key generate administrator.key"), initializeNodes(s))
	genesisPath := filepath.Join(s.Directory, "genesis.json")
	genesis, network, err := config.ReadGenesis(genesisPath)
	require.NoError(t, err)
	require.Equal(t, 8, genesis.Parameters.ShardCount)
	require.False(t, genesis.Parameters.TestNetwork)
	require.Equal(t, s.RequireSuccess("key show administrator.key"), genesis.Traders[genesis.Administrator].Key.String())

	s.RequireSuccess("init matcher new --name new --address new.example:7000")
	s.RequireFailure("file already exists", "init matcher new --name new --address new.example:7000")
	s.RequireSuccess("genesis verify genesis.json matcher3/descriptor.json --network-id %s", network.ID)
	s.RequireFailure("has network ID "+network.ID.String(), "genesis verify genesis.json --network-id %064d", 0)
	s.RequireFailure(`no node with the key of "new"`, "genesis verify genesis.json new/descriptor.json")

	s.RequireFailure("--set is repeated", "amendment propose 1.json --network network.json --effective-batch 500 --set rules_version=2 --set rules_version=1")
	s.RequireFailure("needs --check-with", "amendment propose 1.json --network network.json --node matcher:3 --effective-batch 500 --descriptor new/descriptor.json")

	// An amendment of release 0.3.0 still verifies.
	replacement := protocol.Member{Name: "new", Key: protocoltest.DeriveKey("replacement", 0).PublicKey(), Address: "new.example:7000"}
	stored, storedPath := protocoltest.BuildStoredAmendment(network, node.Matcher(3), replacement, 500), filepath.Join(s.Directory, "1.json")
	require.NoError(t, jsonfile.Write(storedPath, stored))
	s.RequireFailure("can only be verified", "amendment sign 1.json --network network.json --key matcher0/node.key")
	for count, signer := range []int{6, 0, 4, 2, 5} {
		s.RequireFailure(fmt.Sprint("signature count is ", count), "amendment apply 1.json --network network.json")
		key, err := keyfile.Read(filepath.Join(s.Directory, fmt.Sprint("matcher", signer), "node.key"))
		require.NoError(t, err)
		require.NoError(t, stored.Signatures.Sign(network, key, stored.EffectiveBatch-1, stored.Digest(network)))
		require.NoError(t, jsonfile.Write(storedPath, stored))
	}
	require.Contains(t, s.RequireSuccess("amendment apply 1.json --network network.json"), "new.example:7000")

	_, nodeNetwork, err := config.ReadGenesis(genesisPath, storedPath)
	require.NoError(t, err)
	clientNetwork, err := config.ReadNetwork(filepath.Join(s.Directory, "network.json"))
	require.NoError(t, err)
	require.Equal(t, nodeNetwork.NetworkFile, clientNetwork.NetworkFile)
}
