package registry

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

func (r *registry) changeStatus(id protocol.TraderID, status protocol.TraderStatus) {
	r.SetStatus(id, status)
	registrations := r.getRegistrations(id)
	registrations.Records = status.Append(append(registrations.Records, byte(protocol.RecordStatusChanged)))
}

func (r *registry) setSuspension(id protocol.TraderID, isSuspended bool) protocol.ResultCode {
	if !r.HasTrader(id) {
		return protocol.ResultUnknownTrader
	}
	status := r.Traders[id].Status
	status.Suspended = isSuspended
	r.DueTimes.SetTime(id, 0)
	r.changeStatus(id, status)
	return protocol.ResultOK
}

func (r *registry) cancelKeyReplacement(id protocol.TraderID) protocol.ResultCode {
	if r.KeyReplacementTimesMS[id] == 0 {
		return protocol.ResultUnknownKey
	}
	r.changeStatus(id, protocol.TraderStatus{Suspended: r.Traders[id].Status.Suspended})
	return protocol.ResultOK
}

// findNewKeyReplacement returns the replacement that an amendment starts in the running batch, or nil.
func (r *registry) findNewKeyReplacement() *protocol.KeyReplacement {
	if replacement := &r.Network.PeriodAt(r.Header.Batch).KeyReplacement; replacement.Batch == r.Header.Batch {
		return replacement
	}
	return nil
}

func (r *registry) listDueKeyReplacements() (ids []protocol.TraderID) {
	for id, timeMS := range r.KeyReplacementTimesMS {
		if timeMS <= r.Header.TimeMS {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// applyKeyReplacements ends step 4, so that an objection in the last batch counts, and the administrator has none.
func (r *registry) applyKeyReplacements() {
	if replacement := r.findNewKeyReplacement(); replacement != nil && replacement.Trader == r.Administrator {
		r.replaceKeys(replacement.Trader, replacement.Key)
		r.resetRoles()
	} else if replacement != nil && r.HasTrader(replacement.Trader) {
		status := r.Traders[replacement.Trader].Status
		status.ReplacementKey, status.ReplacementTimeMS = replacement.Key, r.Header.TimeMS+r.Parameters.GetKeyReplacementDelayMS()
		r.changeStatus(replacement.Trader, status)
	}
	for _, id := range r.listDueKeyReplacements() {
		r.replaceKeys(id, r.Traders[id].Status.ReplacementKey)
		r.cancelKeyReplacement(id)
	}
}

func (r *registry) replaceKeys(id protocol.TraderID, key protocol.PublicKey) {
	trader := r.GetWritableTrader(id)
	for _, revoked := range trader.Keys {
		r.recordKeyChange(id, revoked, protocol.RecordKeyRevoked, protocol.AdmissionRevokeKey)
	}
	trader.Keys = nil
	r.addKey(id, protocol.TraderKey{Key: key})
}
