// Package affinity confines processes to sets of CPUs. It works on Linux only.
package affinity

import (
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
)

// maxCPUCount is the capacity of the system call's mask.
const maxCPUCount = 1024

// CPUs is a set of CPU numbers in increasing order. An empty one means no confinement.
type CPUs []int

// UnmarshalText parses a list such as 0-3,8.
func (c *CPUs) UnmarshalText(text []byte) error {
	var parsed CPUs
	for item := range strings.SplitSeq(string(text), ",") {
		firstText, lastText, isRange := strings.Cut(item, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(lastText)
		if firstErr != nil || lastErr != nil || first > last || last >= maxCPUCount {
			return fmt.Errorf("the CPU list is %q, expected numbers below %d and ranges, such as 0-3,8", text, maxCPUCount)
		}
		for cpu := first; cpu <= last; cpu++ {
			parsed = append(parsed, cpu)
		}
	}
	slices.Sort(parsed)
	*c = slices.Compact(parsed)
	return nil
}

// Subtract returns the CPUs of c that other lacks.
func (c CPUs) Subtract(other CPUs) CPUs {
	return slices.DeleteFunc(slices.Clone(c), func(cpu int) bool { return slices.Contains(other, cpu) })
}

// StartCommand starts command on c. The child inherits the mask of the thread that
// creates it, so its runtime never sees another CPU.
func (c CPUs) StartCommand(command *exec.Cmd) error {
	if len(c) == 0 {
		return command.Start()
	}
	result := make(chan error)
	go func() {
		// The thread stays locked, so it exits with this goroutine and no other goroutine gets its mask.
		runtime.LockOSThread()
		err := c.confineThread(currentThread)
		if err == nil {
			err = command.Start()
		}
		result <- err
	}()
	return <-result
}

// currentThread is the thread ID that selects the calling thread.
const currentThread = 0
