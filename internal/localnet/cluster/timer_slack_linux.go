package cluster

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"
)

// timerSlackNanoseconds lets the kernel delay a node's timers. At the default of 50 us, the Go
// runtime's monitor thread causes almost half of a local cluster's context switches.
const timerSlackNanoseconds = 250_000

// startWithTimerSlack relies on a child inheriting the slack of the thread that starts it. The
// slack is only a hint, so a failure to set it is ignored.
func startWithTimerSlack(command *exec.Cmd) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, timerSlackNanoseconds, 0, 0, 0)
	err := command.Start()
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) // 0 restores the default.
	return err
}
