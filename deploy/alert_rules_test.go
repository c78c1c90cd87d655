//go:build prometheus

// Package deploy_test tests the alert rules and the dashboard with promtool and prometheus, which must be on PATH.
package deploy_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// A series is healthy until faultTime.
	faultTime      = 10 * time.Minute
	detectionTime  = 9 * time.Minute
	processStartS  = -86_400
	batchesPerS    = 5
	missingSample  = "stale"
	evaluationTime = 15 * time.Second
)

// scrapeIntervals are those of deploy/prometheus.yaml and of Prometheus's default.
var scrapeIntervals = []time.Duration{15 * time.Second, time.Minute}

// series returns the sample at a number of seconds from the fault, in promtool's notation.
type series func(seconds int) any

// nodeSeries maps metric names to one node's series.
type nodeSeries map[string]series

func switchValue(before, after any) series {
	return func(seconds int) any {
		if seconds < 0 {
			return before
		}
		return after
	}
}

func countFromFault(perSecond float64) series {
	return func(seconds int) any { return perSecond * float64(max(seconds, 0)) }
}

// pulseValue lasts one sample at any scrape interval.
func pulseValue(usual, brief any) series {
	return func(seconds int) any {
		if seconds == 0 {
			return brief
		}
		return usual
	}
}

func countBatches(seconds int) any { return batchesPerS * (int(faultTime.Seconds()) + seconds) }

var healthyNode = nodeSeries{
	"up": switchValue(1, 1), "kiwara_node_ready": switchValue(1, 1), "kiwara_node_batch": countBatches,
	"process_start_time_seconds": switchValue(processStartS, processStartS), "kiwara_max_unsettled_batches": switchValue(40, 40),
}

// countBeforeFirstScrape is a counter of a process that starts at the fault.
func countBeforeFirstScrape(name string) nodeSeries {
	return nodeSeries{name: switchValue(1, 1), "process_start_time_seconds": switchValue(processStartS, faultTime.Seconds())}
}

// faults maps each alert to changes of healthyNode that each raise it, and no other.
var faults = map[string][]nodeSeries{
	"KiwaraSettlementStopped": {{"kiwara_node_batch": func(seconds int) any { return countBatches(min(seconds, 0)) }}},
	"KiwaraNoNodeAnswers":     {{"up": switchValue(1, missingSample)}},
	"KiwaraNodeDown":          {{`up{job="kiwara", instance="other"}`: switchValue(1, 0)}},
	"KiwaraNodeFailed":        {{"kiwara_node_failed": switchValue(0, 1)}},
	"KiwaraNodeRestarting":    {{"process_start_time_seconds": func(seconds int) any { return processStartS + max(seconds, 0)/120 }}},
	"KiwaraNodeNotReady":      {{"kiwara_node_ready": switchValue(1, 0)}},
	"KiwaraPeerDisconnected":  {{"kiwara_transport_disconnected_peers": switchValue(0, 1)}},
	"KiwaraPeerSuspended":     {{"kiwara_suspended_peers": switchValue(0, 1)}},
	"KiwaraGatewayFloods":     {{"kiwara_limited_gateways": switchValue(0, 1)}},
	"KiwaraBacklog":           {{"kiwara_unsettled_batches": switchValue(6, 21)}},
	"KiwaraStateFilling":      {{"kiwara_state_limit_ratio": switchValue(0.4, 0.6)}},
	"KiwaraOrdersRefused":     {{"kiwara_refused_envelopes_total": countFromFault(1)}},
	"KiwaraMatcherLied": {
		{"kiwara_evidence_entries": switchValue(0, 1)}, {"kiwara_ledger_wrong_results_total": switchValue(0, 1)},
		countBeforeFirstScrape("kiwara_ledger_wrong_results_total"),
	},
	"KiwaraLedgerStateWrong": {{"kiwara_ledger_wrong_states_total": switchValue(0, 1)}, countBeforeFirstScrape("kiwara_ledger_wrong_states_total")},
	"KiwaraDiskDamaged":      {{"kiwara_ledger_repaired_batches_total": switchValue(0, 1)}, countBeforeFirstScrape("kiwara_ledger_repaired_batches_total")},
	"KiwaraDiskFilling":      {{"kiwara_disk_used_ratio": switchValue(0.7, 0.9)}},
	"KiwaraRevealsLost":      {{"kiwara_excused_misses_total": countFromFault(1)}},
	"KiwaraUpgradeRequired":  {{"kiwara_upgrade_required": switchValue(0, 1)}},
	"KiwaraEventLoopBusy":    {{"kiwara_event_loop_busy_seconds_total": countFromFault(0.9)}, {"kiwara_read_loop_busy_seconds_total": countFromFault(0.9)}},
	"KiwaraArchiveBehind":    {{"kiwara_archive_lag_batches": switchValue(300, 2000)}},
	"KiwaraArchiveDamaged": {
		{"kiwara_archive_unusable_copies_total": switchValue(0, 1)}, {"kiwara_archive_dropped_objects_total": switchValue(0, 1)},
		countBeforeFirstScrape("kiwara_archive_unusable_copies_total"), countBeforeFirstScrape("kiwara_archive_dropped_objects_total"),
	},
}

// harmlessEvents are changes of healthyNode that raise no alert at any time.
var harmlessEvents = nodeSeries{
	"up": pulseValue(1, 0), "kiwara_node_ready": pulseValue(1, 0), "kiwara_transport_disconnected_peers": pulseValue(0, 1),
	"kiwara_unsettled_batches": pulseValue(2, 40), "kiwara_refused_envelopes_total": switchValue(0, 1), "kiwara_excused_misses_total": switchValue(0, 1),
	"kiwara_node_batch": func(seconds int) any { return pulseValue(countBatches(seconds), missingSample)(seconds) },
}

func getRulesPath(t *testing.T) string {
	path, err := filepath.Abs("alerts.yaml")
	require.NoError(t, err)
	return path
}

func writeJSON(t *testing.T, value any) (path string) {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	path = filepath.Join(t.TempDir(), "file.yaml") // YAML includes JSON.
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	return path
}

type object = map[string]any

// buildRuleTest expects that no alert fires before faultTime, and that exactly expectedAlerts fire within detectionTime after it.
func buildRuleTest(interval time.Duration, changes nodeSeries, expectedAlerts ...string) object {
	merged := maps.Clone(healthyNode)
	maps.Copy(merged, changes)
	var inputs []object
	for name, getSample := range merged {
		if !strings.Contains(name, "{") {
			name += `{job="kiwara", instance="node"}`
		}
		var values []string
		for offset := -faultTime; offset <= detectionTime; offset += interval {
			values = append(values, fmt.Sprint(getSample(int(offset.Seconds()))))
		}
		inputs = append(inputs, object{"series": name, "values": strings.Join(values, " ")})
	}
	samples := []object{}
	for _, alert := range expectedAlerts {
		samples = append(samples, object{"labels": fmt.Sprintf("{alertname=%q}", alert), "value": 1})
	}
	const firedAlerts = `group by (alertname) (count_over_time(ALERTS{alertstate="firing"}[1d]))`
	return object{"name": fmt.Sprint(expectedAlerts, " at ", interval), "interval": interval.String(), "input_series": inputs, "promql_expr_test": []object{
		{"expr": firedAlerts, "eval_time": (faultTime - interval).String()},
		{"expr": firedAlerts, "eval_time": (faultTime + detectionTime).String(), "exp_samples": samples},
	}}
}

func TestEachAlertFiresForItsFaultAlone(t *testing.T) {
	t.Parallel()
	rules, err := os.ReadFile(getRulesPath(t))
	require.NoError(t, err)
	require.ElementsMatch(t, regexp.MustCompile(`Kiwara[A-Z]\w+`).FindAllString(string(rules), -1), slices.Collect(maps.Keys(faults)))
	var tests []object
	for _, interval := range scrapeIntervals {
		tests = append(tests, buildRuleTest(interval, harmlessEvents))
		for alert, variants := range faults {
			for _, changes := range variants {
				tests = append(tests, buildRuleTest(interval, changes, alert))
			}
		}
	}
	path := writeJSON(t, object{"rule_files": []string{getRulesPath(t)}, "evaluation_interval": evaluationTime.String(), "tests": tests})
	output, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
