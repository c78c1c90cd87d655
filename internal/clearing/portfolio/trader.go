// Package portfolio stores one trader's orders, balances, used IDs and settings. Slot and holding index 0 is never
// used and means "none".
package portfolio

import (
	"math"
	"slices"
	"sync/atomic"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/platform/memory"
	"kiwara.example/kiwara/internal/protocol"
)

// NoDeadlineMS is later than every batch time.
const NoDeadlineMS = math.MaxInt64

// Trader is the state that only its own operations, and the credits of a batch, change.
type Trader struct {
	// Balances fills the first cache line, which a nil check reads.
	Balances BalanceStore
	// Orders holds the open orders of earlier batches.
	Orders OrderStore
	TraderSettings
	FirstAccount protocol.AccountID
	AccountCount int
	// An element of IDLogs is nil until the trader uses an ID of that kind.
	IDLogs [IDKindCount]*IDLog
	// SponsoringCount is the number of other traders' balances that it sponsors.
	SponsoringCount int
	// BalanceLimit repeats Limits[protocol.LimitBalances] for the tasks of other traders, since step 1 replaces the LimitState.
	BalanceLimit uint32
	// RegistrationKey is nil unless the trader was registered under rules 2 or later.
	RegistrationKey *protocol.PublicKey
}

// TraderSettings is the small part of a trader's state. Its lists and its LimitState are replaced and never modified in place, so
// snapshots share them.
type TraderSettings struct {
	Keys              []protocol.TraderKey
	DeadManDeadlineMS int64
	*LimitState
	// OrderBaseline is the number of open orders that did not reduce the resting allowance of BaselineBatch.
	OrderBaseline, BaselineBatch uint64
	// ReducedQuotaSlots is 0 unless the withholding rule has reduced the quota.
	ReducedQuotaSlots uint32
	// IsIncidentCharged says whether the last of IncidentStarts is outside the free incidents.
	IsIncidentCharged bool
	QuotaReducedBatch uint64
	// IncidentStarts holds the first batches of the latest withholding incidents, oldest first.
	IncidentStarts []uint64
	Sessions       Sessions
}

// FindKey returns the index of key in s.Keys, or -1.
func (s *TraderSettings) FindKey(key protocol.PublicKey) int {
	return slices.IndexFunc(s.Keys, func(registered protocol.TraderKey) bool { return registered.Key == key })
}

// LimitState holds a trader's limits, its status and the state of the history rule. Nearly all traders share DefaultLimitState.
type LimitState struct {
	// Limits has 0 for a default.
	Limits protocol.Limits
	// HistoryDebt and VolumeDebt are the debts after HistoryBatch, which is 0 if there is none.
	HistoryDebt, VolumeDebt, HistoryBatch uint64
	IsThrottled                           bool
	Status                                protocol.TraderStatus
	// Controls is nil if there are none.
	Controls *protocol.AccountControls
}

// DefaultLimitState is never modified.
var DefaultLimitState LimitState

// ReplaceLimitState stores and returns a copy, for the caller to change.
func (s *TraderSettings) ReplaceLimitState() *LimitState {
	s.LimitState = new(*s.LimitState)
	return s.LimitState
}

// NewTrader returns a trader without accounts, and retains keys.
func NewTrader(keys []protocol.TraderKey, hashSeed uint32) Trader {
	return Trader{
		TraderSettings: TraderSettings{Keys: keys, DeadManDeadlineMS: NoDeadlineMS, LimitState: &DefaultLimitState},
		Balances:       newBalanceStore(hashSeed),
		Orders:         OrderStore{OrderSet: NewOrderSet(hashSeed)},
	}
}

// InsertOrder adds o to the trader's orders, and reserves its funds.
func (t *Trader) InsertOrder(o *Order, instrument *market.Instrument) uint32 {
	t.Balances.Holdings[o.Holding].Reserved += o.ComputeReservation(instrument)
	return t.Orders.insert(o)
}

// RemoveOrder releases the reservation of the order at slot, and frees the slot.
func (t *Trader) RemoveOrder(slot uint32, instrument *market.Instrument) {
	o := t.Orders.Slots.At(slot)
	t.Balances.Holdings[o.Holding].Reserved -= o.ComputeReservation(instrument)
	t.Orders.makeSlotWritable(slot)
	t.Orders.Remove(slot)
}

// CommitFill reduces or removes the order of fill, and updates its reservation.
func (t *Trader) CommitFill(fill *protocol.Fill, instrument *market.Instrument) {
	slot := t.Orders.Find(fill.ClientOrderID)
	if fill.Remaining == 0 {
		t.RemoveOrder(slot, instrument)
		return
	}
	t.Orders.makeSlotWritable(slot)
	o := t.Orders.Slots.At(slot)
	t.Balances.Holdings[o.Holding].Reserved -= o.applyFill(fill, instrument)
}

// applyFill returns the units that o no longer reserves.
func (o *Order) applyFill(fill *protocol.Fill, instrument *market.Instrument) (releasedUnits int64) {
	previousReservation := o.ComputeReservation(instrument)
	_, o.FeeCredit = market.ComputeFee(fill.Quantity*fill.Price*instrument.TickUnits, instrument.GetFeeRate(o.Batch), o.FeeCredit)
	o.Remaining = fill.Remaining
	if o.Remaining == 0 {
		return previousReservation
	}
	return previousReservation - o.ComputeReservation(instrument)
}

// ReduceOrders is CommitFill for each of fills, but only appends the slots of the filled orders, which the caller must
// pass to RemoveReducedOrders. Calls for different orders may run concurrently.
func (t *Trader) ReduceOrders(closedSlots []uint32, fills []protocol.Fill, instruments []market.Instrument) []uint32 {
	// Summing the releases of consecutive orders keeps the workers from contending for one holding.
	var holding uint32
	var releasedUnits int64
	release := func() {
		if releasedUnits != 0 {
			atomic.AddInt64(&t.Balances.Holdings[holding].Reserved, -releasedUnits)
		}
	}
	for i := range fills {
		slot := t.Orders.Find(fills[i].ClientOrderID)
		t.Orders.makeSlotWritable(slot)
		o := t.Orders.Slots.At(slot)
		if o.Holding != holding {
			release()
			holding, releasedUnits = o.Holding, 0
		}
		releasedUnits += o.applyFill(&fills[i], &instruments[o.Instrument])
		if o.Remaining == 0 {
			closedSlots = append(closedSlots, slot)
		}
	}
	release()
	return closedSlots
}

// RemoveReducedOrders frees the slots that ReduceOrders has listed.
func (t *Trader) RemoveReducedOrders(closedSlots []uint32) {
	// removalsPerInsertion is the ratio of their times.
	const removalsPerInsertion = 2
	if len(closedSlots) > removalsPerInsertion*(t.Orders.CountOrders()-len(closedSlots)) {
		t.Orders.Compact()
		return
	}
	for group := range slices.Chunk(closedSlots, container.PrefetchGroupSize) {
		for _, slot := range group {
			memory.PrefetchValue(t.Orders.Slots.At(slot))
		}
		for _, slot := range group {
			t.Orders.ByClientOrderID.Prefetch(t.Orders.ReadClientOrderID(slot))
			t.PrefetchRemoval(slot)
		}
		for _, slot := range group {
			t.Orders.Remove(slot)
		}
	}
}
