package sizing

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

const (
	// At the kernel's default, the Go runtime's monitor thread causes almost half of a node's context switches.
	defaultTimerSlackNanoseconds = 50_000
	timerSlackNanoseconds        = 250_000
)

// RaiseTimerSlack lets the kernel delay this process's timers by 250 us, unless the slack already
// differs from the default. A thread can set only its own slack, and the runtime's threads already
// exist, so this function executes the program again: call it before any other work.
// The slack is only a hint, so a failure is ignored.
func RaiseTimerSlack() {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	executable, err := os.Executable()
	if err != nil || getTimerSlack() != defaultTimerSlackNanoseconds {
		return
	}
	if unix.Prctl(unix.PR_SET_TIMERSLACK, timerSlackNanoseconds, 0, 0, 0) == nil && getTimerSlack() == timerSlackNanoseconds {
		_ = unix.Exec(executable, os.Args, os.Environ())
	}
}

func getTimerSlack() (nanoseconds int) {
	nanoseconds, _ = unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	return nanoseconds
}
