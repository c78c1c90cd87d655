package main

import (
	"archive/tar"
	"compress/bzip2"
	"errors"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
)

// A genesis fixes its nodes' ports, so only the test that listens on fixtureLockAddress may run a fixture.
const fixtureLockAddress = "127.0.0.1:16320"

// releaseFixture is an extracted archive of scripts/record-release-fixture.
type releaseFixture struct {
	*clustertest.Shell
	t *testing.T
}

func TestNetworkOfAnEarlierRelease(t *testing.T) {
	f := releaseFixture{clustertest.NewShell(t, clustertest.BuildExecutable(t)), t}
	f.extractArchive("testdata/release-0.1.0.tar.bz2")
	audit := "audit --json --genesis genesis.json " + strings.Join(f.listPaths("[lm]*/data"), " ")
	require.JSONEq(t, f.readText("audit.json"), f.RequireSuccess("%s", audit), "the stored batches are recomputed to the same results")

	f.startNodes()
	for _, path := range f.listPaths("queries/*") {
		command, expected, _ := strings.Cut(f.readText(path), "\n")
		requireSameColumns(t, expected, f.RequireSuccess("%s", command), command)
	}
	// Four bids of 6 lots are open: three in the snapshot, and one in the log after it.
	sale := f.RequireSuccess("order sell ACME-USD 30 101 --one-batch --json --network network.json --trader 2 --key 2.key")
	require.Regexp(t, `"filled": ?"24"`, sale)
	f.RequireSuccess("%s", audit)
}

// requireSameColumns compares two tables or CSV files. actual may have more columns after those of expected.
func requireSameColumns(t *testing.T, expected, actual, command string) {
	expectedRows, actualRows := strings.Split(expected, "\n"), strings.Split(actual, "\n")
	require.Len(t, actualRows, len(expectedRows), command)
	splitCells := func(row string) []string { return strings.Split(strings.Join(strings.Fields(row), ","), ",") }
	for i, row := range expectedRows {
		expectedCells, actualCells := splitCells(row), splitCells(actualRows[i])
		require.Equal(t, expectedCells, actualCells[:min(len(expectedCells), len(actualCells))], command)
	}
}

func (f releaseFixture) extractArchive(archivePath string) {
	file, err := os.Open(archivePath)
	require.NoError(f.t, err)
	defer file.Close()
	archive := tar.NewReader(bzip2.NewReader(file))
	for header, err := archive.Next(); !errors.Is(err, io.EOF); header, err = archive.Next() {
		require.NoError(f.t, err)
		path := filepath.Join(f.Directory, header.Name)
		content, err := io.ReadAll(archive)
		require.NoError(f.t, errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)))
	}
}

func (f releaseFixture) listPaths(pattern string) []string {
	paths, err := fs.Glob(os.DirFS(f.Directory), pattern)
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths, pattern)
	return paths
}

func (f releaseFixture) readText(path string) string {
	content, err := os.ReadFile(filepath.Join(f.Directory, path))
	require.NoError(f.t, err)
	return strings.TrimSpace(string(content))
}

// startNodes runs every node until the test ends.
func (f releaseFixture) startNodes() {
	var lock net.Listener
	require.Eventually(f.t, func() bool {
		lock, _ = net.Listen("tcp", fixtureLockAddress)
		return lock != nil
	}, 2*time.Minute, 100*time.Millisecond, "%s is in use", fixtureLockAddress)
	f.t.Cleanup(func() { lock.Close() })
	for _, path := range f.listPaths("*/config.json") {
		role := strings.TrimRight(filepath.Dir(path), "0123456789")
		command, _ := f.StartCommand("%s --config %s", role, path)
		f.t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	}
}
