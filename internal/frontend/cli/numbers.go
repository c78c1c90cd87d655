package cli

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/common/model"
)

var (
	decimalPattern = regexp.MustCompile(`^-?(\d+\.?\d*|\.\d+)$`)
	zeroPattern    = regexp.MustCompile(`^0+\.?0*$`)
)

// NewNumberOptions replaces kong's number parsers, which read 0x10, 010 and 1_0 as Go literals, and its duration parser, which has no days.
func NewNumberOptions() (options []kong.Option) {
	for kind := reflect.Int; kind <= reflect.Float64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)))
	}
	return append(options, kong.TypeMapper(reflect.TypeFor[time.Duration](), kong.MapperFunc(decodeDuration)))
}

func decodeDuration(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("duration", &text); err != nil {
		return err
	}
	duration, err := parseDuration(text)
	target.SetInt(int64(duration))
	return err
}

// parseDuration accepts Go's syntax, which has fractions and signs, and Prometheus's, which has days.
func parseDuration(text string) (time.Duration, error) {
	if duration, err := time.ParseDuration(text); err == nil {
		return duration, nil
	}
	duration, err := model.ParseDuration(text)
	if err != nil {
		return 0, fmt.Errorf("got %.64q, expected a duration such as 500ms, 90s, 15m, 1.5h, 30d or 1d12h", text)
	}
	return time.Duration(duration), nil
}

func decodeDecimal(ctx *kong.DecodeContext, target reflect.Value) error {
	var text string
	if err := ctx.Scan.PopValueInto("number", &text); err != nil {
		return err
	}
	switch bitCount := target.Type().Bits(); {
	case target.CanInt():
		value, err := strconv.ParseInt(text, 10, bitCount)
		if err != nil {
			return fmt.Errorf("got %q, expected a decimal integer of at most %d bits", text, bitCount)
		}
		target.SetInt(value)
	case target.CanUint():
		value, err := strconv.ParseUint(text, 10, bitCount)
		if err != nil {
			return fmt.Errorf("got %q, expected a non-negative decimal integer of at most %d bits", text, bitCount)
		}
		target.SetUint(value)
	default:
		value, err := strconv.ParseFloat(text, bitCount)
		if err != nil || !decimalPattern.MatchString(text) {
			return fmt.Errorf("got %q, expected a decimal number", text)
		}
		target.SetFloat(value)
	}
	return nil
}

func parseInteger(text string) (int64, error) {
	value, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("got %q, expected a non-negative decimal integer", text)
	}
	return int64(value), nil
}

func parseMilliseconds(text string) (int64, error) {
	duration, err := parseDuration(text)
	if err != nil || duration%time.Millisecond != 0 {
		return 0, fmt.Errorf("got %q, expected whole milliseconds with a unit, such as 30s", text)
	}
	return duration.Milliseconds(), nil
}
