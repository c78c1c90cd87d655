package affinity

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListsAreParsed(t *testing.T) {
	var cpus CPUs
	require.NoError(t, cpus.UnmarshalText([]byte("8,0-2,1")))
	require.Equal(t, CPUs{0, 1, 2, 8}, cpus)
	for _, text := range []string{"", "-1", "3-1", "1-", "a", "1,,2", "0-1024"} {
		require.ErrorContains(t, cpus.UnmarshalText([]byte(text)), fmt.Sprintf("the CPU list is %q", text))
	}
}

func TestOnlyTheChildIsConfined(t *testing.T) {
	allowed, err := ReadAllowed()
	require.NoError(t, err)
	var status strings.Builder
	command := exec.Command("cat", "/proc/self/status")
	command.Stdout = &status
	require.NoError(t, allowed[:1].StartCommand(command))
	require.NoError(t, command.Wait())
	require.Contains(t, status.String(), fmt.Sprintf("Cpus_allowed_list:\t%d\n", allowed[0]))
	requireAllowed(t, allowed)

	require.NoError(t, allowed[:1].ConfineProcess())
	requireAllowed(t, allowed[:1])
	require.NoError(t, allowed.ConfineProcess())
	requireAllowed(t, allowed)
}

func requireAllowed(t *testing.T, expected CPUs) {
	t.Helper()
	allowed, err := ReadAllowed()
	require.NoError(t, err)
	require.Equal(t, expected, allowed)
}
