package flow

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// The shares add up to the rate, or to drainLoad of it while the queue is long.
	// A trader that repays a debt or has filled its own window shows no demand. So a Grant raises the share by at
	// most the factor that would fill the gateway's window, within these bounds.
	// The share is at least minShareFactor of an equal part of the rate, and at most maxShareFactor times the rate,
	// so that a lone trader can show that it needs more.
	minShareFactor, maxShareFactor = 0.5, 1.5
	// A trader's queue beyond conformingWindows of its share shows only that it ignores that share.
	conformingWindows = 2
	// Bundling keeps the fixed cost of envelopes to envelopeRateFraction of the rate.
	// A bundle period beyond initialBundlePeriod is at most as long as the limit has lasted: the rate may only be growing.
	initialBundlePeriod, maxBundlePeriod = 250 * time.Millisecond, time.Second
	// Bundling can end the need for a lower share, and so outlasts that by limitLifetime.
	limitLifetime = 500 * time.Millisecond
	// A limit that lasts for overloadTime is an overload.
	overloadTime = time.Second
)

// computeLimit divides the rate max-min fairly, during a backlog and until that has left no lowered share for limitLifetime.
func (c *Controller[Item]) computeLimit(now time.Duration, hasBacklog bool) Grant {
	previous, rate := c.GetGrant(), c.window.rate
	grant := Grant{Share: maxShareFactor * rate}
	if !hasBacklog && now-c.limitingAt >= limitLifetime {
		c.openAt = now
		clear(c.demand.loads[:])
		return grant
	}
	queuedUnits, load := 0.0, rate
	for _, trader := range c.queue.traders {
		account := trader.entries[0].Account
		c.demand.addQueued(account, now, previous.Window)
		queuedUnits += min(float64(account.waitingUnits.Load()), conformingWindows*previous.Share*previous.Window.Seconds())
	}
	load = max(load+(rate*queueTarget.Seconds()-queuedUnits)/drainTime.Seconds(), drainLoad*rate)
	c.demand.updateLoads(now, previous.Share, rate)
	growth := min(max(c.window.getLimit()/(float64(c.window.unsettledUnits)+queuedUnits), minShareGrowth), maxShareGrowth)
	activeCount := max(c.demand.activeCount, float64(len(c.queue.traders)), 1)
	grant.Share = max(min(c.demand.findShare(load), growth*previous.Share, grant.Share), minShareFactor*rate/activeCount)
	if hasBacklog || grant.Share < maxShareFactor*rate {
		c.limitingAt = now
	}
	// Bundling delays every small trader, so a flood of large envelopes must not cause it. A low share hides the small ones.
	maxEnvelopeRate := envelopeRateFraction * rate / protocol.EnvelopeCreditUnits
	if c.demand.unbundledRate > maxEnvelopeRate || envelopeRateFraction*grant.Share*unbundledSpacing.Seconds() < protocol.EnvelopeCreditUnits {
		period := time.Duration(activeCount / maxEnvelopeRate * float64(time.Second))
		grant.BundlePeriod = min(period, max(now-c.openAt, initialBundlePeriod), maxBundlePeriod)
	}
	grant.IsLimited = c.limitingAt == now || grant.BundlePeriod > 0
	grant.IsOverloaded = c.limitingAt-c.openAt >= overloadTime
	return grant
}

var queueTarget, drainTime, drainLoad, minShareGrowth, maxShareGrowth, envelopeRateFraction, averagingWeight, saturationFactor, minTraderRate = 150*time.Millisecond, time.Second, 0.6, 1.25, 16.0, 0.25, 1.0/3, 0.7, 125.0
