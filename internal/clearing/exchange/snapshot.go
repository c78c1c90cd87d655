package exchange

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/protocol"
)

const snapshotPageTraders = 64

// Snapshot is an immutable view of an Exchange. Replicas that applied the same batches encode identical bytes,
// whether or not they were restored in between. Books and reservations are not stored; Restore derives them from
// the orders.
//
// Traders are copied on write: each is copied by the first to need it, either a reader of the snapshot or a later
// batch that is about to change it. A Snapshot is safe for concurrent use, also with its Exchange.
type Snapshot struct {
	version     uint8
	header      protocol.ResultHeader
	assets      []protocol.Asset
	instruments []instrument
	// referencePrices, marketData and bands are indexed by instrument.
	referencePrices   []int64
	marketData        []marketRecords
	bands             []protocol.BandState
	owners            []protocol.TraderID
	defaultQuotaSlots uint32

	// liveTraders belongs to the Exchange. An element is unchanged until it has been copied to pages.
	liveTraders   []trader
	pages         []atomic.Pointer[snapshotPage]
	uncopiedCount atomic.Int64
}

type snapshotPage [snapshotPageTraders]struct {
	once   sync.Once
	trader *traderSnapshot
}

type traderSnapshot struct {
	settings        traderSettings
	registrationKey *protocol.PublicKey
	movementIDs     []usedMovementID
	// balances is encoded, which is as fast as copying because it touches less new memory.
	balances []byte
	// orders holds the open orders, withdrawn ones included, in no particular order.
	orders pagedList[order]
}

// Snapshot takes a time that does not depend on the number of accounts or orders, unless the previous snapshot has not
// copied every trader. It panics while a batch is running, whose changes may be speculative.
func (e *Exchange) Snapshot() *Snapshot {
	if e.batch.input != nil {
		panic(fmt.Sprintf("snapshot requested before batch %d is committed", e.batch.header.Batch))
	}
	if e.releaseCopiedSnapshot(); e.pendingSnapshot != nil {
		e.pendingSnapshot.CopyTraders()
	}
	s := &Snapshot{
		version: getSnapshotVersion(e.network.RulesAt(e.header.Batch)), header: e.header, assets: e.assets, owners: e.owners,
		instruments: slices.Clone(e.instruments), referencePrices: make([]int64, len(e.books)), marketData: slices.Clone(e.marketData),
		defaultQuotaSlots: e.network.Parameters.TraderQuotaSlots, bands: slices.Clone(e.bands),
		liveTraders: e.traders, pages: make([]atomic.Pointer[snapshotPage], len(e.traders)/snapshotPageTraders+1),
	}
	for id := range e.books {
		s.referencePrices[id] = e.books[id].referencePrice
	}
	s.uncopiedCount.Store(int64(len(e.traders)))
	e.pendingSnapshot = s
	return s
}

func (e *Exchange) releaseCopiedSnapshot() {
	if e.pendingSnapshot != nil && e.pendingSnapshot.uncopiedCount.Load() == 0 {
		e.pendingSnapshot = nil
	}
}

// CopyTraders copies the remaining traders, on half of the workers. The sooner it is called, the fewer are left for
// later batches to copy.
func (s *Snapshot) CopyTraders() {
	parallel.Run(len(s.pages), countWorkers()/2, func(page int) {
		for id := page * snapshotPageTraders; id < min((page+1)*snapshotPageTraders, len(s.liveTraders)); id++ {
			s.getTrader(protocol.TraderID(id))
		}
	})
}

// getWritableTrader must precede a batch's first change of a trader.
func (e *Exchange) getWritableTrader(id protocol.TraderID) *trader {
	if s := e.pendingSnapshot; s != nil && int(id) < len(s.liveTraders) {
		s.getTrader(id)
	}
	return &e.traders[id]
}

// getTrader returns the copy of a trader, which is read-only.
func (s *Snapshot) getTrader(id protocol.TraderID) *traderSnapshot {
	page := &s.pages[id/snapshotPageTraders]
	if page.Load() == nil {
		page.CompareAndSwap(nil, &snapshotPage{})
	}
	entry := &page.Load()[id%snapshotPageTraders]
	entry.once.Do(func() {
		entry.trader = s.copyTrader(&s.liveTraders[id])
		s.uncopiedCount.Add(-1)
	})
	return entry.trader
}

func (s *Snapshot) copyTrader(live *trader) *traderSnapshot {
	copied := &traderSnapshot{
		settings: live.traderSettings, registrationKey: live.registrationKey, movementIDs: live.movementIDs.getEntries(),
		balances: s.encodeBalances(&live.balances), orders: pagedList[order]{first: make([]order, 0, min(firstPageLength, live.orders.countOrders()))},
	}
	for slot := range uint32(live.orders.slots.getLength()) {
		if o := live.orders.slots.at(slot); o.remaining > 0 {
			*copied.orders.appendStale() = *o
		}
	}
	return copied
}
