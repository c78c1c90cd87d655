package matching

import (
	"slices"

	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/routing"
	"kiwara.example/kiwara/internal/clearing/rules"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// pendingAuction is an auction whose book has the batch's changes. Its lists are as in task.
type pendingAuction struct {
	id             protocol.InstrumentID
	oneBatchOrders [2][]*book.Change
	insertedOrders []insertedOrder
	savedEntries   container.Span
}

func (a *pendingAuction) computeFillLimit() int {
	return rules.BaseFillLimit + rules.FillLimitPerNewOrder*(len(a.oneBatchOrders[0])+len(a.oneBatchOrders[1])+len(a.insertedOrders))
}

// deferSweep keeps a for finishSweeps. It copies the lists that the task's next book overwrites.
func (t *task) deferSweep(a pendingAuction) {
	a.oneBatchOrders = [2][]*book.Change{slices.Concat(a.oneBatchOrders[:]...)}
	a.insertedOrders, t.insertedOrders = slices.Clone(a.insertedOrders), t.insertedOrders[:len(t.insertedOrders)-len(a.insertedOrders)]
	t.sweeps = append(t.sweeps, a)
}

// finishSweeps runs the auctions that tasks have deferred until their number is known.
func (s *Step) finishSweeps(tasks []*task) {
	const sweepsPerWorker = 32
	sweepCount := 0
	for _, task := range tasks {
		sweepCount += len(task.sweeps)
	}
	parallel.Low.Run(len(tasks), min(routing.CountWorkers(), sweepCount/sweepsPerWorker), func(i int) {
		t := tasks[i]
		for _, sweep := range t.sweeps {
			// An auction's saved entries must be consecutive.
			start := len(t.savedEntries)
			t.savedEntries = append(t.savedEntries, container.GetSpan(t.savedEntries, sweep.savedEntries)...)
			sweep.savedEntries = container.NewSpan(start, len(t.savedEntries))

			b, clearing, fillLimit := &s.Books[sweep.id], t.findClearing(sweep.id), sweep.computeFillLimit()+s.Thresholds.SharedFillLimit/sweepCount
			for side := range b.Sides {
				clearing.Volume, _ = b.LimitVolume(&b.Sides[side], clearing.Volume, fillLimit)
			}
			t.finishAuction(&sweep, clearing, fillLimit)
			t.insertedOrders = append(t.insertedOrders, sweep.insertedOrders...)
		}
		t.sweeps = nil
		t.linkRestingOrders()
	})
}
