package credit

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// advertisementIntervals is how long an Advertisement is used.
const advertisementIntervals = 10

// Advertisement is what a matcher reports after a cut.
type Advertisement struct {
	// CapacityUnits is what it can clear per batch interval, or 0 if it does not know.
	CapacityUnits float64
	// CutUnits is the cut's total over all gateways.
	CutUnits float64
	// BusyPercent is its CPU utilization while it is short of CPU time, and otherwise 0.
	BusyPercent float64
	ReceivedAt  time.Duration
}

// Advertisements holds each matcher's latest.
type Advertisements struct {
	quorum int
	latest []Advertisement
}

// RecordAdvertisement replaces the previous one of matcher.
func (a *Advertisements) RecordAdvertisement(matcher int, advertisement Advertisement) {
	a.latest[matcher] = advertisement
}

// combineAdvertisements returns values that faulty matchers can neither raise nor lower beyond the
// correct ones' range. A silent matcher sets no limit.
func (a *Advertisements) combineAdvertisements(now, batchInterval time.Duration) Advertisement {
	selectValue := func(rank int, getValue func(Advertisement) float64) float64 {
		values := make([]float64, len(a.latest))
		for matcher, advertised := range a.latest {
			if now-advertised.ReceivedAt >= advertisementIntervals*batchInterval {
				advertised = Advertisement{}
			}
			values[matcher] = getValue(advertised)
		}
		slices.Sort(values)
		return values[rank]
	}
	return Advertisement{
		CapacityUnits: selectValue(len(a.latest)-a.quorum, func(advertised Advertisement) float64 { return cmp.Or(advertised.CapacityUnits, math.MaxInt32) }),
		CutUnits:      selectValue(len(a.latest)/2, func(advertised Advertisement) float64 { return advertised.CutUnits }),
		BusyPercent:   selectValue(a.quorum-1, func(advertised Advertisement) float64 { return advertised.BusyPercent }),
	}
}

func (a Advertisement) isBusy() bool { return a.BusyPercent > 0 }
