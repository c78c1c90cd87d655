// Package trading runs step 1 of a batch: each trader's expiries and operations.
//
// A trader's operations must be applied in order, so that part is kept short. Decoding them and reading the state of
// earlier batches is a separate stage, which all cores share for a trader that dominates a batch. A new order goes
// straight to its book, and joins its trader's state at the commit if it is still open.
package trading

import (
	"cmp"
	"slices"
	"sync"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// Step divides the traders into tasks. It reuses its buffers, and carries no state from one batch to the next.
type Step struct {
	*rules.Batch
	summaries []envelopeSummary
	// revealStates holds the state of each envelope when the step last ran for its trader.
	revealStates []revealState
	// delistings has, for each trader, the delisted instruments in whose books it still has orders.
	delistings instrumentsByTrader
	// endedCalls is the same for State.EndedCalls.
	endedCalls instrumentsByTrader
	// barredFilters selects, for each trader, the orders of State.BarredAccounts.
	barredFilters map[protocol.TraderID][]portfolio.OrderFilter

	// Tasks is indexed by routing.IDRange.index, and taskStarts has the first trader of each. The other two lists have the
	// heaviest task first, so that a large trader finds large buffers in each batch.
	Tasks, TasksByWeight []*Task
	Ranges               []routing.IDRange
	taskStarts           []int
	// workerScratches holds *workerScratch.
	workerScratches sync.Pool
}

// Plan must follow ValidateInput and Batch.Start.
func (s *Step) Plan() {
	s.revealStates = container.ResizeZeroed(s.revealStates, len(s.Input.Envelopes))
	s.planTraderTasks()
	s.planEndedCalls()
	s.planDelistings()
	s.planBarredAccounts()
}

// HasNewOutput reports whether the step has run for a trader since the last result was built.
func (s *Step) HasNewOutput() bool {
	return slices.ContainsFunc(s.Tasks, func(task *Task) bool { return task.HasNewOutput })
}

// HasDeferredParticipant reports whether the step waits for the final input for some trader.
func (s *Step) HasDeferredParticipant() bool {
	return slices.ContainsFunc(s.Tasks, func(task *Task) bool { return task.hasDeferredParticipant })
}

// Run runs step 1 for the selected participants, unless it has run for their current reveals. Every rollback
// precedes every run, so a transfer may read the balances of another task.
func (s *Step) Run(isSelected func(protocol.TraderID) bool) {
	// The first call has no rollback, which saves a phase.
	isFirstCall := s.Header.InputDigest == protocol.Hash{}
	if !isFirstCall {
		s.RunTasks(func(task *Task) { task.selectParticipants(isSelected) })
	}
	startTask := func(task *Task) {
		if isFirstCall {
			task.listParticipants()
			task.selectParticipants(isSelected)
		}
	}
	var jobs []func()
	heavyCount, workerCount := s.countHeavyTasks(), routing.CountWorkersFor(s.Ranges)
	for _, task := range s.TasksByWeight[:heavyCount] {
		startTask(task)
		jobs = task.appendSharedJobs(jobs, workerCount)
	}
	if isFirstCall {
		jobs = append(jobs, s.HashInput)
	}
	for _, task := range s.TasksByWeight[heavyCount:len(s.Ranges)] {
		jobs = append(jobs, func() {
			startTask(task)
			task.applyParticipants()
		})
	}
	parallel.Run(len(jobs), workerCount, func(i int) { jobs[i]() })
}

// countHeavyTasks returns the number of tasks that might finish last unless all workers prepared their operations.
func (s *Step) countHeavyTasks() (count int) {
	// maxSharePercent is relative to the mean weight of a worker.
	const maxSharePercent = 75
	workerWeight := routing.SumWeights(s.Ranges) / routing.CountWorkersFor(s.Ranges)
	maxWeight := max(s.Thresholds.SharedPreparationWeight, workerWeight*maxSharePercent/100)
	for count < len(s.Ranges) && s.Ranges[count].Weight > maxWeight {
		count++
	}
	return count
}

// RunTasks calls run for each task in parallel, the heaviest first.
func (s *Step) RunTasks(run func(*Task)) {
	ranges := s.Ranges
	parallel.Run(len(ranges), routing.CountWorkersFor(ranges), func(i int) { run(s.Tasks[ranges[i].Index]) })
}

// RunTasksWith is RunTasks, in which the task of median weight also calls extra.
func (s *Step) RunTasksWith(extra func(), run func(*Task)) {
	medianIndex := s.Ranges[len(s.Ranges)/2].Index
	s.RunTasks(func(task *Task) {
		if task.IDs.Index == medianIndex {
			extra()
		}
		run(task)
	})
}

// CollectEffects returns the current effects in trader order.
func (s *Step) CollectEffects() (effects []*Effects) {
	for _, task := range s.Tasks {
		task.Effects = slices.DeleteFunc(task.Effects, func(effect *Effects) bool { return effect.isRolledBack })
		slices.SortFunc(task.Effects, func(a, b *Effects) int { return cmp.Compare(a.Sender, b.Sender) })
		effects = append(effects, task.Effects...)
	}
	return effects
}
