package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	maxScheduleDays = 2 * 366
	// A transition that should start at once is delayed by submissionDelay and submissionBatches, because it must follow its batch's time.
	submissionDelay   = 5 * time.Second
	submissionBatches = 2
)

type scheduleCommand struct {
	Calendar    uint8    `arg:"" help:"From 1 to 255. A market follows it after 'market update --calendar'."`
	Transitions []string `arg:"" name:"time=phase" help:"A phase (continuous, call or closed) and its start: daily (09:30), once (2030-01-02T09:30:00Z) or after a delay (+30s). Daily times of several phases replace all of the calendar's transitions, and other times those from the earliest on."`
	Zone        string   `default:"UTC" help:"The time zone of daily times, such as America/New_York."`
	Days        int      `default:"28" help:"The number of days, from today, that get the daily transitions. A calendar holds 256 transitions."`
	Weekends    bool     `help:"Give Saturdays and Sundays the daily transitions too."`
	Holiday     []string `placeholder:"DATE" help:"A day that is closed instead of having the daily transitions, such as 2030-12-25."`
	adminFlags
}

// calendarState is what the markets that follow a calendar show of it. No query returns its transitions.
type calendarState struct {
	isClosed bool
	// nextChange is at most the time of the first pending transition to another phase, or zero if there is none.
	nextChange time.Time
	// earliestStart is the earliest time that the exchange is expected to accept for a transition.
	earliestStart time.Time
}

func (c *scheduleCommand) Run(ctx context.Context) error {
	if _, _, err := c.listTransitions(time.Now()); err != nil {
		return err
	}
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		catalog, err := s.LoadCatalog(ctx)
		if err != nil {
			return err
		}
		now := time.Now() // Delays start after the connection.
		interval := s.Client.Network().ParametersAt(catalog.Batch + 1).BatchInterval()
		earliestStart := now.Add(max(c.proposalLifetime, submissionDelay+submissionBatches*interval))
		operations, err := c.buildOperations(now, inferCalendarState(catalog, c.Calendar, now, earliestStart))
		if err != nil {
			return err
		}
		result, err := c.executeOperations(ctx, s, operations...)
		if result == nil {
			return err
		}
		results := newTable("time", "phase", "result", "batch")
		for i := range operations {
			results.addRow(batchrange.FormatTime(operations[i].Transition.TimeMS), operations[i].Transition.Phase, result.Codes[i], result.Batch)
		}
		return errors.Join(c.printTable(results), err)
	})
}

// inferCalendarState assumes a change at earliestStart unless a market shows the next one. A market's own call hides its calendar.
func inferCalendarState(catalog *client.Catalog, calendar uint8, now, earliestStart time.Time) calendarState {
	state := calendarState{nextChange: earliestStart, earliestStart: earliestStart}
	for _, market := range catalog.Instruments {
		if market.Calendar != calendar || market.Delisted {
			continue
		}
		phaseEnd := time.UnixMilli(market.PhaseEndMS)
		switch {
		case market.Phase != client.PhaseCall && market.PhaseEndMS == 0:
			return calendarState{isClosed: market.Phase == client.PhaseClosed, earliestStart: earliestStart}
		case market.Phase != client.PhaseCall && phaseEnd.After(now):
			return calendarState{isClosed: market.Phase == client.PhaseClosed, nextChange: phaseEnd, earliestStart: earliestStart}
		case phaseEnd.After(now) && phaseEnd.Before(state.nextChange):
			state.nextChange = phaseEnd
		}
	}
	return state
}

// buildOperations returns the transitions after now, in their order.
func (c *scheduleCommand) buildOperations(now time.Time, state calendarState) (operations []client.Operation, err error) {
	transitions, daily, err := c.listTransitions(now)
	if err != nil {
		return nil, err
	}
	future := transitions[countStarted(transitions, now):]
	// An operation drops the calendar's transitions only from its own time on, so an earlier one needs an operation of its own.
	start := findReplacementStart(transitions, daily, now, state)
	if !start.IsZero() && (len(future) > 0 && start.Before(future[0].start) || len(future) == 0 && len(c.Holiday) > 0) {
		operations = append(operations, client.NewSchedulePhase(c.Calendar, start, findPhase(transitions, start)))
	}
	for _, next := range future {
		operations = append(operations, client.NewSchedulePhase(c.Calendar, next.start, next.phase))
	}
	return operations, protocol.CheckRange("the number of future transitions, which --days bounds,", len(operations), 1, protocol.MaxCalendarTransitions)
}

// findReplacementStart returns the first time at which the calendar may contradict the daily times, or zero: that of its next change,
// or the first at which it may be open on a day without trading.
func findReplacementStart(transitions []transition, daily *dailySchedule, now time.Time, state calendarState) time.Time {
	if len(daily.transitions) == 0 {
		return time.Time{}
	}
	var starts []time.Time
	if !state.nextChange.IsZero() && daily.hasSeveralPhases() {
		starts = append(starts, state.nextChange)
	}
	// A single phase, such as an early close, says nothing about weekends.
	isClosedDay := func(date time.Time) bool {
		return daily.isHoliday(date) || daily.hasSeveralPhases() && !daily.isTradingDay(date)
	}
	for _, start := range daily.listDayStarts(0, isClosedDay) {
		if !start.After(now) {
			start = state.earliestStart
		}
		if state.isClosed && state.nextChange.After(start) {
			start = state.nextChange
		}
		mayBeOpen := (!state.isClosed || !state.nextChange.IsZero()) && isClosedDay(daily.findDate(start))
		if mayBeOpen && findPhase(transitions, start) == client.PhaseClosed {
			starts = append(starts, start)
		}
	}
	if len(starts) == 0 {
		return time.Time{}
	}
	return slices.MinFunc(starts, time.Time.Compare)
}

// countStarted returns the number of the ordered transitions that start no later than instant.
func countStarted(transitions []transition, instant time.Time) int {
	if index := slices.IndexFunc(transitions, func(next transition) bool { return next.start.After(instant) }); index >= 0 {
		return index
	}
	return len(transitions)
}

// findPhase returns the phase that the ordered transitions give instant, which is closed before the first.
func findPhase(transitions []transition, instant time.Time) client.Phase {
	if count := countStarted(transitions, instant); count > 0 {
		return transitions[count-1].phase
	}
	return client.PhaseClosed
}

// listTransitions returns what the command describes, in order, from some days before now on.
func (c *scheduleCommand) listTransitions(now time.Time) (transitions []transition, daily *dailySchedule, err error) {
	daily, err = c.newDailySchedule(now)
	if err := errors.Join(err, protocol.CheckRange("calendar", c.Calendar, 1, protocol.MaxCalendars)); err != nil {
		return nil, nil, err
	}
	for index, text := range c.Transitions {
		timeText, phaseText, _ := strings.Cut(text, "=")
		var phase client.Phase
		start, clock, err := parseScheduleTime(timeText, now)
		if err := errors.Join(err, phase.UnmarshalText([]byte(phaseText))); err != nil {
			return nil, nil, fmt.Errorf("transition %.64q: %w", text, err)
		}
		if start.IsZero() {
			daily.addTransition(dailyTransition{clock, phase, index})
		} else {
			transitions = append(transitions, transition{start, phase})
		}
	}
	if len(daily.transitions) > 0 {
		expanded, err := daily.expandTransitions(now)
		if err != nil {
			return nil, nil, err
		}
		transitions = append(transitions, expanded...)
	} else if len(c.Holiday) > 0 {
		return nil, nil, fmt.Errorf("--holiday is %.64q, but no time is a daily one, such as 09:30", c.Holiday[0])
	}
	slices.SortFunc(transitions, func(a, b transition) int { return a.start.Compare(b.start) })
	for _, start := range daily.listDayStarts(-pastDayCount, daily.isHoliday) {
		if findPhase(transitions, start) != client.PhaseClosed {
			transitions = slices.Insert(transitions, countStarted(transitions, start), transition{start, client.PhaseClosed})
		}
	}
	for i := countStarted(transitions, now) + 1; i < len(transitions); i++ {
		if timeMS := transitions[i].start.UnixMilli(); timeMS == transitions[i-1].start.UnixMilli() {
			return nil, nil, fmt.Errorf("two transitions are at %s", batchrange.FormatTime(timeMS))
		}
	}
	return transitions, daily, nil
}

// newDailySchedule returns the days of the flags, without transitions.
func (c *scheduleCommand) newDailySchedule(now time.Time) (*dailySchedule, error) {
	zone, err := time.LoadLocation(c.Zone)
	if err != nil {
		return nil, fmt.Errorf("--zone is %.64q, expected a name such as America/New_York", c.Zone)
	}
	daily := &dailySchedule{zone: zone, dayCount: c.Days, hasWeekends: c.Weekends}
	daily.today = daily.findDate(now)
	for _, text := range c.Holiday {
		holiday, err := time.Parse(time.DateOnly, text)
		if err != nil {
			return nil, fmt.Errorf("--holiday is %.64q, expected a date such as 2030-12-25", text)
		}
		daily.holidays = append(daily.holidays, holiday)
	}
	return daily, protocol.CheckRange("--days", c.Days, 1, maxScheduleDays)
}

// parseScheduleTime returns a time after now, or else the zero time and a daily wall-clock time since midnight.
func parseScheduleTime(text string, now time.Time) (once time.Time, clock time.Duration, err error) {
	if delay, err := parseDuration(strings.TrimPrefix(text, "+")); err == nil && strings.HasPrefix(text, "+") && delay > 0 {
		return now.Add(delay), 0, nil
	}
	if once, err := time.Parse(time.RFC3339, text); err == nil && once.After(now) {
		return once, 0, nil
	}
	parsed, err := time.Parse("15:04", text)
	if err != nil {
		parsed, err = time.Parse(time.TimeOnly, text)
	}
	if err != nil {
		return time.Time{}, 0, fmt.Errorf("time is %.64q, expected a future time such as 09:30, 2030-01-02T09:30:00Z or +30s", text)
	}
	return time.Time{}, parsed.Sub(parsed.Truncate(dayLength)).Truncate(time.Second), nil
}
