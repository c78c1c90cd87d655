package records

import (
	"bytes"
	"cmp"
	"errors"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// The functions of this file turn canonical values into API messages. A result
// shares no memory with its argument, which a protocol.RecordReader reuses.

// ConvertEach applies convert to each of values.
func ConvertEach[From, To any](values []From, convert func(*From) To) []To {
	converted := make([]To, len(values))
	for i := range values {
		converted[i] = convert(&values[i])
	}
	return converted
}

// convertRecord converts a record of a trader's section.
func convertRecord(record *protocol.Record) *kiwarav1.Record {
	message := &kiwarav1.Record{}
	switch record.Kind {
	case protocol.RecordOutcome:
		message.Record = &kiwarav1.Record_Outcome{Outcome: convertOutcome(&record.Outcome)}
	case protocol.RecordOrderOpened:
		message.Record = &kiwarav1.Record_OrderOpened{OrderOpened: ConvertOrder(&record.Order)}
	case protocol.RecordOrderRejected:
		rejection := &record.Rejection
		message.Record = &kiwarav1.Record_OrderRejected{OrderRejected: &kiwarav1.OrderRejection{
			ClientOrderId: rejection.ClientOrderID, Operation: kiwarav1.OrderOperation(rejection.Operation), Code: kiwarav1.ResultCode(rejection.Code),
		}}
	case protocol.RecordOrderClosed:
		closure := &record.Closure
		message.Record = &kiwarav1.Record_OrderClosed{OrderClosed: &kiwarav1.OrderClosure{
			ClientOrderId: closure.ClientOrderID, Reason: kiwarav1.CloseReason(closure.Reason), Remaining: closure.Remaining,
		}}
	case protocol.RecordFill:
		message.Record = &kiwarav1.Record_Fill{Fill: convertFill(&record.Fill)}
	case protocol.RecordFeeRefund:
		refund := &record.Refund
		message.Record = &kiwarav1.Record_FeeRefund{FeeRefund: &kiwarav1.FeeRefund{
			ClientOrderId: refund.ClientOrderID, Account: uint64(refund.Account), Asset: uint32(refund.Asset), Amount: refund.Amount, MakerAmount: refund.MakerAmount,
		}}
	case protocol.RecordWithholdingCharge:
		message.Record = &kiwarav1.Record_WithholdingCharge{WithholdingCharge: &kiwarav1.WithholdingCharge{
			Due: record.Charge.Due, Paid: record.Charge.Paid, QuotaSlots: record.Charge.QuotaSlots,
		}}
	case protocol.RecordExcusedMiss:
		message.Record = &kiwarav1.Record_ExcusedMiss{ExcusedMiss: &kiwarav1.ExcusedMiss{Nonce: record.Miss.Nonce, Gateway: uint32(record.Miss.Gateway)}}
	case protocol.RecordKeyAdded:
		message.Record = &kiwarav1.Record_KeyAdded{KeyAdded: ConvertKey(&record.Key)}
	case protocol.RecordKeyRevoked:
		message.Record = &kiwarav1.Record_KeyRevoked{KeyRevoked: ConvertKey(&record.Key)}
	case protocol.RecordAccountCreated:
		message.Record = &kiwarav1.Record_AccountCreated{AccountCreated: uint64(record.Account)}
	case protocol.RecordPosting:
		posting := &record.Posting
		message.Record = &kiwarav1.Record_Posting{Posting: &kiwarav1.Posting{
			Account: uint64(posting.Account), Asset: uint32(posting.Asset), Delta: posting.Delta, Balance: posting.Balance,
		}}
	case protocol.RecordMovement:
		moved := &record.Movement
		message.Record = &kiwarav1.Record_Movement{Movement: &kiwarav1.Movement{
			Kind: kiwarav1.MovementKind(moved.Kind), Account: uint64(moved.Account), Counterparty: uint64(moved.Counterparty),
			Asset: uint32(moved.Asset), Amount: moved.Amount, Id: moved.ID, Reference: moved.Reference,
		}}
	case protocol.RecordLimitChanged:
		message.Record = &kiwarav1.Record_LimitChanged{LimitChanged: ConvertLimit(&record.Limit)}
	case protocol.RecordStatusChanged:
		message.Record = &kiwarav1.Record_StatusChanged{StatusChanged: ConvertStatus(&record.Status)}
	case protocol.RecordAccountStatusChanged:
		message.Record = &kiwarav1.Record_AccountStatusChanged{AccountStatusChanged: ConvertAccountStatus(&record.AccountStatus)}
	case protocol.RecordHolderChanged:
		change := &record.Holder
		message.Record = &kiwarav1.Record_HolderChanged{HolderChanged: &kiwarav1.HolderChange{
			Account: uint64(change.Account), Asset: uint32(change.Asset), Allowed: change.Allowed, OwnAccount: change.OwnAccount,
		}}
	case protocol.RecordAdminAction:
		message.Record = &kiwarav1.Record_AdminAction{AdminAction: convertAdminAction(&record.Action)}
	case protocol.RecordOrderIDUsed:
		message.Record = &kiwarav1.Record_OrderIdUsed{OrderIdUsed: &kiwarav1.UsedOrderId{ClientOrderId: record.UsedID.ClientOrderID, FirstBatch: record.UsedID.FirstBatch}}
	case protocol.RecordPhaseScheduled:
		message.Record = &kiwarav1.Record_PhaseScheduled{PhaseScheduled: convertTransition(&record.Transition)}
	case protocol.RecordSessionOpened:
		session := &record.Session
		message.Record = &kiwarav1.Record_SessionOpened{SessionOpened: &kiwarav1.Session{Id: session.ID, Generation: session.Generation, RequestCount: session.RequestCount}}
	case protocol.RecordSessionRequest:
		request := &record.Request
		message.Record = &kiwarav1.Record_SessionRequest{SessionRequest: &kiwarav1.SessionRequest{
			SessionId: request.SessionID, RequestCount: request.RequestCount, OperationCount: uint32(request.OperationCount), Reference: []byte(request.Reference),
		}}
	default:
	}
	return message
}

func convertOutcome(outcome *protocol.Outcome) *kiwarav1.Outcome {
	return &kiwarav1.Outcome{
		Nonce: outcome.Nonce, EnvelopeIdPrefix: bytes.Clone(outcome.IDPrefix[:]), Status: kiwarav1.OutcomeStatus(outcome.Status),
		Results: ConvertEach(outcome.Results, func(code *protocol.ResultCode) kiwarav1.ResultCode { return kiwarav1.ResultCode(*code) }),
		Creations: ConvertEach(outcome.Creations, func(creation *protocol.Creation) *kiwarav1.Creation {
			return &kiwarav1.Creation{Index: uint32(creation.Index), Id: creation.ID, Account: uint64(creation.Account)}
		}),
	}
}

// ConvertOrder returns the API form of order.
func ConvertOrder(order *protocol.Order) *kiwarav1.Order {
	return &kiwarav1.Order{
		ClientOrderId: order.ClientOrderID, Account: uint64(order.Account), Instrument: uint32(order.Instrument),
		Side: kiwarav1.Side(order.Side), TimeInForce: kiwarav1.TimeInForce(order.TimeInForce),
		Price: order.Price, Quantity: order.Quantity, ExpiryMs: order.ExpiryMS,
	}
}

// ConvertOpenOrder returns the API form of order.
func ConvertOpenOrder(order *ledgerrpc.OpenOrder) *kiwarav1.OpenOrder {
	return &kiwarav1.OpenOrder{Order: ConvertOrder(&order.Order), Remaining: order.Remaining, OpenedBatch: order.Batch}
}

func convertFill(fill *protocol.Fill) *kiwarav1.Fill {
	return &kiwarav1.Fill{
		ClientOrderId: fill.ClientOrderID, Account: uint64(fill.Account), Instrument: uint32(fill.Instrument),
		Side: kiwarav1.Side(fill.Side), Price: fill.Price, Quantity: fill.Quantity, Remaining: fill.Remaining, Fee: fill.Fee,
	}
}

// ConvertKey returns the API form of key.
func ConvertKey(key *protocol.TraderKey) *kiwarav1.TraderKey {
	message := &kiwarav1.TraderKey{Key: bytes.Clone(key.Key[:]), TradeOnly: key.TradeOnly, ReadOnly: key.ReadOnly}
	if scope := key.Scope; scope != nil {
		message.Scope = &kiwarav1.KeyScope{
			FirstAccount: uint64(scope.FirstAccount), LastAccount: uint64(scope.LastAccount), MaxOrderValue: scope.MaxOrderValue, ExpiryMs: scope.ExpiryMS,
			Instruments: ConvertEach(scope.Instruments, func(id *protocol.InstrumentID) uint32 { return uint32(*id) }),
		}
	}
	return message
}

// ConvertLimit returns the API form of limit.
func ConvertLimit(limit *protocol.Limit) *kiwarav1.Limit {
	return &kiwarav1.Limit{Kind: kiwarav1.LimitKind(limit.Kind), Value: limit.Value}
}

// ConvertStatus returns the API form of status.
func ConvertStatus(status *protocol.TraderStatus) *kiwarav1.TraderStatus {
	message := &kiwarav1.TraderStatus{Suspended: status.Suspended, ReplacementTimeMs: status.ReplacementTimeMS}
	if status.ReplacementTimeMS != 0 {
		message.ReplacementKey = bytes.Clone(status.ReplacementKey[:])
	}
	return message
}

// ConvertAccountStatus returns the API form of status.
func ConvertAccountStatus(status *protocol.AccountStatus) *kiwarav1.AccountStatus {
	return &kiwarav1.AccountStatus{Account: uint64(status.Account), Blocked: status.Blocked, Frozen: status.Frozen}
}

// ConvertBand returns the API form of band.
func ConvertBand(band *protocol.BandState) *kiwarav1.Band {
	return &kiwarav1.Band{Reference: band.Reference, ReopeningTimeMs: band.ReopeningTimeMS}
}

// ConvertAccountRange returns the API form of accounts.
func ConvertAccountRange(accounts *ledgerrpc.AccountRange) *kiwarav1.AccountRange {
	return &kiwarav1.AccountRange{First: uint64(accounts.First), Count: uint64(accounts.Count)}
}

// ConvertMarketData returns the API form of data.
func ConvertMarketData(data *protocol.MarketData) *kiwarav1.MarketData {
	return &kiwarav1.MarketData{
		Price: data.Price, Volume: data.Volume, Imbalance: data.Imbalance,
		Bids: ConvertEach(data.Bids, convertLevel), Asks: ConvertEach(data.Asks, convertLevel),
		Demand: ConvertEach(data.Demand, convertLevel), Supply: ConvertEach(data.Supply, convertLevel),
	}
}

func convertLevel(level *protocol.Level) *kiwarav1.Level {
	return &kiwarav1.Level{Price: level.Price, Quantity: level.Quantity}
}

// ConvertCatalog returns the API form of catalog.
func ConvertCatalog(batch uint64, catalog ledgerclient.Catalog) *kiwarav1.Catalog {
	message := &kiwarav1.Catalog{Batch: batch, Instruments: ConvertEach(catalog.Listings, convertListing)}
	for id, asset := range catalog.Assets {
		message.Assets = append(message.Assets, &kiwarav1.Asset{
			Id: uint32(id), Symbol: asset.Symbol, Decimals: uint32(asset.Decimals), IssuerAccount: uint64(asset.IssuerAccount), Restricted: asset.Restricted,
		})
	}
	return message
}

// ConvertMarket returns the API form of listing, which is as of batch.
func ConvertMarket(batch uint64, listing *ledgerrpc.Listing) *kiwarav1.Market {
	return &kiwarav1.Market{
		Batch: batch, Instrument: uint32(listing.ID), Data: ConvertMarketData(&listing.Latest.MarketData), Listing: convertListing(listing),
		LastAuction: ConvertMarketData(&listing.Auction.MarketData), LastAuctionBatch: listing.Auction.Batch, Band: ConvertBand(&listing.Band),
	}
}

// ConvertBestPrices returns the entry of listing in a Markets reply, without an indicative price.
func ConvertBestPrices(batch uint64, listing *ledgerrpc.Listing) *kiwarav1.Market {
	latest := &listing.Latest
	best := protocol.MarketData{Price: latest.Price, Bids: latest.Bids[:min(1, len(latest.Bids))], Asks: latest.Asks[:min(1, len(latest.Asks))]}
	return &kiwarav1.Market{
		Batch: batch, Instrument: uint32(listing.ID), Data: ConvertMarketData(&best), Listing: convertListing(listing), Band: ConvertBand(&listing.Band),
	}
}

func convertListing(listing *ledgerrpc.Listing) *kiwarav1.Instrument {
	settings := &listing.Settings
	message := &kiwarav1.Instrument{
		Id: uint32(listing.ID), Symbol: listing.Symbol, Base: uint32(listing.Base), Quote: uint32(listing.Quote),
		LotUnits: listing.LotUnits, TickUnits: listing.TickUnits, FeeRatePpm: listing.FeeRatePPM, Halted: listing.Halted,
		PriceStep: max(1, settings.PriceStep), MaxOrderValue: settings.MaxOrderValue, BandPpm: uint32(settings.BandPPM),
		PauseMs: uint32(cmp.Or(settings.PauseMS, protocol.DefaultPauseMS)), Delisted: settings.Delisted,
		Calendar: uint32(settings.Calendar), ClosePrice: settings.ClosePrice, CloseBatch: settings.CloseBatch,
	}
	if settings.MarketPhase != (protocol.MarketPhase{}) {
		message.Phase = convertPhase(&settings.MarketPhase)
	}
	for _, change := range settings.FeeChanges {
		message.FeeRatePpm, message.FeeFirstBatch = change.RatePPM, change.FirstBatch
	}
	return message
}

// ConvertError returns the API form of the error of a ledger read or an Encoder.
func ConvertError(err error) *kiwarav1.Error {
	code := kiwarav1.ErrorCode_ERROR_CODE_INTERNAL
	switch {
	case errors.Is(err, ledgerclient.ErrUnavailable):
		code = kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE
	case errors.Is(err, ledgerclient.ErrNotFound), errors.Is(err, ledgerrpc.ErrUnprovable):
		code = kiwarav1.ErrorCode_ERROR_CODE_NOT_FOUND
	case errors.Is(err, ledgerclient.ErrNotOwner):
		code = kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED
	case errors.Is(err, errUnknownKind):
		code = kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT
	case errors.Is(err, ledgerclient.ErrTooLarge):
		code = kiwarav1.ErrorCode_ERROR_CODE_TOO_LARGE
	}
	return &kiwarav1.Error{Code: code, Message: err.Error()}
}
