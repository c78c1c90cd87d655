package client

import (
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

type (
	// Network holds a network's ID, parameters and node keys: everything that a client trusts.
	Network = protocol.Network
	// PrivateKey is an Ed25519 signing key.
	PrivateKey = signature.PrivateKey
	// PublicKey is an Ed25519 public key.
	PublicKey = protocol.PublicKey
	// Hash is a SHA-256 digest.
	Hash = protocol.Hash

	// GatewayProof is a cut certificate with the Merkle path to one gateway's part of the cut.
	GatewayProof = protocol.GatewayProof

	// TraderID is the uint32 that identifies a trader, who owns keys and accounts.
	TraderID = protocol.TraderID
	// AccountID is the uint64 that identifies an account, which holds balances and orders.
	AccountID = protocol.AccountID
	// AssetID is the uint32 that identifies an asset.
	AssetID = protocol.AssetID
	// InstrumentID is the uint32 that identifies a market between two assets.
	InstrumentID = protocol.InstrumentID
)

// The enumerations. Each has a String method.
type (
	// OperationKind says which of the New functions built an Operation.
	OperationKind = protocol.OperationKind
	// Side is Buy or Sell.
	Side = protocol.Side
	// TimeInForce says how long an unfilled order stays open.
	TimeInForce = protocol.TimeInForce
	// ResultCode is the result of one operation.
	ResultCode = protocol.ResultCode
	// Status is what became of an envelope.
	Status = clientcore.Status
	// VerdictCode is the matchers' decision on one copy of an envelope.
	VerdictCode = protocol.VerdictCode
	// RecordKind selects the field of a Record.
	RecordKind = protocol.RecordKind
	// CloseReason says why an order was closed.
	CloseReason = protocol.CloseReason
	// MovementKind says why units moved between two accounts outside an auction.
	MovementKind = protocol.MovementKind
	// LimitKind names a limit that the administrator can set for each trader.
	LimitKind = protocol.LimitKind
)

// The reasons of an OrderClosure.
const (
	CloseCancelled     = protocol.CloseCancelled
	CloseReplaced      = protocol.CloseReplaced
	CloseExpired       = protocol.CloseExpired
	CloseDeadManSwitch = protocol.CloseDeadManSwitch
	CloseDelisted      = protocol.CloseDelisted
	CloseSuspended     = protocol.CloseSuspended
)

// The sides and times in force of an Order.
const (
	Buy               = protocol.SideBuy
	Sell              = protocol.SideSell
	OneBatch          = protocol.OneBatch
	GoodTillCancelled = protocol.GoodTillCancelled
	GoodTillTime      = protocol.GoodTillTime
)

// The final statuses of an envelope. Only StatusApplied has an effect, and only StatusUnknown leaves
// that in doubt.
const (
	StatusApplied     = clientcore.StatusApplied
	StatusUnrevealed  = clientcore.StatusUnrevealed
	StatusMalformed   = clientcore.StatusMalformed
	StatusKeyRevoked  = clientcore.StatusKeyRevoked
	StatusOverQuota   = clientcore.StatusOverQuota
	StatusNonceReused = clientcore.StatusNonceReused
	StatusRefused     = clientcore.StatusRefused
	StatusExpired     = clientcore.StatusExpired
	StatusUnknown     = clientcore.StatusUnknown
)

// The kinds of a trader's records.
const (
	RecordOutcome           = protocol.RecordOutcome
	RecordOrderOpened       = protocol.RecordOrderOpened
	RecordOrderRejected     = protocol.RecordOrderRejected
	RecordOrderClosed       = protocol.RecordOrderClosed
	RecordFill              = protocol.RecordFill
	RecordWithholdingCharge = protocol.RecordWithholdingCharge
	RecordKeyAdded          = protocol.RecordKeyAdded
	RecordKeyRevoked        = protocol.RecordKeyRevoked
	RecordAccountCreated    = protocol.RecordAccountCreated
	RecordPosting           = protocol.RecordPosting
	RecordMovement          = protocol.RecordMovement
	RecordLimitChanged      = protocol.RecordLimitChanged
	RecordExcusedMiss       = protocol.RecordExcusedMiss
	RecordStatusChanged     = protocol.RecordStatusChanged
	RecordOrderIDUsed       = protocol.RecordOrderIDUsed
	RecordSessionOpened     = protocol.RecordSessionOpened
	RecordSessionRequest    = protocol.RecordSessionRequest
	RecordFeeRefund         = protocol.RecordFeeRefund
	RecordPhaseScheduled    = protocol.RecordPhaseScheduled
)

// The result codes. An operation with any code but ResultOK has no effect.
const (
	ResultOK                 = protocol.ResultOK
	ResultNotAuthorized      = protocol.ResultNotAuthorized
	ResultUnknownAccount     = protocol.ResultUnknownAccount
	ResultUnknownAsset       = protocol.ResultUnknownAsset
	ResultUnknownInstrument  = protocol.ResultUnknownInstrument
	ResultUnknownOrder       = protocol.ResultUnknownOrder
	ResultUnknownKey         = protocol.ResultUnknownKey
	ResultInstrumentHalted   = protocol.ResultInstrumentHalted
	ResultInvalidQuantity    = protocol.ResultInvalidQuantity
	ResultInvalidPrice       = protocol.ResultInvalidPrice
	ResultNotionalTooLarge   = protocol.ResultNotionalTooLarge
	ResultInvalidTime        = protocol.ResultInvalidTime
	ResultInvalidAmount      = protocol.ResultInvalidAmount
	ResultInvalidKey         = protocol.ResultInvalidKey
	ResultInvalidDefinition  = protocol.ResultInvalidDefinition
	ResultDuplicateOrderID   = protocol.ResultDuplicateOrderID
	ResultDuplicateKey       = protocol.ResultDuplicateKey
	ResultDuplicateSymbol    = protocol.ResultDuplicateSymbol
	ResultLimitExceeded      = protocol.ResultLimitExceeded
	ResultSelfTrade          = protocol.ResultSelfTrade
	ResultInsufficientFunds  = protocol.ResultInsufficientFunds
	ResultReplaceMismatch    = protocol.ResultReplaceMismatch
	ResultLastKey            = protocol.ResultLastKey
	ResultAlreadyApplied     = protocol.ResultAlreadyApplied
	ResultMovementIDConflict = protocol.ResultMovementIDConflict
	ResultUnknownTrader      = protocol.ResultUnknownTrader
	ResultPriceOutsideBand   = protocol.ResultPriceOutsideBand
	ResultInstrumentDelisted = protocol.ResultInstrumentDelisted
	ResultTraderSuspended    = protocol.ResultTraderSuspended
	ResultWouldCross         = protocol.ResultWouldCross
)
