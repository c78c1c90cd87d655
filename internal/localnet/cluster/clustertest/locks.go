package clustertest

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/stretchr/testify/require"
)

const (
	lockPollInterval = 50 * time.Millisecond
	// cpusPerCluster is what an idle cluster with batches of 50 ms uses.
	cpusPerCluster = 2
	// Up to minClusterCount, each CPU gets a cluster, because the tests would otherwise take twice as long on a small machine.
	minClusterCount = 4
)

var (
	// cpuOwners has the name of each test of this process that has reserved a CPU.
	cpuOwners sync.Map
	// cpuQueue lets only one test of this process poll the locks.
	cpuQueue sync.Mutex
)

// ReserveCPU waits until one of this process's CPUs has no cluster of another test, in any package or
// checkout, and reserves it until t ends. That bounds the number of clusters; it pins no process.
// Start calls it, so only a test that starts nodes in another way needs to. It skips t under -short.
//
// A reservation covers all clusters of t and of its subtests. Those subtests must not call t.Parallel:
// they would wait for the -parallel limit, which tests that wait for this CPU can exhaust. Use RunConcurrently.
func ReserveCPU(t testing.TB) {
	t.Helper()
	skipIfShort(t)
	if hasReservedCPU(t.Name()) {
		return
	}
	cpus, err := listCPUs()
	require.NoError(t, err)
	cpuCount := min(len(cpus), runtime.GOMAXPROCS(0)) // GOMAXPROCS also follows a container's CPU quota.
	clusterCount := min(cpuCount, max(minClusterCount, cpuCount/cpusPerCluster))
	var names []string
	for _, cpu := range cpus[:clusterCount] {
		names = append(names, fmt.Sprint("cpu-", cpu))
	}
	cpuQueue.Lock()
	defer cpuQueue.Unlock()
	unlock, err := lockAnyFile(t.Context(), names...)
	require.NoError(t, err)
	t.Cleanup(unlock)
	cpuOwners.Store(t.Name(), true)
	t.Cleanup(func() { cpuOwners.Delete(t.Name()) })
}

func hasReservedCPU(testName string) bool {
	if _, isOwner := cpuOwners.Load(testName); isOwner {
		return true
	}
	separatorIndex := strings.LastIndex(testName, "/")
	return separatorIndex >= 0 && hasReservedCPU(testName[:separatorIndex])
}

// RunConcurrently runs subtests that share the cluster of t, all at once, and waits for them.
func RunConcurrently(t *testing.T, subtests map[string]func(*testing.T)) {
	var group sync.WaitGroup
	for name, subtest := range subtests {
		group.Go(func() { t.Run(name, subtest) })
	}
	group.Wait()
}

// lockAnyFile waits for any one of the named locks, which all of this user's test processes share.
func lockAnyFile(ctx context.Context, names ...string) (unlock func(), err error) {
	directory := filepath.Join(os.TempDir(), fmt.Sprint("kiwara-test-locks-", os.Getuid()))
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	for {
		for _, name := range names {
			lock := flock.New(filepath.Join(directory, name))
			isLocked, err := lock.TryLock()
			if err != nil {
				return nil, err
			}
			if isLocked {
				return func() { lock.Close() }, nil
			}
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("wait for one of the locks %v in %s: %w", names, directory, ctx.Err())
		case <-time.After(lockPollInterval):
		}
	}
}
