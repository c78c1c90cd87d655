package daemon

import (
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// writeNodeFiles returns the path of a configuration with the key of keyRole's first member.
func writeNodeFiles(t *testing.T, keyRole, listen string) string {
	directory, genesis := t.TempDir(), protocoltest.NewGenesis()
	genesis.Matchers[0].Address = "matcher.example:0"
	path := filepath.Join(directory, "config.json")
	require.NoError(t, jsonfile.Write(filepath.Join(directory, "genesis.json"), genesis))
	require.NoError(t, keyfile.Write(filepath.Join(directory, "node.key"), protocoltest.DeriveKey(keyRole, 0)))
	require.NoError(t, jsonfile.Write(path, config.Node{
		Version: config.Version, GenesisFile: "genesis.json", KeyFile: "node.key", DataDirectory: "data", Listen: listen,
	}))
	return path
}

func TestRunNamesAWrongKey(t *testing.T) {
	err := Run(t.Context(), node.RoleMatcher, writeNodeFiles(t, "trader", ""), io.Discard)
	require.ErrorContains(t, err, `is not a member of network "test"`)
	err = Run(t.Context(), node.RoleMatcher, writeNodeFiles(t, "ledger", ""), io.Discard)
	require.ErrorContains(t, err, "node.key belongs to ledger:0, expected the key of a matcher")
}

func TestRunNamesAnAddressInUse(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address := listener.Addr().String()
	require.ErrorContains(t, Run(t.Context(), node.RoleMatcher, writeNodeFiles(t, "matcher", address), io.Discard), `listen "`+address)
}

func TestNodeListensOnLoopbackByDefault(t *testing.T) {
	d := &daemon{identity: &identity{network: &protocol.Network{}}, logger: slog.New(slog.DiscardHandler)}
	defer d.close()
	listener, err := d.openPublishedListener("listen", "", "matcher.example:0")
	require.NoError(t, err)
	require.True(t, config.IsLoopback(listener.Addr().String()), listener.Addr())
}

func TestEveryLinkHasTwoEndsAndOneDialer(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	network.Ledgers, network.Parameters.ShardCount = make([]protocol.Member, 8), 8
	for _, self := range network.ListNodes() {
		for _, peer := range listPeers(network, self) {
			require.Contains(t, listPeers(network, peer), self)
			require.NotEqual(t, isDialer(self, peer), isDialer(peer, self))
		}
	}
	siblings := slices.DeleteFunc(listPeers(network, node.Ledger(0)), func(peer node.ID) bool { return peer.Role != node.RoleLedger })
	require.Equal(t, []node.ID{node.Ledger(1), node.Ledger(2), node.Ledger(6), node.Ledger(7)}, siblings)
}

func TestNodeStopsWhenItsKeyIsReplaced(t *testing.T) {
	original, id := protocoltest.NewFixtureNetwork(), node.Matcher(2)
	replacement := protocol.Member{Key: protocoltest.DeriveKey("replacement", 0).PublicKey()}
	network, err := original.Amend(protocoltest.SignAmendment(original, id, replacement, 100))
	require.NoError(t, err)
	m := &membership{network: network, id: id, key: original.GetMember(id).Key}
	require.NoError(t, m.checkOwnKey(node.Status{Batch: 99}))
	require.ErrorContains(t, m.checkOwnKey(node.Status{Batch: 100}), "replaced the key of matcher:2 as of batch 100")
}
