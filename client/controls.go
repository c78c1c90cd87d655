package client

import (
	"context"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientconn"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// SettingKind names a value that the administrator can set for each instrument.
type SettingKind = protocol.SettingKind

// The settings of an instrument.
const (
	// SettingFeeRatePPM applies to later orders only.
	SettingFeeRatePPM = protocol.SettingFeeRatePPM
	// SettingPriceStep is the number of ticks that later limits must be a multiple of.
	SettingPriceStep = protocol.SettingPriceStep
	// SettingMaxOrderValue is in units of the quote asset, or 0 for no limit.
	SettingMaxOrderValue = protocol.SettingMaxOrderValue
	// SettingBandPPM is the price band in millionths of its reference, or 0 for none.
	SettingBandPPM = protocol.SettingBandPPM
	// SettingPauseMS is the length of a pause, or 0 for 5 seconds.
	SettingPauseMS = protocol.SettingPauseMS
	// SettingBandReference is the band's center in ticks.
	SettingBandReference = protocol.SettingBandReference
	// SettingDelisted is 1 to refuse new orders and close the open ones, and 0 to list the instrument again.
	SettingDelisted = protocol.SettingDelisted
)

// NewSetMarket changes one setting of instrument. It needs RoleListing.
func NewSetMarket(instrument InstrumentID, setting SettingKind, value int64) Operation {
	return Operation{Kind: protocol.OperationSetMarket, Instrument: instrument, Setting: setting, Amount: value}
}

// NewSetHaltAll halts every instrument, or resumes those that it halted. It needs RoleOperations.
func NewSetHaltAll(halted bool) Operation {
	return Operation{Kind: protocol.OperationSetHaltAll, Halted: halted}
}

// NewSetSuspension suspends or reinstates trader. A suspension closes its orders, and refuses its new orders and its
// movements. It needs RoleCompliance.
func NewSetSuspension(trader TraderID, suspended bool) Operation {
	return Operation{Kind: protocol.OperationSetSuspension, Trader: trader, Suspended: suspended}
}

// NewCancelKeyReplacement objects to the operators' pending replacement of the trader's keys.
func NewCancelKeyReplacement() Operation {
	return Operation{Kind: protocol.OperationCancelKeyReplacement}
}

// NewAddReadOnlyKey registers a key that can read the trader's data and sign no operation.
func NewAddReadOnlyKey(key PublicKey) Operation {
	return Operation{Kind: protocol.OperationAddKey, Key: key, ReadOnly: true}
}

// ListTraders returns every trader at one batch. The administrator or a holder of a role must be among Config.Traders.
func (c *Client) ListTraders(ctx context.Context) (*kiwarav1.TraderList, error) {
	return clientconn.Pager[kiwarav1.TraderList]{
		BuildRequest: func(previous *kiwarav1.TraderList, batch *uint64) *kiwarav1.ClientMessage {
			request := &kiwarav1.ListTraders{FirstId: previous.GetNextId(), Batch: batch}
			return &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_ListTraders{ListTraders: request}}
		},
		GetPage: (*kiwarav1.ServerMessage).GetTraderList,
		AppendPage: func(whole, page *kiwarav1.TraderList) (uint64, bool) {
			whole.Batch, whole.Traders = page.Batch, append(whole.Traders, page.Traders...)
			return page.Batch, page.NextId != nil
		},
	}.ReadAll(ctx, c.connection)
}
