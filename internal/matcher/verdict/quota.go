package verdict

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// maxExemptSizeClass holds a proposal of one operation.
const maxExemptSizeClass = 1

// traderQuota is what remains of one trader's quota in the batch that is being decided.
type traderQuota struct {
	cut       *Cut
	rules     protocol.RulesVersion
	freeSlots int
	// exemptedKeys holds, from rules 6 on, the keys of the envelopes that were admitted beyond the quota.
	exemptedKeys []protocol.PublicKey
	// admittedKeys holds the keys of the admitted envelopes among the trader's first scannedCount candidates.
	admittedKeys []protocol.PublicKey
	scannedCount int
}

func (q *traderQuota) startTrader(quotaSlots uint32) {
	q.freeSlots, q.admittedKeys, q.scannedCount = int(quotaSlots), q.admittedKeys[:0], 0
	q.exemptedKeys = q.exemptedKeys[:0]
}

// tryAdmit charges current, unless it is over the quota. decided holds the trader's candidates before it.
func (q *traderQuota) tryAdmit(current *candidate, decided []candidate) bool {
	switch {
	case int(current.QuotaSlots) <= q.freeSlots:
	case q.rules >= protocol.Rules6:
		return q.tryExempt(current)
	case !q.fitsKeyReserve(current, decided):
		return false
	}
	q.freeSlots -= int(current.QuotaSlots)
	return true
}

// tryExempt admits one small envelope of each key beyond the quota, whatever that key has sent within it.
func (q *traderQuota) tryExempt(current *candidate) bool {
	envelope := q.cut.GetEnvelope(current.Source)
	if envelope.SizeClass > maxExemptSizeClass || slices.Contains(q.exemptedKeys, envelope.Key) {
		return false
	}
	q.exemptedKeys = append(q.exemptedKeys, envelope.Key)
	return true
}

// fitsKeyReserve reports whether current has one operation, and its key has no admitted envelope in decided.
func (q *traderQuota) fitsKeyReserve(current *candidate, decided []candidate) bool {
	envelope := q.cut.GetEnvelope(current.Source)
	if q.rules < protocol.Rules4 || envelope.SizeClass != 0 {
		return false
	}
	for _, earlier := range decided[q.scannedCount:] {
		key := q.cut.GetEnvelope(earlier.Source).Key
		if earlier.Verdict == protocol.VerdictAdmitted && !slices.Contains(q.admittedKeys, key) {
			q.admittedKeys = append(q.admittedKeys, key)
		}
	}
	q.scannedCount = len(decided)
	return !slices.Contains(q.admittedKeys, envelope.Key)
}
