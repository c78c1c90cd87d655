package exchange

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/protocol"
)

const snapshotPageTraders = 64

// Snapshot is an immutable view of an Exchange. Replicas that applied the same batches encode identical bytes,
// whether or not they were restored in between. Books and reservations are not stored; Restore derives them from
// the orders.
//
// Traders are copied on write: each is copied by the first to need it, either a reader of the snapshot or a later
// batch that is about to change it. Balances are copied separately, because they are larger and change less often.
// A Snapshot is safe for concurrent use, also with its Exchange.
type Snapshot struct {
	version     uint8
	rules       protocol.RulesVersion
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
	liveTraders []trader
	pages       []atomic.Pointer[snapshotPage]
	// uncopiedCount counts each trader and its balances separately.
	uncopiedCount atomic.Int64
	// older has the earlier snapshots that were incomplete, until CopyTraders.
	older atomic.Pointer[[]*Snapshot]
}

type snapshotPage [snapshotPageTraders]snapshotEntry

type snapshotEntry struct {
	traderOnce, balancesOnce sync.Once
	trader                   *traderSnapshot
	// balances is encoded, which is as fast as copying because it touches less new memory.
	balances []byte
}

type traderSnapshot struct {
	settings        traderSettings
	registrationKey *protocol.PublicKey
	movementIDs     []usedMovementID
	// orders holds the open orders, withdrawn ones included, in no particular order.
	orders pagedList[order]
}

// Snapshot takes a time that does not depend on the number of accounts or orders.
// It panics while a batch is running, whose changes may be speculative.
func (e *Exchange) Snapshot() *Snapshot {
	if e.batch.input != nil {
		panic(fmt.Sprintf("snapshot requested before batch %d is committed", e.batch.header.Batch))
	}
	s := &Snapshot{
		version: getSnapshotVersion(e.network.RulesAt(e.header.Batch)), header: e.header, assets: e.assets, owners: e.owners,
		instruments: slices.Clone(e.instruments), referencePrices: make([]int64, len(e.books)), marketData: slices.Clone(e.marketData),
		defaultQuotaSlots: e.network.Parameters.TraderQuotaSlots, bands: slices.Clone(e.bands),
		rules: e.network.RulesAt(e.header.Batch), liveTraders: e.traders, pages: make([]atomic.Pointer[snapshotPage], len(e.traders)/snapshotPageTraders+1),
	}
	for id := range e.books {
		s.referencePrices[id] = e.books[id].referencePrice
	}
	s.uncopiedCount.Store(2 * int64(len(e.traders)))
	e.releaseCopiedSnapshots()
	s.older.Store(new(slices.Clone(e.pendingSnapshots)))
	e.pendingSnapshots = append(e.pendingSnapshots, s)
	return s
}

func (e *Exchange) releaseCopiedSnapshots() {
	e.pendingSnapshots = slices.DeleteFunc(e.pendingSnapshots, func(s *Snapshot) bool { return s.uncopiedCount.Load() == 0 })
}

// CopyTraders copies the remaining traders, and completes every earlier snapshot. The sooner it is called, the fewer
// are left for later batches to copy. It leaves the balances to the first reader, because all matchers call it at once.
func (s *Snapshot) CopyTraders() {
	for id := range protocol.TraderID(len(s.liveTraders)) {
		s.getTrader(id)
	}
	for _, older := range *s.older.Swap(new([]*Snapshot)) {
		for id := range protocol.TraderID(len(older.liveTraders)) {
			older.getTrader(id)
			older.getBalances(id)
		}
	}
}

// getWritableTrader must precede a batch's first change of a trader's orders, reservations or settings.
func (e *Exchange) getWritableTrader(id protocol.TraderID) *trader {
	for _, s := range e.pendingSnapshots {
		if int(id) < len(s.liveTraders) {
			s.getTrader(id)
		}
	}
	return &e.traders[id]
}

// makeBalancesWritable must precede a batch's first change of a trader's holdings, other than of their reservations.
func (e *Exchange) makeBalancesWritable(id protocol.TraderID) {
	for _, s := range e.pendingSnapshots {
		if int(id) < len(s.liveTraders) {
			s.getBalances(id)
		}
	}
}

func (s *Snapshot) getEntry(id protocol.TraderID) *snapshotEntry {
	page := &s.pages[id/snapshotPageTraders]
	if page.Load() == nil {
		page.CompareAndSwap(nil, &snapshotPage{})
	}
	return &page.Load()[id%snapshotPageTraders]
}

// getTrader returns the copy of a trader, which is read-only.
func (s *Snapshot) getTrader(id protocol.TraderID) *traderSnapshot {
	entry := s.getEntry(id)
	entry.traderOnce.Do(func() {
		entry.trader = copyTrader(&s.liveTraders[id])
		s.uncopiedCount.Add(-1)
	})
	return entry.trader
}

// getBalances returns a trader's encoded balances, which are read-only.
func (s *Snapshot) getBalances(id protocol.TraderID) []byte {
	entry := s.getEntry(id)
	entry.balancesOnce.Do(func() {
		entry.balances = s.encodeBalances(&s.liveTraders[id].balances)
		s.uncopiedCount.Add(-1)
	})
	return entry.balances
}

func copyTrader(live *trader) *traderSnapshot {
	copied := &traderSnapshot{
		settings: live.traderSettings, registrationKey: live.registrationKey, movementIDs: live.movementIDs.getEntries(),
		orders: pagedList[order]{first: make([]order, 0, min(firstPageLength, live.orders.countOrders()))},
	}
	for slot := range uint32(live.orders.slots.getLength()) {
		if o := live.orders.slots.at(slot); o.remaining > 0 {
			*copied.orders.appendStale() = *o
		}
	}
	return copied
}
