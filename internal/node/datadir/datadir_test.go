package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

func TestOpenAdmitsOnlyOneProcessOfTheOwner(t *testing.T) {
	path, networkID, owner := filepath.Join(t.TempDir(), "data"), protocol.Hash{1}, node.Matcher(3)
	_, lock, err := Open(path, networkID, owner, protocol.PublicKey{})
	require.NoError(t, err)
	_, _, err = Open(path, networkID, owner, protocol.PublicKey{})
	require.ErrorContains(t, err, path+": another process is using it")
	require.NoError(t, lock.Close())

	_, _, err = Open(path, networkID, node.Ledger(3), protocol.PublicKey{})
	require.ErrorContains(t, err, "it belongs to matcher:3, expected ledger:3")
	_, _, err = Open(path, protocol.Hash{2}, owner, protocol.PublicKey{})
	require.ErrorContains(t, err, "it belongs to network "+networkID.String())

	_, lock, err = Open(path, networkID, owner, protocol.PublicKey{})
	require.NoError(t, err)
	defer lock.Close()
	actualOwner, filesPath, err := Find(path, networkID)
	require.NoError(t, err)
	require.Equal(t, owner, actualOwner)
	require.Equal(t, filepath.Join(path, "v1-matcher-3-"+networkID.String()), filesPath)
}

func TestFindNamesAnEmptyDirectoryAndAnotherVersion(t *testing.T) {
	path, networkID := t.TempDir(), protocol.Hash{1}
	require.NoError(t, os.Mkdir(filepath.Join(path, "lost+found"), 0o700))
	_, _, err := Find(path, networkID)
	require.ErrorIs(t, err, ErrEmpty)

	require.NoError(t, os.Mkdir(filepath.Join(path, "v2-matcher-0-"+networkID.String()), 0o700))
	_, _, err = Find(path, networkID)
	require.ErrorContains(t, err, "it has layout version 2, expected 1")
}

func TestFirstStartTakesOverOnlyTheFilesOfTheGenesisKey(t *testing.T) {
	for genesisKey, expected := range map[protocol.PublicKey][]string{{1}: {"initial"}, {2}: nil} {
		path := filepath.Join(t.TempDir(), "data")
		created, err := Create(path, protocol.PublicKey{1})
		require.NoError(t, err)
		require.NoError(t, storage.WriteFile(created, "initial"))

		files, lock, err := Open(path, protocol.Hash{1}, node.Matcher(0), genesisKey)
		require.NoError(t, err)
		names, err := files.List()
		require.NoError(t, err)
		require.Equal(t, expected, names)
		require.NoError(t, lock.Close())
	}
}
