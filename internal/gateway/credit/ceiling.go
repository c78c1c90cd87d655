package credit

import (
	"cmp"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	minCeiling = 1024
	// A trader surges above headroomFactor times its established rate.
	headroomFactor = 2
	// Surges may add surgeDelayIntervals to a batch's delay, or surgeDelayShare of it if that is more.
	// Whatever the delay, they may add surgeShare to the network's traffic.
	surgeDelayIntervals, surgeDelayShare = 0.125, 1.0 / 3
	surgeShare                           = 0.06
	// Nobody surges for graceBatches after the light traders' rate has risen by generalRiseFactor,
	// or while that is below minLightSlots.
	generalRiseFactor = 1.4
	graceBatches      = 4
	minLightSlots     = 8
	maxCeilingGrowth  = 2
	// A rate becomes established once the trader has not reached its limit for establishmentBatches.
	establishmentBatches = 8
	// smoothing is the weight of one batch in an established rate and in the reference.
	smoothing = 0.125
)

type ceiling struct {
	trader protocol.TraderID
	rate   float64
}

// surge is a trader's rate in one batch.
type surge struct {
	history *accountHistory
	rate    float64
	// isLarge is set if the surge may have affected the delay.
	isLarge bool
}

// accountHistory is the state from which a heavy trader's ceiling follows.
type accountHistory struct {
	// establishedRate is a moving average over the batches in which nothing limited the trader.
	establishedRate float64
	// surgeRate is what the delay of its last surge allows, or 0 without a recent surge.
	surgeRate float64
	// quotaRate holds a trader near a quota that it has exceeded, and is 0 otherwise.
	quotaRate float64
	// limitedBatches counts down from the last batch in which the trader reached its limit.
	limitedBatches int
}

func (h *accountHistory) isHeavy(rate float64) bool {
	return max(rate, h.establishedRate) > minCeiling/headroomFactor || h.surgeRate > 0 || h.quotaRate > 0
}

// recordQuotaExcess takes what a batch admitted of the trader. The matchers reject the excess only after
// they have verified and stored it. A gateway does not know the quota, so the rate grows until it is exceeded again.
func (a *Account) recordQuotaExcess(now time.Duration, admittedUnits float64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.history.quotaRate = max(admittedUnits, minCeiling)
	a.balance, a.refilledAt = min(a.balance, a.history.quotaRate), max(now, a.refilledAt)
}

func (h *accountHistory) applyQuota(rate float64) float64 {
	const quotaGrowth = 1.4
	if h.quotaRate == 0 || h.quotaRate > rate {
		h.quotaRate = 0
		return rate
	}
	rate, h.quotaRate = h.quotaRate, quotaGrowth*h.quotaRate
	return rate
}

// ceilingPolicy blames a rise of the delay on the traders whose rates rose. A common level cannot
// isolate a flood, which may cost more than the largest regular trader at the same rate.
type ceilingPolicy struct {
	// reference has moving averages over the batches without a surge. delay is in batch intervals.
	reference struct{ delay, networkRate, lightSlots float64 }
	// graceBatches counts down from the last general rise.
	graceBatches int
}

// computeCeilings lists the surges in batch, and returns the ceilings that differ from the default.
func (p *ceilingPolicy) computeCeilings(batch *sample, heavyAccounts []*Account) (ceilings []ceiling) {
	if lightSlots := batch.lightSlots / max(batch.intervals, 1); lightSlots > generalRiseFactor*(p.reference.lightSlots+minLightSlots) || p.reference.lightSlots < minLightSlots {
		p.reference.lightSlots, p.graceBatches = lightSlots, graceBatches
	}
	// A limiting level hides how far the heavy traders' demand has risen.
	if batch.isGeneralRise = p.graceBatches > 0; !batch.grant.IsOverloaded && !batch.grant.isLimiting {
		p.graceBatches = max(p.graceBatches-1, 0)
	}
	for _, account := range heavyAccounts {
		if limit := account.history.applyQuota(p.computeCeiling(batch, &account.usage, &account.history)); limit != protocol.DefaultCreditUnits {
			ceilings = append(ceilings, ceiling{account.trader, limit})
		}
	}
	return ceilings
}

func (p *ceilingPolicy) computeCeiling(batch *sample, usage *accountUsage, history *accountHistory) float64 {
	history.limitedBatches = max(history.limitedBatches-1, 0)
	if batch.isGeneralRise {
		history.establishedRate, history.limitedBatches = max(history.establishedRate, usage.rate), 0
	} else if usage.isAtCeiling {
		history.limitedBatches = establishmentBatches
	}
	limit := max(headroomFactor*history.establishedRate, minCeiling)
	if history.limitedBatches == 0 && !batch.grant.IsOverloaded {
		history.establishedRate += smoothing * (usage.rate - history.establishedRate)
	}
	if usage.rate <= limit && history.limitedBatches == 0 {
		history.surgeRate = 0
		return max(limit, protocol.DefaultCreditUnits)
	}
	batch.surges = append(batch.surges, surge{history, usage.rate, usage.rate > limit+minCeiling})
	history.surgeRate = cmp.Or(history.surgeRate, protocol.DefaultCreditUnits)
	// Traffic that has moved here from another gateway adds nothing.
	addedRate := batch.CutUnits/batch.intervals - (1+surgeShare)*p.reference.networkRate
	return max(limit, history.surgeRate, min(usage.rate-addedRate, maxCeilingGrowth*usage.rate))
}

// recordSettlement takes the delay of batch, in batch intervals.
func (p *ceilingPolicy) recordSettlement(batch *sample, delay float64) {
	reference, hasLargeSurge := &p.reference, false
	allowedDelay := max(surgeDelayIntervals, surgeDelayShare*reference.delay)
	factor := allowedDelay / max(delay-reference.delay, allowedDelay/maxCeilingGrowth)
	for _, current := range batch.surges {
		history, allowedRate := current.history, max(factor*current.rate, minCeiling)
		if hasLargeSurge = hasLargeSurge || current.isLarge; factor < 1 {
			history.surgeRate = min(history.surgeRate, allowedRate)
		} else {
			history.surgeRate = max(history.surgeRate, allowedRate)
		}
	}
	if batch.isGeneralRise {
		reference.delay, reference.networkRate = delay, batch.CutUnits/batch.intervals
	} else if !hasLargeSurge {
		reference.delay += smoothing * (min(delay, reference.delay+allowedDelay) - reference.delay)
		reference.networkRate += smoothing * (batch.CutUnits/batch.intervals - reference.networkRate)
		reference.lightSlots += smoothing * (batch.lightSlots/batch.intervals - reference.lightSlots)
	}
}
