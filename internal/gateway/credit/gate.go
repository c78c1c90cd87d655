package credit

import (
	"iter"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// The Gate's buckets are larger than a client's own, so that neither a delayed Grant nor a
// delayed envelope gets a conforming client refused.
const (
	rateTolerance  = 1.25
	burstIntervals = 4
	minBurstUnits  = 256
	// defaultBurstUnits applies at the default rate.
	defaultBurstUnits = 1 << 16
)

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
	Interval     time.Duration
	Stall        Stall
	IsOverloaded bool
	// IsPaused asks clients to hold their orders until the next cut.
	IsPaused bool
	// BundleBatches, unless it is 0, is the number of batches for which a light trader should send one envelope.
	BundleBatches int
	// CancelRate is each trader's reserve for cancels.
	CancelRate float64

	level float64
	// isLimiting is set if a trader needs more than level.
	isLimiting bool
	// ceilings has those that differ from protocol.DefaultCreditUnits.
	ceilings []ceiling
	// failoverUnits is what a trader without a ceiling of its own may resend at once.
	failoverUnits float64
	// capacityUnits is the gateway's part of the clearing capacity, and surgeRate the rate from which its traffic is a surge.
	capacityUnits, surgeRate float64
	// windowUnits bounds the accepted units that have not settled, but minPendingUnits may always await a cut.
	windowUnits, minPendingUnits int
}

// GetDefaultRate returns the rate of the traders that ListRates omits.
func (g *Grant) GetDefaultRate() float64 { return min(g.level, protocol.DefaultCreditUnits) }

// ListRates yields the traders with another rate than the default.
func (g *Grant) ListRates() iter.Seq2[protocol.TraderID, float64] {
	return func(yield func(protocol.TraderID, float64) bool) {
		for _, own := range g.ceilings {
			if rate := min(g.level, own.rate); rate != g.GetDefaultRate() && !yield(own.trader, rate) {
				return
			}
		}
	}
}

func (g *Grant) getRate(trader protocol.TraderID) float64 {
	for _, own := range g.ceilings {
		if own.trader == trader {
			return min(g.level, own.rate)
		}
	}
	return g.GetDefaultRate()
}

// Account is one trader's credit at one gateway.
type Account struct {
	trader protocol.TraderID
	// mutex guards the fields up to recentUnits.
	mutex                  sync.Mutex
	balance, cancelReserve float64
	refilledAt             time.Duration
	recentGrant            *Grant
	recentUnits            int
	// usage and history belong to the Controller.
	usage   accountUsage
	history accountHistory
}

// NewAccount returns the Account of an idle trader.
func NewAccount(trader protocol.TraderID) *Account {
	return &Account{trader: trader, refilledAt: -time.Hour}
}

// refillBalance lets a balance above the burst halve per interval, since the client may not know of a lower rate yet.
func (a *Account) refillBalance(now time.Duration, grant *Grant) {
	intervals, rate := float64(max(now-a.refilledAt, 0))/float64(grant.Interval), grant.getRate(a.trader)
	burst := burstIntervals*rate + minBurstUnits
	if rate == protocol.DefaultCreditUnits {
		burst = max(defaultBurstUnits, grant.failoverUnits)
	}
	if a.balance > burst {
		burst = max(burst, a.balance*math.Exp2(-intervals))
	}
	a.cancelReserve = min(a.cancelReserve+rateTolerance*grant.CancelRate*intervals, burstIntervals*protocol.DefaultCancelUnits)
	a.balance, a.refilledAt = min(a.balance+rateTolerance*rate*intervals, burst), max(now, a.refilledAt)
}

// Gate enforces the current Grant. Its methods are safe for concurrent use.
type Gate struct {
	maxPendingSlots int
	grant           atomic.Pointer[Grant]
	// Pending envelopes await a cut, and cutUnits their settlement.
	pendingEnvelopes, pendingUnits, cutUnits atomic.Int64
}

// GetGrant returns the current Grant.
func (g *Gate) GetGrant() *Grant { return g.grant.Load() }

// SetStall changes Grant.Stall.
func (c *Controller) SetStall(stall Stall) {
	if grant := *c.GetGrant(); grant.Stall != stall {
		grant.Stall = stall
		c.grant.Store(&grant)
	}
}

// CountPendingEnvelopes counts those that have been charged and not released.
func (g *Gate) CountPendingEnvelopes() int { return int(g.pendingEnvelopes.Load()) }

// HasSmallBacklog reports whether too little is unsettled to be the cause of a delay.
func (g *Gate) HasSmallBacklog() bool {
	return g.pendingUnits.Load()+g.cutUnits.Load() <= smallBacklogUnits
}

// TryPause sets Grant.IsPaused if a surge has made the pending envelopes more than one batch should hold. Their
// cut, and so the next Grant, would otherwise be delayed for as long as the surge lasts.
func (c *Controller) TryPause(pendingAge time.Duration) bool {
	grant := *c.GetGrant()
	maxUnits := max(minCapacityShare*grant.capacityUnits, grant.surgeRate*(1+float64(pendingAge)/float64(grant.Interval)))
	if grant.IsPaused || grant.IsOverloaded || float64(c.pendingUnits.Load()) <= maxUnits {
		return false
	}
	grant.IsPaused = true
	c.grant.Store(new(grant))
	return true
}

// TryCharge charges envelope to account, unless it must be refused.
func (g *Gate) TryCharge(now time.Duration, account *Account, envelope *protocol.Envelope) bool {
	grant, units := g.GetGrant(), envelope.CreditUnits()
	account.mutex.Lock()
	defer account.mutex.Unlock()
	account.refillBalance(now, grant)
	balance := &account.balance
	if envelope.CancelOnly && account.cancelReserve > 0 {
		balance = &account.cancelReserve
	}
	if *balance <= 0 || grant.Stall == StallCancels || grant.Stall == StallOrders && !envelope.CancelOnly {
		return false
	}
	envelopeCount, totalUnits, ownUnits := int(g.pendingEnvelopes.Add(1)), int(g.pendingUnits.Add(int64(units))), account.countRecentUnits(grant)
	totalSlots := totalUnits - (protocol.EnvelopeCreditUnits-1)*envelopeCount
	maxUnits := max(grant.windowUnits-int(g.cutUnits.Load()), grant.minPendingUnits)
	if envelope.CancelOnly {
		maxUnits *= 2
	}
	if totalSlots > reduceLimit(g.maxPendingSlots, ownUnits/2, envelope.CancelOnly) || totalUnits > reduceLimit(maxUnits, 2*ownUnits, envelope.CancelOnly) {
		g.ReleasePending(1, units)
		return false
	}
	*balance, account.recentUnits = *balance-float64(units), ownUnits+units
	return true
}

// countRecentUnits returns what the trader has been charged under grant.
func (a *Account) countRecentUnits(grant *Grant) int {
	if a.recentGrant != grant {
		a.recentGrant, a.recentUnits = grant, 0
	}
	return a.recentUnits
}

// reduceLimit returns how far a trader may fill a shared limit. The more it has sent, the
// more it must leave, and the last sixteenth is for cancels.
func reduceLimit(limit, ownUnits int, isCancel bool) int {
	reduced := limit - min(32*ownUnits, limit/8) - ownUnits
	if isCancel {
		return reduced
	}
	return reduced - limit/16
}

// ReleasePending takes envelopes that were cut or dropped.
func (g *Gate) ReleasePending(envelopeCount, units int) {
	g.pendingUnits.Add(-int64(units))
	g.pendingEnvelopes.Add(-int64(envelopeCount))
}
