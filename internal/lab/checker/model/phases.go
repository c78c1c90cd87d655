package model

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

// calendar has its current phase in its first step, and then the pending transitions. An unused one is nil.
type calendar []protocol.PhaseTransition

// phaseState is an instrument's state under the phases of rules 5.
type phaseState struct {
	phase      protocol.MarketPhase
	closePrice int64
	closeBatch uint64
	// callEnd is nil unless the latest batch ended a call.
	callEnd *protocol.CallEnd
	// publishedEndsMS has the ends that the running call has had, oldest first.
	publishedEndsMS []int64
}

func (b *book) isInCall() bool  { return b.phase.Phase == protocol.PhaseCall }
func (b *book) isStopped() bool { return b.halted || b.phase.Phase == protocol.PhaseClosed }

func (b *book) getPhaseSettings() protocol.PhaseSettings {
	return protocol.PhaseSettings{
		MarketPhase: b.phase, Calendar: uint8(b.settings[protocol.SettingCalendar]), CallUntilMS: b.settings[protocol.SettingCallUntilMS],
		ClosePrice: b.closePrice, CloseBatch: b.closeBatch,
	}
}

// GetCallEnd returns the end of an instrument's call in the latest batch, or nil.
func (m *Model) GetCallEnd(instrument protocol.InstrumentID) *protocol.CallEnd {
	if int(instrument) >= len(m.books) {
		return nil
	}
	return m.books[instrument].callEnd
}

func (m *Model) schedulePhase(t *trader, next *protocol.PhaseTransition) protocol.ResultCode {
	steps := slices.Clone(m.calendars[next.Calendar])
	if steps == nil {
		steps = calendar{{}}
	}
	for len(steps) > 1 && steps[len(steps)-1].TimeMS >= next.TimeMS {
		steps = steps[:len(steps)-1]
	}
	switch {
	case next.Calendar == 0:
		return protocol.ResultInvalidAmount
	case next.TimeMS <= m.timeMS || next.TimeMS >= 253_402_300_800_000:
		return protocol.ResultInvalidTime
	case len(steps) > 256:
		return protocol.ResultLimitExceeded
	}
	m.calendars[next.Calendar], t.records = append(steps, *next), next.Append(t.beginRecord(protocol.RecordPhaseScheduled))
	return protocol.ResultOK
}

// listSteps returns the phases that are scheduled for b, from the current one on.
func (m *Model) listSteps(b *book) calendar {
	steps, callEndMS := m.calendars[b.settings[protocol.SettingCalendar]], b.settings[protocol.SettingCallUntilMS]
	if steps == nil {
		steps = calendar{{}}
	}
	if callEndMS <= m.timeMS {
		return steps
	}
	overridden := calendar{{Phase: protocol.PhaseCall}, {TimeMS: callEndMS}}
	for _, step := range steps {
		if step.TimeMS <= callEndMS {
			overridden[1].Phase = step.Phase
		} else {
			overridden = append(overridden, step)
		}
	}
	return overridden
}

// updatePhase reports whether b has a call that waits for its auction.
func (m *Model) updatePhase(b *book) (isCallDue bool) {
	if b.getPhaseSettings() == (protocol.PhaseSettings{}) {
		return false
	}
	defer m.recordCallEnd(b)
	steps := m.listSteps(b)
	if b.isInCall() && steps[0].Phase != protocol.PhaseCall {
		if b.phase.NextPhase = steps[0].Phase; !m.isDue(b.phase.PhaseEndMS) {
			b.phase.PhaseEndMS = m.timeMS
		}
		return true
	}
	scheduled := protocol.MarketPhase{Phase: steps[0].Phase}
	if index := slices.IndexFunc(steps, func(step protocol.PhaseTransition) bool { return step.Phase != steps[0].Phase }); index > 0 {
		scheduled.NextPhase, scheduled.PhaseEndMS = steps[index].Phase, steps[index].TimeMS
	}
	// The calendar's next call waits for the auction of an overdue one.
	isProlonged := b.settings[protocol.SettingCallUntilMS] > m.timeMS
	if m.hasRules6() && b.isInCall() && m.isDue(b.phase.PhaseEndMS) && !isProlonged && scheduled.PhaseEndMS != b.phase.PhaseEndMS {
		return true
	}
	b.phase = scheduled
	if b.isInCall() {
		b.band.ReopeningTimeMS = 0
	}
	return false
}

func (m *Model) startPhases() {
	for index, steps := range m.calendars {
		if len(steps) > 1 && m.isDue(steps[1].TimeMS) {
			m.calendars[index] = steps[1:]
		}
	}
	m.newestBook, m.endedCalls = nil, nil
	for _, b := range m.books {
		if b.callEnd != nil && m.network.RulesAt(m.batch-1) >= protocol.Rules6 {
			m.endedCalls = append(m.endedCalls, b.id)
		}
		b.callEnd = nil
		if m.updatePhase(b) && !b.halted {
			b.callEnd = &protocol.CallEnd{}
		}
	}
}

// endCall follows the allocation of the auction that ends the call of b, and precedes updateReference.
func (b *book) endCall(m *Model) {
	if b.volume > 0 {
		lots := b.countLotsBetweenTraders(m.owners)
		isBounded := b.hasBand() && b.band.Reference != 0
		isInBand := !isBounded || b.isInBand(b.band.Reference, b.lastPrice) || b.isInBand(b.band.ProvisionalReference, b.lastPrice)
		*b.callEnd = protocol.CallEnd{Price: b.lastPrice, Volume: b.volume, LotsBetweenTraders: lots}
		b.callEnd.IsOfficialClose = lots > 0 && isInBand && b.phase.NextPhase == protocol.PhaseClosed
	}
	if b.callEnd.IsOfficialClose {
		b.closePrice, b.closeBatch = b.lastPrice, m.batch
	}
	b.phase, b.publishedEndsMS = protocol.MarketPhase{}, nil
}
