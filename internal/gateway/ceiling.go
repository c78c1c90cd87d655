package gateway

const (
	// The limits of the decrease at one saturated cut.
	minDecreasePercent = 3
	maxDecreasePercent = 25
	// ceilingDoublingCuts is the time without saturation from which the ceiling doubles at each cut.
	ceilingDoublingCuts = 48
)

// ceiling bounds the limiter's window while reveals are late for lack of CPU time.
//
// It starts at the recent demand, where it refuses nothing, and falls steeply only while
// consecutive cuts are saturated, because refusing work does not prevent the next stall of a busy
// host. Afterwards it rises, slowly at first and to twice its value within about 17 cuts,
// and is lifted once it refuses nothing.
type ceiling struct {
	// cost is 0 while there is no ceiling.
	cost int
	// demandCosts holds the least windows that accept all that was accepted in the current and the
	// previous batch interval.
	demandCosts           [2]int
	cutsWithoutRefusal    int
	cutsWithoutSaturation int
}

func (c *ceiling) recordDemand(cost int) { c.demandCosts[0] = max(c.demandCosts[0], cost) }

func (c *ceiling) recordRefusal() { c.cutsWithoutRefusal = 0 }

// recordCut takes the saturationDetector's result. The ceiling rises no further than windowCost.
func (c *ceiling) recordCut(latePercent, windowCost int) {
	c.cutsWithoutRefusal++
	c.cutsWithoutSaturation = min(c.cutsWithoutSaturation+1, ceilingDoublingCuts)
	switch {
	case latePercent > 0:
		c.cost = max(c.computeLoweredCost(latePercent), minWindowCost)
		c.cutsWithoutRefusal, c.cutsWithoutSaturation = 0, 0
	case c.cutsWithoutRefusal > congestionExitIntervals:
		c.cost = 0
	default:
		growth := c.cost * c.cutsWithoutSaturation / ceilingDoublingCuts * c.cutsWithoutSaturation / ceilingDoublingCuts
		c.cost = min(c.cost+growth, windowCost)
	}
	c.demandCosts = [2]int{0, c.demandCosts[0]}
}

func (c *ceiling) computeLoweredCost(latePercent int) int {
	demandCost, percent := max(c.demandCosts[0], c.demandCosts[1]), minDecreasePercent
	if c.cost == 0 {
		return demandCost
	}
	if c.cutsWithoutSaturation == 1 {
		percent = min(percent+latePercent/2, maxDecreasePercent)
	}
	return min(c.cost, demandCost) * (100 - percent) / 100
}
