package credit

import (
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	// A trader is light in a batch in which it has at most maxLightUnits.
	maxLightUnits = 64
	// saturatedShare is the part of its rate from which a trader is assumed to need more.
	// Clients refuse locally, so the gateway cannot see their demand.
	saturatedShare = 0.8
	// A light trader that needs more is assumed to need lightDemandFactor times its rate, and any other no limit.
	lightDemandFactor = 3
	minLevel          = 1
)

// accountUsage is what one trader has sent.
type accountUsage struct {
	// These cover the batch that is being recorded.
	units, slots, overQuotaUnits int
	// batchRate covers the last batch, and rate as many as the trader bundles.
	batchRate, rate float64
	// limit is the rate that it was granted. It needs another batch to reach a higher one.
	limit float64
	// A trader that needs more than its rate is at the level or at its ceiling.
	isAtLevel, isAtCeiling, isTracked bool
}

// usageMeter measures the traders' rates in each cut, and divides a budget between them.
type usageMeter struct {
	accounts []*Account
	// demands has the finite demands, and saturatedCount counts the others.
	demands        []float64
	saturatedCount int
	// cancelRate is what those used of their reserves.
	cancelRate float64
}

func (m *usageMeter) addEnvelope(account *Account, envelope *protocol.Envelope, verdict protocol.VerdictCode) {
	usage := &account.usage
	usage.units, usage.slots = usage.units+envelope.CreditUnits(), usage.slots+envelope.Slots()
	if verdict == protocol.VerdictOverQuota {
		usage.overQuotaUnits += envelope.CreditUnits()
	}
	if !usage.isTracked {
		usage.isTracked, m.accounts = true, append(m.accounts, account)
	}
}

// endBatch adds up the envelopes of batch. It returns the accounts that need a ceiling.
func (m *usageMeter) endBatch(now time.Duration, batch *sample) (heavyAccounts []*Account) {
	m.demands, m.saturatedCount, m.cancelRate = m.demands[:0], 0, 0
	m.accounts = slices.DeleteFunc(m.accounts, func(account *Account) bool {
		usage, grant := &account.usage, batch.grant
		if usage.overQuotaUnits > 0 {
			account.recordQuotaExcess(now, float64(usage.units-usage.overQuotaUnits))
		}
		usage.endBatch(batch, grant.getRate(account.trader))
		isHeavy := account.history.isHeavy(usage.rate)
		switch {
		case !usage.isAtLevel:
			m.demands = append(m.demands, usage.rate)
		case !isHeavy && usage.rate < maxLightUnits:
			m.demands = append(m.demands, lightDemandFactor*usage.rate)
		default:
			m.saturatedCount, m.cancelRate = m.saturatedCount+1, m.cancelRate+min(max(usage.rate-grant.level, 0), grant.CancelRate)
		}
		if isHeavy {
			heavyAccounts = append(heavyAccounts, account)
		}
		usage.isTracked = isHeavy || usage.isAtLevel || usage.batchRate > 0
		return !usage.isTracked
	})
	return heavyAccounts
}

func (u *accountUsage) endBatch(batch *sample, limit float64) {
	units := float64(u.units)
	next := accountUsage{batchRate: units / batch.intervals, rate: units / batch.intervals, limit: limit}
	if batch.grant.BundleBatches > 1 && max(units, u.batchRate) <= maxLightUnits {
		next.rate = (next.batchRate + u.batchRate) / 2
	}
	if batch.units += units; units <= maxLightUnits {
		batch.lightUnits, batch.lightSlots = batch.lightUnits+next.rate, batch.lightSlots+float64(u.slots)
	}
	if limit < batch.grant.level {
		next.isAtCeiling = next.rate >= saturatedShare*limit
	} else {
		next.isAtLevel = next.rate >= saturatedShare*limit || u.isAtLevel && next.rate >= saturatedShare*u.limit
	}
	*u = next
}

// computeLevel returns the highest rate that every trader may have within budget. If that
// limits nobody, it is what the largest could rise to.
func (m *usageMeter) computeLevel(budget float64) (level float64, isLimiting bool) {
	budget -= m.cancelRate
	total, largest := 0.0, 0.0
	for _, demand := range m.demands {
		total, largest = total+demand, max(largest, demand)
	}
	if m.saturatedCount == 0 && total <= budget {
		return budget - total + largest, false
	}
	slices.Sort(m.demands)
	sharingCount := len(m.demands) + m.saturatedCount
	for _, demand := range m.demands {
		if sharingCount == 1 || demand*float64(sharingCount) > budget {
			break
		}
		budget, sharingCount = budget-demand, sharingCount-1
	}
	return max(budget/float64(sharingCount), minLevel), true
}
