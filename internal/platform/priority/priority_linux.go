package priority

import (
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// niceness leaves the process a tenth of a contended core, so that it never stops.
const niceness = 10

// Lower applies to every thread of this process, and to the threads and processes
// that they start. It cannot be undone. The priority is only a hint, so failures are ignored.
func Lower() {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if status, err := thread.Stat(); err == nil {
			_ = unix.Setpriority(unix.PRIO_PROCESS, thread.PID, status.Nice+niceness)
		}
	}
}
