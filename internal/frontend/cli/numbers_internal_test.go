package cli

import (
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/stretchr/testify/require"
)

func TestDurationFlagsAcceptDays(t *testing.T) {
	t.Parallel()
	var flags struct {
		Timeout   time.Duration `default:"30s"`
		ExpiresIn *time.Duration
	}
	parser, err := kong.New(&flags, NewNumberOptions()...)
	require.NoError(t, err)
	for text, expected := range map[string]time.Duration{
		"30d": 720 * time.Hour, "1d12h": 36 * time.Hour, "1.5h": 90 * time.Minute, "-1s": -time.Second, "0": 0,
	} {
		_, err := parser.Parse([]string{"--timeout=" + text, "--expires-in=" + text})
		require.NoError(t, err)
		require.Equal(t, expected, flags.Timeout)
		require.Equal(t, expected, *flags.ExpiresIn)
	}
	for _, text := range []string{"30", "1.5d", "30days", "999999d"} {
		_, err := parser.Parse([]string{"--expires-in=" + text})
		require.ErrorContains(t, err, `--expires-in: got "`+text+`", expected a duration such as 500ms, 90s, 15m, 1.5h, 30d`)
	}
}

func TestSettingsAndSchedulesAcceptDays(t *testing.T) {
	t.Parallel()
	durationMS, err := parseMilliseconds("1d")
	require.NoError(t, err)
	require.EqualValues(t, 86_400_000, durationMS)

	now := time.Unix(1_000_000, 0)
	start, _, err := parseScheduleTime("+2d", now)
	require.NoError(t, err)
	require.Equal(t, now.Add(48*time.Hour), start)
}
