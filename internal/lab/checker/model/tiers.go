package model

import "kiwara.example/kiwara/internal/protocol"

// maxTierValues has the limits whose values have a lower bound than 2^28.
var maxTierValues = map[protocol.LimitKind]uint32{protocol.LimitSelfTradeScope: 1, protocol.LimitFeeDiscountPPM: 500_000, protocol.LimitMakerDiscountPPM: 1_000_000}

// crossesOtherAccount applies the wider self-trade scope, if t has it.
func (t *trader) crossesOtherAccount(request *protocol.Order) bool {
	if t.limits.values[protocol.LimitSelfTradeScope] == 0 {
		return false
	}
	for _, o := range t.orders {
		if o.Instrument == request.Instrument && o.Side != request.Side && rankPrice(request.Side, request.Price-o.Price) >= 0 {
			return true
		}
	}
	return false
}

func (m *Model) isMaker(o *order) bool { return o.PostOnly || o.batch < m.batch }

func (m *Model) countMakerLots(b *book) {
	b.makerLots = [2]int64{}
	for _, f := range b.fills {
		if m.isMaker(f.order) {
			b.makerLots[f.order.Side] += f.quantity
		}
	}
}

// refundFee follows the record of a fill of o.
func (m *Model) refundFee(t *trader, o *order, notional, fee int64) {
	const million = 1_000_000
	discount, makerDiscount := int64(t.limits.values[protocol.LimitFeeDiscountPPM]), int64(t.limits.values[protocol.LimitMakerDiscountPPM])
	if discount+makerDiscount == 0 {
		return
	}
	b := m.books[o.Instrument]
	base, refund := min(fee, multiplyAddDivide(notional, b.getFeeRate(m.batch), 0, million)), protocol.FeeRefund{ClientOrderID: o.ClientOrderID, Account: o.Account, Asset: b.Quote}
	if own, other := b.makerLots[o.Side], b.makerLots[o.Side.Opposite()]; m.isMaker(o) && own >= other {
		refund.MakerAmount = multiplyAddDivide(multiplyAddDivide(base, makerDiscount, 0, million), own-other, 0, own)
	}
	if refund.Amount = refund.MakerAmount + multiplyAddDivide(base, discount, 0, million); refund.Amount > 0 {
		m.changeBalance(t, o.position.funding[protocol.SideBuy], refund.Amount)
		t.addFee(m.genesis.FeeAccount, b.Quote, -refund.Amount)
		t.records = refund.Append(t.beginRecord(protocol.RecordFeeRefund))
	}
}
