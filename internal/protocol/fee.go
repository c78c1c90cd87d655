package protocol

// ComputeFee returns an order's fee for a further notional, and its credit after paying it. The credit is
// what the order has overpaid through rounding, in millionths of a unit.
func ComputeFee(notional int64, ratePPM, credit uint32) (fee int64, nextCredit uint32) {
	roundedUp := uint64(notional)%FeeRateDenominator*uint64(ratePPM) + (FeeRateDenominator - 1) - uint64(credit)
	return int64(uint64(notional)/FeeRateDenominator*uint64(ratePPM) + roundedUp/FeeRateDenominator), uint32(FeeRateDenominator - 1 - roundedUp%FeeRateDenominator)
}
