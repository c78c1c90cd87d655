package client

import (
	"fmt"
	"math"
	"math/big"
	"math/bits"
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
	// scaledSize is size times 10^digitCount, or 0 unless that is a 64-bit integer. It lets usual values avoid big.Rat.
	scaledSize uint64
}

// newStep gives a step as many fractional digits as size has. If size has no finite decimal form, such as a tick of
// 1 unit for a lot of 3, values are rounded to within 10^-guardDigits steps.
func newStep(field, name string, size *big.Rat) step {
	const guardDigits = 5
	digitCount, isExact := size.FloatPrec()
	if !isExact {
		digitCount = len(size.Denom().String()) + guardDigits
	}
	scaledSize, err := strconv.ParseUint(strings.Replace(size.FloatString(digitCount), ".", "", 1), 10, 64)
	if err != nil || !isExact {
		scaledSize = 0
	}
	return step{field, name, size, digitCount, scaledSize}
}

func (s *step) multiply(count int64) *big.Rat { return new(big.Rat).Mul(big.NewRat(count, 1), s.size) }

func (s *step) format(count int64) string {
	overflow, scaled := bits.Mul64(uint64(count), s.scaledSize)
	if count < 0 || overflow != 0 || s.scaledSize == 0 {
		return s.multiply(count).FloatString(s.digitCount)
	}
	digits := strconv.FormatUint(scaled, 10)
	if s.digitCount == 0 {
		return digits
	}
	if integerDigitCount := len(digits) - s.digitCount; integerDigitCount > 0 {
		return digits[:integerDigitCount] + "." + digits[integerDigitCount:]
	}
	return "0." + strings.Repeat("0", s.digitCount-len(digits)) + digits
}

// parse accepts an exact multiple of the step, or the value that format gives for one.
func (s *step) parse(text string) (int64, error) {
	integer, fraction, _ := strings.Cut(text, ".")
	if s.scaledSize != 0 && len(fraction) <= s.digitCount && isNumber(text) {
		scaled, err := strconv.ParseUint(integer+fraction+strings.Repeat("0", s.digitCount-len(fraction)), 10, 63)
		if err == nil && scaled > 0 && scaled%s.scaledSize == 0 {
			return int64(scaled / s.scaledSize), nil
		}
	}
	return s.parseRational(text)
}

// parseRational is parse for any text.
func (s *step) parseRational(text string) (int64, error) {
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
