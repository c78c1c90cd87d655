package registry

import "kiwara.example/kiwara/internal/protocol"

// revokeExpiredKeys precedes the operations. Step 1 has already refused the envelopes of those keys.
func (r *registry) revokeExpiredKeys() {
	for _, id := range r.KeyExpiries.TakeDue(r.Header.TimeMS) {
		trader := r.GetWritableTrader(id)
		for _, key := range trader.Keys {
			if key.IsExpired(r.Header.TimeMS) {
				r.revokeKey(id, key.Key)
			}
		}
		r.KeyExpiries.TrackKeys(id, trader.Keys...)
	}
}

func (r *registry) getMaxKeyCount() int {
	if r.Version < protocol.Rules5 {
		return protocol.MaxKeysBeforeRules5
	}
	return protocol.MaxKeysPerTrader
}
