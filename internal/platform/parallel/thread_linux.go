package parallel

import (
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

type cpuTable struct {
	allowed unix.CPUSet
	ids     []int
	counts  [1024]int
}

func newCPUTable() *cpuTable {
	t := &cpuTable{}
	_ = unix.SchedGetaffinity(0, &t.allowed)
	for cpu := range t.counts {
		if t.allowed.IsSet(cpu) {
			t.ids = append(t.ids, cpu)
		}
	}
	return t
}

func (t *cpuTable) findFree() int {
	best := t.ids[0]
	for _, cpu := range t.ids {
		if t.counts[cpu] <= t.counts[best] {
			best = cpu
		}
	}
	return best
}

func (t *cpuTable) moveTo(cpu int) {
	runtime.LockOSThread()
	var set unix.CPUSet
	set.Set(cpu)
	_ = unix.SchedSetaffinity(0, &set)
	_ = unix.SchedSetaffinity(0, &t.allowed)
	runtime.UnlockOSThread()
}

func getCPU() int {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
	return int(cpu)
}

type threadParker struct {
	id      int
	isWoken atomic.Uint32
}

func (t *threadParker) prepare() {
	runtime.LockOSThread()
	t.id = unix.Gettid()
	t.isWoken.Store(0)
}

func (t *threadParker) park(cpus *cpuTable) {
	for t.isWoken.Load() == 0 {
		_, _, _ = unix.Syscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&t.isWoken)), 128, 0, 0, 0, 0)
	}
	if direct == 1 {
		_ = unix.SchedSetaffinity(0, &cpus.allowed)
	}
	runtime.UnlockOSThread()
}

func (t *threadParker) unpark(cpu int) {
	if direct == 1 {
		var set unix.CPUSet
		set.Set(cpu)
		_ = unix.SchedSetaffinity(t.id, &set)
	}
	t.isWoken.Store(1)
	_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&t.isWoken)), 129, 1, 0, 0, 0)
}

func setSlice(slice time.Duration) {
	entries, _ := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		id, _ := strconv.Atoi(entry.Name())
		if attributes, err := unix.SchedGetAttr(id, 0); err == nil {
			attributes.Runtime = uint64(slice)
			_ = unix.SchedSetAttr(id, attributes, 0)
		}
	}
}
