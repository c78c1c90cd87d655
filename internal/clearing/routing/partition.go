// Package routing divides traders or instruments into parallel tasks, and moves messages between those in an order that
// does not depend on the division.
package routing

import (
	"cmp"
	"slices"

	"kiwara.example/kiwara/internal/platform/parallel"
)

const (
	// MinTaskWeight is about 1,000 operations or book changes. A smaller batch runs on the calling goroutine.
	MinTaskWeight = 1000
	// maxTaskWeight keeps a trader that overstates its size classes from merging the other traders' tasks.
	maxTaskWeight  = 16_000
	tasksPerWorker = 8
	// No task has more of the remaining weight than gives each worker lastTasksPerWorker.
	lastTasksPerWorker = 2
	// More than baseWorkers pay for their wake-ups only if each gets largeWorkerWeight.
	baseWorkers       = 8
	largeWorkerWeight = 16_000
)

// CountWorkers returns the number of goroutines for a phase of a small or unknown weight.
func CountWorkers() int { return min(parallel.CountWorkers(), baseWorkers) }

// CountWorkersForWeight returns the number of goroutines that weight keeps busy.
func CountWorkersForWeight(weight int) int {
	return min(parallel.CountWorkers(), 1+weight/MinTaskWeight, max(baseWorkers, weight/largeWorkerWeight))
}

// IDRange is the traders or instruments [start, end) of the task at index.
type IDRange struct{ Index, Start, End, Weight int }

// SumWeights returns the total weight of ranges.
func SumWeights(ranges []IDRange) (total int) {
	for _, ids := range ranges {
		total += ids.Weight
	}
	return total
}

// CountWorkersFor returns the number of goroutines that ranges keep busy.
func CountWorkersFor(ranges []IDRange) int {
	return CountWorkersForWeight(SumWeights(ranges))
}

// Partitioner divides IDs into ranges of similar weight. The last ones are lighter, so that the workers finish together.
type Partitioner struct {
	targetWeight, remainingWeight, workerCount int
	ranges                                     []IDRange
	current                                    IDRange
}

// NewPartitioner returns a Partitioner for IDs whose weights sum to totalWeight.
func NewPartitioner(totalWeight int) Partitioner {
	workerCount := CountWorkersForWeight(totalWeight)
	targetWeight := min(maxTaskWeight, max(MinTaskWeight, totalWeight/(tasksPerWorker*workerCount)))
	return Partitioner{targetWeight: targetWeight, remainingWeight: totalWeight, workerCount: workerCount}
}

// AddID must be called in ascending order. An ID that is skipped has no weight.
func (p *Partitioner) AddID(id, weight int) {
	if p.current.Weight > 0 && p.current.Weight+weight > p.targetWeight {
		p.EndRange(id)
	}
	p.current.Weight += weight
}

// EndRange ends the current range before the ID end.
func (p *Partitioner) EndRange(end int) {
	p.remainingWeight -= p.current.Weight
	p.targetWeight = min(p.targetWeight, max(MinTaskWeight, p.remainingWeight/(lastTasksPerWorker*p.workerCount)))
	p.current.End = end
	p.ranges = append(p.ranges, p.current)
	p.current = IDRange{Index: len(p.ranges), Start: end}
}

// Finish returns ranges that cover the IDs below end. Their indexes follow the IDs, and the list has the heaviest
// range first, so that a hot trader or instrument starts first.
func (p *Partitioner) Finish(end int) []IDRange {
	p.EndRange(end)
	slices.SortFunc(p.ranges, func(a, b IDRange) int { return cmp.Compare(b.Weight, a.Weight) })
	return p.ranges
}

// PartitionIDs divides the IDs below len(weights).
func PartitionIDs(weights []int32) []IDRange {
	total := 0
	for _, weight := range weights {
		total += int(weight)
	}
	p := NewPartitioner(total)
	for id, weight := range weights {
		p.AddID(id, int(weight))
	}
	return p.Finish(len(weights))
}
