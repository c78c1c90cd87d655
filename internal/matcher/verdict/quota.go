package verdict

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// traderQuota is what remains of one trader's quota in the batch that is being decided.
type traderQuota struct {
	cut *Cut
	// hasKeyReserve is set from rules 4 on.
	hasKeyReserve bool
	freeSlots     int
	// admittedKeys holds the keys of the admitted envelopes among the trader's first scannedCount candidates.
	admittedKeys []protocol.PublicKey
	scannedCount int
}

func (q *traderQuota) startTrader(quotaSlots uint32) {
	q.freeSlots, q.admittedKeys, q.scannedCount = int(quotaSlots), q.admittedKeys[:0], 0
}

// tryAdmit charges current, unless it is over the quota. decided holds the trader's candidates before it.
func (q *traderQuota) tryAdmit(current *candidate, decided []candidate) bool {
	if int(current.QuotaSlots) > q.freeSlots && !q.fitsKeyReserve(current, decided) {
		return false
	}
	q.freeSlots -= int(current.QuotaSlots)
	return true
}

// fitsKeyReserve reports whether current has one operation, and its key has no admitted envelope in decided.
func (q *traderQuota) fitsKeyReserve(current *candidate, decided []candidate) bool {
	envelope := q.cut.GetEnvelope(current.Source)
	if !q.hasKeyReserve || envelope.SizeClass != 0 {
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
