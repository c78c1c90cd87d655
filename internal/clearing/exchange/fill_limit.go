package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// From rules 2 on, each side of an auction may fill baseFillLimit orders, plus fillLimitPerNewOrder for each new order.
// The auctions that need more are sweeps, and share sharedFillLimit equally. So a batch's fills are bounded by its
// operations, however many orders rest.
const (
	baseFillLimit        = 4
	fillLimitPerNewOrder = 2
	sharedFillLimit      = 1 << 14
)

// pendingAuction is an auction whose book has the batch's changes. Its lists are as in bookTask.
type pendingAuction struct {
	id             protocol.InstrumentID
	oneBatchOrders [2][]*bookChange
	insertedOrders []insertedOrder
	savedEntries   span
}

func (a *pendingAuction) computeFillLimit() int {
	return baseFillLimit + fillLimitPerNewOrder*(len(a.oneBatchOrders[0])+len(a.oneBatchOrders[1])+len(a.insertedOrders))
}

// deferSweep keeps a for finishSweeps. It copies the lists that the task's next book overwrites.
func (t *bookTask) deferSweep(a pendingAuction) {
	a.oneBatchOrders = [2][]*bookChange{slices.Concat(a.oneBatchOrders[:]...)}
	a.insertedOrders, t.insertedOrders = slices.Clone(a.insertedOrders), t.insertedOrders[:len(t.insertedOrders)-len(a.insertedOrders)]
	t.sweeps = append(t.sweeps, a)
}

// finishSweeps runs the auctions that tasks have deferred until their number is known.
func (e *Exchange) finishSweeps(tasks []*bookTask) {
	const sweepsPerWorker = 32
	sweepCount := 0
	for _, task := range tasks {
		sweepCount += len(task.sweeps)
	}
	parallel.Run(len(tasks), min(countWorkers(), sweepCount/sweepsPerWorker), func(i int) {
		t := tasks[i]
		for _, sweep := range t.sweeps {
			// An auction's saved entries must be consecutive.
			start := len(t.savedEntries)
			t.savedEntries = append(t.savedEntries, getSpan(t.savedEntries, sweep.savedEntries)...)
			sweep.savedEntries = newSpan(start, len(t.savedEntries))

			clearing := t.findClearing(sweep.id)
			clearing.Volume = e.books[sweep.id].limitVolume(clearing.Volume, sweep.computeFillLimit()+e.thresholds.sharedFillLimit/sweepCount)
			t.finishAuction(&sweep, clearing)
			t.insertedOrders = append(t.insertedOrders, sweep.insertedOrders...)
		}
		t.sweeps = nil
		t.linkRestingOrders()
	})
}

// limitVolume returns the part of volume that fills at most fillLimit orders of each side.
func (b *book) limitVolume(volume int64, fillLimit int) int64 {
	for side := range b.sides {
		if volume > int64(fillLimit) {
			volume = b.limitSideVolume(&b.sides[side], volume, fillLimit)
		}
	}
	return volume
}

// limitSideVolume takes whole (limit, batch) groups. Of the first that has too many orders, it takes one lot for each
// remaining fill, because a pro rata allocation may give each lot to another order.
func (b *book) limitSideVolume(s *bookSide, volume int64, fillLimit int) (lots int64) {
	for i := len(s.levels) - 1; lots < volume; i-- {
		for index := s.levels[i].head; index != 0 && lots < volume; {
			partialLots := lots + int64(fillLimit)
			for batch := b.entries[index].batch; index != 0 && b.entries[index].batch == batch; index = b.entries[index].next {
				if fillLimit == 0 || partialLots >= volume {
					return min(volume, partialLots)
				}
				lots, fillLimit = lots+b.entries[index].remaining, fillLimit-1
			}
		}
	}
	return volume
}

// isAuctionDue reports whether id needs an auction even if its book has no change. It must not be called after step 2.
func (e *Exchange) isAuctionDue(id int) bool {
	return e.isReopening(id) || (e.instruments[id].isCrossed && e.bands[id].ReopeningTimeMS == 0 && !e.instruments[id].isHalted)
}

func (r marketRecord) isCrossed() bool {
	bestAsk := protocol.ReadBestPrice(r.payload, protocol.SideSell)
	return bestAsk != 0 && protocol.ReadBestPrice(r.payload, protocol.SideBuy) >= bestAsk
}
