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

	"kiwara.example/kiwara/internal/config"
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
	s := newShell(t)
	command := s.newCommand("demo --directory cluster")
	command.Stderr = t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lines := bufio.NewScanner(stdout)
	matchersURL := readAfterPrefix(t, lines, "Console: ") + "demo/matchers/"
	orderArguments, statusArguments := readAfterPrefix(t, lines, "  "+s.executable), readAfterPrefix(t, lines, "  "+s.executable)
	require.Contains(t, s.requireSuccess("%s", statusArguments), "matcher:6")

	require.Contains(t, putMatcherState(t, matchersURL+"0", "other.example:80", "killed"), "expected a loopback address")
	require.Contains(t, putMatcherState(t, matchersURL+"7", "", "killed"), "expected 0 to 6")
	require.Contains(t, putMatcherState(t, matchersURL+"0", "", "killed"), `["killed","running",`)
	require.Contains(t, putMatcherState(t, matchersURL+"1", "", "wrong-result"), `["killed","wrong-result","running",`)
	s.requireFailure("matcher-0/config.json is unreachable", "%s", statusArguments)
	s.requireSuccess("%s", orderArguments)

	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NotContains(t, readAfterPrefix(t, lines, "Stopped after"), " 0 settled")
	require.NoError(t, command.Wait())
	network, err := config.ReadNetwork(filepath.Join(s.directory, "cluster", "network.json"))
	require.NoError(t, err)
	listener, err := net.Listen("tcp", network.Matchers[6].Address)
	require.NoError(t, err, "the matcher still holds its port")
	require.NoError(t, listener.Close())
}
