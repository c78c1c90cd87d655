package keyfile_test

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/platform/keyfile"
	"kiwara.example/kiwara/internal/platform/storage"
)

// The effective user belongs to the process, so this test is not parallel. Its group stays root's.
func TestServiceUserOpensWhatRootHasPrepared(t *testing.T) {
	const serviceUserID = 61000
	if os.Geteuid() != 0 {
		t.Skip("only root can change the effective user")
	}
	parent := t.TempDir()
	getPath := func(name string) string { return filepath.Join(parent, name) }
	for name, mode := range map[string]os.FileMode{"lent": 0o440, "writable": 0o460, "public": 0o444, "own": 0o440} {
		require.NoError(t, keyfile.Write(getPath(name), signature.NewPrivateKey(signature.Seed{1})))
		require.NoError(t, os.Chmod(getPath(name), mode))
	}
	require.NoError(t, os.Mkdir(getPath("data"), 0o700))
	for _, name := range []string{"own", "data"} {
		require.NoError(t, os.Chown(getPath(name), serviceUserID, 0))
	}
	for _, path := range []string{parent, filepath.Dir(parent)} {
		require.NoError(t, os.Chmod(path, 0o711))
	}
	require.NoError(t, syscall.Seteuid(serviceUserID))
	defer func() { require.NoError(t, syscall.Seteuid(0)) }()

	_, err := keyfile.Read(getPath("lent"))
	require.NoError(t, err)
	for _, name := range []string{"writable", "public", "own"} {
		_, err = keyfile.Read(getPath(name))
		require.ErrorContains(t, err, "gives other users access", name)
	}
	_, err = storage.OpenDirectory(getPath("data"))
	require.NoError(t, err)
}
