package parallel

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForEachVisitsEveryIndexOnce(t *testing.T) {
	for _, count := range []int{0, 1, 1000} {
		visits := make([]int, count)
		ForEach(count, func(index int) { visits[index]++ })
		require.Equal(t, slices.Repeat([]int{1}, count), visits)
	}
}

func TestSpareThreadsAreNotWorkers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	defer fixedWorkerCount.Store(0)
	AddSpareThreads()
	require.Equal(t, 3, CountWorkers())
	require.Greater(t, runtime.GOMAXPROCS(0), 2*CountWorkers())
}
