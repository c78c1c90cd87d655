// Package snapshot copies, encodes and restores a state.State, and rebuilds one from results.
package snapshot

import (
	"slices"
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/clearing/portfolio"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/protocol"
)

const snapshotPageTraders = 64

// Snapshot is an immutable view of a State. Replicas that applied the same batches encode identical bytes,
// whether or not they were restored in between. Books and reservations are not stored; Restore derives them from
// the orders.
//
// Traders are copied on write: each is copied by the first to need it, either a reader of the snapshot or a later
// batch that is about to change it. Balances are copied separately, because they are larger and change less often.
// A Snapshot is safe for concurrent use, also with its State.
type Snapshot struct {
	version     uint8
	rules       protocol.RulesVersion
	header      protocol.ResultHeader
	assets      []protocol.Asset
	instruments []market.Instrument
	// referencePrices, MarketData and bands are indexed by instrument.
	referencePrices   []int64
	marketData        []market.Records
	bands             []protocol.BandState
	owners            []protocol.TraderID
	defaultQuotaSlots uint32

	// liveTraders belongs to the State. An element is unchanged until it has been copied to pages.
	liveTraders []portfolio.Trader
	pages       []atomic.Pointer[snapshotPage]
	// uncopiedCount counts each trader and its balances separately.
	uncopiedCount atomic.Int64
	// older has the earlier snapshots that were incomplete, until CopyTraders.
	older atomic.Pointer[[]state.Copier]
}

type snapshotPage [snapshotPageTraders]snapshotEntry

type snapshotEntry struct {
	traderOnce, balancesOnce sync.Once
	trader                   *traderSnapshot
	// balances is encoded, which is as fast as copying because it touches less new memory.
	balances []byte
}

type traderSnapshot struct {
	settings        portfolio.TraderSettings
	registrationKey *protocol.PublicKey
	movementIDs     []portfolio.UsedMovementID
	// orders holds the open orders, withdrawn ones included, in no particular order.
	orders container.PagedList[portfolio.Order]
}

// Take returns a view of current, in a time that does not depend on the number of accounts or orders. No batch may be running.
func Take(current *state.State) *Snapshot {
	s := &Snapshot{
		version: getSnapshotVersion(current.Network.RulesAt(current.LastHeader.Batch)), header: current.LastHeader, assets: current.Assets, owners: current.Owners,
		instruments: slices.Clone(current.Instruments), referencePrices: make([]int64, len(current.Books)), marketData: slices.Clone(current.MarketData),
		defaultQuotaSlots: current.Network.Parameters.TraderQuotaSlots, bands: slices.Clone(current.Bands),
		rules: current.Network.RulesAt(current.LastHeader.Batch), liveTraders: current.Traders, pages: make([]atomic.Pointer[snapshotPage], len(current.Traders)/snapshotPageTraders+1),
	}
	for id := range current.Books {
		s.referencePrices[id] = current.Books[id].ReferencePrice
	}
	s.uncopiedCount.Store(2 * int64(len(current.Traders)))
	current.ReleaseCompleteCopies()
	s.older.Store(new(slices.Clone(current.PendingCopies)))
	current.PendingCopies = append(current.PendingCopies, s)
	return s
}

// CopyTraders copies the remaining traders, and completes every earlier snapshot. The sooner it is called, the fewer
// are left for later batches to copy. It leaves the balances to the first reader, because all matchers call it at once.
func (s *Snapshot) CopyTraders() {
	for id := range protocol.TraderID(len(s.liveTraders)) {
		s.getTrader(id)
	}
	for _, older := range *s.older.Swap(new([]state.Copier)) {
		for id := range protocol.TraderID(len(s.liveTraders)) {
			older.CopyTrader(id)
			older.CopyBalances(id)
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
		entry.balances = s.encodeBalances(&s.liveTraders[id].Balances)
		s.uncopiedCount.Add(-1)
	})
	return entry.balances
}

func copyTrader(live *portfolio.Trader) *traderSnapshot {
	copied := &traderSnapshot{
		settings: live.TraderSettings, registrationKey: live.RegistrationKey, movementIDs: live.MovementIDs.GetEntries(),
		orders: container.PagedList[portfolio.Order]{First: make([]portfolio.Order, 0, min(container.FirstPageLength, live.Orders.CountOrders()))},
	}
	for slot := range uint32(live.Orders.Slots.GetLength()) {
		if o := live.Orders.Slots.At(slot); o.Remaining > 0 {
			*copied.orders.AppendStale() = *o
		}
	}
	return copied
}

// CopyTrader implements state.Copier.
func (s *Snapshot) CopyTrader(id protocol.TraderID) {
	if int(id) < len(s.liveTraders) {
		s.getTrader(id)
	}
}

// CopyBalances implements state.Copier.
func (s *Snapshot) CopyBalances(id protocol.TraderID) {
	if int(id) < len(s.liveTraders) {
		s.getBalances(id)
	}
}

// IsComplete implements state.Copier.
func (s *Snapshot) IsComplete() bool { return s.uncopiedCount.Load() == 0 }
