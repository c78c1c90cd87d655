// Package market holds an instrument's definition and last market data, and computes its fees and reservations.
package market

import "kiwara.example/kiwara/internal/protocol"

// Instrument fills one cache line.
type Instrument struct {
	protocol.Instrument
	// Settings is never nil. It is replaced and not modified, so snapshots share it.
	Settings *protocol.MarketSettings
	IsHalted bool
	// IsCrossed is set if a sweep has left the book crossed. It has no meaning during a pause.
	IsCrossed bool
	// ReservesFullFee is a copy of state.State.ReservesFullFee.
	ReservesFullFee bool
	// IsRestricted is set if the base asset is.
	IsRestricted bool
}

// EmptySettings is never modified.
var EmptySettings protocol.MarketSettings

// IsStopped reports whether a halt or the phase refuses orders and stops trades.
func (i *Instrument) IsStopped() bool { return i.IsHalted || i.Settings.Phase == protocol.PhaseClosed }

// GetTerms returns what a ledger node needs to compute reservations.
func (i *Instrument) GetTerms() protocol.Terms {
	return protocol.Terms{Instrument: i.Instrument, FeeChanges: i.Settings.FeeChanges}
}

// GetFeeRate returns the rate of an order that was opened in batch.
func (i *Instrument) GetFeeRate(batch uint64) uint32 {
	return i.Settings.GetFeeRate(i.FeeRatePPM, batch)
}

// ComputeReservation returns the units that an order from batch reserves of its ReservedAsset.
func (i *Instrument) ComputeReservation(side protocol.Side, price, quantity int64, credit FeeCredit, batch uint64) int64 {
	notional := quantity * price * i.TickUnits
	fee, _ := ComputeFee(notional, i.GetFeeRate(batch), credit)
	return [...]int64{protocol.SideBuy: notional + fee, protocol.SideSell: quantity * i.LotUnits}[side]
}

// ComputeFillAmounts returns the units of its ReservedAsset that a fill pays, and those of the other asset that it receives.
func (i *Instrument) ComputeFillAmounts(side protocol.Side, price, quantity, fee int64) (paid, received int64) {
	notional, baseUnits := quantity*price*i.TickUnits, quantity*i.LotUnits
	if side == protocol.SideBuy {
		return notional + fee, baseUnits
	}
	return baseUnits, notional - fee
}

// ReservedAsset returns the asset that an order on side pays with.
func (i *Instrument) ReservedAsset(side protocol.Side) protocol.AssetID {
	// Indexing replaces an unpredictable branch.
	return [...]protocol.AssetID{protocol.SideBuy: i.Quote, protocol.SideSell: i.Base}[side]
}

// ToRank converts a limit price to a value that is higher for a better price on either side. It is its own inverse.
func ToRank(side protocol.Side, price int64) int64 { return price * (1 - 2*int64(side)) }

// FeeCredit is what an order has overpaid through rounding, in millionths of a unit. It replaces the cumulative
// notional of the fee rule, which could overflow for a sell that fills far above its limit.
type FeeCredit uint32

// ComputeFee returns the fee for a further notional, and the order's credit after paying it.
func ComputeFee(notional int64, ratePPM uint32, credit FeeCredit) (int64, FeeCredit) {
	fee, next := protocol.ComputeFee(notional, ratePPM, uint32(credit))
	return fee, FeeCredit(next)
}
