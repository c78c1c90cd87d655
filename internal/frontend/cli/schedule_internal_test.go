package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/clearing/market"
	"kiwara.example/kiwara/internal/protocol"
)

func TestScheduleExpandsZonesAndHolidays(t *testing.T) {
	// This is a Friday. New York changes to summer time on Sunday.
	now := time.Date(2030, time.March, 8, 15, 0, 0, 0, time.UTC)
	command := scheduleCommand{
		Calendar: 1, Zone: "America/New_York", Days: 5, Holiday: []string{"2030-03-11"},
		Transitions: []string{"16:00=closed", "09:30:05=call", "+1m=continuous", "2030-03-09T00:00:00+01:00=call"},
	}
	operations, err := command.buildOperations(now, calendarState{})
	require.NoError(t, err)
	var transitions []string
	for _, operation := range operations {
		transitions = append(transitions, time.UnixMilli(operation.Transition.TimeMS).UTC().Format("02 15:04:05 ")+operation.Transition.Phase.String())
	}
	require.Equal(t, []string{"08 15:01:00 continuous", "08 21:00:00 closed", "08 23:00:00 call", "11 04:00:00 closed", "12 13:30:05 call", "12 20:00:00 closed"}, transitions)

	for message, edit := range map[string]func(*scheduleCommand){
		"calendar is 0":           func(c *scheduleCommand) { c.Calendar = 0 },
		`--zone is "Mars"`:        func(c *scheduleCommand) { c.Zone = "Mars" },
		`--holiday is "3/11"`:     func(c *scheduleCommand) { c.Holiday = []string{"3/11"} },
		"--days is 0":             func(c *scheduleCommand) { c.Days = 0 },
		"which --days bounds, is": func(c *scheduleCommand) { c.Days = 365 },
		`phase is "open"`:         func(c *scheduleCommand) { c.Transitions = []string{"09:30=open"} },
		`time is "2029`:           func(c *scheduleCommand) { c.Transitions = []string{"2029-01-01T00:00:00Z=call"} },
		"no time is a daily one":  func(c *scheduleCommand) { c.Transitions = []string{"+1m=call"} },
		"16:00:00 may end":        func(c *scheduleCommand) { c.Transitions = []string{"16:00=closed", "20:00=continuous"} },
		"two transitions":         func(c *scheduleCommand) { c.Transitions = []string{"16:00=call", "16:00:00=closed"} },
	} {
		invalid := command
		edit(&invalid)
		_, err := invalid.buildOperations(now, calendarState{})
		require.ErrorContains(t, err, message)
	}
}

// scheduledCalendar applies commands to the calendar of the rules. Its times are in March 2030 in New York, where the 4th is a Monday.
type scheduledCalendar struct {
	t         *testing.T
	calendars market.Calendars
	// hasNoMarket hides the calendar from the commands.
	hasNoMarket bool
}

func (s *scheduledCalendar) advanceTo(text string) (time.Time, protocol.MarketPhase) {
	zone, err := time.LoadLocation("America/New_York")
	require.NoError(s.t, err)
	now, err := time.ParseInLocation("2006-01-02 15:04", "2030-03-"+text, zone)
	require.NoError(s.t, err)
	for isPending := true; isPending; {
		isPending = s.calendars.Advance(now.UnixMilli())
	}
	return now, s.calendars.FindPhase(&protocol.PhaseSettings{Calendar: 1}, now.UnixMilli())
}

func (s *scheduledCalendar) runCommand(at, transitions string, dayCount int, holidays ...string) {
	now, phase := s.advanceTo(at)
	catalog := &client.Catalog{}
	if !s.hasNoMarket {
		catalog.Instruments = []*client.Instrument{{}, {Calendar: 1, Phase: phase.Phase, PhaseEndMS: phase.PhaseEndMS}}
	}
	command := scheduleCommand{Calendar: 1, Zone: "America/New_York", Days: dayCount, Holiday: holidays, Transitions: strings.Fields(transitions)}
	operations, err := command.buildOperations(now, inferCalendarState(catalog, 1, now, now.Add(submissionDelay)))
	require.NoError(s.t, err)
	for _, operation := range operations {
		require.Greater(s.t, operation.Transition.TimeMS, now.UnixMilli())
		require.True(s.t, s.calendars.Schedule(protocol.PhaseTransition(*operation.Transition)))
	}
}

// expectPhases takes entries such as "04 09:30=call", in ascending order.
func (s *scheduledCalendar) expectPhases(entries ...string) {
	for _, entry := range entries {
		at, expected, _ := strings.Cut(entry, "=")
		_, phase := s.advanceTo(at)
		require.Equal(s.t, expected, phase.Phase.String(), at)
	}
}

func TestScheduleReplacesWhatItDescribes(t *testing.T) {
	const daytime, overnight = "09:00=call 09:30=continuous 15:50=call 16:00=closed", "20:00=continuous 03:50=call 04:00=closed"
	for name, runScenario := range map[string]func(*scheduledCalendar){
		"a holiday on the next trading day": func(s *scheduledCalendar) {
			s.runCommand("04 18:00", daytime, 28, "2030-03-05")
			s.expectPhases("05 09:00=closed", "05 12:00=closed", "06 09:00=call", "06 12:00=continuous")
		},
		"a holiday that has begun": func(s *scheduledCalendar) {
			s.runCommand("05 10:00", daytime, 28, "2030-03-05")
			s.expectPhases("05 10:01=closed", "05 15:55=closed", "06 12:00=continuous")
		},
		"a holiday that is the only day": func(s *scheduledCalendar) {
			s.runCommand("05 08:00", daytime, 1, "2030-03-05")
			s.expectPhases("05 09:00=closed", "05 12:00=closed")
		},
		"a holiday after a calendar has ended open": func(s *scheduledCalendar) {
			s.runCommand("04 17:00", "+1m=continuous", 28)
			s.runCommand("04 18:00", daytime, 28, "2030-03-05")
			s.expectPhases("05 00:00=closed", "06 12:00=continuous")
		},
		"a holiday of a market that never closes": func(s *scheduledCalendar) {
			s.runCommand("04 10:00", "09:00=call 09:30=continuous", 28, "2030-03-06")
			s.expectPhases("05 23:59=continuous", "06 00:00=closed", "07 08:59=closed", "07 09:00=call", "09 12:00=continuous")
		},
		"a later opening": func(s *scheduledCalendar) {
			s.runCommand("05 08:00", "11:00=continuous 16:00=closed", 28)
			s.expectPhases("05 09:00=closed", "05 10:59=closed", "05 11:00=continuous")
		},
		"a later close": func(s *scheduledCalendar) {
			s.runCommand("05 12:00", "09:30=continuous 17:00=closed", 28)
			s.expectPhases("05 15:55=continuous", "05 16:30=continuous", "05 17:00=closed")
		},
		"the same command during a call": func(s *scheduledCalendar) {
			s.runCommand("05 09:10", daytime, 28)
			s.expectPhases("05 09:11=call", "05 09:29=call", "05 09:30=continuous")
		},
		"a single daily time": func(s *scheduledCalendar) {
			s.runCommand("05 08:00", "13:00=closed", 1)
			s.expectPhases("05 12:00=continuous", "05 13:00=closed")
		},
		"a single daily time over a weekend": func(s *scheduledCalendar) {
			s.runCommand("10 12:00", "13:00=closed", 2)
			s.expectPhases("11 12:00=continuous", "11 13:00=closed")
		},
		"a call from each evening until the opening": func(s *scheduledCalendar) {
			s.runCommand("04 08:00", "09:30=continuous 16:00=closed 18:00=call", 28)
			s.expectPhases("04 12:00=continuous", "04 19:00=call", "09 12:00=call", "11 12:00=continuous")
		},
		"the same call, given first": func(s *scheduledCalendar) {
			s.runCommand("04 08:00", "18:00=call 09:30=continuous 16:00=closed", 28)
			s.expectPhases("04 12:00=continuous", "09 12:00=call", "11 12:00=continuous")
		},
		"a break for one day": func(s *scheduledCalendar) {
			s.runCommand("05 12:00", "13:00=closed 13:30=continuous", 1)
			s.expectPhases("05 12:59=continuous", "05 13:00=closed", "05 13:30=continuous", "06 14:00=continuous")
		},
		"an overnight session before a weekend": func(s *scheduledCalendar) {
			s.runCommand("07 18:00", overnight, 28)
			s.expectPhases("08 12:00=closed", "09 03:00=continuous", "09 03:50=call", "09 04:00=closed", "10 21:00=closed", "11 03:55=closed", "11 20:00=continuous")
		},
		"an overnight session before a holiday": func(s *scheduledCalendar) {
			s.runCommand("04 18:00", overnight, 28, "2030-03-06")
			s.expectPhases("05 23:59=continuous", "06 00:00=closed", "06 03:55=closed", "06 21:00=closed", "07 03:55=closed", "07 20:00=continuous")
		},
		"an overnight session on the last day": func(s *scheduledCalendar) {
			s.runCommand("04 18:00", overnight, 1)
			s.runCommand("05 01:00", overnight, 1)
			s.expectPhases("05 03:00=continuous", "05 04:00=closed", "06 03:00=continuous", "06 04:00=closed")
		},
	} {
		t.Run(name, func(t *testing.T) {
			for _, hasNoMarket := range []bool{false, true} {
				calendar := &scheduledCalendar{t: t, hasNoMarket: hasNoMarket}
				calendar.runCommand("04 08:00", daytime, 28)
				runScenario(calendar)
			}
		})
	}
}

// A proposal expires at its first transition.
func TestScheduleAddsNoTransitionBeforeTheCalendarsNextChange(t *testing.T) {
	saturday := time.Date(2030, time.March, 9, 12, 0, 0, 0, time.UTC)
	opening := time.Date(2030, time.March, 11, 9, 0, 0, 0, time.UTC)
	command := scheduleCommand{Calendar: 1, Zone: "UTC", Days: 7, Transitions: []string{"09:00=continuous", "16:00=closed"}}
	operations, err := command.buildOperations(saturday, calendarState{isClosed: true, nextChange: opening, earliestStart: saturday.Add(time.Minute)})
	require.NoError(t, err)
	require.Equal(t, client.NewSchedulePhase(1, opening, client.PhaseContinuous), operations[0])
}

func TestScheduleRefusesASkippedOrRepeatedTime(t *testing.T) {
	for _, test := range []struct{ zone, date, clock, expected string }{
		{"America/New_York", "2030-03-09", "02:15", "02:15:00 occurs 0 times on 2030-03-10"},
		{"America/New_York", "2030-11-02", "01:45", "01:45:00 occurs 2 times on 2030-11-03"},
		{"Europe/Berlin", "2030-10-26", "02:00", "02:00:00 occurs 2 times on 2030-10-27"},
		{"Australia/Lord_Howe", "2030-10-05", "02:15", "02:15:00 occurs 0 times on 2030-10-06"},
	} {
		now, err := time.Parse(time.DateOnly, test.date)
		require.NoError(t, err)
		command := scheduleCommand{Calendar: 1, Zone: test.zone, Days: 5, Weekends: true, Transitions: []string{test.clock + "=continuous", "16:00=closed"}}
		_, err = command.buildOperations(now, calendarState{})
		require.ErrorContains(t, err, test.expected)
		_, err = command.buildOperations(now.AddDate(0, 0, 2), calendarState{isClosed: true})
		require.NoError(t, err, "the time is in the past")
		command.Weekends = false
		_, err = command.buildOperations(now, calendarState{isClosed: true})
		require.NoError(t, err, "the time is on a Sunday")
	}
}
