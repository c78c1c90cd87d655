package exchange

import "kiwara.example/kiwara/internal/protocol"

// feeCredit is what an order has overpaid through rounding, in millionths of a unit. It replaces the cumulative
// notional of the fee rule, which could overflow for a sell that fills far above its limit.
type feeCredit uint32

// computeFee returns the fee for a further notional, and the order's credit after paying it.
func computeFee(notional int64, ratePPM uint32, credit feeCredit) (int64, feeCredit) {
	const denominator = protocol.FeeRateDenominator
	millions, remainder := uint64(notional)/denominator, uint64(notional)%denominator
	roundedUp := remainder*uint64(ratePPM) + denominator - 1 - uint64(credit)
	return int64(millions*uint64(ratePPM) + roundedUp/denominator), feeCredit(denominator - 1 - roundedUp%denominator)
}
