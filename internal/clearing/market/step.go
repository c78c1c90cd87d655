package market

import (
	"math"
	"math/big"
	"math/bits"

	"kiwara.example/kiwara/internal/protocol"
)

const radix = 10

// guardDigits is how many more fractional digits than its denominator has a rounded multiple of a Step keeps.
const guardDigits = 5

// Step is the decimal value of one lot or one tick: numerator / denominator x 10^exponent.
type Step struct {
	numerator, denominator uint64
	exponent               int
}

// NewSteps returns the steps of instrument, given all assets.
func NewSteps(instrument *protocol.Instrument, assets []protocol.Asset) (lot, tick Step) {
	baseDecimals, quoteDecimals := int(assets[instrument.Base].Decimals), int(assets[instrument.Quote].Decimals)
	lotUnits := uint64(instrument.LotUnits)
	return Step{lotUnits, 1, -baseDecimals}, Step{uint64(instrument.TickUnits), lotUnits, baseDecimals - quoteDecimals}
}

// ConvertDecimal returns the number of steps that value stands for, or 0 if that is no positive int64. If the step has
// no finite decimal form, value may be rounded; docs/market-rules.md has the rule.
func (s Step) ConvertDecimal(value protocol.Decimal) int64 {
	count := s.divideExactly(value)
	if count != 0 || s.hasFiniteForm() {
		return count
	}
	return s.divideRounded(value)
}

// divideExactly needs only 128 bits, because a valid quotient times the numerator is below 2^126.
func (s Step) divideExactly(value protocol.Decimal) int64 {
	var dividend uint128
	dividend.high, dividend.low = bits.Mul64(value.Mantissa, s.denominator)
	isExact := value.Mantissa != 0
	shift := s.exponent + int(value.Scale)
	for ; isExact && shift < 0; shift++ {
		dividend, isExact = dividend.multiply(radix)
	}
	for ; isExact && shift > 0; shift-- {
		dividend, isExact = dividend.divide(radix)
	}
	quotient, isMultiple := dividend.divide(s.numerator)
	if !isExact || !isMultiple || quotient.high != 0 || quotient.low > math.MaxInt64 {
		return 0
	}
	return int64(quotient.low)
}

// hasFiniteForm reports whether the numerator cancels every factor of the denominator but those of the radix.
func (s Step) hasFiniteForm() bool {
	const oddRadixFactor = 5
	rest := s.denominator >> bits.TrailingZeros64(s.denominator)
	for rest%oddRadixFactor == 0 {
		rest /= oddRadixFactor
	}
	return s.numerator%rest == 0
}

// divideRounded compares products of up to 1,000 bits. Only an instrument with such a step pays for them.
func (s Step) divideRounded(value protocol.Decimal) int64 {
	numerator := scaleUp(new(big.Int).SetUint64(s.numerator), s.exponent)
	denominator := scaleUp(new(big.Int).SetUint64(s.denominator), -s.exponent)
	reduced := new(big.Int).Quo(denominator, new(big.Int).GCD(nil, nil, numerator, denominator))
	digitCount := len(reduced.String()) + guardDigits

	mantissa, scale := new(big.Int).SetUint64(value.Mantissa), int(value.Scale)
	count := divideToNearest(new(big.Int).Mul(mantissa, denominator), scaleUp(numerator, scale))
	rounded := divideToNearest(scaleUp(new(big.Int).Mul(count, numerator), digitCount), denominator)
	if !count.IsInt64() || scaleUp(rounded, scale).Cmp(scaleUp(mantissa, digitCount)) != 0 {
		return 0
	}
	return count.Int64()
}

// scaleUp returns value x 10^max(0, exponent).
func scaleUp(value *big.Int, exponent int) *big.Int {
	power := new(big.Int).Exp(big.NewInt(radix), big.NewInt(int64(max(0, exponent))), nil)
	return power.Mul(power, value)
}

// divideToNearest rounds a half up.
func divideToNearest(dividend, divisor *big.Int) *big.Int {
	sum := new(big.Int).Add(dividend, new(big.Int).Rsh(divisor, 1))
	return sum.Quo(sum, divisor)
}

type uint128 struct{ high, low uint64 }

func (u uint128) multiply(factor uint64) (product uint128, isExact bool) {
	carry, low := bits.Mul64(u.low, factor)
	overflow, high := bits.Mul64(u.high, factor)
	high, carry = bits.Add64(high, carry, 0)
	return uint128{high, low}, overflow == 0 && carry == 0
}

func (u uint128) divide(divisor uint64) (quotient uint128, isExact bool) {
	low, remainder := bits.Div64(u.high%divisor, u.low, divisor)
	return uint128{u.high / divisor, low}, remainder == 0
}
