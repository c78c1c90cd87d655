package priority

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// SetTimeSlice applies to every thread of this process, and to the threads that they start.
func SetTimeSlice(slice time.Duration) {
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if attributes, err := unix.SchedGetAttr(thread.PID, 0); err == nil {
			attributes.Runtime = uint64(slice)
			_ = unix.SchedSetAttr(thread.PID, attributes, 0)
		}
	}
}
