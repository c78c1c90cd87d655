package flow

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// maxWaitingUnits bounds the envelopes that are accepted and not forwarded, to between 32 and 128 MiB.
	maxWaitingUnits = 1 << 20
	// A trader may lastingly exceed its quota by 1/quotaToleranceDivisor.
	quotaToleranceDivisor = 5
)

// Grant is what each trader may send. It is immutable.
type Grant struct {
	Share float64
	// A trader should keep less than Window times its share unacknowledged.
	Interval, Window time.Duration
	// BundlePeriod, unless it is 0, is the time for which a small trader should send one envelope.
	BundlePeriod time.Duration
	// IsLimited is set during a backlog, a lowered share or bundling, and IsOverloaded once that has lasted.
	IsLimited, IsOverloaded bool
	// RefusesOrders is set while batches do not settle, and RefusesCancels a little later.
	RefusesOrders, RefusesCancels bool

	// maxTraderUnits bounds one trader's waiting envelopes, above what a client that keeps to Share sends.
	maxTraderUnits int
	// defaultQuotaSlots is 0 under the rules in which a gateway cannot know quotas.
	defaultQuotaSlots int
}

// GetQuotaSlots returns the quota of account's trader, or 0 if the gateway cannot know it.
func (g *Grant) GetQuotaSlots(account *Account) int {
	return cmp.Or(int(account.QuotaSlots.Load()), g.defaultQuotaSlots)
}

// Account is one trader's state at one gateway. The zero value has used nothing.
type Account struct {
	// QuotaSlots is the trader's provisioned limit per batch, or 0 for the default.
	QuotaSlots   atomic.Int64
	waitingUnits atomic.Int64

	// mutex guards the next two fields.
	mutex     sync.Mutex
	chargedAt time.Duration
	// recentSlots covers the batch interval of chargedAt, and the excess of earlier ones.
	recentSlots int

	// The Controller owns the remaining fields.
	lastOrders, lastCancels service
	arrivedAt, announcedAt  time.Duration
	demandIndex             int
}

// Charge is what the Gate has charged for one envelope.
type Charge struct {
	Account      *Account
	Units        int
	IsCancelOnly bool
}

// NewCharge returns the Charge of envelope.
func NewCharge(account *Account, envelope *protocol.Envelope) Charge {
	return Charge{account, envelope.CreditUnits(), envelope.CancelOnly}
}

func (c Charge) getLastService() *service {
	if c.IsCancelOnly {
		return &c.Account.lastCancels
	}
	return &c.Account.lastOrders
}

// Gate accepts envelopes for a Controller. Its methods are safe for concurrent use.
type Gate struct {
	grant                          atomic.Pointer[Grant]
	pendingEnvelopes, waitingUnits atomic.Int64
}

// GetGrant returns the current Grant.
func (g *Gate) GetGrant() *Grant { return g.grant.Load() }

// CountPendingEnvelopes counts the accepted envelopes that await a cut.
func (g *Gate) CountPendingEnvelopes() int { return int(g.pendingEnvelopes.Load()) }

// TryCharge charges envelope to account, unless it must be refused. A trader may have as many
// units waiting as are still free, so the longest queues reach the memory limit first.
func (g *Gate) TryCharge(now time.Duration, account *Account, envelope *protocol.Envelope) bool {
	grant, units := g.GetGrant(), int64(envelope.CreditUnits())
	isRefused, maxUnits := grant.RefusesOrders, min(int64(grant.maxTraderUnits), maxWaitingUnits-g.waitingUnits.Load()-protocol.DefaultCancelUnits)
	if envelope.CancelOnly {
		isRefused, maxUnits = grant.RefusesCancels, maxUnits+protocol.DefaultCancelUnits
	}
	if isRefused || account.waitingUnits.Load() >= maxUnits || !account.tryChargeQuota(now, grant, envelope.QuotaSlots()) {
		return false
	}
	account.waitingUnits.Add(units)
	g.waitingUnits.Add(units)
	g.pendingEnvelopes.Add(1)
	return true
}

func (g *Gate) releaseWaiting(charge Charge) {
	charge.Account.waitingUnits.Add(-int64(charge.Units))
	g.waitingUnits.Add(-int64(charge.Units))
}

func (a *Account) tryChargeQuota(now time.Duration, grant *Grant, slotCount int) bool {
	quota := grant.GetQuotaSlots(a)
	// Two cuts can fall into one interval, and a delay can add one more envelope.
	maxSlots := 2*quota + protocol.MaxBodyOperations
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if intervalCount := int(now/grant.Interval - a.chargedAt/grant.Interval); intervalCount > 0 {
		earnedSlots := intervalCount * (quota + quota/quotaToleranceDivisor)
		a.recentSlots, a.chargedAt = max(min(a.recentSlots, maxSlots)-earnedSlots, 0), now
	}
	if quota > 0 && a.recentSlots >= maxSlots {
		return false
	}
	a.recentSlots += slotCount
	return true
}
