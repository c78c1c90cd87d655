// Package matching runs step 2 of a batch: it applies the book changes, runs each auction, and encodes the fills.
package matching

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/clearing/trading"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// Step reuses its buffers, and carries no state from one batch to the next.
type Step struct {
	*rules.Batch
	traderStep *trading.Step
	// tasks has the heaviest task first, so that a large book finds large buffers in each batch.
	tasks       []*task
	changes     routing.Router[book.Change]
	withdrawals routing.Router[uint32]
	// Auctions is indexed by instrument, and lacks those that the running batch lists.
	Auctions []AuctionOutput
	// isBookStale marks the instruments whose changes differ from those of their last auction.
	isBookStale    []bool
	hasRunAuctions bool
}

// NewStep returns the step that takes the book changes of traderStep.
func NewStep(traderStep *trading.Step) *Step {
	return &Step{Batch: traderStep.Batch, traderStep: traderStep}
}

// Plan must follow Batch.Start.
func (s *Step) Plan() {
	s.Auctions, s.hasRunAuctions = container.ResizeZeroed(s.Auctions, len(s.Instruments)), false
	for _, task := range s.tasks {
		task.reset()
	}
}

// GetMarketData returns the encoded protocol.MarketData of an instrument in the running batch, or nil.
func (s *Step) GetMarketData(id int) []byte {
	if id >= len(s.Auctions) {
		return nil
	}
	return s.Auctions[id].marketData
}

// CountFills returns the number of fills in the running batch.
func (s *Step) CountFills() (count int) {
	for id := range s.Auctions {
		count += s.Auctions[id].fillCount
	}
	return count
}

// Run routes the book changes, and runs step 2 for each instrument whose changes are new.
func (s *Step) Run() {
	s.isBookStale = container.ResizeZeroed(s.isBookStale, len(s.Instruments))
	for id := range s.isBookStale {
		// A sweep depends on the other books.
		s.isBookStale[id] = !s.hasRunAuctions || s.Auctions[id].IsSweep
	}
	var outboxes []routing.Outbox[book.Change]
	var withdrawals []routing.Outbox[uint32]
	for _, task := range s.traderStep.Tasks {
		task.MarkStaleBooks(s.isBookStale, !s.hasRunAuctions)
		withdrawals = append(withdrawals, task.Withdrawals)
		outboxes = task.AppendBookChanges(outboxes)
	}
	s.hasRunAuctions = true
	s.withdrawals.Route(len(s.Instruments), withdrawals, nil)
	s.changes.Route(len(s.Instruments), outboxes, s.isBookStale)
	weights := slices.Clone(s.changes.Counts)
	for id, count := range s.withdrawals.Counts {
		weights[id] += count
	}
	ranges := routing.PartitionIDs(weights)
	for len(s.tasks) < len(ranges) {
		s.tasks = append(s.tasks, newTask(s, len(s.tasks)))
	}
	parallel.Low.Run(len(ranges), routing.CountWorkersFor(ranges), func(i int) { s.tasks[i].clearBooks(ranges[i]) })
	s.finishSweeps(s.tasks[:len(ranges)])
}

// CommitMarketData stores the running batch's market data in the state.
func (s *Step) CommitMarketData() {
	if s.Version == protocol.Rules1 {
		return
	}
	for id := range s.Auctions {
		output, records := &s.Auctions[id], &s.MarketData[id]
		if output.marketData != nil {
			records.Latest = market.Record{Batch: s.Header.Batch, Payload: slices.Clone(output.marketData)}
			if output.IsSweep || s.Instruments[id].IsCrossed {
				s.Instruments[id].IsCrossed = records.Latest.IsCrossed()
			}
		}
		if output.fillCount > 0 {
			records.Auction = records.Latest
		}
	}
}

// prefetchBook prefetches the book of id, if it has changes, and the header of a later book.
func (s *Step) prefetchBook(id int) {
	const headerDistance = 4
	container.PrefetchElement(s.Books, uint32(min(id+headerDistance, len(s.Books)-1)))
	if changeCount := int(s.changes.Counts[id]); changeCount > 0 {
		memory.PrefetchSlice(s.changes.GetMessages(id)[:min(changeCount, container.PrefetchGroupSize)])
		s.Books[id].PrefetchForChanges(changeCount)
	}
}
