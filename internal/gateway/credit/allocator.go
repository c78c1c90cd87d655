package credit

import (
	"slices"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/platform/mailbox"
	"kiwara.example/kiwara/internal/platform/tokenbucket"
	"kiwara.example/kiwara/internal/protocol"
)

// periodsPerInterval is the number of calls of DivideBudget per batch interval.
const periodsPerInterval = 2

// Stall says what a gateway refuses because batches do not settle.
type Stall uint8

// The degrees of a Stall.
const (
	NoStall Stall = iota
	StallOrders
	StallCancels
)

// Grant is what each trader may send. It is immutable.
type Grant struct {
	// Level is the rate of each of a trader's two buckets, per Interval.
	Level    float64
	Interval time.Duration
	// IsLimiting is set if some trader is held at Level.
	IsLimiting bool
	Stall      Stall
}

// Allocator divides a gateway's budget among its traders. DivideBudget and SetStall must
// be called by one goroutine. The other methods are safe for concurrent use.
type Allocator struct {
	maxPendingSlots                int
	grant                          atomic.Pointer[Grant]
	pendingEnvelopes, pendingUnits atomic.Int64
	// reserveUnits is what the cancel buckets were charged in the current period.
	reserveUnits atomic.Int64
	shared       sharedLimit
	activated    mailbox.Mailbox[*Account]

	// The remaining fields belong to DivideBudget.
	accounts             []*Account
	periodStarts         [periodsPerInterval]time.Duration
	previousReserveUnits int64
	// demands is scratch space.
	demands []float64
}

// NewAllocator returns an Allocator that keeps the envelopes that await a cut, each counted
// as its slots plus one, within maxPendingSlots.
func NewAllocator(maxPendingSlots int, batchInterval time.Duration) *Allocator {
	a := &Allocator{maxPendingSlots: maxPendingSlots, shared: sharedLimit{total: tokenbucket.New(0, 0, maxBudgetUnits), light: tokenbucket.New(0, 0, maxBudgetUnits)}}
	a.grant.Store(&Grant{Level: float64(maxPendingSlots), Interval: batchInterval})
	return a
}

// GetGrant returns the current Grant.
func (a *Allocator) GetGrant() *Grant { return a.grant.Load() }

// GetPending returns what has been charged and not released.
func (a *Allocator) GetPending() (envelopeCount, units int) {
	return int(a.pendingEnvelopes.Load()), int(a.pendingUnits.Load())
}

// TryCharge charges envelope to account, unless it must be refused.
func (a *Allocator) TryCharge(now time.Duration, account *Account, envelope *protocol.Envelope) bool {
	grant, units := a.GetGrant(), envelope.CreditUnits()
	account.mutex.Lock()
	defer account.mutex.Unlock()
	if !account.tryChargeQuota(now, units, envelope.CancelOnly) {
		return false
	}
	account.adoptGrant(now, grant)
	hasOrderCredit := grant.Stall == NoStall && account.orders.GetBalance(now) > 0
	hasCredit := hasOrderCredit || envelope.CancelOnly && grant.Stall != StallCancels && account.cancels.GetBalance(now) > 0
	if !hasCredit || !a.tryAddPending(units, a.getPendingLimit(account.sumRecentUnits(), envelope.CancelOnly)) {
		return false
	}
	if !a.shared.tryCharge(now, units, account.sumRecentUnits()+units <= lightUnits, envelope.CancelOnly) {
		a.ReleasePending(1, units)
		return false
	}
	if !hasOrderCredit {
		account.cancels.Charge(now, units)
		a.reserveUnits.Add(int64(units))
		return true
	}
	account.orders.Charge(now, units)
	if account.periodUnits[0] += units; !account.isTracked {
		account.isTracked = true
		a.activated.AddItem(account)
	}
	return true
}

// getPendingLimit returns how far a trader may fill maxPendingSlots. A burst can reach that
// bound before the level reacts, so the more a trader has sent, the more it must leave. The
// last sixteenth is for cancels.
func (a *Allocator) getPendingLimit(recentUnits int, isCancel bool) int {
	limit := a.maxPendingSlots - min(32*recentUnits, a.maxPendingSlots/8) - recentUnits/2
	if isCancel {
		return limit
	}
	return limit - a.maxPendingSlots/16
}

func (a *Allocator) tryAddPending(units, slotLimit int) bool {
	envelopeCount, totalUnits := a.pendingEnvelopes.Add(1), a.pendingUnits.Add(int64(units))
	if totalUnits-(protocol.EnvelopeCreditUnits-1)*envelopeCount > int64(slotLimit) {
		a.ReleasePending(1, units)
		return false
	}
	return true
}

// ReleasePending takes envelopes that were cut or dropped.
func (a *Allocator) ReleasePending(envelopeCount, units int) {
	a.pendingUnits.Add(-int64(units))
	a.pendingEnvelopes.Add(-int64(envelopeCount))
}

// SetStall changes Grant.Stall.
func (a *Allocator) SetStall(stall Stall) {
	if grant := *a.GetGrant(); grant.Stall != stall {
		grant.Stall = stall
		a.grant.Store(&grant)
	}
}

// DivideBudget sets the level at which the traders are expected to send budgetUnits per
// batch interval. Call it twice per interval.
func (a *Allocator) DivideBudget(now, batchInterval time.Duration, budgetUnits float64, isOverloaded bool) {
	previous, reserveUnits := a.GetGrant(), a.reserveUnits.Swap(0)
	scale := float64(batchInterval) / float64(max(batchInterval, now-a.periodStarts[1]))
	heavyUnits, saturatedCount := a.measureDemands(now, scale, previous, maxTraderShare*budgetUnits)
	hasRefused := a.shared.endPeriod(now, batchInterval, budgetUnits, heavyUnits, isOverloaded)
	budgetUnits -= min(scale*float64(reserveUnits+a.previousReserveUnits), budgetUnits/2)
	level, isLimiting := computeLevel(budgetUnits, a.demands, saturatedCount)
	a.grant.Store(&Grant{max(level, lightUnits), batchInterval, isLimiting || hasRefused, previous.Stall})
	a.periodStarts, a.previousReserveUnits = [...]time.Duration{now, a.periodStarts[0]}, reserveUnits
}

// measureDemands sets a.demands to the rates of the traders that level does not limit, and counts the others.
// In heavyUnits, each trader that is not light claims twice its rate, up to maxClaimUnits.
func (a *Allocator) measureDemands(now time.Duration, scale float64, grant *Grant, maxClaimUnits float64) (heavyUnits float64, saturatedCount int) {
	a.activated.HandleItems(func(account *Account) { a.accounts = append(a.accounts, account) })
	a.demands = a.demands[:0]
	a.accounts = slices.DeleteFunc(a.accounts, func(account *Account) bool {
		recentUnits, isInDebt, isTracked := account.endPeriod(now, grant)
		demand := scale * float64(recentUnits)
		if recentUnits > lightUnits {
			heavyUnits += min(2*demand, maxClaimUnits)
		}
		if isInDebt || demand >= saturatedShare*grant.Level {
			saturatedCount++
		} else {
			a.demands = append(a.demands, demand)
		}
		return !isTracked
	})
	return heavyUnits, saturatedCount
}

// computeLevel returns the max-min fair level for demands and saturatedCount unlimited
// ones. If all are met, it is what the largest could rise to. It reorders demands.
func computeLevel(budget float64, demands []float64, saturatedCount int) (level float64, isLimiting bool) {
	total, largest := 0.0, 0.0
	for _, demand := range demands {
		total, largest = total+demand, max(largest, demand)
	}
	if saturatedCount == 0 && total <= budget {
		return budget - total + largest, false
	}
	slices.Sort(demands)
	sharingCount := len(demands) + saturatedCount
	for _, demand := range demands {
		if sharingCount == 1 || demand*float64(sharingCount) > budget {
			break
		}
		budget, sharingCount = budget-demand, sharingCount-1
	}
	return budget / float64(sharingCount), true
}
