package exchange

import "kiwara.example/kiwara/internal/protocol"

// feeCredit is what an order has overpaid through rounding, in millionths of a unit. It replaces the cumulative
// notional of the fee rule, which could overflow for a sell that fills far above its limit.
type feeCredit uint32

// computeFee returns the fee for a further notional, and the order's credit after paying it.
func computeFee(notional int64, ratePPM uint32, credit feeCredit) (int64, feeCredit) {
	fee, next := protocol.ComputeFee(notional, ratePPM, uint32(credit))
	return fee, feeCredit(next)
}
