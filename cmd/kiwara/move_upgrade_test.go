package main

import (
	"crypto/sha256"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
)

const fixtureStatementCommand = "statement --network network.json --trader 1 --key 1.key"

// moveFixture is an extracted archive of scripts/record-move-fixtures.
type moveFixture struct {
	releaseFixture
	commands map[string]*exec.Cmd
}

func extractMoveFixture(t *testing.T, state string) moveFixture {
	f := moveFixture{releaseFixture{Shell: clustertest.NewShell(t, clustertest.BuildExecutable(t)), t: t}, map[string]*exec.Cmd{}}
	f.extractArchive("testdata/0.5.0-" + state + ".tar.bz2")
	return f
}

// startProcesses runs the nodes in the directories that match pattern until the test ends.
func (f moveFixture) startProcesses(pattern string) {
	for _, directory := range f.listPaths(pattern) {
		command, _ := f.StartCommand("%s --config %s/config.json", directory[:strings.IndexAny(directory, "0123456789")], directory)
		f.commands[directory] = command
		f.t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	}
}

func (f moveFixture) hashFiles() map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	require.NoError(f.t, fs.WalkDir(os.DirFS(f.Directory), ".", func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = os.ReadFile(filepath.Join(f.Directory, path))
		}
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	return hashes
}

// requireSteps requires one line of 'kiwara check-upgrade' with each of expectedSteps, in order.
func (f moveFixture) requireSteps(targets string, expectedSteps ...string) {
	hashes := f.hashFiles()
	if len(expectedSteps) == 0 {
		f.RequireSuccess("check-upgrade %s", targets)
	} else {
		steps := strings.Split(f.RequireFailure("steps before the upgrade", "check-upgrade %s", targets), "\n")
		require.Len(f.t, steps, len(expectedSteps))
		for i, step := range steps {
			require.Contains(f.t, step, expectedSteps[i])
		}
	}
	require.Equal(f.t, hashes, f.hashFiles(), "the check changes no file")
}

// requireHistoryAndSettlement requires the transfers that release 0.5.0 has settled, and a new one.
func (f moveFixture) requireHistoryAndSettlement() {
	f.RequireSuccess("asset transfer USD 4 --from 1 --to 2 --network network.json --trader 0 --key 0.key --timeout 1m")
	expectedRows, rows := strings.Split(f.readText("statement.txt"), "\n"), strings.Split(f.RequireSuccess(fixtureStatementCommand), "\n")
	require.Greater(f.t, len(rows), len(expectedRows))
	requireSameColumns(f.t, strings.Join(expectedRows, "\n"), strings.Join(rows[:len(expectedRows)], "\n"), fixtureStatementCommand)
}

func (f moveFixture) waitForStatus(directory, expectedReason string) {
	configuration, err := config.ReadNode(filepath.Join(f.Directory, directory, "config.json"))
	require.NoError(f.t, err)
	require.EventuallyWithT(f.t, func(collector *assert.CollectT) {
		status, err := admin.NewClient(configuration.AdminListen).GetStatus(f.t.Context())
		require.NoError(collector, err)
		require.Equal(collector, expectedReason == "", status.Ready, status.Reason)
		require.Contains(collector, status.Reason, expectedReason)
	}, time.Minute, 100*time.Millisecond, directory)
}

func TestMoveOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		state         string
		expectedSteps []string
		// previousProcess, if set, has a replaced key. removedHosts are the indexes of the hosts that the move removes.
		previousProcess string
		removedHosts    []string
	}{
		{"pending", []string{"live amendment 1 changes the ledger nodes", "live amendment 2 changes the ledger nodes"}, "ledger2", []string{"0", "1"}},
		{"copying", nil, "ledger3", []string{"0", "1"}},
		{"joining", []string{"ledger:0 still settles", "ledger:1 still settles", "ledger:3 has yet to take over", "ledger:4 has never started"}, "", []string{"0", "1"}},
		{"unstarted-key", []string{"ledger:1 (key generation 1) has never started"}, "ledger1", nil},
		{"moved", nil, "", []string{"0", "1"}},
	} {
		t.Run(test.state, func(t *testing.T) {
			t.Parallel()
			f := extractMoveFixture(t, test.state)
			f.requireSteps(".", test.expectedSteps...)
			f.lockPorts()
			clustertest.ReserveCPU(t)
			f.startProcesses("[gm]*[0-9]")
			if test.state == "joining" {
				f.startProcesses("ledger[2-4]")
				f.waitForStatus("ledger3", "start a majority of the previous hosts")
				f.waitForStatus("matcher0", "waiting for")
				f.startProcesses("ledger[01]")
			} else {
				f.startProcesses("ledger*")
			}
			f.waitForStatus("gateway0", "")
			f.requireHistoryAndSettlement()

			if test.previousProcess != "" {
				require.NoError(t, f.commands[test.previousProcess].Wait())
			}
			for _, index := range test.removedHosts {
				f.RequireSuccess("can-stop ledger:%s . --network network.json --wipe --wait 1m", index)
				require.NoError(t, f.commands["ledger"+index].Process.Kill())
			}
			f.requireHistoryAndSettlement()
		})
	}
}

func TestDisasterAfterAMoveOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	f := extractMoveFixture(t, "moved")
	rows := strings.Split(f.readText("statement.txt"), "\n")
	lastTime, err := time.Parse(time.RFC3339, strings.Split(rows[len(rows)-1], ",")[0])
	require.NoError(t, err)
	sources := "--genesis genesis.json ledger2/data ledger3/data ledger4/data gateway0/data --stopped-at " + lastTime.Add(10*time.Second).Format(time.RFC3339)
	f.RequireFailure("only its planner reads which hosts", "recover plan plan --lost matchers %s", sources)
	digest := regexp.MustCompile(`Plan digest: (\w+)`).FindStringSubmatch(f.RequireSuccess("recover plan plan --lost everything %s", sources))[1]
	for signer := range 5 {
		f.RequireSuccess("recover sign plan --network network.json --key matcher%d/node.key --digest %s", signer, digest)
	}
	for _, path := range f.listPaths("matcher*/data") {
		require.NoError(t, os.RemoveAll(filepath.Join(f.Directory, path)))
	}
	patterns := []string{"[gm]*[0-9]", "ledger[2-4]"}
	for _, directory := range append(f.listPaths(patterns[0]), f.listPaths(patterns[1])...) {
		f.RequireSuccess("recover install plan --config %s/config.json", directory)
	}
	f.lockPorts()
	clustertest.ReserveCPU(t)
	for _, pattern := range patterns {
		f.startProcesses(pattern)
	}
	f.waitForStatus("gateway0", "")
	f.requireHistoryAndSettlement()
}

func TestUpgradeCheckOfOneDirectory(t *testing.T) {
	t.Parallel()
	f := extractMoveFixture(t, "unstarted-key")
	f.requireSteps("ledger0/config.json")
	f.requireSteps("ledger1", "the key of ledger:1 is replaced")
	f.RequireFailure("no such file", "check-upgrade absent.json")
	f.RequireFailure("network is", "check-upgrade ledger0 %s/ledger0", extractMoveFixture(t, "moved").Directory)
}
