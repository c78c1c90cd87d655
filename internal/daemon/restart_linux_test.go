package daemon

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test runs again in a copy of its program, which then replaces its own file as an upgrade does.
func TestRestartKeepsTheRunningProgram(t *testing.T) {
	const pathVariable = "KIWARA_TEST_INSTALLED_PATH"
	program, err := os.ReadFile("/proc/self/exe")
	require.NoError(t, err)
	path := os.Getenv(pathVariable)
	if path == "" {
		path = filepath.Join(t.TempDir(), "kiwara")
		require.NoError(t, os.WriteFile(path, program, 0o700))
		command := exec.CommandContext(t.Context(), path, "-test.run", "^"+t.Name()+"$")
		command.Env = append(os.Environ(), pathVariable+"="+path)
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	require.Equal(t, "kiwara", filepath.Base(findRunningExecutable()))
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, []byte("another release"), 0o700))
	found, err := os.Stat(findRunningExecutable())
	require.NoError(t, err)
	require.EqualValues(t, len(program), found.Size())
}
