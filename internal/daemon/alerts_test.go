package daemon_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHealthyNodesExportEveryMetricOfTheManualAndTheAlerts(t *testing.T) {
	t.Parallel()
	manual, err := os.ReadFile("../../docs/operations.md")
	require.NoError(t, err)
	rules, err := os.ReadFile("../../deploy/alerts.yaml")
	require.NoError(t, err)
	alertPattern := regexp.MustCompile(`Kiwara[A-Z]\w+`)
	require.ElementsMatch(t, alertPattern.FindAllString(string(rules), -1), alertPattern.FindAllString(string(manual), -1), "each alert has one rule and one row")
	// Only a node with an archive exports its metrics.
	isOfArchive := func(name string) bool { return strings.HasPrefix(name, "kiwara_archive_") }
	documentedNames := slices.DeleteFunc(regexp.MustCompile(`kiwara_\w+`).FindAllString(string(manual)+string(rules), -1), isOfArchive)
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
