package cli

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"
	"time"

	"github.com/alecthomas/kong"
)

var (
	decimalPattern = regexp.MustCompile(`^-?(\d+\.?\d*|\.\d+)$`)
	zeroPattern    = regexp.MustCompile(`^0+\.?0*$`)
)

// NewDecimalOptions replaces kong's number parsers, which read 0x10, 010 and 1_0 as Go literals.
func NewDecimalOptions() (options []kong.Option) {
	for kind := reflect.Int; kind <= reflect.Float64; kind++ {
		options = append(options, kong.KindMapper(kind, kong.MapperFunc(decodeDecimal)))
	}
	return options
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
	duration, err := time.ParseDuration(text)
	if err != nil || duration%time.Millisecond != 0 {
		return 0, fmt.Errorf("got %q, expected whole milliseconds with a unit, such as 30s", text)
	}
	return duration.Milliseconds(), nil
}
