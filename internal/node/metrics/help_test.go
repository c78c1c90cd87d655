package metrics

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil/promlint"
	"github.com/stretchr/testify/require"
)

func TestEveryMetricHasHelpAndBaseUnits(t *testing.T) {
	registry, sources := NewRegistry(), os.DirFS("../..")
	callPattern := regexp.MustCompile(`\.(AddCounter|SetGauge)\("(\w+)",`)
	require.NoError(t, fs.WalkDir(sources, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(sources, path)
		for _, call := range callPattern.FindAllStringSubmatch(string(source), -1) {
			if call[1] == "AddCounter" {
				registry.AddCounter(call[2], 0)
			} else {
				registry.SetGauge(call[2], 0)
			}
		}
		return err
	}))
	registry.AddCounter("event_loop_busy_nanoseconds", 1_500_000_000)
	snapshot := scrapeRegistry(t, registry)
	require.Contains(t, snapshot.Gauges, "watermark")
	require.Equal(t, 1.5, snapshot.Counters["event_loop_busy_seconds"])

	families, err := registry.registry.Gather()
	require.NoError(t, err)
	problems, err := promlint.NewWithMetricFamilies(families).Lint()
	require.NoError(t, err)
	require.Empty(t, problems)
	for _, family := range families {
		require.NotEmpty(t, family.GetHelp(), "add %s to help.go", family.GetName())
	}
}
