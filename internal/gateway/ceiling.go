package gateway

import "time"

const (
	// The limits of the decrease at one saturated cut.
	minDecreasePercent = 2
	maxDecreasePercent = 15
	// ceilingDoublingCuts is the time without saturation from which the ceiling doubles at each cut.
	ceilingDoublingCuts = 80
	// demandIntervals is the time constant of the mean accepted rate.
	demandIntervals = 3
	// traderCostDivisor scales a trader's unsettled cost to the size of a bucket.
	traderCostDivisor = 8
)

// ceiling limits the rate of accepted work while reveals are late for lack of CPU time. A window
// alone would keep the processors fully busy, and alternate between tiny and oversized batches.
//
// It starts at the recent demand, where it refuses little, and falls steeply only while
// consecutive cuts are saturated, because refusing work does not prevent the next stall of a busy
// host. Afterwards it rises, slowly at first and to twice its value within about 24 cuts,
// and is lifted once it refuses nothing.
type ceiling struct {
	batchInterval time.Duration
	// cost is the limit per batch interval, and 0 while there is no ceiling.
	cost int
	// bundleLevel and otherLevel are the leaky buckets of bundles and of the other envelopes.
	bundleLevel, otherLevel int
	// recentCost is the accepted cost, which decays over demandIntervals.
	recentCost            int
	drainedAt             time.Duration
	cutsWithoutRefusal    int
	cutsWithoutSaturation int
}

// drainBuckets accounts for the time until now. Each bucket gets half of the rate, and what the other leaves.
func (c *ceiling) drainBuckets(now time.Duration) {
	elapsed := min(now-c.drainedAt, demandIntervals*c.batchInterval)
	if elapsed < time.Millisecond {
		return
	}
	scaleCost := func(cost int) int { return int(int64(cost) * int64(elapsed) / int64(c.batchInterval)) }
	drainedCost := scaleCost(c.cost)
	bundleShare, otherShare := max(drainedCost/2, drainedCost-c.otherLevel), max(drainedCost/2, drainedCost-c.bundleLevel)
	c.bundleLevel, c.otherLevel = max(0, c.bundleLevel-bundleShare), max(0, c.otherLevel-otherShare)
	c.recentCost, c.drainedAt = c.recentCost-scaleCost(c.recentCost)/demandIntervals, now
}

// tryAccept adds one envelope of trader to its bucket if it fits.
func (c *ceiling) tryAccept(added usage, trader *usage, cancelOnly bool) bool {
	if c.cost > 0 {
		level := &c.otherLevel
		if added.bundleCost > 0 {
			level = &c.bundleLevel
		}
		if *level+added.unsettledCost > getFairLimit(minWindowCost+c.cost*2/3, trader.unsettledCost/traderCostDivisor, cancelOnly) {
			c.cutsWithoutRefusal = 0
			return false
		}
		*level += added.unsettledCost
	}
	c.recentCost += added.unsettledCost
	return true
}

// recordCut takes the saturationDetector's result. If settlement is falling behind, settledCost
// is what has recently settled per batch interval, and otherwise 0. A new ceiling is at least
// usualCost, because little is accepted during an outage.
func (c *ceiling) recordCut(latePercent, settledCost, usualCost int) {
	c.cutsWithoutRefusal++
	c.cutsWithoutSaturation = min(c.cutsWithoutSaturation+1, ceilingDoublingCuts)
	switch {
	case latePercent > 0 || (settledCost > 0 && c.cost > 0):
		c.cost = max(c.computeLoweredCost(latePercent, settledCost, usualCost), minWindowCost)
		c.cutsWithoutRefusal, c.cutsWithoutSaturation = 0, 0
	case c.cutsWithoutRefusal > congestionExitIntervals:
		c.cost, c.bundleLevel, c.otherLevel = 0, 0, 0
	default:
		c.cost += c.cost * c.cutsWithoutSaturation / ceilingDoublingCuts * c.cutsWithoutSaturation / ceilingDoublingCuts
	}
}

func (c *ceiling) computeLoweredCost(latePercent, settledCost, usualCost int) int {
	switch {
	case c.cost == 0:
		return max(c.recentCost/demandIntervals*9/8, usualCost)
	case c.cutsWithoutSaturation > 1:
		return c.cost * (100 - minDecreasePercent) / 100
	case settledCost > 0:
		// Staying a little below the throughput drains the backlog.
		return max(min(c.cost, settledCost*15/16), c.cost*(100-maxDecreasePercent)/100)
	}
	return c.cost * (100 - min(minDecreasePercent+latePercent/2, maxDecreasePercent)) / 100
}
