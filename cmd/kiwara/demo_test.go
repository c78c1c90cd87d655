package main

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node/config"
)

// readAfterPrefix returns the rest of the next line that has prefix.
func readAfterPrefix(t *testing.T, lines *bufio.Scanner, prefix string) string {
	t.Helper()
	for lines.Scan() {
		if rest, found := strings.CutPrefix(lines.Text(), prefix); found {
			return rest
		}
	}
	t.Fatalf("the output has no line with the prefix %q", prefix)
	return ""
}

func putMatcherState(t *testing.T, url, host, state string) string {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, url, strings.NewReader(`{"state": "`+state+`"}`))
	require.NoError(t, err)
	request.Host = host
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestDemoSettlesItsPrintedOrderWithTwoFaultyMatchers(t *testing.T) {
	t.Parallel()
	s := clustertest.NewShell(t, clustertest.BuildExecutable(t))
	clustertest.ReserveCPU(t)
	s.RequireFailure("reveal_window_ms is 1,", "demo --reveal-window 1ms")
	command, lines := s.StartCommand("demo --directory cluster")
	// After a failure, the demo must stop its nodes before the shell kills it and removes their directories.
	defer func() {
		if command.Process.Signal(os.Interrupt) == nil {
			t.Log("the demo exited with the error", command.Wait())
		}
	}()
	matchersURL := readAfterPrefix(t, lines, "Console: ") + "demo/matchers/"
	orderArguments, statusArguments := readAfterPrefix(t, lines, "  "+s.Executable), readAfterPrefix(t, lines, "  "+s.Executable)
	require.Contains(t, s.RequireSuccess("%s", statusArguments), "matcher:6")

	require.Contains(t, putMatcherState(t, matchersURL+"0", "other.example:80", "killed"), "expected a loopback address")
	require.Contains(t, putMatcherState(t, matchersURL+"7", "", "killed"), "expected 0 to 6")
	require.Contains(t, putMatcherState(t, matchersURL+"0", "", "killed"), `["killed","running",`)
	require.Contains(t, putMatcherState(t, matchersURL+"1", "", "wrong-result"), `["killed","wrong-result","running",`)
	require.Contains(t, s.RequireFailure("nodes are not ready", "%s", statusArguments), "matcher-0/config.json is unreachable")
	s.RequireSuccess("%s", orderArguments)

	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NotContains(t, readAfterPrefix(t, lines, "Stopped after"), " 0 settled")
	require.NoError(t, command.Wait())
	network, err := config.ReadNetwork(filepath.Join(s.Directory, "cluster", "network.json"))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", network.Matchers[6].Address)
	require.NoError(t, err, "the matcher still holds its port")
	require.NoError(t, listener.Close())
}
