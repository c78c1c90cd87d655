package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

// Only rules 2 have a fill limit; journal/fill-limit.md says why. Each side of an auction may fill baseFillLimit orders,
// plus fillLimitPerNewOrder for each new order. The auctions that need more are sweeps, and share sharedFillLimit equally.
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

			b, clearing, fillLimit := &e.books[sweep.id], t.findClearing(sweep.id), sweep.computeFillLimit()+e.thresholds.sharedFillLimit/sweepCount
			for side := range b.sides {
				clearing.Volume, _ = b.limitVolume(&b.sides[side], clearing.Volume, fillLimit)
			}
			t.finishAuction(&sweep, clearing, fillLimit)
			t.insertedOrders = append(t.insertedOrders, sweep.insertedOrders...)
		}
		t.sweeps = nil
		t.linkRestingOrders()
	})
}

// isSweep reports whether volume may fill more than fillLimit orders of a side.
func (b *book) isSweep(volume int64, fillLimit int) (mayExceed bool) {
	for side := 0; side < len(b.sides) && volume > int64(fillLimit) && !mayExceed; side++ {
		_, mayExceed = b.limitVolume(&b.sides[side], volume, fillLimit)
	}
	return mayExceed
}

// limitVolume returns the part of volume that the first fillLimit orders of s can fill, and reports whether the
// (limit, batch) groups that volume reaches have more orders than that.
func (b *book) limitVolume(s *bookSide, volume int64, fillLimit int) (lots int64, hasMoreOrders bool) {
	for i := len(s.levels) - 1; lots < volume; i-- {
		for index := s.levels[i].head; index != 0 && lots < volume; {
			for batch := b.entries[index].batch; index != 0 && b.entries[index].batch == batch; index = b.entries[index].next {
				if fillLimit == 0 {
					return min(volume, lots), true
				}
				lots, fillLimit = lots+b.entries[index].remaining, fillLimit-1
			}
		}
	}
	return volume, false
}

// isAuctionDue reports whether id needs an auction even if its book has no change. It must not be called after step 2.
func (e *Exchange) isAuctionDue(id int) bool {
	return e.isReopening(id) || (e.instruments[id].isCrossed && e.bands[id].ReopeningTimeMS == 0 && !e.instruments[id].isHalted)
}

func (r marketRecord) isCrossed() bool {
	bestAsk := protocol.ReadBestPrice(r.payload, protocol.SideSell)
	return bestAsk != 0 && protocol.ReadBestPrice(r.payload, protocol.SideBuy) >= bestAsk
}
