//go:build quickfixcpp

package fix_test

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// This test needs g++ and Debian's libquickfix-dev.
func TestQuickFIXCppTradesWithTheDocumentedSettings(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	executable := filepath.Join(directory, "initiator")
	output, err := exec.Command("g++", "-std=c++14", "-w", "-pthread", "-o", executable, "testdata/initiator.cpp", "-lquickfix").CombinedOutput()
	require.NoError(t, err, "%s", output)
	e := startExchange(t)
	bridge := e.startBridge(t)
	bridge.ConnectRaw().Close()

	manual, err := os.ReadFile("../../../docs/fix.md")
	require.NoError(t, err)
	_, settings, _ := strings.Cut(string(manual), "```ini\n")
	settings, _, _ = strings.Cut(settings, "```")
	settings = strings.NewReplacer("9878", fmt.Sprint(bridge.Address.Port()), "BROKER", "BROKER1").Replace(settings)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "settings.ini"), []byte(settings), 0o600))

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	initiator := exec.CommandContext(ctx, executable, "settings.ini", "test-password")
	initiator.Dir, initiator.Stderr = directory, t.Output()
	requests, err := initiator.StdinPipe()
	require.NoError(t, err)
	stdout, err := initiator.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, initiator.Start())
	replies := bufio.NewScanner(stdout)
	expectReply := func(expected string) {
		require.True(t, replies.Scan(), "the initiator exited before %s", expected)
		require.Subset(t, strings.Split(replies.Text(), "\x01"), strings.Fields(expected))
	}
	sendRequest := func(request, expected string) {
		_, err := fmt.Fprintln(requests, request)
		require.NoError(t, err)
		expectReply(expected)
	}

	sendRequest("35=D 11=A 55=AAA-USD 54=1 40=2 38=10 44=100 59=1", "11=A 150=0")
	sellToBridge(t, e.sdk, 4)
	expectReply("11=A 150=F 32=4 31=100.00 137=0.40")
	sendRequest("35=G 11=B 41=A 55=AAA-USD 54=1 40=2 38=12 44=101 59=1", "11=B 150=5")
	sendRequest("35=F 11=C 41=B 55=AAA-USD 54=1", "11=C 150=4")
	sendRequest("35=F 11=D 41=B 55=AAA-USD 54=1", "35=9 11=D")
	sendRequest("35=q 11=E 530=7", "35=r 533=0")
	sendRequest("35=x 320=all 559=4", "35=y 893=N 55=AAA-USD")
	expectReply("35=y 893=Y 55=BBB-USD")
	sendRequest("35=i 117=Q 296=1 302=S 304=1 295=1 299=E 55=AAA-USD 132=1 133=900 134=1 135=1", "35=b 297=0")
	expectReply("11=Q:AAA-USD:bid 150=0")
	expectReply("11=Q:AAA-USD:offer 150=0")
	sendRequest("35=V 262=1", "35=j 380=3")
	require.NoError(t, requests.Close())
	require.False(t, replies.Scan(), replies.Text())
	require.NoError(t, initiator.Wait())
}
