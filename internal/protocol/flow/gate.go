package flow

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// State is how far a gateway limits its traders.
type State uint8

// The states, from the least to the most restrictive.
const (
	// StateOpen applies only the ceiling.
	StateOpen State = iota
	// StateLimited divides a budget. Clients hold what exceeds their share.
	StateLimited
	// StateOverloaded is a lasting StateLimited. Clients refuse what exceeds their share.
	StateOverloaded
	// StateStalled accepts only cancels, because batches do not settle.
	StateStalled
	// StateClosed accepts nothing.
	StateClosed
)

const (
	// The Gate's buckets hold a full envelope more than a client's own, so that a delayed one gets no conforming client refused.
	minBurstUnits = protocol.MaxBodyOperations
	// A trader must leave free reserveFactor times what it has just sent, and an order also 1/reserveFactor of the bound.
	reserveFactor = 16
	// A trader may lastingly exceed its quota by 1/quotaToleranceDivisor.
	quotaToleranceDivisor = 5
)

// Grant is what each trader may send. It is immutable.
type Grant struct {
	State    State
	Interval time.Duration
	Share    float64
	// BundleBatches, unless it is 0, is the number of batches for which a small trader should send one envelope.
	BundleBatches int

	// enforcedShare allows for the clients that still have the previous Grant.
	enforcedShare   float64
	maxPendingUnits int
	// defaultQuotaSlots is 0 under the rules in which a gateway cannot know quotas.
	defaultQuotaSlots int
	// isBehindSurge is set if a stall has lowered Share. Nothing tells a client that sends nothing of its end.
	isBehindSurge bool
}

// GetLifetime returns for how long a client keeps to a limiting Grant that no other replaces.
func (g *Grant) GetLifetime() time.Duration {
	if g.isBehindSurge {
		return g.Interval
	}
	return holdBatches * g.Interval
}

// GetQuotaSlots returns the quota of account's trader, or 0 if the gateway cannot know it.
func (g *Grant) GetQuotaSlots(account *Account) int {
	return cmp.Or(int(account.QuotaSlots.Load()), g.defaultQuotaSlots)
}

// Account is one trader's credit at one gateway. The zero value is full.
type Account struct {
	// QuotaSlots is the trader's provisioned limit per batch, or 0 for the default.
	QuotaSlots atomic.Int64

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// debt was last charged under share.
	debt, share float64
	chargedAt   time.Duration
	// recentUnits covers the batch interval of chargedAt. recentSlots also includes the excess of earlier intervals.
	recentUnits, recentSlots int
}

// Gate enforces the current Grant. Its methods are safe for concurrent use.
type Gate struct {
	ceilingUnits                   int
	grant                          atomic.Pointer[Grant]
	pendingEnvelopes, pendingUnits atomic.Int64
}

// GetGrant returns the current Grant.
func (g *Gate) GetGrant() *Grant { return g.grant.Load() }

// CountPendingEnvelopes counts those that have been charged and not released.
func (g *Gate) CountPendingEnvelopes() int { return int(g.pendingEnvelopes.Load()) }

// TryCharge charges envelope to account, unless it must be refused.
func (g *Gate) TryCharge(now time.Duration, account *Account, envelope *protocol.Envelope) bool {
	grant, units := g.GetGrant(), envelope.CreditUnits()
	account.mutex.Lock()
	defer account.mutex.Unlock()
	account.repayDebt(max(now, account.chargedAt), grant)
	maxDebt, maxPendingUnits, maxState := 2*grant.enforcedShare+minBurstUnits, grant.maxPendingUnits-grant.maxPendingUnits/reserveFactor, StateOverloaded
	if envelope.CancelOnly {
		maxDebt, maxPendingUnits, maxState = maxDebt+protocol.DefaultCancelUnits, min(2*grant.maxPendingUnits, g.ceilingUnits), StateStalled
	}
	quota := grant.GetQuotaSlots(account)
	if account.debt >= maxDebt || grant.State > maxState || quota > 0 && account.recentSlots >= computeMaxSlots(quota) {
		return false
	}
	g.pendingEnvelopes.Add(1)
	reserve := account.recentUnits + min(reserveFactor*account.recentUnits, maxPendingUnits/historyBatches)
	if int(g.pendingUnits.Add(int64(units))) > maxPendingUnits-reserve {
		g.ReleasePending(1, units)
		return false
	}
	account.debt += float64(units)
	account.recentUnits, account.recentSlots = account.recentUnits+units, account.recentSlots+envelope.QuotaSlots()
	return true
}

// computeMaxSlots returns the bound of Account.recentSlots. Two cuts can fall into one interval.
func computeMaxSlots(quota int) int { return 2*quota + minBurstUnits }

// repayDebt scales the debt with a falling share, which it was within.
func (a *Account) repayDebt(now time.Duration, grant *Grant) {
	if intervalCount := int(now/grant.Interval - a.chargedAt/grant.Interval); intervalCount > 0 {
		quota := grant.GetQuotaSlots(a)
		earnedSlots := intervalCount * (quota + quota/quotaToleranceDivisor)
		a.recentUnits, a.recentSlots = 0, max(min(a.recentSlots, computeMaxSlots(quota))-earnedSlots, 0)
	}
	if grant.enforcedShare < a.share {
		a.debt *= grant.enforcedShare / a.share
	}
	earnedUnits := grant.enforcedShare / shareTolerance * float64(now-a.chargedAt) / float64(grant.Interval)
	a.debt, a.share, a.chargedAt = max(a.debt-earnedUnits, 0), grant.enforcedShare, now
}

// ReleasePending takes envelopes that were cut or dropped.
func (g *Gate) ReleasePending(envelopeCount, units int) {
	g.pendingUnits.Add(-int64(units))
	g.pendingEnvelopes.Add(-int64(envelopeCount))
}
