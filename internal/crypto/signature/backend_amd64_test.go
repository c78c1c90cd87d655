package signature

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/cpu"
)

func TestEverythingAlsoPassesWithAVX2(t *testing.T) {
	if !cpu.X86.HasAVX512VL {
		t.Skip("this process already runs without AVX-512")
	}
	command := exec.CommandContext(t.Context(), "go", "test", "-count=1", ".", "./simd")
	command.Env = append(os.Environ(), "GODEBUG=cpu.avx512vl=off")
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}
