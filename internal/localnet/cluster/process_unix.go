//go:build unix

package cluster

import (
	"os"
	"syscall"
)

// newProcessAttributes gives a node its own process group, so that Ctrl-C reaches only the parent.
func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func sendPauseSignal(process *os.Process, isPaused bool) error {
	if isPaused {
		return process.Signal(syscall.SIGSTOP)
	}
	return process.Signal(syscall.SIGCONT)
}
