package exchange

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

func (e *Exchange) hasTrader(id protocol.TraderID) bool { return uint64(id) < uint64(len(e.traders)) }

func (e *Exchange) setStatus(id protocol.TraderID, status protocol.TraderStatus) {
	e.getWritableTrader(id).replaceLimitState().status = status
	if delete(e.keyReplacementTimesMS, id); status.ReplacementTimeMS != 0 {
		e.keyReplacementTimesMS[id] = status.ReplacementTimeMS
	}
}

func (r *registry) changeStatus(id protocol.TraderID, status protocol.TraderStatus) {
	r.setStatus(id, status)
	registrations := r.getRegistrations(id)
	registrations.records = status.Append(append(registrations.records, byte(protocol.RecordStatusChanged)))
}

func (r *registry) setSuspension(id protocol.TraderID, isSuspended bool) protocol.ResultCode {
	if !r.hasTrader(id) {
		return protocol.ResultUnknownTrader
	}
	status := r.traders[id].status
	status.Suspended, r.dueTimesMS[id] = isSuspended, 0
	r.changeStatus(id, status)
	return protocol.ResultOK
}

func (r *registry) cancelKeyReplacement(id protocol.TraderID) protocol.ResultCode {
	if r.keyReplacementTimesMS[id] == 0 {
		return protocol.ResultUnknownKey
	}
	r.changeStatus(id, protocol.TraderStatus{Suspended: r.traders[id].status.Suspended})
	return protocol.ResultOK
}

// findNewKeyReplacement returns the replacement that an amendment starts in the running batch, or nil.
func (e *Exchange) findNewKeyReplacement() *protocol.KeyReplacement {
	if replacement := &e.network.PeriodAt(e.batch.header.Batch).KeyReplacement; replacement.Batch == e.batch.header.Batch {
		return replacement
	}
	return nil
}

func (e *Exchange) listDueKeyReplacements() (ids []protocol.TraderID) {
	for id, timeMS := range e.keyReplacementTimesMS {
		if timeMS <= e.batch.header.TimeMS {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// applyKeyReplacements ends step 4, so that an objection in the last batch counts, and the administrator has none.
func (r *registry) applyKeyReplacements() {
	if replacement := r.findNewKeyReplacement(); replacement != nil && replacement.Trader == r.administrator {
		r.replaceKeys(replacement.Trader, replacement.Key)
	} else if replacement != nil && r.hasTrader(replacement.Trader) {
		status := r.traders[replacement.Trader].status
		status.ReplacementKey, status.ReplacementTimeMS = replacement.Key, r.batch.header.TimeMS+r.batch.parameters.GetKeyReplacementDelayMS()
		r.changeStatus(replacement.Trader, status)
	}
	for _, id := range r.listDueKeyReplacements() {
		r.replaceKeys(id, r.traders[id].status.ReplacementKey)
		r.cancelKeyReplacement(id)
	}
}

func (r *registry) replaceKeys(id protocol.TraderID, key protocol.PublicKey) {
	trader := r.getWritableTrader(id)
	for _, revoked := range trader.keys {
		r.recordKeyChange(id, revoked, protocol.RecordKeyRevoked, protocol.AdmissionRevokeKey)
	}
	trader.keys = nil
	r.addKey(id, protocol.TraderKey{Key: key})
}
