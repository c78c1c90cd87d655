package affinity

import (
	"errors"
	"fmt"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// ReadAllowed returns the CPUs on which the calling thread may run.
func ReadAllowed() (allowed CPUs, err error) {
	var mask unix.CPUSet
	if err := unix.SchedGetaffinity(currentThread, &mask); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	for cpu := range maxCPUCount {
		if mask.IsSet(cpu) {
			allowed = append(allowed, cpu)
		}
	}
	return allowed, nil
}

// ConfineProcess moves every thread of this process to c, which must not be empty.
func (c CPUs) ConfineProcess() error {
	threads, err := procfs.AllThreads(os.Getpid())
	if err != nil {
		return err
	}
	for _, thread := range threads {
		if err := c.confineThread(thread.PID); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

func (c CPUs) confineThread(threadID int) error {
	var mask unix.CPUSet
	for _, cpu := range c {
		mask.Set(cpu)
	}
	if err := unix.SchedSetaffinity(threadID, &mask); err != nil {
		return fmt.Errorf("set the CPU affinity to %v: %w", c, err)
	}
	return nil
}
