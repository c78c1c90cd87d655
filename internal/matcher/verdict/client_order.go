package verdict

import (
	"cmp"
	"maps"
	"slices"

	"kiwara.example/kiwara/internal/clearing/container"
	"kiwara.example/kiwara/internal/protocol"
)

// clientRecord is the last admitted envelope of one client. While the record is unexpired no lower nonce
// of that client is admitted, so its nonce is also the highest.
type clientRecord struct {
	clientKey
	nonce uint64
	// expiryBatch is the last batch that can admit an envelope that the client sealed before.
	expiryBatch uint64
}

type clientKey struct {
	trader   protocol.TraderID
	clientID uint32
}

// clientOrder finds the candidates that would take effect after a later envelope of their client. That happens if
// one gateway forwards the later envelope without the earlier one, and another gateway has a copy of the earlier one.
type clientOrder struct {
	// latest is indexed by trader, and has the record of its last admitted client. Most traders have no other.
	latest []clientRecord
	// others has the other records.
	others map[clientKey]clientRecord
	// sweepBatch is the next batch in which the expired records of others are deleted.
	sweepBatch uint64
}

// isOvertaken reports whether a higher nonce of its client makes current expire in batch.
func (o *clientOrder) isOvertaken(current *candidate, batch uint64) bool {
	if current.clientID == 0 || int(current.trader) >= len(o.latest) {
		return false
	}
	record := o.latest[current.trader]
	if record.clientID != current.clientID {
		record = o.others[clientKey{current.trader, current.clientID}]
	}
	return current.nonce < record.nonce && batch <= record.expiryBatch
}

// addRecord takes the records of each client in the order of their admission. batch is the last decided one.
func (o *clientOrder) addRecord(added clientRecord, batch uint64) {
	if missingCount := int(added.trader) + 1 - len(o.latest); missingCount > 0 {
		o.latest = append(o.latest, make([]clientRecord, missingCount)...)
	}
	latest := &o.latest[added.trader]
	if latest.clientID != added.clientID {
		delete(o.others, added.clientKey)
		if latest.expiryBatch > batch {
			if o.others == nil {
				o.others = map[clientKey]clientRecord{}
			}
			o.others[latest.clientKey] = *latest
		}
	}
	*latest = added
}

// removeExpired deletes the expired records of others, once per lifetime of a record.
func (o *clientOrder) removeExpired(batch, lifetime uint64) {
	if batch >= o.sweepBatch {
		maps.DeleteFunc(o.others, func(_ clientKey, record clientRecord) bool { return record.expiryBatch <= batch })
		o.sweepBatch = batch + lifetime
	}
}

// copyUnexpiredRecords returns the records that have an effect after batch, and some expired ones, in no particular order.
func (o *clientOrder) copyUnexpiredRecords(batch uint64) (records []clientRecord) {
	for i := range o.latest {
		if o.latest[i].expiryBatch > batch {
			*container.AppendStale(&records) = o.latest[i]
		}
	}
	return slices.AppendSeq(records, maps.Values(o.others))
}

// sortUnexpiredRecords returns the records that have an effect after batch, in (trader, client ID) order.
func sortUnexpiredRecords(records []clientRecord, batch uint64) []clientRecord {
	records = slices.DeleteFunc(slices.Clone(records), func(record clientRecord) bool { return record.expiryBatch <= batch })
	slices.SortFunc(records, func(a, b clientRecord) int { return a.compare(b.clientKey) })
	return records
}

func (k clientKey) compare(other clientKey) int {
	return cmp.Or(cmp.Compare(k.trader, other.trader), cmp.Compare(k.clientID, other.clientID))
}
