package registry

import (
	"kiwara.example/kiwara/internal/protocol"
)

// endCalls records the auctions that have ended a call. It precedes the operations, which may start another.
func (r *registry) endCalls() {
	for id, end := range r.CallEnds {
		settings := r.useSettings(id)
		// A trader's cross with itself can take a reopening auction outside the band, where one lot would set the close.
		end.IsOfficialClose = end.LotsBetweenTraders > 0 && settings.NextPhase == protocol.PhaseClosed && r.IsInBand(id, end.Price)
		if end.IsOfficialClose {
			settings.ClosePrice, settings.CloseBatch = end.Price, r.Header.Batch
		}
		delete(r.PreviousCallEndsMS, id)
		settings.MarketPhase, r.hasStalePhases = protocol.MarketPhase{}, true
		r.instrumentRecords[id] = end.Append(append(r.instrumentRecords[id], byte(protocol.RecordCallEnded)))
	}
}

// publishPhases follows the operations, and adds the batch's changes of phases to the new settings.
func (r *registry) publishPhases() {
	changed := r.RephasedInstruments
	if r.hasStalePhases {
		changed = append(r.UpdatePhases(func(protocol.InstrumentID) {}), changed...)
	}
	for _, id := range changed {
		r.hasNewSettings[id] = true
		if r.Instruments[id].Settings.Phase == protocol.PhaseCall {
			r.NextBands[id].ReopeningTimeMS = 0
		}
	}
}

func (r *registry) schedulePhase(sender protocol.TraderID, transition *protocol.PhaseTransition) protocol.ResultCode {
	switch {
	case transition.Calendar == 0:
		return protocol.ResultInvalidAmount
	case transition.TimeMS <= r.Header.TimeMS || transition.TimeMS > protocol.MaxPhaseTimeMS:
		return protocol.ResultInvalidTime
	case !r.Calendars.Schedule(*transition):
		return protocol.ResultLimitExceeded
	}
	registrations := r.getRegistrations(sender)
	registrations.Records, r.hasStalePhases = transition.Append(append(registrations.Records, byte(protocol.RecordPhaseScheduled))), true
	return protocol.ResultOK
}
