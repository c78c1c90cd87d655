package matching

import (
	"math/bits"

	"kiwara.example/kiwara/internal/clearing/book"
	"kiwara.example/kiwara/internal/clearing/state"
	"kiwara.example/kiwara/internal/protocol"
)

// refundTerms holds what the refunds of one auction depend on, apart from each fill and its trader's tier.
type refundTerms struct {
	ratePPM uint32
	// makerLots is indexed by side.
	makerLots [2]int64
}

// computeRefundTerms returns nil if no fill can get a refund.
func (t *task) computeRefundTerms(id protocol.InstrumentID) *refundTerms {
	step := t.step
	if !step.MayHaveFeeTiers() {
		return nil
	}
	t.refundTerms = refundTerms{ratePPM: step.Instruments[id].GetFeeRate(step.Header.Batch)}
	for _, executed := range t.executedEntries {
		if entry := step.Books[id].Entries.At(executed.index); entry.IsMaker(step.Header.Batch) {
			t.refundTerms.makerLots[entry.Side] += executed.quantity
		}
	}
	return &t.refundTerms
}

// scaleDown returns floor(amount * numerator / denominator), for 0 <= numerator <= denominator.
func scaleDown(amount, numerator, denominator int64) int64 {
	high, low := bits.Mul64(uint64(amount), uint64(numerator))
	quotient, _ := bits.Div64(high, low, uint64(denominator))
	return int64(quotient)
}

// computeRefund returns the refund of a fill, and the maker's part of it. That part counts only the lots that met takers, who
// pay at least half of the current rate. So the refunds of an auction never exceed its fees.
func (r *refundTerms) computeRefund(tier state.FeeTier, side protocol.Side, isMaker bool, notional, fee int64) (amount, makerAmount int64) {
	base := min(fee, scaleDown(notional, int64(r.ratePPM), protocol.FeeRateDenominator))
	if excessLots := r.makerLots[side] - r.makerLots[side.Opposite()]; isMaker && excessLots > 0 {
		makerAmount = scaleDown(scaleDown(base, int64(tier.MakerDiscountPPM), protocol.FeeRateDenominator), excessLots, r.makerLots[side])
	}
	return scaleDown(base, int64(tier.DiscountPPM), protocol.FeeRateDenominator) + makerAmount, makerAmount
}

// appendRefund appends the record of any refund of fill, and credits payer with it.
func (e *executionEncoder) appendRefund(records []byte, terms *refundTerms, entry *book.Entry, fill *protocol.Fill, payer *Execution) []byte {
	tier := e.step.GetFeeTier(entry.Trader)
	if tier == (state.FeeTier{}) {
		return records
	}
	refund := protocol.FeeRefund{ClientOrderID: fill.ClientOrderID, Account: fill.Account, Asset: payer.FeeAsset}
	notional := fill.Quantity * fill.Price * e.step.Instruments[fill.Instrument].TickUnits
	refund.Amount, refund.MakerAmount = terms.computeRefund(tier, fill.Side, entry.IsMaker(e.step.Header.Batch), notional, fill.Fee)
	switch {
	case refund.Amount == 0:
		return records
	case fill.Side == protocol.SideBuy:
		payer.Paid -= refund.Amount
	default:
		payer.Received += refund.Amount
	}
	e.refundedUnits += refund.Amount
	return refund.Append(append(records, byte(protocol.RecordFeeRefund)))
}
