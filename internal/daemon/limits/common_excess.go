package limits

import (
	"slices"

	"kiwara.example/kiwara/internal/node"
)

// expectCommonExcess raises the limits that more than MaxFaulty matchers exceed. One of those is correct, so this
// node has underestimated the load: it drops, defers or lacks the chunks. The excess would otherwise queue ahead
// of what it needs to catch up. A faulty matcher gains no more than a correct one is granted.
func (l *Limiter) expectCommonExcess() {
	l.excessMutex.Lock()
	defer l.excessMutex.Unlock()
	for _, row := range l.loadRows {
		debt := l.findCommonDebt(row)
		if debt == (Rate{}) {
			continue
		}
		// A waiting reader polls, so it needs more than its debt to keep up. Unused expectations expire.
		const debtMultiple = 2
		messageCount := debtMultiple*debt.Count + burstIntervals*row.Rate.Count
		byteCount := debtMultiple*debt.Bytes + burstIntervals*row.Rate.Bytes
		for id := range l.listPeers() {
			if id.Role == node.RoleMatcher {
				l.ExpectMessages(id, row.Kind, messageCount, byteCount)
			}
		}
	}
}

// findCommonDebt returns the largest debt in row that more than MaxFaulty matchers have.
func (l *Limiter) findCommonDebt(row *Row) Rate {
	var messageDebts, byteDebts []int
	now, interval := l.getTime(), l.getInterval()
	for id, p := range l.listPeers() {
		if id.Role != node.RoleMatcher {
			continue
		}
		p.mutex.Lock()
		own := p.getQuota(row, false, now, interval)
		messageDebts = append(messageDebts, own.messages.getDebt(now))
		byteDebts = append(byteDebts, own.bytes.getDebt(now))
		p.mutex.Unlock()
	}
	index := len(byteDebts) - 1 - l.config.MaxFaulty
	if index < 0 {
		return Rate{}
	}
	slices.Sort(messageDebts)
	slices.Sort(byteDebts)
	return Rate{messageDebts[index], byteDebts[index]}
}
