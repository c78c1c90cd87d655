package model

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// limits is a trader's state under the limits of rules 2.
type limits struct {
	// values is indexed by kind, and has 0 for a default.
	values [protocol.LastLimitKind + 1]int
	// sponsoredCount counts its balances that have a sponsor, and sponsoringCount those that it sponsors.
	sponsoredCount, sponsoringCount int
	// exemptCount counts its balances that have itself as their sponsor, which sponsoringCount omits.
	exemptCount       int
	orderBaseline     int
	debt, volumeDebt  int
	lastEnvelopeBatch uint64
	isThrottled       bool
}

func (m *Model) hasRules2() bool { return m.rules >= protocol.Rules2 }
func (m *Model) hasRules3() bool { return m.rules >= protocol.Rules3 }
func (m *Model) hasRules4() bool { return m.rules >= protocol.Rules4 }
func (m *Model) hasRules5() bool { return m.rules >= protocol.Rules5 }
func (m *Model) hasRules6() bool { return m.rules >= protocol.Rules6 }

// stateItemBytes is indexed by limit kind.
var stateItemBytes = [...]int{0, 0, 512, 8, 64, 64, 128, 0, 80}

func (m *Model) getStateLimitBytes() int64 {
	return cmp.Or(m.network.ParametersAt(m.batch).StateLimitMiB, 4096) << 20
}

func (m *Model) getLimit(t *trader, kind protocol.LimitKind) int {
	parameters := m.network.ParametersAt(m.batch)
	defaults := [...]int{0, int(parameters.TraderQuotaSlots), parameters.MaxOpenOrdersPerTrader, 65_536, 1_048_576, 65_536, 262_144, 1024, 2_097_152}
	guaranteed := [...]int{0, 0, 64, 256, 256, 64, 64, 0, 256}[kind]
	if guaranteed > 0 && m.hasRules3() && m.freeStateSteps < 12 {
		defaults[kind] = min(defaults[kind], guaranteed<<m.freeStateSteps)
	}
	if guaranteed > 0 && m.hasRules5() {
		defaults[kind] = min(defaults[kind], guaranteed+int(m.getStateLimitBytes())/(16*stateItemBytes[kind]))
	}
	if t.id == m.genesis.Administrator && kind > protocol.LimitAccounts {
		defaults[kind] = 1 << 28
	}
	return cmp.Or(t.limits.values[kind], defaults[kind])
}

// measureState returns the bytes that count against the state limit at the start of the batch.
func (m *Model) measureState() (size int64) {
	for _, t := range m.traders {
		t.movementIDs.removeExpired(m.timeMS)
		t.uniqueOrders.removeExpired(m.timeMS)
		l := &t.limits
		counts := [...]int{
			0, 0, len(t.orders) - len(t.withdrawnOrders), t.accountCount, t.balanceCount - l.sponsoredCount + l.exemptCount,
			l.sponsoringCount, len(t.movementIDs.uses), 0, len(t.uniqueOrders.uses),
		}
		for kind, count := range counts {
			isProvisioned := l.values[kind] != 0 || (t.id == m.genesis.Administrator && kind > int(protocol.LimitAccounts))
			if !isProvisioned || !m.hasRules5() {
				size += int64(count * stateItemBytes[kind])
			}
		}
	}
	return size
}

// applyDefaultQuota follows an amendment of the default quota.
func (m *Model) applyDefaultQuota() {
	if m.network.ParametersAt(m.batch).TraderQuotaSlots != m.network.ParametersAt(m.batch-1).TraderQuotaSlots {
		for _, t := range m.traders {
			m.updateQuota(t)
		}
	}
}

func (m *Model) setLimit(r *registration) protocol.ResultCode {
	if int(r.Trader) >= len(m.traders) {
		return protocol.ResultUnknownTrader
	}
	if r.Limit.Value > cmp.Or(maxTierValues[r.Limit.Kind], 1<<28) {
		return protocol.ResultInvalidAmount
	}
	t := m.traders[r.Trader]
	t.limits.values[r.Limit.Kind] = int(r.Limit.Value)
	t.active, t.records = true, r.Limit.Append(t.beginRecord(r.Limit.Kind.GetEncodedKind()))
	m.updateQuota(t)
	return protocol.ResultOK
}

// isAtOwnBalanceLimit reports whether t may not add a balance in this batch.
func (m *Model) isAtOwnBalanceLimit(t *trader) bool {
	if !m.hasRules2() {
		return t.balanceCount >= minLimitedTraderBalances && m.isAtBalanceLimit()
	}
	return t.balanceCount-t.limits.sponsoredCount >= m.getLimit(t, protocol.LimitBalances)
}

// exceedsBatchLimit counts an operation, and reports whether t has sent too many of its class in this batch.
func (m *Model) exceedsBatchLimit(t *trader, kind protocol.OperationKind, keyIndex int) bool {
	if kind.IsTrading() || !m.hasRules2() {
		return false
	}
	if kind == protocol.OperationAddKey || kind == protocol.OperationRevokeKey || (kind == protocol.OperationCancelKeyReplacement && m.hasRules4()) {
		isExempt := m.hasRules4() && !slices.Contains(t.keyChangeSigners, keyIndex)
		t.keyChangeSigners = append(t.keyChangeSigners, keyIndex)
		return len(t.keyChangeSigners) > 64 && !isExempt
	}
	t.nonOrderCount++
	return t.nonOrderCount > 4*m.getLimit(t, protocol.LimitHistoryRate)
}

func (m *Model) startRestingAllowance(t *trader) {
	t.restingAllowance = math.MaxInt
	if len(t.envelopes) > 0 && m.rules == protocol.Rules2 {
		l, rate := &t.limits, m.getLimit(t, protocol.LimitHistoryRate)
		l.orderBaseline = min(len(t.orders), l.orderBaseline+8*rate*int(m.batch-l.lastEnvelopeBatch))
		t.restingAllowance = 64*rate - len(t.orders) + l.orderBaseline
	}
}

// applyHistoryRule takes the number of t's successful order operations in this batch.
func (m *Model) applyHistoryRule(t *trader, orderSuccessCount int) {
	if len(t.envelopes) == 0 || !m.hasRules2() {
		return
	}
	chargedCount := -orderSuccessCount
	for index := range t.outcomes {
		outcome, envelope := &t.outcomes[index], &t.envelopes[index]
		slots := max(int(envelope.QuotaSlots), 1<<envelope.SizeClass)
		chargedCount += len(outcome.Results)
		switch isWasted := outcome.Status == protocol.OutcomeMalformed || outcome.Status == protocol.OutcomeKeyRevoked; {
		case isWasted && m.hasRules3():
			chargedCount += slots
		case isWasted:
			chargedCount++
		case outcome.Status == protocol.OutcomeApplied && m.hasRules3():
			chargedCount += max(0, slots-2*len(outcome.Results)*slots>>envelope.SizeClass)
		}
	}
	l, rate := &t.limits, m.getLimit(t, protocol.LimitHistoryRate)
	cost, maxDebt := chargedCount-orderSuccessCount, 64*rate
	if m.hasRules4() {
		maxDebt = max(maxDebt, 2*m.getLimit(t, protocol.LimitQuotaSlots))
	} else {
		cost = max(0, cost)
	}
	l.debt = max(0, max(0, l.debt-rate*int(m.batch-l.lastEnvelopeBatch-1))+cost-rate)
	volume, isVolumeLimited := 0, m.hasRules5() && m.getLimit(t, protocol.LimitQuotaSlots) <= int(m.network.ParametersAt(m.batch).TraderQuotaSlots)
	if isVolumeLimited {
		volume = chargedCount + orderSuccessCount
	}
	l.volumeDebt = max(0, max(0, l.volumeDebt-rate*int(m.batch-l.lastEnvelopeBatch-1))+volume-rate)
	l.lastEnvelopeBatch = m.batch
	if l.isThrottled != (l.debt > maxDebt || (isVolumeLimited && l.volumeDebt > 8192*rate && l.volumeDebt > maxDebt)) {
		l.isThrottled = !l.isThrottled
		m.updateQuota(t)
	}
}

// updateSponsor ends or starts the sponsorship of b, a balance of t that this batch has touched.
func updateSponsor(t *trader, b *balance) {
	if b.lateSponsor != nil {
		if b.amount == b.lateAmount {
			b.sponsor = b.lateSponsor
			countSponsorship(t, b.sponsor, 1)
		}
		b.lateSponsor, b.lateAmount = nil, 0
		return
	}
	if b.sponsor == nil {
		return
	}
	delta := 0
	if b.previousAmount == 0 {
		delta++
	}
	if b.amount == 0 {
		delta--
	}
	countSponsorship(t, b.sponsor, delta)
	if b.amount == 0 {
		b.sponsor = nil
	}
}

func countSponsorship(owner, sponsor *trader, delta int) {
	owner.limits.sponsoredCount += delta
	if sponsor == owner {
		owner.limits.exemptCount += delta
	} else {
		sponsor.limits.sponsoringCount += delta
	}
}
