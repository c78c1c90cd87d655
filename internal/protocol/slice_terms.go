package protocol

import "kiwara.example/kiwara/internal/protocol/codec"

// Terms is what determines the reservations of an instrument's orders. From rules 3 on, every shard holds all of them.
type Terms struct {
	Instrument
	// FeeChanges is that of the instrument's MarketSettings.
	FeeChanges []FeeChange
}

// ComputeReservation returns what the remainingLots of an order from batch reserve. It is exact from rules 2 on. Under
// rules 1 it may count one unit too many for a partly filled buy, to whose earlier fees rounding has added.
func (t *Terms) ComputeReservation(order *Order, remainingLots int64, batch uint64) (asset AssetID, units int64) {
	if order.Side == SideSell {
		return t.Base, remainingLots * t.LotUnits
	}
	notional, settings := remainingLots*order.Price*t.TickUnits, MarketSettings{FeeChanges: t.FeeChanges}
	fee, _ := ComputeFee(notional, settings.GetFeeRate(t.FeeRatePPM, batch), 0)
	return t.Quote, notional + fee
}

// Append appends the canonical bytes of t.
func (t *Terms) Append(buffer []byte) []byte {
	return appendFeeChanges(t.Instrument.Append(buffer), t.FeeChanges)
}

// ReadTerms reads what Terms.Append wrote.
func ReadTerms(decoder *codec.Decoder) Terms {
	return Terms{ReadInstrument(decoder), readFeeChanges(decoder)}
}
