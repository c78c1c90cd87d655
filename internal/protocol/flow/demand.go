package flow

import (
	"maps"
	"slices"
)

// VisitEnvelopes calls visit with the trader and the cost of each of some envelopes.
type VisitEnvelopes func(visit func(trader *Account, units int))

// usage is what each trader has sent within intervals. Each cut halves the weight of those before it.
type usage struct {
	units     map[*Account]float64
	intervals float64
}

func (u *usage) addEnvelopes(envelopes VisitEnvelopes, intervals float64) {
	earlier := u.units
	u.units, u.intervals = make(map[*Account]float64, len(earlier)), u.intervals*usageDecay+intervals
	for trader, units := range earlier {
		if units >= 0.5 {
			u.units[trader] = units * usageDecay
		}
	}
	envelopes(func(trader *Account, units int) { u.units[trader] += float64(units) })
}

// measureDemand ignores what exceeds share, since savings and an earlier Grant do not last.
func (u *usage) measureDemand(share float64) demand {
	rates := slices.AppendSeq(demand{0}, maps.Values(u.units))
	for index, units := range rates {
		rates[index] = min(units/u.intervals, share)
	}
	slices.Sort(rates)
	return rates
}

// demand is the traders' rates in ascending order. It is not empty.
type demand []float64

func (d demand) getMaxRate() float64 { return d[len(d)-1] }

// findShare divides budget max-min fairly. A surplus goes to the heaviest traders, which may be holding more.
func (d demand) findShare(budget float64) float64 {
	for index, rate := range d {
		if share := budget / float64(len(d)-index); share <= rate {
			return share
		}
		budget -= rate
	}
	lightCount, _ := slices.BinarySearch(d, d.getMaxRate()/spareFactor)
	surplus := budget / float64(len(d)-lightCount)
	return d.getMaxRate() + min(surplus, d.getMaxRate()+surplus/kSurplus)
}

func (d demand) sumRates() (sum float64) {
	for _, rate := range d {
		sum += rate
	}
	return sum
}
