//go:build prometheus

package deploy_test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	pollInterval = 2 * time.Second
	// alertTimeout covers the first scrape, the next after the fault, the rule's offset and its `for`.
	alertTimeout = 6 * time.Minute
	// healthyTime lets a wrong critical alert fire at a scrape_interval of 1m.
	healthyTime = 4 * time.Minute
)

type prometheus struct {
	t       *testing.T
	address string
}

func startPrometheus(t *testing.T, started *cluster.Cluster, scrapeInterval time.Duration) *prometheus {
	var targets []string
	for _, id := range started.NodeIDs() {
		configuration, err := config.ReadNode(started.ConfigPath(id))
		require.NoError(t, err)
		targets = append(targets, configuration.AdminListen)
	}
	path := writeJSON(t, object{
		"global":     object{"scrape_interval": scrapeInterval.String(), "evaluation_interval": evaluationTime.String()},
		"rule_files": []string{getRulesPath(t)}, "scrape_configs": []object{{"job_name": "kiwara", "static_configs": []object{{"targets": targets}}}},
	})
	p := &prometheus{t, clustertest.FindFreeAddress(t)}
	command := exec.CommandContext(t.Context(), "prometheus", "--config.file", path, "--web.listen-address", p.address, "--storage.tsdb.path", t.TempDir(), "--log.level", "warn")
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The context has killed it.
	return p
}

// runQuery returns the labels of each series of an instant query. isAnswered is false while the server starts.
func (p *prometheus) runQuery(query string) (labels []map[string]string, isAnswered bool) {
	response, err := http.Get("http://" + p.address + "/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil {
		return nil, false
	}
	defer response.Body.Close()
	var reply struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	if response.StatusCode != http.StatusOK || json.NewDecoder(response.Body).Decode(&reply) != nil {
		return nil, false
	}
	for _, result := range reply.Data.Result {
		labels = append(labels, result.Metric)
	}
	return labels, true
}

func (p *prometheus) waitForSeries(query string) {
	hasSeries := func() bool {
		labels, _ := p.runQuery(query)
		return len(labels) > 0
	}
	require.Eventually(p.t, hasSeries, alertTimeout, pollInterval, "%s has no result", query)
}

func TestAlertsOfARunningNetwork(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	for name, test := range map[string]struct {
		killedRoles   []node.Role
		expectedAlert string
	}{
		"healthy":            {},
		"every matcher down": {[]node.Role{node.RoleMatcher}, "KiwaraSettlementStopped"},
		"every node down":    {[]node.Role{node.RoleMatcher, node.RoleLedger, node.RoleGateway}, "KiwaraNoNodeAnswers"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			started := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: protocoltest.NewGenesis(), LedgerCount: 3})
			var servers []*prometheus
			for _, interval := range scrapeIntervals {
				servers = append(servers, startPrometheus(t, started, interval))
			}
			if test.expectedAlert == "" {
				time.Sleep(healthyTime)
				for _, server := range servers {
					server.waitForSeries("kiwara_node_batch")
					// The fill of this machine's disk is no property of the network.
					fired, isAnswered := server.runQuery(`count_over_time(ALERTS{alertstate="firing", alertname!="KiwaraDiskFilling"}[1h])`)
					require.True(t, isAnswered)
					require.Empty(t, fired)
				}
				return
			}
			for _, server := range servers {
				server.waitForSeries("kiwara_node_batch")
			}
			for _, id := range started.NodeIDs(test.killedRoles...) {
				require.NoError(t, started.Kill(id))
			}
			for _, server := range servers {
				server.waitForSeries(`ALERTS{alertstate="firing", severity="critical", alertname="` + test.expectedAlert + `"}`)
			}
		})
	}
}
