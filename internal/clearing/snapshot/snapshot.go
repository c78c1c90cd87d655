// Package snapshot copies, encodes and restores a state.State, and rebuilds one from results.
package snapshot

import (
	"fmt"
	"maps"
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
// It takes memory for what has changed since. A batch copies a trader's settings before it first changes that trader.
// Balances and orders are most of the state, so they are saved one by one: see balanceView and orderView.
// A Snapshot is safe for concurrent use, also with its State.
type Snapshot struct {
	version                 uint8
	rules, lastClearedRules protocol.RulesVersion
	header                  protocol.ResultHeader
	assets                  []protocol.Asset
	instruments             []market.Instrument
	// referencePrices, MarketData and bands are indexed by instrument.
	referencePrices   []int64
	marketData        []market.Records
	bands             []protocol.BandState
	calendars         market.Calendars
	owners            []protocol.TraderID
	defaultQuotaSlots uint32
	administrator     protocol.TraderID
	roles             *protocol.RoleTable
	proposals         state.Proposals
	barredAccounts    []protocol.Holder

	endedCalls         []protocol.InstrumentID
	previousCallEndsMS map[protocol.InstrumentID]int64

	// liveTraders belongs to the State. An element is unchanged until it has been copied to pages.
	liveTraders []portfolio.Trader
	pages       []atomic.Pointer[snapshotPage]
	isReleased  atomic.Bool
}

type snapshotPage [snapshotPageTraders]traderSlot

type traderSlot struct {
	// mutex is held to read the live trader, which only a nil copied permits.
	mutex  sync.Mutex
	copied atomic.Pointer[traderSnapshot]
}

type usedIDViews struct {
	movements, uniqueOrders container.PagedQueue[portfolio.UsedID]
}

// noUsedIDs is never modified. Most traders share it.
var noUsedIDs usedIDViews

type traderSnapshot struct {
	balances        balanceView
	settings        portfolio.TraderSettings
	registrationKey *protocol.PublicKey
	usedIDs         *usedIDViews
	orders          *orderView
}

// Take returns a view of current, in a time that does not depend on the number of accounts or orders. No batch may be running.
// Later batches preserve the view until its Release.
func Take(current *state.State) *Snapshot {
	s := &Snapshot{
		version: getSnapshotVersion(current.Network.RulesAt(current.LastHeader.Batch)), header: current.LastHeader, assets: current.Assets, owners: current.Owners,
		instruments: slices.Clone(current.Instruments), referencePrices: make([]int64, len(current.Books)), marketData: slices.Clone(current.MarketData),
		defaultQuotaSlots: current.Network.Parameters.TraderQuotaSlots, bands: slices.Clone(current.Bands), calendars: slices.Clone(current.Calendars),
		rules: current.GetLastRules(), lastClearedRules: current.LastClearedRules,
		administrator: current.Administrator, roles: current.Roles, proposals: copyProposals(current), barredAccounts: current.BarredAccounts,
		endedCalls: current.EndedCalls, previousCallEndsMS: maps.Clone(current.PreviousCallEndsMS),
		liveTraders: current.Traders, pages: make([]atomic.Pointer[snapshotPage], len(current.Traders)/snapshotPageTraders+1),
	}
	for id := range current.Books {
		s.referencePrices[id] = current.Books[id].ReferencePrice
	}
	current.PendingCopies = append(current.PendingCopies, s)
	return s
}

// Release ends the use of s. No reader may run concurrently or follow.
func (s *Snapshot) Release() { s.isReleased.Store(true) }

// requireUnreleased must follow each pass over s.
func (s *Snapshot) requireUnreleased() {
	if s.isReleased.Load() {
		panic(fmt.Sprintf("the snapshot of batch %d was read after its release", s.header.Batch))
	}
}

func (s *Snapshot) getSlot(id protocol.TraderID) *traderSlot {
	page := &s.pages[id/snapshotPageTraders]
	if page.Load() == nil {
		page.CompareAndSwap(nil, &snapshotPage{})
	}
	return &page.Load()[id%snapshotPageTraders]
}

// copyTrader returns the lasting copy of a trader, which it makes if there is none.
func (s *Snapshot) copyTrader(id protocol.TraderID) *traderSnapshot {
	slot := s.getSlot(id)
	if copied := slot.copied.Load(); copied != nil {
		return copied
	}
	slot.mutex.Lock()
	defer slot.mutex.Unlock()
	if slot.copied.Load() == nil {
		copied := &traderSnapshot{}
		copied.copyFrom(&s.liveTraders[id])
		slot.copied.Store(copied)
	}
	return slot.copied.Load()
}

// copyFrom may be repeated while t has saved no holding or order.
func (t *traderSnapshot) copyFrom(live *portfolio.Trader) {
	t.settings, t.registrationKey = live.TraderSettings, live.RegistrationKey
	if live.IDLogs != [portfolio.IDKindCount]*portfolio.IDLog{} {
		t.usedIDs = &usedIDViews{live.IDLogs[portfolio.MovementIDs].GetEntries(), live.IDLogs[portfolio.UniqueOrderIDs].GetEntries()}
	} else {
		t.usedIDs = &noUsedIDs
	}
	t.balances.holdings, t.balances.sponsoredCount = live.Balances.Holdings, int(live.Balances.SponsoredCount)
	if t.orders == nil && live.Orders.CountOrders() > 0 {
		t.orders = &orderView{}
	}
	t.orders.shareSlots(&live.Orders)
}

// CopyTrader implements portfolio.Copier.
func (s *Snapshot) CopyTrader(id protocol.TraderID) {
	if int(id) < len(s.liveTraders) {
		s.copyTrader(id)
	}
}

// SaveHolding implements portfolio.Copier.
func (s *Snapshot) SaveHolding(id protocol.TraderID, holdings []portfolio.Holding, index uint32) {
	if int(id) < len(s.liveTraders) {
		s.copyTrader(id).balances.saveHolding(holdings, index)
	}
}

// SaveOrder implements portfolio.Copier.
func (s *Snapshot) SaveOrder(id protocol.TraderID, slot uint32) {
	if int(id) < len(s.liveTraders) {
		s.copyTrader(id).orders.saveOrder(slot)
	}
}

// IsReleased implements portfolio.Copier.
func (s *Snapshot) IsReleased() bool { return s.isReleased.Load() }
