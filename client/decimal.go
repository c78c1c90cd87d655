package client

import (
	"fmt"
	"math"
	"math/big"
	"strings"
)

// The limits on the digits of an integer and of a decimal fraction.
const maxIntegerDigits, maxFractionDigits = 64, 128

// isNumber accepts an unsigned decimal number, and the fractions that step.format writes.
func isNumber(text string) bool {
	if numerator, denominator, isRatio := strings.Cut(text, "/"); isRatio {
		return isPositiveInteger(numerator) && isPositiveInteger(denominator)
	}
	integer, fraction, _ := strings.Cut(text, ".")
	return integer+fraction != "" && hasOnlyDigits(integer, maxIntegerDigits) && hasOnlyDigits(fraction, maxFractionDigits)
}

// isPositiveInteger rejects a leading zero, which big.Rat would read as an octal prefix.
func isPositiveInteger(text string) bool {
	return text != "" && text[0] != '0' && hasOnlyDigits(text, maxIntegerDigits)
}

func hasOnlyDigits(text string, maxCount int) bool {
	return len(text) <= maxCount && strings.Trim(text, "0123456789") == ""
}

// step is the exact decimal value of one unit, tick or lot.
type step struct {
	// field and name appear in errors, such as "price" and "tick size of AAA-USD".
	field, name string
	size        *big.Rat
}

func (s *step) multiply(count int64) *big.Rat { return new(big.Rat).Mul(big.NewRat(count, 1), s.size) }

// format returns count steps with as many fractional digits as one step has. If a step has no finite
// decimal form, such as a tick of 1 unit for a lot of 3, the result is a fraction.
func (s *step) format(count int64) string {
	if digitCount, isExact := s.size.FloatPrec(); isExact {
		return s.multiply(count).FloatString(digitCount)
	}
	return s.multiply(count).RatString()
}

func (s *step) parse(text string) (int64, error) {
	value, isValid := new(big.Rat), isNumber(text)
	if isValid {
		_, isValid = value.SetString(text)
	}
	if !isValid || value.Sign() == 0 {
		return 0, fmt.Errorf("%s is %.64q, expected a positive decimal number", s.field, text)
	}
	count := value.Quo(value, s.size)
	if !count.IsInt() {
		return 0, fmt.Errorf("%s %s is not a multiple of %s, the %s", s.field, text, s.format(1), s.name)
	}
	if !count.Num().IsInt64() {
		return 0, fmt.Errorf("%s is %s, expected at most %s", s.field, text, s.format(math.MaxInt64))
	}
	return count.Num().Int64(), nil
}
