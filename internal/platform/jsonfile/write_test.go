package jsonfile_test

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/jsonfile"
)

func TestWriteReplacesALinkedFileAtomicallyAndKeepsItsMode(t *testing.T) {
	path, linkPath := filepath.Join(t.TempDir(), "network.json"), filepath.Join(t.TempDir(), "link.json")
	require.NoError(t, jsonfile.Create(path, 1))
	require.ErrorIs(t, jsonfile.Create(path, 3), fs.ErrExist)
	require.NoError(t, os.Chmod(path, 0o660))
	require.NoError(t, os.Symlink(path, linkPath))
	earlierReader, err := os.Open(path)
	require.NoError(t, err)
	defer earlierReader.Close()

	require.NoError(t, jsonfile.Write(linkPath, 2))
	earlierText, err := io.ReadAll(earlierReader)
	require.NoError(t, err)
	require.Equal(t, "1\n", string(earlierText))
	var actual int
	require.NoError(t, jsonfile.Read(path, 100, &actual))
	require.Equal(t, 2, actual)
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o660), info.Mode())
}
