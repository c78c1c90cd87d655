package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	_ "time/tzdata" // A container may have no time zone database.

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/batchrange"
	"kiwara.example/kiwara/internal/protocol"
)

type scheduleCommand struct {
	Calendar    uint8    `arg:"" help:"From 1 to 255. A market follows it after 'market update --calendar'."`
	Transitions []string `arg:"" name:"time=phase" help:"A phase (continuous, call or closed) and its start: daily (09:30), once (2030-01-02T09:30:00Z) or after a delay (+30s). They replace the calendar's transitions from the earliest on."`
	Zone        string   `default:"UTC" help:"The time zone of daily times, such as America/New_York."`
	Days        int      `default:"28" help:"The number of days, from today, that get the daily transitions. A calendar holds 256 transitions."`
	Weekends    bool     `help:"Give Saturdays and Sundays the daily transitions too."`
	Holiday     []string `placeholder:"DATE" help:"A day without the daily transitions, such as 2030-12-25."`
	adminFlags
}

func (c *scheduleCommand) Run(ctx context.Context) error {
	if _, err := c.buildOperations(time.Now()); err != nil {
		return err
	}
	return c.runTraderSession(ctx, func(ctx context.Context, s *session) error {
		operations, err := c.buildOperations(time.Now()) // Delays start after the connection.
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

// buildOperations returns the transitions after now, in their order.
func (c *scheduleCommand) buildOperations(now time.Time) (operations []client.Operation, err error) {
	days, err := c.listTradingDays(now)
	if err := errors.Join(err, protocol.CheckRange("calendar", c.Calendar, 1, protocol.MaxCalendars)); err != nil {
		return nil, err
	}
	for _, text := range c.Transitions {
		timeText, phaseText, _ := strings.Cut(text, "=")
		var phase client.Phase
		starts, err := expandTime(timeText, now, days)
		if err := errors.Join(err, phase.UnmarshalText([]byte(phaseText))); err != nil {
			return nil, fmt.Errorf("transition %.64q: %w", text, err)
		}
		for _, start := range starts {
			operations = append(operations, client.NewSchedulePhase(c.Calendar, start, phase))
		}
	}
	slices.SortFunc(operations, func(a, b client.Operation) int { return int(a.Transition.TimeMS - b.Transition.TimeMS) })
	for i := 1; i < len(operations); i++ {
		if timeMS := operations[i].Transition.TimeMS; timeMS == operations[i-1].Transition.TimeMS {
			return nil, fmt.Errorf("two transitions are at %s", batchrange.FormatTime(timeMS))
		}
	}
	return operations, protocol.CheckRange("the number of future transitions, which --days bounds,", len(operations), 1, protocol.MaxCalendarTransitions)
}

// listTradingDays returns the noon of each, which no change of a zone's offset skips.
func (c *scheduleCommand) listTradingDays(now time.Time) (days []time.Time, err error) {
	const maxDays, noon = 2 * 366, 12
	zone, err := time.LoadLocation(c.Zone)
	if err != nil {
		return nil, fmt.Errorf("--zone is %.64q, expected a name such as America/New_York", c.Zone)
	}
	for _, holiday := range c.Holiday {
		if _, err := time.Parse(time.DateOnly, holiday); err != nil {
			return nil, fmt.Errorf("--holiday is %.64q, expected a date such as 2030-12-25", holiday)
		}
	}
	year, month, today := now.In(zone).Date()
	for offset := range min(c.Days, maxDays) {
		day := time.Date(year, month, today+offset, noon, 0, 0, 0, zone)
		isWeekend := day.Weekday() == time.Saturday || day.Weekday() == time.Sunday
		if (c.Weekends || !isWeekend) && !slices.Contains(c.Holiday, day.Format(time.DateOnly)) {
			days = append(days, day)
		}
	}
	return days, protocol.CheckRange("--days", c.Days, 1, maxDays)
}

// expandTime returns the times after now that text names.
func expandTime(text string, now time.Time, days []time.Time) (times []time.Time, err error) {
	if delay, err := parseDuration(strings.TrimPrefix(text, "+")); err == nil && strings.HasPrefix(text, "+") && delay > 0 {
		return []time.Time{now.Add(delay)}, nil
	}
	if once, err := time.Parse(time.RFC3339, text); err == nil && once.After(now) {
		return []time.Time{once}, nil
	}
	clock, err := time.Parse("15:04", text)
	if err != nil {
		clock, err = time.Parse(time.TimeOnly, text)
	}
	if err != nil {
		return nil, fmt.Errorf("time is %.64q, expected a future time such as 09:30, 2030-01-02T09:30:00Z or +30s", text)
	}
	for _, day := range days {
		if start := time.Date(day.Year(), day.Month(), day.Day(), clock.Hour(), clock.Minute(), clock.Second(), 0, day.Location()); start.After(now) {
			times = append(times, start)
		}
	}
	return times, nil
}
