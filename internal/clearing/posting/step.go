// Package posting runs step 3 of a batch, encodes the slices, and commits the batch to the traders.
package posting

import (
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/clearing/matching"
	"kiwara.example/kiwara/internal/clearing/registry"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/clearing/trading"
)

// Step reuses its buffers, and carries no state from one batch to the next.
type Step struct {
	*rules.Batch
	traderStep  *trading.Step
	auctionStep *matching.Step
	changes     *registry.Changes
	// tasks is in trader order, and tasksByWeight matches that of the trading step.
	tasks, tasksByWeight []*task
	// executions and movements are addressed to tasks.
	executions        routing.Router[matching.Execution]
	movements         routing.Router[trading.Movement]
	executionOutboxes []routing.Outbox[matching.Execution]
	// instrumentSections is indexed by shard.
	instrumentSections [][]byte
	// hasCommittedParts is set between an AssembleSlices that has started the commit, and Commit.
	hasCommittedParts bool
}

// NewStep returns the step that takes the outputs of traderStep and auctionStep.
func NewStep(traderStep *trading.Step, auctionStep *matching.Step) *Step {
	batch := traderStep.Batch
	return &Step{Batch: batch, traderStep: traderStep, auctionStep: auctionStep, instrumentSections: make([][]byte, batch.Network.Parameters.ShardCount)}
}

// Run computes the records and the postings. It leaves the orders and the balances to Commit, so it can be repeated.
// An error means that an invariant is violated.
func (s *Step) Run(effects []*trading.Effects, changes *registry.Changes) error {
	s.changes = changes
	s.assignTasks()
	s.routeExecutions()
	s.routeMovements(effects)
	s.encodeSections()
	return s.joinViolations(s.checkAssetSums())
}

func (s *Step) assignTasks() {
	for len(s.tasksByWeight) < len(s.traderStep.Tasks) {
		source := s.traderStep.TasksByWeight[len(s.tasksByWeight)]
		s.tasksByWeight = append(s.tasksByWeight, &task{step: s, source: source, encoder: newSectionEncoder(s.Network.Parameters.ShardCount)})
	}
	s.tasks = s.tasks[:0]
	for _, source := range s.traderStep.Tasks {
		s.tasks = append(s.tasks, s.tasksByWeight[source.Rank])
	}
	// The last task encodes the sections of new traders.
	s.tasks[len(s.tasks)-1].source.IDs.End = len(s.Traders)
}

// routeExecutions groups the executions by trader task, in instrument order.
func (s *Step) routeExecutions() {
	s.executionOutboxes = s.executionOutboxes[:0]
	for id := range s.auctionStep.Auctions {
		if output := &s.auctionStep.Auctions[id]; len(output.Executions.Messages) > 0 {
			s.executionOutboxes = append(append(s.executionOutboxes, output.Executions), output.LaterExecutions...)
		}
	}
	s.executions.Route(len(s.traderStep.Ranges), s.executionOutboxes, nil)
}

// routeMovements groups the movements of effects by the tasks of their owners.
func (s *Step) routeMovements(effects []*trading.Effects) {
	var outboxes []routing.Outbox[trading.Movement]
	for _, effect := range effects {
		destinations := make([]uint32, len(effect.Movements))
		for i := range destinations {
			destinations[i] = s.traderStep.FindTaskIndex(effect.Movements[i].Owner)
		}
		outboxes = append(outboxes, routing.Outbox[trading.Movement]{Destinations: destinations, Messages: effect.Movements})
	}
	s.movements.Route(len(s.traderStep.Ranges), outboxes, nil)
}

// encodeSections runs step 3. Only the owner of the fee account, which has a task to itself, waits for the others' fills.
func (s *Step) encodeSections() {
	feeOwner, tasks := s.Owners[s.FeeAccount], s.tasks
	feeTask := tasks[s.traderStep.FindTaskIndex(feeOwner)]
	s.traderStep.RunTasks(func(source *trading.Task) {
		task := s.tasksByWeight[source.Rank]
		task.startPosting()
		if task == feeTask {
			task.postTrader(feeOwner)
		} else {
			task.postAndEncodeTraders()
		}
	})
	for _, task := range tasks {
		for _, fee := range task.fees {
			feeTask.post(fee.key, fee.amount)
		}
	}
	feeTask.encodeTrader(feeOwner, feeTask.takeParticipant(feeOwner))
}

// checkAssetSums returns an error unless each asset's postings sum to zero.
func (s *Step) checkAssetSums() error {
	checksum := int64(0)
	for _, task := range s.tasks {
		checksum += task.postingChecksum
	}
	if checksum == 0 {
		return nil
	}
	sums := make([]int64, len(s.Assets))
	for _, task := range s.tasks {
		for _, posted := range task.postings {
			sums[s.Traders[posted.trader].Balances.Holdings[posted.holding].Key.Asset()] += posted.delta
		}
	}
	if asset := slices.IndexFunc(sums, func(sum int64) bool { return sum != 0 }); asset >= 0 {
		return fmt.Errorf("the postings of asset %d sum to %d, expected 0", asset, sums[asset])
	}
	return nil
}

// joinViolations returns an error if violation or that of any task is not nil.
func (s *Step) joinViolations(violation error) error {
	for _, task := range s.tasks {
		violation = errors.Join(violation, task.violation)
	}
	if violation != nil {
		return fmt.Errorf("batch %d violates an invariant: %w", s.Header.Batch, violation)
	}
	return nil
}
