package clustertest

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Shell runs the kiwara binary in one directory. Its methods format a command line and split it at white space.
type Shell struct {
	Executable, Directory string
	// Environment holds NAME=value pairs that override the test's own.
	Environment []string

	t testing.TB
}

// NewShell returns a shell in a new directory. Its processes are killed when t ends.
func NewShell(t testing.TB, executable string) *Shell {
	return &Shell{Executable: executable, Directory: t.TempDir(), t: t}
}

func (s *Shell) newCommand(format string, arguments ...any) *exec.Cmd {
	command := exec.CommandContext(s.t.Context(), s.Executable, strings.Fields(fmt.Sprintf(format, arguments...))...)
	command.Dir, command.Env = s.Directory, append(os.Environ(), s.Environment...)
	return command
}

// RunCommand returns the error of a command that may fail.
func (s *Shell) RunCommand(format string, arguments ...any) (stdout, stderr string, err error) {
	command := s.newCommand(format, arguments...)
	var output, progress strings.Builder
	command.Stdout, command.Stderr = &output, &progress
	err = command.Run()
	return strings.TrimSpace(output.String()), progress.String(), err
}

// StartCommand starts a command, and returns it with the lines of its stdout.
func (s *Shell) StartCommand(format string, arguments ...any) (*exec.Cmd, *bufio.Scanner) {
	s.t.Helper()
	command := s.newCommand(format, arguments...)
	command.Stderr = s.t.Output()
	stdout, err := command.StdoutPipe()
	require.NoError(s.t, err)
	require.NoError(s.t, command.Start())
	return command, bufio.NewScanner(stdout)
}

// CaptureOutput runs a command that must succeed. stdout has no leading or trailing white space.
func (s *Shell) CaptureOutput(format string, arguments ...any) (stdout, stderr string) {
	s.t.Helper()
	stdout, stderr, err := s.RunCommand(format, arguments...)
	require.NoError(s.t, err, stderr+stdout)
	return stdout, stderr
}

// RequireSuccess is CaptureOutput without stderr.
func (s *Shell) RequireSuccess(format string, arguments ...any) (stdout string) {
	s.t.Helper()
	stdout, _ = s.CaptureOutput(format, arguments...)
	return stdout
}

// RequireFailure runs a command that must fail and print expected to stderr.
func (s *Shell) RequireFailure(expected, format string, arguments ...any) (stdout string) {
	s.t.Helper()
	stdout, stderr, err := s.RunCommand(format, arguments...)
	require.Errorf(s.t, err, format, arguments...)
	require.Contains(s.t, stderr, expected)
	return stdout
}
