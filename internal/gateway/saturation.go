package gateway

import "time"

const (
	// A cut is saturated if more than one reveal in lateRevealRatio since the previous
	// cut was late. Traders can cause that, so there must also be a standing queue,
	// or acknowledging must take more than the reveal window over slowAcknowledgmentRatio.
	lateRevealRatio         = 16
	slowAcknowledgmentRatio = 8
	// minSaturatedCuts consecutive cuts are needed, so that one pause refuses nothing.
	minSaturatedCuts = 2
)

// saturationDetector notices when a lack of CPU time makes reveals miss their
// window. The limiter's window alone would keep the processors fully busy.
type saturationDetector struct {
	// revealCount and lateRevealCount cover the time since the last cut.
	revealCount, lateRevealCount int
	saturatedCutCount            int
}

func (d *saturationDetector) recordReveals(count int, isLate bool) {
	d.revealCount += count
	if isLate {
		d.lateRevealCount += count
	}
}

// recordCut reports whether the gateway should accept less.
func (d *saturationDetector) recordCut(acknowledgmentTime, revealWindow time.Duration, hasStandingQueue bool) bool {
	isSlow := hasStandingQueue || acknowledgmentTime*slowAcknowledgmentRatio > revealWindow
	d.saturatedCutCount++
	if d.lateRevealCount*lateRevealRatio <= d.revealCount || !isSlow {
		d.saturatedCutCount = 0
	}
	d.revealCount, d.lateRevealCount = 0, 0
	return d.saturatedCutCount >= minSaturatedCuts
}
