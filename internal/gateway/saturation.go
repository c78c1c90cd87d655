package gateway

import (
	"math/bits"
	"time"
)

const (
	// A cut is late if more than one reveal in lateRevealRatio since the previous cut was.
	lateRevealRatio = 100
	// A cut is slow if there is a standing queue, or if acknowledging it took more
	// than the reveal window divided by slowAcknowledgmentRatio.
	slowAcknowledgmentRatio = 8
	minSlowCuts             = 4
)

// saturationDetector notices when a lack of CPU time makes reveals miss their
// window. The limiter's window alone would keep the processors fully busy.
//
// A late cut means saturation if another of the last 16 was late, so that one pause
// refuses nothing, and minSlowCuts were slow, which late traders cannot cause.
type saturationDetector struct {
	// revealCount and lateRevealCount cover the time since the last cut.
	revealCount, lateRevealCount int
	// lateCuts and slowCuts have one bit per cut, with the latest as the lowest.
	lateCuts, slowCuts uint16
}

func (d *saturationDetector) recordReveals(count int, isLate bool) {
	d.revealCount += count
	if isLate {
		d.lateRevealCount += count
	}
}

// recordCut returns the percentage of late reveals if they mean saturation, and 0 otherwise.
func (d *saturationDetector) recordCut(acknowledgmentTime, revealWindow time.Duration, hasStandingQueue bool) (latePercent int) {
	d.lateCuts, d.slowCuts = d.lateCuts<<1, d.slowCuts<<1
	if hasStandingQueue || acknowledgmentTime*slowAcknowledgmentRatio > revealWindow {
		d.slowCuts |= 1
	}
	if d.lateRevealCount*lateRevealRatio > d.revealCount {
		if d.lateCuts != 0 && bits.OnesCount16(d.slowCuts) >= minSlowCuts {
			latePercent = 100 * d.lateRevealCount / d.revealCount
		}
		d.lateCuts |= 1
	}
	d.revealCount, d.lateRevealCount = 0, 0
	return latePercent
}
