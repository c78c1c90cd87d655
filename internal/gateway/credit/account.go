// Package credit is a gateway's overload control. The Estimator says how much the
// matchers and the ledger can take from this gateway, and the Allocator divides that
// max-min fairly: every trader may send at one common rate, the level, which is the
// highest at which the total fits.
//
// Amounts are in the units of protocol.Envelope.CreditUnits, and rates are per batch interval.
package credit

import (
	"sync"
	"time"

	"kiwara.example/kiwara/internal/platform/tokenbucket"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	// A bucket holds burstIntervals of the level plus minBurstUnits. That exceeds a client's
	// own bucket, so that network jitter gets no conforming client refused.
	burstIntervals = 1.5
	minBurstUnits  = 8
	// maxEnvelopeUnits is the deepest debt, since a positive balance admits any envelope.
	maxEnvelopeUnits = protocol.EnvelopeCreditUnits + protocol.MaxBodyBytesPerSlot/protocol.ShortSlotBytes<<protocol.MaxSizeClass
	// saturatedShare is the part of the level from which a trader is assumed to need more.
	// Clients refuse locally, so the gateway cannot see their demand.
	saturatedShare = 0.75
)

// Account is one trader's credit at one gateway.
type Account struct {
	// mutex guards all fields.
	mutex sync.Mutex
	// cancels is used only while orders is empty.
	orders, cancels tokenbucket.Bucket
	// orderQuota and cancelQuota are used in the same way.
	orderQuota, cancelQuota quotaLimit
	// grant is the one that the buckets are configured for.
	grant *Grant
	// periodUnits holds what orders was charged in the current and the previous period.
	periodUnits [periodsPerInterval]int
	// isTracked is set while the Allocator has the account in a list.
	isTracked bool
}

// NewAccount returns the Account of an idle trader.
func NewAccount() *Account {
	const unlimitedBurst = 1 << 30
	return &Account{orders: tokenbucket.New(0, unlimitedBurst, maxEnvelopeUnits), cancels: tokenbucket.New(0, unlimitedBurst, maxEnvelopeUnits)}
}

func (a *Account) adoptGrant(now time.Duration, grant *Grant) {
	if a.grant != grant {
		rate, burst := grant.Level/grant.Interval.Seconds(), int(burstIntervals*grant.Level)+minBurstUnits
		a.orders.Configure(now, rate, burst)
		a.cancels.Configure(now, rate, burst)
		a.grant = grant
	}
}

func (a *Account) sumRecentUnits() int { return a.periodUnits[0] + a.periodUnits[1] }

// endPeriod returns the units of the last batch interval, and whether the trader is in debt.
func (a *Account) endPeriod(now time.Duration, grant *Grant) (recentUnits int, isInDebt, isTracked bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	recentUnits, isInDebt = a.sumRecentUnits(), a.orders.GetBalance(now) <= 0
	if isInDebt {
		a.adoptGrant(now, grant)
	}
	a.isTracked = isInDebt || a.periodUnits[0] > 0
	a.periodUnits = [...]int{0, a.periodUnits[0]}
	return recentUnits, isInDebt, a.isTracked
}
