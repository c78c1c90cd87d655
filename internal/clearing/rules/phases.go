package rules

import (
	"math"

	"kiwara.example/kiwara/internal/protocol"
)

// startPhases applies the calendars at the start of the running batch. It visits the instruments only if some phase may change.
func (b *Batch) startPhases() {
	hasAdvanced := b.Calendars.Advance(b.Header.TimeMS)
	if !hasAdvanced && b.Header.TimeMS < b.nextPhaseCheckMS {
		return
	}
	b.CallEnds = map[protocol.InstrumentID]*protocol.CallEnd{}
	b.RephasedInstruments = b.UpdatePhases(func(id protocol.InstrumentID) {
		if !b.Instruments[id].IsHalted {
			b.CallEnds[id] = &protocol.CallEnd{}
		}
	})
}

// UpdatePhases gives each instrument its scheduled phase, and returns those whose settings it has replaced. Only an auction
// ends a call, so it passes the instruments whose call is due to handleDueCall instead.
func (b *Batch) UpdatePhases(handleDueCall func(protocol.InstrumentID)) (changed []protocol.InstrumentID) {
	timeMS := b.Header.TimeMS
	b.nextPhaseCheckMS = math.MaxInt64
	for id := range protocol.InstrumentID(len(b.Instruments)) {
		settings := b.Instruments[id].Settings
		phase := b.Calendars.FindPhase(&settings.PhaseSettings, timeMS)
		if b.Version >= protocol.Rules6 && isNextCall(settings, phase, timeMS) {
			phase.Phase = settings.NextPhase
		}
		if settings.Phase == protocol.PhaseCall && phase.Phase != protocol.PhaseCall {
			phase = protocol.MarketPhase{Phase: protocol.PhaseCall, NextPhase: phase.Phase, PhaseEndMS: timeMS}
			if settings.PhaseEndMS != 0 {
				phase.PhaseEndMS = min(timeMS, settings.PhaseEndMS)
			}
			b.nextPhaseCheckMS = timeMS
			handleDueCall(id)
		}
		if settings.CallUntilMS > timeMS {
			b.nextPhaseCheckMS = min(b.nextPhaseCheckMS, settings.CallUntilMS)
		}
		if b.Version >= protocol.Rules6 && settings.Phase == protocol.PhaseCall && phase.PhaseEndMS != settings.PhaseEndMS {
			b.PreviousCallEndsMS[id] = settings.PhaseEndMS
		}
		if phase != settings.MarketPhase {
			b.Instruments[id].Settings, changed = new(*settings), append(changed, id)
			b.Instruments[id].Settings.MarketPhase = phase
		}
	}
	return changed
}

// isNextCall reports whether the calendar has scheduled another call while that of settings is overdue. Only CallUntilMS prolongs an overdue call.
func isNextCall(settings *protocol.MarketSettings, scheduled protocol.MarketPhase, timeMS int64) bool {
	isOverdue := settings.Phase == protocol.PhaseCall && settings.PhaseEndMS != 0 && settings.PhaseEndMS <= timeMS && settings.CallUntilMS <= timeMS
	return isOverdue && scheduled.Phase == protocol.PhaseCall && scheduled.PhaseEndMS != settings.PhaseEndMS
}

// IsCollecting reports whether id is in a call that the running batch does not end.
func (b *Batch) IsCollecting(id protocol.InstrumentID) bool {
	return b.Instruments[id].Settings.Phase == protocol.PhaseCall && b.CallEnds[id] == nil
}
