package cli

import (
	"cmp"
	"fmt"
	"slices"
	"time"
	_ "time/tzdata" // A container may have no time zone database.

	"kiwara.example/kiwara/client"
)

const (
	dayLength = 24 * time.Hour
	// pastDayCount is the number of days before today that are expanded to find the present phase. It spans a weekend.
	pastDayCount = 7
)

type transition struct {
	start time.Time
	phase client.Phase
}

type dailyTransition struct {
	// clock is the wall-clock time since midnight.
	clock time.Duration
	phase client.Phase
	// argumentIndex is the transition's index on the command line.
	argumentIndex int
}

// dailySchedule repeats transitions on trading days. Its dates and wall-clock times are represented in UTC, whose days have equal lengths.
type dailySchedule struct {
	// transitions are ordered by clock.
	transitions []dailyTransition
	zone        *time.Location
	// The schedule covers dayCount days from today.
	today       time.Time
	dayCount    int
	holidays    []time.Time
	hasWeekends bool
}

func (s *dailySchedule) addTransition(added dailyTransition) {
	s.transitions = append(s.transitions, added)
	slices.SortFunc(s.transitions, func(a, b dailyTransition) int { return cmp.Compare(a.clock, b.clock) })
}

func (s *dailySchedule) isHoliday(date time.Time) bool {
	return slices.ContainsFunc(s.holidays, date.Equal)
}

func isWeekend(date time.Time) bool {
	return date.Weekday() == time.Saturday || date.Weekday() == time.Sunday
}

func (s *dailySchedule) isTradingDay(date time.Time) bool {
	return (s.hasWeekends || !isWeekend(date)) && !s.isHoliday(date)
}

// findDate returns the date of instant in the schedule's zone.
func (s *dailySchedule) findDate(instant time.Time) time.Time {
	year, month, day := instant.In(s.zone).Date()
	return time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
}

// hasSeveralPhases is false for a schedule such as 13:00=closed, which says nothing about the time before.
func (s *dailySchedule) hasSeveralPhases() bool {
	return slices.ContainsFunc(s.transitions, func(other dailyTransition) bool { return other.phase != s.transitions[0].phase })
}

// countOvernightTransitions returns how many of a day's first transitions belong to a session that has opened on the day before.
// A daily break has the same times as such a session, so only a close that is given after its opening counts as overnight.
func (s *dailySchedule) countOvernightTransitions() (int, error) {
	closeIndex, last := findTransition(s.transitions, client.PhaseClosed), s.transitions[len(s.transitions)-1]
	if closeIndex < 0 || last.phase == client.PhaseClosed {
		return 0, nil
	}
	// A call that waits for the next day's opening leaves that day's trading where it is.
	if findTransition(s.transitions[:closeIndex], client.PhaseContinuous) >= 0 && last.phase == client.PhaseCall {
		return 0, nil
	}
	firstClose := s.transitions[closeIndex]
	if firstClose.argumentIndex > last.argumentIndex {
		return closeIndex + 1, nil
	}
	if !s.hasWeekends && len(s.listDayStarts(0, isWeekend)) > 0 {
		return 0, fmt.Errorf("the close at %s may end a session of the day before, or start a break, which differ on weekends; nothing was sent. "+
			"Give a session's opening before its close, or add --weekends for a daily break", s.today.Add(firstClose.clock).Format(time.TimeOnly))
	}
	return 0, nil
}

// findTransition returns the index of the first of transitions to phase, or -1.
func findTransition(transitions []dailyTransition, phase client.Phase) int {
	return slices.IndexFunc(transitions, func(candidate dailyTransition) bool { return candidate.phase == phase })
}

// expandTransitions returns the transitions of every trading day, including past ones, in any order. A session belongs to the day on
// which it opens, and has no transition on a holiday. It fails if a change of the zone's offset skips or repeats a time after now.
func (s *dailySchedule) expandTransitions(now time.Time) (expanded []transition, err error) {
	overnightCount, err := s.countOvernightTransitions()
	if err != nil {
		return nil, err
	}
	for offset := -pastDayCount; offset < s.dayCount; offset++ {
		tradingDay := s.today.AddDate(0, 0, offset)
		for index, daily := range s.transitions {
			date := tradingDay
			if index < overnightCount {
				date = date.Add(dayLength)
			}
			if !s.isTradingDay(tradingDay) || s.isHoliday(date) {
				continue
			}
			wallClock := date.Add(daily.clock)
			starts := s.resolveWallClock(wallClock)
			if len(starts) != 1 && s.resolveLatest(wallClock).After(now) {
				return nil, fmt.Errorf("the time %s occurs %d times on %s in %s, whose offset changes, expected once; nothing was sent. "+
					"Use another time, fewer --days, or a --zone with a fixed offset, such as Etc/GMT+5", wallClock.Format(time.TimeOnly), len(starts), date.Format(time.DateOnly), s.zone)
			}
			expanded = append(expanded, transition{s.resolveLatest(wallClock), daily.phase})
		}
	}
	return expanded, nil
}

// listDayStarts returns the first instant of each date that satisfies isSelected, from firstOffset days after today through the day after the last.
func (s *dailySchedule) listDayStarts(firstOffset int, isSelected func(date time.Time) bool) (starts []time.Time) {
	for offset := firstOffset; offset <= s.dayCount; offset++ {
		if date := s.today.AddDate(0, 0, offset); isSelected(date) {
			starts = append(starts, append(s.resolveWallClock(date), s.resolveLatest(date))[0])
		}
	}
	return starts
}

// applyOffsets returns the instants that wallClock would be at with the zone's offsets before and after it, in ascending order.
func (s *dailySchedule) applyOffsets(wallClock time.Time) (instants []time.Time) {
	for _, distance := range []time.Duration{-dayLength, dayLength} {
		_, offsetSeconds := wallClock.Add(distance).In(s.zone).Zone()
		instants = append(instants, wallClock.Add(-time.Duration(offsetSeconds)*time.Second))
	}
	slices.SortFunc(instants, time.Time.Compare)
	return slices.CompactFunc(instants, time.Time.Equal)
}

// resolveWallClock returns the instants at which the zone's clocks show wallClock: none, one or two.
func (s *dailySchedule) resolveWallClock(wallClock time.Time) []time.Time {
	return slices.DeleteFunc(s.applyOffsets(wallClock), func(instant time.Time) bool {
		return instant.In(s.zone).Format(time.DateTime) != wallClock.Format(time.DateTime)
	})
}

// resolveLatest returns the last instant of resolveWallClock. A skipped time moves forward by the change of the offset.
func (s *dailySchedule) resolveLatest(wallClock time.Time) time.Time {
	instants := s.resolveWallClock(wallClock)
	if len(instants) == 0 {
		instants = s.applyOffsets(wallClock)
	}
	return instants[len(instants)-1]
}
