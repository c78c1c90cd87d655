package flow

import (
	"sort"

	"kiwara.example/kiwara/internal/protocol"
)

// VisitEnvelopes calls visit with the trader and the cost of each of some envelopes.
type VisitEnvelopes func(visit func(trader *Account, units int))

// demand is what traders have sent within intervals at share. Its sums are integers, so that their order does not matter.
type demand struct {
	share, intervals, maxRate float64
	// saturatedUnits is the sum of the traders that need more than share, and others has each of the rest.
	saturatedUnits, saturatedCount, traderCount int
	others                                      []int
}

// measureDemand ignores what a trader has sent beyond grant, since savings and an earlier Grant do not last.
func measureDemand(envelopes VisitEnvelopes, grant *Grant, intervals float64) *demand {
	usage := map[*Account]int{}
	envelopes(func(trader *Account, units int) { usage[trader] += units })
	measured := &demand{share: grant.Share, intervals: intervals, traderCount: len(usage)}
	maxUnits := int(grant.Share*max(intervals, float64(grant.BundleBatches))/shareTolerance) + protocol.EnvelopeCreditUnits
	for _, units := range usage {
		measured.maxRate = max(measured.maxRate, float64(units)/intervals)
		if float64(units) >= shareTolerance*grant.Share*intervals {
			measured.saturatedUnits += min(units, maxUnits)
			measured.saturatedCount++
		} else {
			measured.others = append(measured.others, units)
		}
	}
	return measured
}

// findShare returns the highest share up to maxShare whose rate is within budget, in steps of 1/smallShare.
func (d *demand) findShare(budget, maxShare float64) float64 {
	return float64(sort.Search(int(maxShare*smallShare), func(step int) bool { return d.predictRate(float64(step+1)/smallShare) > budget })) / smallShare
}

// predictRate returns the traders' total at another share.
func (d *demand) predictRate(share float64) float64 {
	total := float64(d.saturatedUnits) * share / d.share
	limit, othersTotal := int(share*d.intervals)+1, 0
	for _, units := range d.others {
		othersTotal += min(units, limit)
	}
	return (total + float64(othersTotal)) / d.intervals
}
