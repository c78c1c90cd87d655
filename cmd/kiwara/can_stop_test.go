package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/datadir"
	"kiwara.example/kiwara/internal/node/survey"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// This is the procedure of docs/operations.md, "Replacing a machine", with no other wait between the wipes.
func TestWipingEveryLedgerNodeInTurnLosesNoBatch(t *testing.T) {
	t.Parallel()
	const settledBatch = 40
	executable, genesis := clustertest.BuildExecutable(t), protocoltest.NewGenesis()
	genesis.Parameters.SnapshotIntervalBatches = 5
	running, s := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: genesis, LedgerCount: 3}), clustertest.NewShell(t, executable)
	arguments := fmt.Sprintf("%s --network %s", running.Directory(), running.NetworkPath())
	s.RequireFailure("node is ledger:3", "can-stop ledger:3 %s", arguments)
	s.RequireSuccess("can-stop matcher:0 %s --wipe --wait 1m", arguments)
	require.NoError(t, running.WaitForBatch(t.Context(), settledBatch))

	for index := range 3 {
		s.RequireSuccess("can-stop ledger:%d %s --wipe --wait 1m", index, arguments)
		require.NoError(t, running.Kill(node.Ledger(index)))
		require.NoError(t, running.Wipe(node.Ledger(index)))
		s.RequireFailure("must not be stopped", "can-stop ledger:%d %s --wait 0s", (index+1)%3, arguments)
		require.NoError(t, running.Restart(node.Ledger(index)))
	}
	s.RequireSuccess("can-stop ledger:0 %s --wipe --wait 1m", arguments)
	for index := range 3 {
		_, path, err := datadir.Find(running.DataDirectory(node.Ledger(index)), running.Network().ID)
		require.NoError(t, err)
		directory, err := storage.OpenDirectory(path)
		require.NoError(t, err)
		batchCount := 0
		for _, err := range history.ScanEntries(directory) {
			require.NoError(t, err)
			batchCount++
		}
		require.GreaterOrEqual(t, batchCount, settledBatch)
	}
}

func TestOneAdminListenerAnswersForTheWholeNetwork(t *testing.T) {
	t.Parallel()
	executable := clustertest.BuildExecutable(t)
	running, s := clustertest.Start(t, cluster.Options{Executable: executable, Genesis: protocoltest.NewGenesis(), LedgerCount: 3}), clustertest.NewShell(t, executable)
	getArguments := func(id node.ID) string {
		return fmt.Sprintf("%s %s --network %s", id, running.ConfigPath(id), running.NetworkPath())
	}
	for _, id := range []node.ID{node.Matcher(2), node.Ledger(1), node.Gateway(0)} {
		s.RequireSuccess("can-stop %s --wipe --wait 1m", getArguments(id))
	}
	s.RequireFailure("--all has 12 nodes as targets, expected one", "status --all %s", running.Directory())

	require.NoError(t, errors.Join(running.Kill(node.Ledger(0)), running.Kill(node.Gateway(1)), running.Kill(node.Matcher(6))))
	s.RequireFailure("ledger:0 is unreachable", "can-stop %s --wait 0s", getArguments(node.Ledger(1)))
	s.RequireFailure("gateway:1 is unreachable", "can-stop %s --wait 0s", getArguments(node.Gateway(0)))
	s.RequireFailure("name a running node", "can-stop %s", getArguments(node.Matcher(6)))
	s.RequireSuccess("can-stop %s --wait 1m", getArguments(node.Matcher(2)))
	s.RequireFailure("of 12 nodes are not ready", "status --all %s", running.ConfigPath(node.Matcher(2)))
}

func TestSurveyRefusesAStatusThatNamesAnotherProcess(t *testing.T) {
	status := json.RawMessage(`{"node": "ledger:1", "ready": true, "details": {"generation": 1}}`)
	require.True(t, decodeAnswer(survey.Answer{Node: node.Ledger(1), Generation: 1, Status: status}).isReady())
	for _, sender := range []node.ID{node.Ledger(1), node.Matcher(1)} {
		report := decodeAnswer(survey.Answer{Node: sender, Status: status})
		require.Nil(t, report.Status)
		require.Equal(t, "sent an invalid status: it names ledger:1 (key generation 1)", report.Error)
	}
}

func TestCanStopTakesAnAmendmentThatArrivesDuringItsWait(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	command := canStopCommand{Node: node.Ledger(0), Network: filepath.Join(t.TempDir(), "network.json"), Timeout: time.Minute}
	content, err := json.Marshal(network.NetworkFile)
	require.NoError(t, errors.Join(err, os.WriteFile(command.Network, content, 0o600)))
	// The move replaces ledger:1 by a host that is down.
	hosts := slices.Repeat([][]int{{0, 2, 3}}, network.Parameters.ShardCount)
	protocoltest.Amend(network, 50, network.NewPlacementChange(hosts, []protocol.Member{protocoltest.NewLedgerMember(3)}, nil))
	for index := range 3 {
		var hasAnswered atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var answer any = admin.Status{Node: node.Ledger(index), Network: network.ID, Ready: true, Batch: 100, Details: []byte(`{"shards": [0, 1, 2, 3], "witnessed_shards": [0, 1, 2, 3], "voters": {"current": 0, "next": 0}}`)}
			if hasAnswered.Load() {
				answer = admin.Status{Node: node.Ledger(index), Network: network.ID, Ready: true, Batch: 100, Details: []byte(`{"shards": [0, 1, 2, 3], "witnessed_shards": [0, 1, 2, 3], "voters": {"current": 0, "next": 1}}`)}
			}
			if request.URL.Path == "/amendments" {
				answer = admin.Governance{Node: node.Ledger(index)}
				if hasAnswered.Swap(true) {
					answer = admin.Governance{Node: node.Ledger(index), Amendments: network.LiveAmendments()}
				}
			}
			assert.NoError(t, json.NewEncoder(writer).Encode(answer))
		}))
		t.Cleanup(server.Close)
		command.Targets = append(command.Targets, server.Listener.Addr().String())
	}
	require.ErrorContains(t, command.Run(t.Context()), "ledger:3 is unreachable")
}

func TestCanStopNoticesAFailureWhileItAwaitsAnotherTarget(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	command := canStopCommand{Node: node.Ledger(0), Network: filepath.Join(t.TempDir(), "network.json"), Timeout: time.Minute}
	content, err := json.Marshal(network.NetworkFile)
	require.NoError(t, errors.Join(err, os.WriteFile(command.Network, content, 0o600)))
	// The last target never reports a status, and ledger:1 fails after its status of the first check.
	for index := range 4 {
		var statusCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var answer any = admin.Status{Node: node.Ledger(index), Network: network.ID, Ready: true, Batch: 100, Details: []byte(`{"shards": [0, 1, 2, 3], "witnessed_shards": [0, 1, 2, 3], "voters": {"current": 0, "next": 0}}`)}
			if request.URL.Path == "/amendments" {
				answer = admin.Governance{Node: node.Ledger(index)}
			} else if index == 3 || index == 1 && statusCount.Add(1) > 2 {
				panic(http.ErrAbortHandler)
			}
			assert.NoError(t, json.NewEncoder(writer).Encode(answer))
		}))
		t.Cleanup(server.Close)
		command.Targets = append(command.Targets, server.Listener.Addr().String())
	}
	require.ErrorContains(t, command.Run(t.Context()), "ledger:1 is unreachable")
}

func TestCanStopRepeatsTheCheckAfterATargetExitsBetweenItsFirstTwoResponses(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	command := canStopCommand{Node: node.Ledger(0), Network: filepath.Join(t.TempDir(), "network.json"), Timeout: time.Minute, Wait: time.Minute}
	content, err := json.Marshal(network.NetworkFile)
	require.NoError(t, errors.Join(err, os.WriteFile(command.Network, content, 0o600)))
	for index := range 3 {
		var requestCount atomic.Int32
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			var answer any = admin.Status{Node: node.Ledger(index), Network: network.ID, Ready: true, Batch: 100, Details: []byte(`{"shards": [0, 1, 2, 3], "witnessed_shards": [0, 1, 2, 3], "voters": {"current": 0, "next": 0}}`)}
			if index == 0 && requestCount.Add(1) > 1 {
				panic(http.ErrAbortHandler)
			} else if request.URL.Path == "/amendments" {
				answer = admin.Governance{Node: node.Ledger(index)}
			}
			assert.NoError(t, json.NewEncoder(writer).Encode(answer))
		}))
		t.Cleanup(server.Close)
		command.Targets = append(command.Targets, server.Listener.Addr().String())
	}
	require.NoError(t, command.Run(t.Context()))

	command.Node = node.Ledger(9)
	require.ErrorContains(t, command.Run(t.Context()), "node is ledger:9, which")
}
