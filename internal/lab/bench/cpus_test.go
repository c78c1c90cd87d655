package bench

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/platform/affinity"
)

func TestNodesAndGeneratorsGetSeparateCPUs(t *testing.T) {
	allowed := affinity.CPUs{2, 3, 4}
	resolve := func(nodes, generators affinity.CPUs) (Options, error) {
		options := Options{Cluster: cluster.Options{CPUs: nodes}, GeneratorCPUs: generators}
		err := options.resolveCPUs(allowed)
		return options, err
	}
	options, err := resolve(affinity.CPUs{2}, nil)
	require.NoError(t, err)
	require.Equal(t, affinity.CPUs{3, 4}, options.GeneratorCPUs)
	options, err = resolve(nil, affinity.CPUs{2})
	require.NoError(t, err)
	require.Equal(t, affinity.CPUs{3, 4}, options.Cluster.CPUs)

	_, err = resolve(allowed, nil)
	require.ErrorContains(t, err, "--generator-cpus is [], expected at least one CPU")
	_, err = resolve(affinity.CPUs{1}, nil)
	require.ErrorContains(t, err, "--node-cpus is [1]")
	_, err = resolve(affinity.CPUs{2, 3}, affinity.CPUs{3, 4})
	require.ErrorContains(t, err, "expected no CPU in both")
}

// cpuRecorder is the log of a run. When the load starts, it notes the CPUs of the processes that the run has started.
type cpuRecorder struct {
	executable    string
	cpusByCommand map[string][]string
}

func (r *cpuRecorder) Write(line []byte) (int, error) {
	if !strings.Contains(string(line), "sending the load") {
		return len(line), nil
	}
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		arguments, _ := process.CmdLine() // Another process may have exited.
		if status, err := process.NewStatus(); err == nil && len(arguments) > 1 && arguments[0] == r.executable {
			r.cpusByCommand[arguments[1]] = slices.Compact(append(r.cpusByCommand[arguments[1]], fmt.Sprint(status.CpusAllowedList)))
		}
	}
	return len(line), err
}

func TestRunConfinesItsProcesses(t *testing.T) {
	t.Parallel()
	allowed, err := affinity.ReadAllowed()
	if err != nil || len(allowed) < 2 {
		t.Skip("the test requires Linux and two CPUs")
	}
	clustertest.ReserveCPU(t)
	// The link's name tells this run's processes from those of other tests.
	recorder := &cpuRecorder{filepath.Join(t.TempDir(), "kiwara"), map[string][]string{}}
	require.NoError(t, os.Symlink(clustertest.BuildExecutable(t), recorder.executable))
	options := newSmallOptions(t, recorder.executable, 0.5)
	options.Logger, options.GeneratorCPUs = slog.New(slog.NewTextHandler(recorder, nil)), allowed[:1]
	_, err = Run(t.Context(), options)
	require.NoError(t, err)
	nodeCPUs := []string{fmt.Sprint(allowed[1:])}
	require.Equal(t, map[string][]string{"bench": {fmt.Sprint(allowed[:1])}, "matcher": nodeCPUs, "ledger": nodeCPUs, "gateway": nodeCPUs}, recorder.cpusByCommand)
}
