package state

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// KeyExpiries finds the traders whose keys may have expired. Its zero value has none.
type KeyExpiries struct {
	// timesMS has, for each trader with an expiring key, a time before which none expires. nextMS is at most each of them.
	timesMS map[protocol.TraderID]int64
	nextMS  int64
}

// TrackKeys takes keys of id, each of which must be passed when it is added, and again after TakeDue has returned id.
func (e *KeyExpiries) TrackKeys(id protocol.TraderID, keys ...protocol.TraderKey) {
	for _, key := range keys {
		if key.Scope == nil || key.Scope.ExpiryMS == 0 {
			continue
		}
		if e.timesMS == nil {
			e.timesMS = map[protocol.TraderID]int64{}
		}
		if earliestMS, isTracked := e.timesMS[id]; !isTracked || key.Scope.ExpiryMS < earliestMS {
			e.timesMS[id], e.nextMS = key.Scope.ExpiryMS, min(e.nextMS, key.Scope.ExpiryMS)
		}
	}
}

// MayBeDue is false if TakeDue would return nothing.
func (e *KeyExpiries) MayBeDue(timeMS int64) bool { return len(e.timesMS) > 0 && e.nextMS <= timeMS }

// TakeDue removes the traders that may have a key with an expiry up to timeMS, and returns them in increasing order.
func (e *KeyExpiries) TakeDue(timeMS int64) (ids []protocol.TraderID) {
	if !e.MayBeDue(timeMS) {
		return nil
	}
	e.nextMS = protocol.MaxPhaseTimeMS
	for id, earliestMS := range e.timesMS {
		if earliestMS <= timeMS {
			ids = append(ids, id)
			delete(e.timesMS, id)
		} else {
			e.nextMS = min(e.nextMS, earliestMS)
		}
	}
	slices.Sort(ids)
	return ids
}
