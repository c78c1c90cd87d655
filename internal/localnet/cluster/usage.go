package cluster

import (
	"github.com/prometheus/procfs"

	"kiwara.example/kiwara/internal/node"
)

// Usage is the resource use of a set of processes. It is read from /proc, and is zero on a system
// without it.
type Usage struct {
	// CPUSeconds is the sum of their user and system time.
	CPUSeconds float64
	// PeakRSSBytes is the highest resident set size that any one of them reached.
	PeakRSSBytes uint64
	// TotalPeakRSSBytes is the sum of each node's or generator's highest resident set size.
	TotalPeakRSSBytes uint64
}

// Merge returns the usage of the union of two disjoint sets of processes.
func (u Usage) Merge(other Usage) Usage {
	return Usage{u.CPUSeconds + other.CPUSeconds, max(u.PeakRSSBytes, other.PeakRSSBytes), u.TotalPeakRSSBytes + other.TotalPeakRSSBytes}
}

// GetNodeUsage returns a node's usage since Start, killed processes included.
func (c *Cluster) GetNodeUsage(id node.ID) Usage {
	local := c.nodes[id]
	local.mutex.Lock()
	defer local.mutex.Unlock()
	return local.measureUsage()
}

// measureUsage returns the usage of all of n's processes. It requires n.mutex.
func (n *localNode) measureUsage() Usage {
	if n.process == nil {
		return n.pastUsage
	}
	usage := n.pastUsage.Merge(MeasureProcess(n.process.command.Process.Pid))
	// The processes of one node never run together.
	usage.TotalPeakRSSBytes = usage.PeakRSSBytes
	return usage
}

// MeasureProcess returns the usage of the process with the given pid, or zero if it has exited.
func MeasureProcess(pid int) (usage Usage) {
	entry, err := procfs.NewProc(pid)
	if err != nil {
		return usage
	}
	if stat, err := entry.Stat(); err == nil {
		usage.CPUSeconds = stat.CPUTime()
	}
	if status, err := entry.NewStatus(); err == nil {
		usage.PeakRSSBytes, usage.TotalPeakRSSBytes = status.VmHWM, status.VmHWM
	}
	return usage
}
