//go:build prometheus

package deploy_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/localnet/demo"
	"kiwara.example/kiwara/internal/protocol"
)

var (
	metricPattern = regexp.MustCompile(`(\w+)\{`)
	stagesPattern = regexp.MustCompile(`stage=~"([^"]+)"`)
)

func readDashboardQueries(t *testing.T) (queries []string) {
	text, err := os.ReadFile("grafana-dashboard.json")
	require.NoError(t, err)
	var dashboard struct {
		Panels []struct {
			Title   string
			Targets []struct{ Expr string }
		}
	}
	require.NoError(t, json.Unmarshal(text, &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	for _, panel := range dashboard.Panels {
		require.NotEmpty(t, panel.Targets, panel.Title)
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	return queries
}

func TestEveryQueryOfTheDashboardReturnsData(t *testing.T) {
	t.Parallel()
	clustertest.ReserveCPU(t)
	running, err := demo.Start(t.Context(), demo.Options{
		Cluster: cluster.Options{Executable: clustertest.BuildExecutable(t), LedgerCount: 3},
		Preset:  protocol.PresetSingleSite, RevealMode: protocol.RevealEscrow,
	})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	runErr := make(chan error)
	go func() { runErr <- running.Run(ctx) }()
	defer func() {
		cancel()
		require.NoError(t, <-runErr)
		require.NoError(t, running.Stop())
	}()

	server := startPrometheus(t, running.Cluster, 2*time.Second)
	for _, query := range readDashboardQueries(t) {
		// The comparison drops the NaN of a histogram without observations.
		server.waitForSeries(fmt.Sprintf("(%s) >= 0", query))
		// An alternative in the query would hide a wrong name.
		for _, match := range metricPattern.FindAllStringSubmatch(query, -1) {
			server.waitForSeries(match[1])
		}
		for _, match := range stagesPattern.FindAllStringSubmatch(query, -1) {
			for stage := range strings.SplitSeq(match[1], "|") {
				server.waitForSeries(fmt.Sprintf("kiwara_stage_duration_seconds_count{stage=~%q}", stage))
			}
		}
	}
}
