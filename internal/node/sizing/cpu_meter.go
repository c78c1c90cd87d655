package sizing

import (
	"time"

	"github.com/prometheus/procfs"

	"kiwara.example/kiwara/internal/platform/parallel"
)

// CPUMeter measures how short of CPU time this process is. The zero value is ready.
type CPUMeter struct{ previous cpuSample }

type cpuSample struct {
	takenAt time.Time
	// idleSeconds is the mean over the machine's CPUs, and usedSeconds that over this process's workers.
	idleSeconds, usedSeconds float64
}

// MeasureUtilization returns, for the time since its last call, the busy share of the CPUs that this process may use or of
// this process's workers, whichever is higher. It returns 0 at first, and on a system without /proc.
func (m *CPUMeter) MeasureUtilization() float64 {
	current, err := readCPUSample()
	previous := m.previous
	if m.previous = current; err != nil || previous.takenAt.IsZero() {
		return 0
	}
	elapsedSeconds := current.takenAt.Sub(previous.takenAt).Seconds()
	return max(elapsedSeconds-(current.idleSeconds-previous.idleSeconds), current.usedSeconds-previous.usedSeconds) / elapsedSeconds
}

func readCPUSample() (cpuSample, error) {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return cpuSample{}, err
	}
	machine, err := fileSystem.Stat()
	if err != nil {
		return cpuSample{}, err
	}
	process, err := fileSystem.Self()
	if err != nil {
		return cpuSample{}, err
	}
	status, err := process.NewStatus()
	if err != nil {
		return cpuSample{}, err
	}
	idleSeconds, cpuCount := 0.0, 0.0
	for _, index := range status.CpusAllowedList {
		if cpu, isOnline := machine.CPU[int64(index)]; isOnline {
			idleSeconds, cpuCount = idleSeconds+cpu.Idle+cpu.Iowait, cpuCount+1
		}
	}
	usage, err := process.Stat()
	return cpuSample{time.Now(), idleSeconds / cpuCount, usage.CPUTime() / float64(parallel.CountWorkers())}, err
}
