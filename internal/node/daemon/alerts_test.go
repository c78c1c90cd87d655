package daemon_test

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHealthyNodesExportEveryMetricOfTheOperationsManual(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/operations.md")
	require.NoError(t, err)
	documentedNames := regexp.MustCompile(`kiwara_\w+`).FindAllString(string(manual), -1)
	require.NotEmpty(t, documentedNames)

	started := startCluster(t)
	require.NoError(t, started.WaitForBatch(started.ctx, 3, started.NodeIDs()...))
	isExported := map[string]bool{}
	for _, id := range started.NodeIDs() {
		snapshot, err := started.Admin(id).GetMetrics(started.ctx)
		require.NoError(t, err)
		for name := range snapshot.Counters {
			isExported["kiwara_"+name+"_total"] = true
		}
		for name := range snapshot.Gauges {
			isExported["kiwara_"+name] = true
		}
		if len(snapshot.Stages) > 0 {
			isExported["kiwara_stage_duration_seconds"] = true
		}
	}
	for _, name := range documentedNames {
		require.True(t, isExported[name], "no node exports %s", name)
	}
}
