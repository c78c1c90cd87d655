package cli

import (
	"fmt"
	"reflect"
	"regexp"
	"strconv"

	"github.com/alecthomas/kong"
)

var decimalPattern = regexp.MustCompile(`^-?(\d+\.?\d*|\.\d+)$`)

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
