package objectstore

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The umask belongs to the process, so this test is not parallel.
func TestDirectoryStoreKeepsTheGroupsAccessUnderAnyUmask(t *testing.T) {
	for rootMode, expected := range map[os.FileMode][2]os.FileMode{0o770 | os.ModeSetgid: {0o770 | os.ModeSetgid, 0o660}, 0o755: {0o700, 0o600}} {
		root := t.TempDir()
		require.NoError(t, os.Chmod(root, rootMode))
		previousUmask := syscall.Umask(0o077)
		_, createErr := CreateDirectory("network", root, "")
		putErr := directoryStore{root: root, namespace: "network"}.Put("a/b/object", []byte("content"))
		syscall.Umask(previousUmask)
		require.NoError(t, createErr)
		require.NoError(t, putErr)
		for index, name := range []string{"network/a/b", "network/a/b/object"} {
			info, err := os.Stat(filepath.Join(root, name))
			require.NoError(t, err)
			require.Equal(t, expected[index], info.Mode()&^os.ModeDir, name)
		}
	}
}
