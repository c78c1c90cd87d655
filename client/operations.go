package client

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// NewPlaceOrder opens order. Its ClientOrderID must differ from those of the trader's open orders.
func NewPlaceOrder(order Order) Operation {
	return Operation{Kind: protocol.OperationPlaceOrder, Order: order}
}

// NewPlaceUniqueOrder opens order, unless a unique order of the trader opened with its ClientOrderID in the last hour, in
// whichever process. Such a repetition succeeds with ResultAlreadyApplied, whatever its other fields are, and
// Result.FirstBatches names the batch of the opening. It needs rules version 5.
func NewPlaceUniqueOrder(order Order) Operation {
	return Operation{Kind: protocol.OperationPlaceUniqueOrder, Order: order}
}

// NewCancelOrder closes the open order clientOrderID.
func NewCancelOrder(clientOrderID uint64) Operation {
	return Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: clientOrderID}
}

// NewReplaceOrder closes the open order clientOrderID and opens replacement, or does neither. Both
// must have the same account, instrument and side.
func NewReplaceOrder(clientOrderID uint64, replacement Order) Operation {
	return Operation{Kind: protocol.OperationReplaceOrder, TargetOrderID: clientOrderID, Order: replacement}
}

// NewAmendOrder is NewReplaceOrder without a read: the replacement keeps the ID, account, instrument, side, time in force
// and expiry of the open order clientOrderID. It needs rules version 5.
func NewAmendOrder(clientOrderID uint64, revision OrderRevision) Operation {
	return Operation{Kind: protocol.OperationAmendOrder, TargetOrderID: clientOrderID, Revision: &revision}
}

// MaxSessionReferenceBytes bounds the reference of NewSessionRequest.
const MaxSessionReferenceBytes = protocol.MaxSessionReferenceBytes

// NewOpenSession starts a generation of the session sessionID. Once it succeeds, each request of an earlier generation
// has a record or can never take effect. Use the batch of Client.GetCertifiedCut as generation. The result is
// ResultInvalidTime if the trader has used that or a higher one, in any session. It needs rules version 5.
func NewOpenSession(sessionID, generation uint64) Operation {
	return Operation{Kind: protocol.OperationOpenSession, SessionID: sessionID, Generation: generation}
}

// NewSessionRequest guards the next operationCount operations of its submission, which must be orders or cancels. If a
// session has generation, a RecordSessionRequest with reference precedes their records. Otherwise they and the request
// get ResultNotAuthorized. It needs rules version 5.
func NewSessionRequest(generation uint64, operationCount int, reference string) Operation {
	return Operation{Kind: protocol.OperationSessionRequest, Generation: generation, GuardedCount: operationCount, Reference: reference}
}

// OrderFilter selects open orders. A nil field matches every order.
type OrderFilter struct {
	Account    *AccountID
	Instrument *InstrumentID
}

// NewCancelAll closes the trader's open orders that match filter.
func NewCancelAll(filter OrderFilter) Operation {
	operation := Operation{Kind: protocol.OperationCancelAll}
	if filter.Account != nil {
		operation.FilterByAccount, operation.Account = true, *filter.Account
	}
	if filter.Instrument != nil {
		operation.FilterByInstrument, operation.Instrument = true, *filter.Instrument
	}
	return operation
}

// NewSetDeadManSwitch closes all of the trader's orders after timeout, which is rounded up to
// milliseconds, unless it is sent again before then. A timeout of 0 disarms the switch.
func NewSetDeadManSwitch(timeout time.Duration) Operation {
	timeoutMS := timeout.Milliseconds()
	if timeout%time.Millisecond > 0 {
		timeoutMS++
	}
	return Operation{Kind: protocol.OperationSetDeadManSwitch, TimeoutMS: timeoutMS}
}

// NewTransfer moves amount units of asset from the trader's account source to any account.
func NewTransfer(source, destination AccountID, asset AssetID, amount int64) Operation {
	return Operation{Kind: protocol.OperationTransfer, Account: source, Destination: destination, Asset: asset, Amount: amount}
}

// WithID returns a transfer, an issuance or a redemption that takes effect at most once within 24 hours, however
// often and from whichever process the trader sends it. A repetition succeeds with ResultAlreadyApplied. id must not be 0.
func (o Operation) WithID(id uint64) Operation {
	o.MovementID = id
	return o
}

// NewCreateAccount gives the trader a sub-account, whose ID is in Result.Creations.
func NewCreateAccount() Operation { return Operation{Kind: protocol.OperationCreateAccount} }

// NewAddKey registers another key of the trader. A tradeOnly key can only place and cancel orders.
func NewAddKey(key PublicKey, tradeOnly bool) Operation {
	return Operation{Kind: protocol.OperationAddKey, Key: key, TradeOnly: tradeOnly}
}

// NewRevokeKey revokes one of the trader's keys.
func NewRevokeKey(key PublicKey) Operation {
	return Operation{Kind: protocol.OperationRevokeKey, Key: key}
}

// NewIssue credits destination with amount new units of asset. Only the issuer may send it.
func NewIssue(destination AccountID, asset AssetID, amount int64) Operation {
	return Operation{Kind: protocol.OperationIssue, Destination: destination, Asset: asset, Amount: amount}
}

// NewRedeem returns amount units of asset from source to the asset's issuer account.
func NewRedeem(source AccountID, asset AssetID, amount int64) Operation {
	return Operation{Kind: protocol.OperationRedeem, Account: source, Asset: asset, Amount: amount}
}

// NewRegisterTrader creates a trader with key and one account. It needs RoleListing.
func NewRegisterTrader(key PublicKey) Operation {
	return Operation{Kind: protocol.OperationRegisterTrader, Key: key}
}

// NewRegisterAsset creates an asset. It needs RoleListing.
func NewRegisterAsset(definition AssetDefinition) Operation {
	return Operation{Kind: protocol.OperationRegisterAsset, NewAsset: &definition}
}

// NewListInstrument creates an instrument. It needs RoleListing.
func NewListInstrument(definition InstrumentDefinition) Operation {
	return Operation{Kind: protocol.OperationListInstrument, NewInstrument: &definition}
}

// NewSetHalt halts or resumes instrument. It needs RoleOperations.
func NewSetHalt(instrument InstrumentID, halted bool) Operation {
	return Operation{Kind: protocol.OperationSetHalt, Instrument: instrument, Halted: halted}
}

// NewSetLimit sets one limit of trader. It needs RoleListing.
func NewSetLimit(trader TraderID, limit Limit) Operation {
	return Operation{Kind: protocol.OperationSetLimit, Trader: trader, Limit: limit}
}
