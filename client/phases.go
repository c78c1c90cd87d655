package client

import (
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// Phase says whether and when a market holds auctions.
type Phase = protocol.Phase

// The phases of a market.
const (
	PhaseContinuous = protocol.PhaseContinuous
	// PhaseCall accepts orders, which trade in one auction at its end.
	PhaseCall = protocol.PhaseCall
	// PhaseClosed acts as a halt.
	PhaseClosed = protocol.PhaseClosed
)

// The settings of an instrument's phases. They need rules version 5.
const (
	// SettingCalendar is the calendar that the market follows, from 1 to 255, or 0 for none.
	SettingCalendar = protocol.SettingCalendar
	// SettingCallUntilMS puts the market in a call until that Unix time.
	SettingCallUntilMS = protocol.SettingCallUntilMS
)

// NewestInstrument names, in NewSetMarket, the market that a preceding NewListInstrument of the same submission created. Use
// it to give a new market a call or a band reference before it accepts any order. It needs rules version 5.
const NewestInstrument = protocol.NewestInstrument

// PhaseTransition starts Phase at the Unix time TimeMS, in the markets that follow Calendar.
type PhaseTransition struct {
	TimeMS   int64
	Calendar uint8
	Phase    Phase
}

// NewSchedulePhase drops the transitions of calendar from the future time start on, and adds one to phase. A calendar holds
// 256. It needs RoleOperations. It needs rules version 5.
func NewSchedulePhase(calendar uint8, start time.Time, phase Phase) Operation {
	return Operation{Kind: protocol.OperationSchedulePhase, Transition: &PhaseTransition{start.UnixMilli(), calendar, phase}}
}

// IsCallExpiry reports whether expiryMS is that of an order from ExpireAfterCall, and so is no time.
func IsCallExpiry(expiryMS int64) bool { return protocol.IsCallExpiry(expiryMS) }

// ExpireAfterCall returns order as a call order. It takes part in the auction that ends the call that market is in, whenever
// that runs, and then expires. It gets ResultInvalidTime if it arrives later.
// Under rules 5, the client sends it with an expiry one batch interval and 2 s after the call's scheduled end instead.
func ExpireAfterCall(market *kiwarav1.Market, order Order) (Order, error) {
	phase := market.GetListing().GetPhase()
	if phase.GetPhase() != kiwarav1.Phase_PHASE_CALL || phase.EndMs == 0 {
		return Order{}, fmt.Errorf("the phase of %s is %s as of batch %d, expected a call with an end", market.GetListing().GetSymbol(), Phase(phase.GetPhase()), market.GetBatch())
	}
	order.TimeInForce, order.ExpiryMS = GoodTillTime, protocol.ComputeCallExpiry(phase.EndMs)
	return order, nil
}
