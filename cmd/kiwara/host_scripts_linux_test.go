package main

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/bench"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/platform/jsonfile"
)

// reservePortBlock returns the first of 31 consecutive ports below those of local clusters. A
// listener on the port before them keeps other runs of the test out.
func reservePortBlock(t *testing.T) int {
	const firstPort, endPort, blockLength = 9216, 10240, 32
	for port := firstPort; port < endPort; port += blockLength {
		if lock, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port)); err == nil {
			t.Cleanup(func() { lock.Close() })
			return port + 1
		}
	}
	t.Fatalf("no block of ports from %d to %d is free", firstPort, endPort)
	return 0
}

func TestHostScriptsRunAWorkloadAcrossARestart(t *testing.T) {
	t.Parallel()
	executable, directory := clustertest.BuildExecutable(t), t.TempDir()
	newScript := func(name string) *clustertest.Shell {
		path, err := filepath.Abs(filepath.Join("..", "..", "scripts", "hosts", name))
		require.NoError(t, err)
		script := clustertest.NewShell(t, path)
		script.Directory, script.Environment = directory, []string{"KIWARA=" + executable, "TIMEOUT_SECONDS=120"}
		return script
	}
	readFile := func(path string) string {
		text, err := os.ReadFile(filepath.Join(directory, path))
		require.NoError(t, err)
		return string(text)
	}
	form, machine := newScript("form-network"), newScript("run-machine")
	hosts := []string{"localhost", "127.0.0.1"}
	runOnHosts := func(arguments string) {
		for _, host := range hosts {
			machine.RequireSuccess("network %s data logs %s", host, arguments)
		}
	}
	workload := `{"name": "hosts", "connections": 4, "parameters": {"shard_count": 4}, "phases": [{"duration_s": 1, "rate": 200}]}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, "workload.json"), []byte(workload), 0o600))
	const formArguments = "network --workload workload.json --matchers %[1]s,%[1]s --ledgers %[1]s --ledgers-per-host 2 --gateways %[1]s " +
		"--generators %[1]s --coordinator 127.0.0.1 --listen-host 127.0.0.1 --first-port %[2]d -- --preset %[3]s"
	clustertest.ReserveCPU(t)
	firstPort := reservePortBlock(t)
	form.RequireFailure(`preset is "fast"`, formArguments, strings.Join(hosts, ","), firstPort, "fast")
	form.RequireSuccess(formArguments, strings.Join(hosts, ","), firstPort, "low-latency")
	machine.RequireFailure("HOST is 'other'", "network other data logs start all")
	machine.RequireFailure("TARGET is 'ledgers'", "network localhost data logs start ledgers")
	machine.RequireFailure("was not started", "network localhost data logs wait nodes")

	// A deferred call precedes the end of t.Context, which a cleanup function does not.
	defer runOnHosts("kill all")
	runOnHosts("start nodes")
	runOnHosts("wait nodes")
	firstProcess, otherProcess := readFile("logs/gateway-000.pid"), readFile("logs/gateway-001.pid")
	machine.RequireSuccess("network localhost data logs restart gateway")
	require.NotEqual(t, firstProcess, readFile("logs/gateway-000.pid"))
	require.Equal(t, otherProcess, readFile("logs/gateway-001.pid"))

	runOnHosts("start load --seed 9")
	newScript("record-machine").RequireSuccess("network localhost records 2")
	runOnHosts("wait load")
	var report bench.Report
	require.NoError(t, jsonfile.Read(filepath.Join(directory, "logs", "report.json"), 1<<20, &report))
	require.EqualValues(t, 9, report.Seed)
	require.Equal(t, 50, report.Parameters.BatchIntervalMS)
	require.Positive(t, report.Checked.Operations)
	require.Contains(t, report.StagesMS, "matcher.clear")
	require.Regexp(t, `^unix_time\t.*cpu_steal_ms.*\n(\d+(\t\d+){16}\n){2}$`, readFile("records/machine.tsv"))
	require.Regexp(t, `(?m)^\d+ \w+_bucket\{.*stage="clear"`, readFile("records/matcher-000.metrics"))

	runOnHosts("remove nodes")
	require.NoDirExists(t, filepath.Join(directory, "data", "matcher-000"))
	machine.RequireFailure("has failed", "network localhost data logs wait nodes")
}
