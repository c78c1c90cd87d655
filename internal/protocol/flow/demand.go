package flow

import (
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// A trader that has used saturationFactor of its share would use a higher one too.
	// A trader is active for activeLifetime after an envelope. Without bundling, it sends at most one per unbundledSpacing.
	activeLifetime, unbundledSpacing = time.Second, 50 * time.Millisecond
	// averagingWeight is that of the latest period in an average.
	// A load counts as at most maxLoad times the gateway's rate, so that its average soon forgets an overload.
	maxLoad = 4
	// shareExponentCount powers of two cover every share.
	shareExponentCount = 26
)

// demand holds the envelopes that have arrived since startedAt.
type demand struct {
	startedAt time.Duration
	traders   []traderDemand
	// activeTime sums, over the envelopes, the time since their trader's previous one, up to activeLifetime.
	// unbundledCount estimates in how many envelopes their operations would have arrived without bundling.
	activeTime     time.Duration
	unbundledCount float64
	// These are the averages of those two per second, also over earlier periods.
	activeCount, unbundledRate float64
	// loads has the rate that the traders would use with a share of 2 to the power of its index.
	loads [shareExponentCount]float64
}

// traderDemand has units that cover seconds, from the trader's previous envelope to its last.
type traderDemand struct {
	account        *Account
	units, seconds float64
}

func (d *demand) getTrader(account *Account) *traderDemand {
	if account.demandIndex >= len(d.traders) || d.traders[account.demandIndex].account != account {
		account.demandIndex, d.traders = len(d.traders), append(d.traders, traderDemand{account: account})
	}
	return &d.traders[account.demandIndex]
}

func (d *demand) addEnvelope(now time.Duration, charge Charge, grant *Grant) {
	account := charge.Account
	trader, gap := d.getTrader(account), now-account.arrivedAt
	account.arrivedAt = now
	trader.units += float64(charge.Units)
	trader.seconds += min(gap, grant.Window+grant.BundlePeriod).Seconds()
	d.activeTime += min(gap, max(grant.BundlePeriod, activeLifetime))
	d.unbundledCount += min(float64(charge.Units-protocol.EnvelopeCreditUnits), float64(gap)/float64(unbundledSpacing))
}

// addQueued adds the demand of a queue that empties within window. Its client may be silent only because its own window
// is full, so the time until its next envelope counts now, and not again then.
func (d *demand) addQueued(account *Account, now, window time.Duration) {
	trader := d.getTrader(account)
	trader.seconds += min(now-account.arrivedAt, now-d.startedAt).Seconds()
	trader.units += float64(account.waitingUnits.Load()) * float64(now-d.startedAt) / float64(window)
	account.arrivedAt = now
}

func (d *demand) updateAverages(elapsed time.Duration) {
	d.activeCount += averagingWeight * (float64(d.activeTime)/float64(elapsed) - d.activeCount)
	d.unbundledRate += averagingWeight * (d.unbundledCount/elapsed.Seconds() - d.unbundledRate)
}

func (d *demand) restart(now time.Duration) {
	clear(d.traders)
	d.startedAt, d.traders, d.activeTime, d.unbundledCount = now, d.traders[:0], 0, 0
}

func (d *demand) findMaxUnits() (units float64) {
	for _, trader := range d.traders {
		units = max(units, trader.units)
	}
	return units
}

// updateLoads averages the load at each share over several periods, because bundles arrive in waves.
func (d *demand) updateLoads(now time.Duration, currentShare, rate float64) {
	for exponent := range d.loads {
		load := d.predictUnits(math.Ldexp(1, exponent), currentShare) / (now - d.startedAt).Seconds()
		d.loads[exponent] += averagingWeight * (min(load, maxLoad*rate) - d.loads[exponent])
	}
}

// findShare returns the share at which the traders would use the rate load.
func (d *demand) findShare(load float64) float64 {
	exponent := slices.IndexFunc(d.loads[1:], func(higher float64) bool { return higher > load })
	if exponent < 0 {
		return math.Inf(1)
	}
	fraction := (load - d.loads[exponent]) / (d.loads[exponent+1] - d.loads[exponent])
	return math.Ldexp(1+max(fraction, 0), exponent)
}

func (d *demand) predictUnits(share, currentShare float64) (units float64) {
	for _, trader := range d.traders {
		if trader.units >= saturationFactor*currentShare*trader.seconds {
			units += share * trader.seconds
		} else {
			units += min(trader.units, share*trader.seconds)
		}
	}
	return units
}
