package parallel

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSpinningHelpersServeConcurrentAndNestedRuns(t *testing.T) {
	const outerCount, innerCount, workerCount = 6, 200, 3
	EnableSpinning()
	defer isSpinningEnabled.Store(false)
	var callers sync.WaitGroup
	for range 2 {
		callers.Go(func() {
			for range 200 {
				visits := make([]int, outerCount*innerCount)
				Run(outerCount, workerCount, func(outer int) {
					Run(innerCount, workerCount, func(inner int) { visits[outer*innerCount+inner]++ })
				})
				assert.Equal(t, slices.Repeat([]int{1}, len(visits)), visits)
			}
		})
	}
	callers.Wait()
}
