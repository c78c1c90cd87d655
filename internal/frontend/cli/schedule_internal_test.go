package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScheduleExpandsZonesAndHolidays(t *testing.T) {
	// This is a Friday. New York changes to summer time on Sunday.
	now := time.Date(2030, time.March, 8, 15, 0, 0, 0, time.UTC)
	command := scheduleCommand{
		Calendar: 1, Zone: "America/New_York", Days: 5, Holiday: []string{"2030-03-11"},
		Transitions: []string{"16:00=closed", "09:30:05=call", "+1m=continuous", "2030-03-09T00:00:00+01:00=call"},
	}
	operations, err := command.buildOperations(now)
	require.NoError(t, err)
	var transitions []string
	for _, operation := range operations {
		transitions = append(transitions, time.UnixMilli(operation.Transition.TimeMS).UTC().Format("02 15:04:05 ")+operation.Transition.Phase.String())
	}
	require.Equal(t, []string{"08 15:01:00 continuous", "08 21:00:00 closed", "08 23:00:00 call", "12 13:30:05 call", "12 20:00:00 closed"}, transitions)

	for message, edit := range map[string]func(*scheduleCommand){
		"calendar is 0":           func(c *scheduleCommand) { c.Calendar = 0 },
		`--zone is "Mars"`:        func(c *scheduleCommand) { c.Zone = "Mars" },
		`--holiday is "3/11"`:     func(c *scheduleCommand) { c.Holiday = []string{"3/11"} },
		"--days is 0":             func(c *scheduleCommand) { c.Days = 0 },
		"which --days bounds, is": func(c *scheduleCommand) { c.Days = 365 },
		`phase is "open"`:         func(c *scheduleCommand) { c.Transitions = []string{"09:30=open"} },
		`time is "2029`:           func(c *scheduleCommand) { c.Transitions = []string{"2029-01-01T00:00:00Z=call"} },
		"two transitions":         func(c *scheduleCommand) { c.Transitions = []string{"16:00=call", "16:00:00=closed"} },
	} {
		invalid := command
		edit(&invalid)
		_, err := invalid.buildOperations(now)
		require.ErrorContains(t, err, message)
	}
}
