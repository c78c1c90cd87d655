package parallel

import "golang.org/x/sys/unix"

// backgroundNiceness leaves a thread a tenth of a contended CPU, so that it soon releases a lock or stops for the garbage collector.
const backgroundNiceness = 10

// lowerThreadPriority ignores failures, since the priority is only a hint.
func lowerThreadPriority() {
	const nicenessBias = 20 // getpriority(2) returns this minus the niceness.
	if priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()); err == nil {
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), nicenessBias-priority+backgroundNiceness)
	}
}
