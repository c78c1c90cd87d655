//go:build unix

package shutdown

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const childVariable = "SHUTDOWN_TEST_CHILD"

// TestMain also acts as a process whose shutdown lasts until its standard input closes.
func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	ctx := NotifyContext()
	fmt.Println("running")
	<-ctx.Done()
	fmt.Println("stopping")
	_, _ = io.Copy(io.Discard, os.Stdin) // An error also ends the input.
	fmt.Println("stopped")
	os.Exit(GetExitStatus(ctx))
}

type child struct {
	t       *testing.T
	command *exec.Cmd
	stdin   io.Closer
	stdout  *bufio.Scanner
	stderr  strings.Builder
}

// startChild sets the disposition of SIGHUP with the env flag hangupFlag, because a process inherits it.
func startChild(t *testing.T, hangupFlag string) *child {
	if exec.CommandContext(t.Context(), "env", hangupFlag, "true").Run() != nil {
		t.Skipf("env lacks %s", hangupFlag)
	}
	c := &child{t: t, command: exec.CommandContext(t.Context(), "env", hangupFlag, childVariable+"=1", os.Args[0])}
	c.command.Stderr = &c.stderr
	stdout, err := c.command.StdoutPipe()
	require.NoError(t, err)
	c.stdout = bufio.NewScanner(stdout)
	c.stdin, err = c.command.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, c.command.Start())
	c.expectLine("running")
	return c
}

func (c *child) expectLine(expected string) {
	c.stdout.Scan()
	require.Equal(c.t, expected, c.stdout.Text())
}

func (c *child) sendSignal(signal syscall.Signal) {
	require.NoError(c.t, c.command.Process.Signal(signal))
}

func (c *child) waitForStatus() int {
	_ = c.command.Wait() // The status is the result.
	return c.command.ProcessState.ExitCode()
}

func TestEachSignalStartsAShutdownThatSIGHUPDoesNotEnd(t *testing.T) {
	for signal, expectedStatus := range map[syscall.Signal]int{syscall.SIGINT: 0, syscall.SIGTERM: 0, syscall.SIGHUP: 129, syscall.SIGQUIT: 131} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			c := startChild(t, "--default-signal=HUP")
			c.sendSignal(signal)
			c.sendSignal(signal)
			c.expectLine("stopping")
			time.Sleep(2 * duplicateWindow)
			c.sendSignal(syscall.SIGHUP)
			time.Sleep(duplicateWindow / 10)
			require.NoError(t, c.stdin.Close())
			c.expectLine("stopped")
			require.Equal(t, expectedStatus, c.waitForStatus())
			require.Equal(t, signal == syscall.SIGQUIT, strings.Contains(c.stderr.String(), "goroutine 1 "))
		})
	}
}

func TestIgnoredSIGHUPStaysIgnoredAndALaterSignalEndsAShutdown(t *testing.T) {
	t.Parallel()
	c := startChild(t, "--ignore-signal=HUP")
	c.sendSignal(syscall.SIGHUP)
	c.sendSignal(syscall.SIGTERM)
	c.expectLine("stopping")
	require.NoError(t, c.stdin.Close())
	require.Equal(t, 0, c.waitForStatus())

	c = startChild(t, "--default-signal=HUP")
	c.sendSignal(syscall.SIGTERM)
	c.expectLine("stopping")
	time.Sleep(2 * duplicateWindow)
	c.sendSignal(syscall.SIGINT)
	require.Equal(t, 130, c.waitForStatus())
}
