package market

import (
	"slices"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
)

// Calendar is a schedule of phases. The zero value is always continuous.
type Calendar struct {
	phase protocol.Phase
	// transitions holds those not yet applied, by increasing time. Its elements are never modified, so copies share it.
	transitions []protocol.PhaseTransition
}

// Calendars is indexed by calendar, and may omit zero values at its end.
type Calendars []Calendar

// Schedule replaces the transitions from the time of next on by next. It reports false, and does nothing, if there would be too many.
func (c *Calendars) Schedule(next protocol.PhaseTransition) bool {
	kept := slices.DeleteFunc(slices.Clone(c.get(next.Calendar).transitions), func(t protocol.PhaseTransition) bool { return t.TimeMS >= next.TimeMS })
	if len(kept) == protocol.MaxCalendarTransitions {
		return false
	}
	*c = append(*c, make(Calendars, max(0, int(next.Calendar)+1-len(*c)))...)
	(*c)[next.Calendar].transitions = append(kept, next)
	return true
}

func (c Calendars) get(index uint8) Calendar {
	if int(index) < len(c) {
		return c[index]
	}
	return Calendar{}
}

// Advance applies at most one due transition of each calendar, so that no call is skipped after an outage.
func (c Calendars) Advance(timeMS int64) (hasChanged bool) {
	for index := range c {
		if pending := c[index].transitions; len(pending) > 0 && pending[0].TimeMS <= timeMS {
			c[index], hasChanged = Calendar{pending[0].Phase, pending[1:]}, true
		}
	}
	return hasChanged
}

// FindPhase returns the phase that is scheduled at timeMS for a market with settings.
func (c Calendars) FindPhase(settings *protocol.PhaseSettings, timeMS int64) protocol.MarketPhase {
	calendar := c.get(settings.Calendar)
	if callEndMS := settings.CallUntilMS; callEndMS > timeMS {
		for len(calendar.transitions) > 0 && calendar.transitions[0].TimeMS <= callEndMS {
			calendar = Calendar{calendar.transitions[0].Phase, calendar.transitions[1:]}
		}
		if calendar.phase != protocol.PhaseCall {
			return protocol.MarketPhase{Phase: protocol.PhaseCall, NextPhase: calendar.phase, PhaseEndMS: callEndMS}
		}
	}
	for _, next := range calendar.transitions {
		if next.Phase != calendar.phase {
			return protocol.MarketPhase{Phase: calendar.phase, NextPhase: next.Phase, PhaseEndMS: next.TimeMS}
		}
	}
	return protocol.MarketPhase{Phase: calendar.phase}
}

// Append appends the canonical bytes of c.
func (c Calendars) Append(buffer []byte) []byte {
	return codec.AppendList(buffer, c, func(calendar *Calendar, buffer []byte) []byte {
		return codec.AppendList(append(buffer, byte(calendar.phase)), calendar.transitions, (*protocol.PhaseTransition).Append)
	})
}

// ReadCalendars reads what Calendars.Append wrote.
func ReadCalendars(decoder *codec.Decoder) (calendars Calendars) {
	for range decoder.Int(protocol.MaxCalendars + 1) {
		calendars = append(calendars, Calendar{protocol.ReadPhase(decoder), codec.ReadList(decoder, protocol.ReadPhaseTransition)})
	}
	return calendars
}
