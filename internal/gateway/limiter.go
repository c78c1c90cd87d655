package gateway

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// The limiter's periods, in batch intervals.
const (
	// congestionEntryIntervals is how long the settlement delay must stay above its
	// target before the limiter reacts, so that one late batch refuses nothing.
	congestionEntryIntervals = 1
	congestionExitIntervals  = 5
	throughputIntervals      = 10
	// maxBurstBatches bounds pending work by that of recent batches.
	maxBurstBatches = 8
)

// minWindowCost is added to every window, so that the largest envelope always fits
// an idle gateway and the gateways' shares of the throughput converge.
const minWindowCost = 2 << protocol.MaxSizeClass

// minBundleSizeClass is the size class from which an envelope counts as a bundle.
const minBundleSizeClass = 2

// usage is accepted work. An envelope costs its slots plus one for itself, so its
// reveal takes at most MaxBodyBytesPerSlot bytes per unit.
type usage struct {
	// pendingEnvelopes and pendingCost cover the envelopes that no cut has included.
	pendingEnvelopes, pendingCost int
	// unsettledCost covers those too, and the ones whose batch has not settled.
	// bundleCost is the part of it that is in bundles.
	unsettledCost, bundleCost int
}

// getUsage returns the usage of one envelope that has just been accepted.
func getUsage(envelope *protocol.Envelope) usage {
	cost := envelope.Slots() + 1
	used := usage{pendingEnvelopes: 1, pendingCost: cost, unsettledCost: cost}
	if envelope.SizeClass >= minBundleSizeClass {
		used.bundleCost = cost
	}
	return used
}

// addScaled adds factor times other to u.
func (u *usage) addScaled(other usage, factor int) {
	u.pendingEnvelopes += factor * other.pendingEnvelopes
	u.pendingCost += factor * other.pendingCost
	u.unsettledCost += factor * other.unsettledCost
	u.bundleCost += factor * other.bundleCost
}

// charge is what one trader's envelopes in one batch were charged on acceptance.
type charge struct {
	trader *usage
	usage
}

// batchCharges is this gateway's part of a batch that is cut and not settled.
type batchCharges struct {
	batch uint64
	// sentAt is when the last of the batch's chunks was first sent.
	sentAt  time.Duration
	charges []charge
}

type throughputSample struct {
	settledAt time.Duration
	cost      int
}

// limiter decides which envelopes the gateway accepts.
//
// Pending work is always bounded, by what one batch can carry. When even the
// newest envelopes of consecutive batches take longer than targetDelay to settle,
// there is a standing queue. The limiter is then congested, and also bounds
// unsettled work by a window: what has recently settled in twice targetDelay.
// Saturation imposes a ceiling on that window, which shrinks until it ends.
type limiter struct {
	batchInterval   time.Duration
	targetDelay     time.Duration
	pendingCapacity int

	usage
	unsettled []batchCharges
	// recentCutCost is a decaying maximum of the cost of a cut.
	recentCutCost int

	// isLate is set if every batch since lateSince has settled after targetDelay.
	isLate    bool
	lateSince time.Duration
	// congested is set by updateCongestion, before congestedUntil or under a ceiling.
	congested      bool
	congestedUntil time.Duration
	windowCost     int
	ceiling        ceiling
	samples        []throughputSample
}

func newLimiter(parameters *protocol.Parameters) limiter {
	reservedRevealBytes := parameters.GatewayRevealBytes - getUnreservedRevealBytes(parameters) - maxRevealChunks*protocol.ChunkOverheadBytes
	// An envelope costs at least 2, and matchers hold two batches of a gateway's envelopes.
	envelopeCapacity := 2 * 2 * parameters.GatewayBatchEnvelopes
	return limiter{
		batchInterval:   parameters.BatchInterval(),
		targetDelay:     2 * (parameters.BatchInterval() + parameters.RevealWindow()),
		windowCost:      minWindowCost,
		pendingCapacity: min(reservedRevealBytes/protocol.MaxBodyBytesPerSlot, envelopeCapacity),
	}
}

// tryAccept charges envelope to trader if it fits.
func (l *limiter) tryAccept(trader *usage, envelope *protocol.Envelope) bool {
	added := getUsage(envelope)
	if l.pendingCost+added.pendingCost > getFairLimit(l.getPendingLimit(), trader.pendingCost, envelope.CancelOnly) {
		return false
	}
	if l.congested {
		used, capacity := l.getWindowShare(added.bundleCost > 0)
		if used+added.unsettledCost > getFairLimit(capacity, trader.unsettledCost, envelope.CancelOnly) {
			l.ceiling.recordRefusal()
			return false
		}
	}
	l.addScaled(added, 1)
	trader.addScaled(added, 1)
	l.ceiling.recordDemand(getRequiredCapacity(l.unsettledCost, trader.unsettledCost))
	return true
}

// getPendingLimit keeps the backlog that clients resend after an outage from filling
// a batch whose reveals could not all arrive in time.
func (l *limiter) getPendingLimit() int {
	return min(max(maxBurstBatches*l.recentCutCost, l.pendingCapacity/3), l.pendingCapacity)
}

// getWindowShare returns the used and the available part of the window for bundles
// or for the other envelopes. Each kind has a guaranteed part, and may take what
// the other leaves. Otherwise small traders, who are refused last, would fill the
// window with one signature per operation, and the throughput would collapse.
func (l *limiter) getWindowShare(isBundle bool) (used, capacity int) {
	window, otherCost := min(l.windowCost, cmp.Or(l.ceiling.cost, l.windowCost)), l.unsettledCost-l.bundleCost
	if isBundle {
		return l.bundleCost, max(window*3/5, window-otherCost)
	}
	return otherCost, max(window*2/5, window-l.bundleCost)
}

// getFairLimit returns how far a trader that holds traderCost of capacity may fill
// it. The more it holds, the more it must leave: the first term protects small
// traders from many large ones, and the second protects large traders from a
// flood. The last sixteenth is left for cancels.
func getFairLimit(capacity, traderCost int, cancelOnly bool) int {
	limit := capacity - min(32*traderCost, capacity/5) - traderCost/4
	if cancelOnly {
		return limit
	}
	return limit - capacity/16
}

// getRequiredCapacity returns a capacity whose fair limit for any order is at least usedCost.
func getRequiredCapacity(usedCost, traderCost int) int {
	return min((usedCost+32*traderCost+traderCost/4)*16/15, (usedCost+traderCost/4)*80/59) + 1
}

// releaseUsage ends a part of trader's charges.
func (l *limiter) releaseUsage(trader *usage, released usage) {
	l.addScaled(released, -1)
	trader.addScaled(released, -1)
}

// recordCut ends the pending charges of the envelopes that a cut included.
func (l *limiter) recordCut(included batchCharges, now time.Duration) {
	costBefore := l.pendingCost
	for _, charge := range included.charges {
		l.releaseUsage(charge.trader, usage{pendingEnvelopes: charge.pendingEnvelopes, pendingCost: charge.pendingCost})
	}
	cutCost := costBefore - l.pendingCost
	if now-included.sentAt > l.targetDelay/4 {
		// A slow cut does not show that its size is safe, and the next one would be larger still.
		cutCost = min(cutCost, l.getPendingLimit()/maxBurstBatches*17/16)
	}
	l.recentCutCost = max(cutCost, l.recentCutCost*15/16)
	l.unsettled = append(l.unsettled, included)
}

// recordSettlement ends the charges of every batch up to settledBatch.
func (l *limiter) recordSettlement(settledBatch uint64, now time.Duration) {
	l.updateCongestion(now)
	l.unsettled = slices.DeleteFunc(l.unsettled, func(included batchCharges) bool {
		if included.batch > settledBatch {
			return false
		}
		settledCost := 0
		for _, charge := range included.charges {
			l.releaseUsage(charge.trader, usage{unsettledCost: charge.unsettledCost, bundleCost: charge.bundleCost})
			settledCost += charge.unsettledCost
		}
		l.updateWindow(throughputSample{now, settledCost})
		if !l.isLate {
			l.lateSince = now
		}
		l.isLate = now-included.sentAt > l.targetDelay
		return true
	})
}

func (l *limiter) updateWindow(sample throughputSample) {
	period := throughputIntervals * l.batchInterval
	l.samples = slices.DeleteFunc(append(l.samples, sample), func(old throughputSample) bool {
		return sample.settledAt-old.settledAt >= period
	})
	settledCost := 0
	for _, recent := range l.samples {
		settledCost += recent.cost
	}
	// After an outage the samples cover only part of the period.
	period = min(period, sample.settledAt-l.samples[0].settledAt+l.targetDelay)
	l.windowCost = minWindowCost + int(int64(settledCost)*2*l.targetDelay.Milliseconds()/period.Milliseconds())
}

// updateCongestion looks at the oldest unsettled batch rather than wait for its
// settlement, during which an overload would add to the queue.
func (l *limiter) updateCongestion(now time.Duration) {
	wasLate := l.isLate && now-l.lateSince >= congestionEntryIntervals*l.batchInterval
	if wasLate && len(l.unsettled) > 0 && now-l.unsettled[0].sentAt > l.targetDelay {
		l.congestedUntil = now + congestionExitIntervals*l.batchInterval
	}
	l.congested = now < l.congestedUntil || l.ceiling.cost > 0
}
