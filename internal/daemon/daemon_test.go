package daemon

import (
	"io"
	"log/slog"
	"net"
	"path/filepath"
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
