package parallel

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPoolServesConcurrentAndNestedLoops(t *testing.T) {
	const outerCount, innerCount, workerCount = 6, 200, 3
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for range 100 {
				visits := make([]int, outerCount*innerCount)
				RunPooled(outerCount, workerCount, func(outer int) {
					RunPooled(innerCount, workerCount, func(inner int) { visits[outer*innerCount+inner]++ })
				})
				assert.Equal(t, slices.Repeat([]int{1}, len(visits)), visits)
			}
		})
	}
	callers.Wait()
}

// steppedLoop is a loop whose iterations each end when the test says so.
type steppedLoop struct {
	// running has one element for each iteration that has started and not ended.
	running, steps chan struct{}
	hasReturned    chan struct{}
}

const testSlotCount = 4

func startSteppedLoop(pool *workerPool, count, workerCount int) *steppedLoop {
	l := &steppedLoop{running: make(chan struct{}, count), steps: make(chan struct{}), hasReturned: make(chan struct{}, 1)}
	go func() {
		pool.runLoop(count, workerCount, testSlotCount, func(int) {
			l.running <- struct{}{}
			<-l.steps
			<-l.running
		})
		l.hasReturned <- struct{}{}
	}()
	synctest.Wait()
	return l
}

func (l *steppedLoop) endIterations(count int) {
	for range count {
		l.steps <- struct{}{}
		synctest.Wait()
	}
}

func TestPoolLimitsALoopToItsWorkerCountAndWaitsForEveryIteration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := startSteppedLoop(new(workerPool), 10, 3)
		require.Len(t, l.running, 3)
		l.endIterations(9)
		require.Empty(t, l.hasReturned)
		l.endIterations(1)
		require.Len(t, l.hasReturned, 1)
	})
}

func TestPoolGivesASlotToEachCallerAndTheOthersToTheOldestLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := new(workerPool)
		older := startSteppedLoop(pool, 20, 8)
		require.Len(t, older.running, testSlotCount)

		newer := startSteppedLoop(pool, 10, 8)
		older.endIterations(testSlotCount)
		require.Len(t, older.running, testSlotCount-1)
		require.Len(t, newer.running, 1)

		older.endIterations(20 - testSlotCount)
		require.Len(t, newer.running, testSlotCount)
		newer.endIterations(10)
		require.EqualValues(t, testSlotCount, pool.freeSlotCount.Load())
	})
}
