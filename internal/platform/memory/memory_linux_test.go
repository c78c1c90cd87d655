package memory_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"kiwara.example/kiwara/internal/platform/memory"
)

func TestEnableHugePagesMarksTheHeapWithoutTouchingIt(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no transparent huge pages")
	}
	var before, after unix.Rusage
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &before))
	memory.EnableHugePages()
	require.NoError(t, unix.Getrusage(unix.RUSAGE_SELF, &after))
	require.Less(t, int(after.Maxrss-before.Maxrss), 256<<10, "growth of the peak resident set in KiB")

	mappings, err := os.ReadFile("/proc/self/smaps")
	require.NoError(t, err)
	require.Contains(t, strings.Fields(string(mappings)), "hg", "the VmFlags of some mapping")
}
