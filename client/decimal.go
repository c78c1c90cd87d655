package client

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
)

// The limits on the digits of an integer and of a decimal fraction.
const maxIntegerDigits, maxFractionDigits = 64, 128

// isNumber accepts an unsigned decimal number.
func isNumber(text string) bool {
	integer, fraction, _ := strings.Cut(text, ".")
	return integer+fraction != "" && hasOnlyDigits(integer, maxIntegerDigits) && hasOnlyDigits(fraction, maxFractionDigits)
}

func hasOnlyDigits(text string, maxCount int) bool {
	return len(text) <= maxCount && strings.Trim(text, "0123456789") == ""
}

// step is the exact decimal value of one unit, tick or lot.
type step struct {
	// field and name appear in errors, such as "price" and "tick size of AAA-USD".
	field, name string
	size        *big.Rat
	// digitCount is the number of fractional digits that format writes.
	digitCount int
}

// newStep gives a step as many fractional digits as size has. If size has no finite decimal form, such as a tick of
// 1 unit for a lot of 3, values are rounded to within 10^-guardDigits steps.
func newStep(field, name string, size *big.Rat) step {
	const guardDigits = 5
	digitCount, isExact := size.FloatPrec()
	if !isExact {
		digitCount = len(size.Denom().String()) + guardDigits
	}
	return step{field, name, size, digitCount}
}

func (s *step) multiply(count int64) *big.Rat { return new(big.Rat).Mul(big.NewRat(count, 1), s.size) }

func (s *step) format(count int64) string { return s.multiply(count).FloatString(s.digitCount) }

// parse accepts an exact multiple of the step, or the value that format gives for one.
func (s *step) parse(text string) (int64, error) {
	value, isValid := new(big.Rat), isNumber(text)
	if isValid {
		_, isValid = value.SetString(text)
	}
	if !isValid || value.Sign() == 0 {
		return 0, fmt.Errorf("%s is %.64q, expected a positive decimal number", s.field, text)
	}
	exactCount := new(big.Rat).Quo(value, s.size)
	count, err := strconv.ParseInt(exactCount.FloatString(0), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is %s, expected at most %s", s.field, text, s.format(math.MaxInt64))
	}
	if !exactCount.IsInt() {
		if rounded, _ := new(big.Rat).SetString(s.format(count)); rounded.Cmp(value) != 0 {
			return 0, fmt.Errorf("%s %s is not a multiple of %s, the %s", s.field, text, s.format(1), s.name)
		}
	}
	return count, nil
}
