package storage_test

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
)

func TestReadOnlyDirectoryOpensNothingForWriting(t *testing.T) {
	path := t.TempDir()
	writable, err := storage.OpenDirectory(path)
	require.NoError(t, err)
	require.NoError(t, storage.WriteFile(writable, "file", []byte("content")))

	directory := storage.OpenReadOnlyDirectory(path)
	content, err := storage.ReadFile(directory, "file")
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	file, err := directory.Open("file")
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte{0}, 0)
	require.Error(t, err)
	require.ErrorIs(t, directory.Remove("file"), fs.ErrPermission)

	missing, err := directory.Sub("missing")
	require.NoError(t, err)
	names, err := missing.List()
	require.NoError(t, err)
	require.Empty(t, names)
	require.NoDirExists(t, filepath.Join(path, "missing"))
}
