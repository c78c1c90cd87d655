package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// createOriginal returns a directory with a record, once the file system's clock has passed its birth time.
func createOriginal(t *testing.T) string {
	path, clockPath := t.TempDir(), t.TempDir()
	err := RecordBirthTime(path)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the file system has no birth times")
	}
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return RecordBirthTime(clockPath) == nil && readRecord(t, clockPath) != readRecord(t, path)
	}, time.Minute, time.Millisecond)
	return path
}

func readRecord(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(path, BirthTimeName))
	require.NoError(t, err)
	return string(content)
}

func TestCopyIsDetectedUntilItIsAcceptedOrRecorded(t *testing.T) {
	original := createOriginal(t)
	for _, makeOriginal := range []func(string) error{AcceptCopy, RecordBirthTime} {
		copied := t.TempDir()
		require.NoError(t, os.CopyFS(copied, os.DirFS(original)))
		require.True(t, IsCopy(copied))
		require.NoError(t, makeOriginal(copied))
		require.False(t, IsCopy(copied))
	}
	require.False(t, IsCopy(original))
}

func TestRestoreInPlaceIsDetected(t *testing.T) {
	path := createOriginal(t)
	backup := readRecord(t, path)
	require.NoError(t, RecordBirthTime(path))
	require.NoError(t, os.WriteFile(filepath.Join(path, BirthTimeName), []byte(backup), 0o600))
	require.True(t, IsCopy(path))
}

func TestOriginalIsNoCopy(t *testing.T) {
	require.False(t, IsCopy(t.TempDir()), "release 0.6.0 wrote no record")
	path := filepath.Join(t.TempDir(), "renamed")
	require.NoError(t, os.Rename(createOriginal(t), path))
	recordPath, record := filepath.Join(path, BirthTimeName), readRecord(t, path)
	require.NoError(t, os.Chmod(recordPath, 0o660))
	require.NoError(t, os.Chtimes(recordPath, time.Unix(1, 0), time.Unix(1, 0)))
	require.NoError(t, os.WriteFile(recordPath+".tmp", []byte("1.1\n"), 0o600))
	require.False(t, IsCopy(path))
	for length := range len(record) {
		require.NoError(t, os.WriteFile(recordPath, []byte(record[:length]), 0o600))
		require.False(t, IsCopy(path), "a power loss has left %q", record[:length])
	}
	require.NoError(t, RecordBirthTime(path))
	require.False(t, IsCopy(path))
}
