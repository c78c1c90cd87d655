package config

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestGenesisCacheIsUsedOnlyWhileItAndTheGenesisAreUnchanged(t *testing.T) {
	genesis, path := protocoltest.NewGenesis(), filepath.Join(t.TempDir(), "genesis.json")
	cachePath := path + ".cache"
	requireRead := func(isHit bool) {
		t.Helper()
		text, err := json.Marshal(genesis)
		require.NoError(t, errors.Join(err, os.WriteFile(path, text, 0o600)))
		cached, err := ReadCachedGenesis(path, cachePath)
		require.NoError(t, err)
		require.Equal(t, isHit, cached.newCache == nil)
		require.Equal(t, genesis, cached.Genesis)
		network, err := genesis.NewNetwork()
		require.NoError(t, errors.Join(err, cached.WriteCache()))
		require.Equal(t, network.NetworkFile, cached.Network.NetworkFile)
	}
	requireRead(false)
	requireRead(true)
	genesis.Allocations[0].Amount++
	requireRead(false)

	content, err := os.ReadFile(cachePath)
	require.NoError(t, err)
	content[len(content)-2]++
	for _, damaged := range [][]byte{content, content[:5]} {
		require.NoError(t, os.WriteFile(cachePath, damaged, 0o600))
		requireRead(false)
	}
	requireRead(true)
}
