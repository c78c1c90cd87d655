package protocol

// ResultCode is the result of one operation. An operation with any code but ResultOK has no effect.
type ResultCode uint8

// The result codes. docs/market-rules.md gives the order in which each operation's conditions are checked.
const (
	ResultOK ResultCode = iota
	// ResultNotAuthorized: the key is trade-only, the sender is not the issuer, lacks the role or its approvals, or no session has the generation.
	ResultNotAuthorized
	// ResultUnknownAccount: the account does not exist, or must belong to the sender and does not.
	ResultUnknownAccount
	ResultUnknownAsset
	ResultUnknownInstrument
	// ResultUnknownOrder: the sender has no open order with that client order ID.
	ResultUnknownOrder
	ResultUnknownKey
	ResultInstrumentHalted
	ResultInvalidQuantity
	ResultInvalidPrice
	ResultNotionalTooLarge
	// ResultInvalidTime: an expiry is not after the batch time, or a timeout or a generation is out of range.
	ResultInvalidTime
	ResultInvalidAmount
	// ResultInvalidKey: the key is not a curve point, or has small order.
	ResultInvalidKey
	// ResultInvalidDefinition: Asset.Validate or Instrument.Validate fails.
	ResultInvalidDefinition
	ResultDuplicateOrderID
	ResultDuplicateKey
	ResultDuplicateSymbol
	// ResultLimitExceeded: a Limit is reached, or there would be too many keys or a supply of 2^63 units or more.
	ResultLimitExceeded
	ResultSelfTrade
	ResultInsufficientFunds
	// ResultReplaceMismatch: the target has another account, instrument, side or open quantity.
	ResultReplaceMismatch
	// ResultLastKey: the key is the trader's only full key.
	ResultLastKey
	// ResultAlreadyApplied: an identical movement, or a unique order, with that ID has taken effect.
	ResultAlreadyApplied
	// ResultMovementIDConflict: a different movement with that ID has taken effect.
	ResultMovementIDConflict
	ResultUnknownTrader
	ResultPriceOutsideBand
	ResultInstrumentDelisted
	ResultTraderSuspended
	// ResultWouldCross: a post-only order reaches the best opposite limit of the latest market data.
	ResultWouldCross
)

var resultCodeNames = []string{
	ResultOK:                 "ok",
	ResultNotAuthorized:      "not_authorized",
	ResultUnknownAccount:     "unknown_account",
	ResultUnknownAsset:       "unknown_asset",
	ResultUnknownInstrument:  "unknown_instrument",
	ResultUnknownOrder:       "unknown_order",
	ResultUnknownKey:         "unknown_key",
	ResultInstrumentHalted:   "instrument_halted",
	ResultInvalidQuantity:    "invalid_quantity",
	ResultInvalidPrice:       "invalid_price",
	ResultNotionalTooLarge:   "notional_too_large",
	ResultInvalidTime:        "invalid_time",
	ResultInvalidAmount:      "invalid_amount",
	ResultInvalidKey:         "invalid_key",
	ResultInvalidDefinition:  "invalid_definition",
	ResultDuplicateOrderID:   "duplicate_order_id",
	ResultDuplicateKey:       "duplicate_key",
	ResultDuplicateSymbol:    "duplicate_symbol",
	ResultLimitExceeded:      "limit_exceeded",
	ResultSelfTrade:          "self_trade",
	ResultInsufficientFunds:  "insufficient_funds",
	ResultReplaceMismatch:    "replace_mismatch",
	ResultLastKey:            "last_key",
	ResultAlreadyApplied:     "already_applied",
	ResultMovementIDConflict: "movement_id_conflict",
	ResultUnknownTrader:      "unknown_trader",
	ResultPriceOutsideBand:   "price_outside_band",
	ResultInstrumentDelisted: "instrument_delisted",
	ResultTraderSuspended:    "trader_suspended",
	ResultWouldCross:         "would_cross",

	ResultApprovalPending: "approval_pending",
}

func (c ResultCode) String() string { return formatEnum(c, resultCodeNames) }
