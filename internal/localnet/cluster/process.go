package cluster

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/setup"
	"kiwara.example/kiwara/internal/platform/affinity"
)

const (
	exitTimeout        = 15 * time.Second
	maxLogExcerptBytes = 3 << 10
)

var crashPattern = regexp.MustCompile(`(?m)^(panic|fatal error): `)

// localNode is one node's directory and its successive processes.
type localNode struct {
	id            node.ID
	executable    string
	directory     string
	environment   []string
	cpus          affinity.CPUs
	configuration config.Node
	// failure describes the first unexpected exit.
	failure atomic.Pointer[error]

	// mutex guards the fields below, and serializes changes to the process and its files.
	mutex     sync.Mutex
	process   *process // nil while the node is stopped
	pastUsage Usage    // of the processes that have been stopped
	isClosed  bool
}

type process struct {
	command        *exec.Cmd
	isPaused       bool
	isExitExpected atomic.Bool
	// exited is closed once command.ProcessState is set.
	exited chan struct{}
}

func (n *localNode) getPath(name string) string { return filepath.Join(n.directory, name) }

// startProcess requires n.mutex and a stopped node.
func (n *localNode) startProcess() error {
	logFile, err := os.OpenFile(n.getPath(logFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(n.executable, n.id.Role.String(), "--config", n.getPath(setup.ConfigFileName), "--exit-on-stdin-close")
	command.Env, command.Stdout, command.Stderr = n.environment, logFile, logFile
	command.SysProcAttr = newProcessAttributes()
	// command keeps the pipe open until Wait returns or this process exits.
	if _, err := command.StdinPipe(); err != nil {
		return err
	}
	if err := n.cpus.StartCommand(command); err != nil {
		return err
	}
	n.process = &process{command: command, exited: make(chan struct{})}
	go n.waitForExit(n.process)
	return nil
}

func (n *localNode) waitForExit(running *process) {
	defer close(running.exited)
	_ = running.command.Wait() // ProcessState has the exit status.
	if !running.isExitExpected.Load() {
		failure := fmt.Errorf("%s exited unexpectedly (%s):\n%s", n.id, running.command.ProcessState, n.readLogExcerpt())
		n.failure.CompareAndSwap(nil, &failure)
	}
}

// stopProcess sends signal, then SIGKILL after exitTimeout, and returns the exit status, or nil if
// the node was already stopped. It requires n.mutex.
func (n *localNode) stopProcess(signal os.Signal) *os.ProcessState {
	running := n.process
	if running == nil {
		return nil
	}
	n.pastUsage, n.process = n.measureUsage(), nil
	running.isExitExpected.Store(true)
	// Signals fail only if the process has already exited.
	_ = running.command.Process.Signal(signal)
	timer := time.AfterFunc(exitTimeout, func() { _ = running.command.Process.Kill() })
	defer timer.Stop()
	<-running.exited
	return running.command.ProcessState
}

// setPaused does nothing to a stopped node. It requires n.mutex.
func (n *localNode) setPaused(isPaused bool) error {
	if n.process == nil {
		return nil
	}
	n.process.isPaused = isPaused
	return sendPauseSignal(n.process.command.Process, isPaused)
}

func (n *localNode) close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.stopProcess(os.Kill)
	n.isClosed = true
}

// readLogExcerpt returns the start of the first crash report in the log, or else the log's end.
func (n *localNode) readLogExcerpt() []byte {
	text, err := os.ReadFile(n.getPath(logFileName))
	if err != nil {
		return []byte(err.Error())
	}
	start := max(len(text)-maxLogExcerptBytes, 0)
	if match := crashPattern.FindIndex(text); match != nil {
		start = match[0]
	}
	return bytes.TrimSpace(text[start:min(start+maxLogExcerptBytes, len(text))])
}
