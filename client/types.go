package client

import (
	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

type (
	// Config configures Dial: Network (required), Traders, callbacks and tuning.
	Config = clientcore.Config
	// Trader is a trader's ID with one of its registered keys.
	Trader = clientcore.Trader

	// Network holds a network's ID, parameters and node keys: everything that a client trusts.
	Network = protocol.Network
	// PrivateKey is an Ed25519 signing key.
	PrivateKey = signature.PrivateKey
	// PublicKey is an Ed25519 public key.
	PublicKey = protocol.PublicKey
	// Hash is a SHA-256 digest.
	Hash = protocol.Hash

	// TraderID identifies a trader, who owns keys and accounts.
	TraderID = protocol.TraderID
	// AccountID identifies an account, which holds balances and orders.
	AccountID = protocol.AccountID
	// AssetID identifies an asset.
	AssetID = protocol.AssetID
	// InstrumentID identifies a market between two assets.
	InstrumentID = protocol.InstrumentID
	// AssetDefinition is an asset's symbol, decimals and issuer account.
	AssetDefinition = protocol.Asset
	// InstrumentDefinition is an instrument's symbol, assets, lot, tick and fee rate.
	InstrumentDefinition = protocol.Instrument

	// Operation is an order, a cancel or an account action. The New functions build each kind.
	Operation = protocol.Operation
	// Order is a limit order in ticks and lots.
	Order = protocol.Order
	// Side is Buy or Sell.
	Side = protocol.Side
	// TimeInForce says how long an unfilled order stays open.
	TimeInForce = protocol.TimeInForce
	// ResultCode is the result of one operation.
	ResultCode = protocol.ResultCode
	// Creation gives the ID that an operation assigned to an account, trader, asset or instrument.
	Creation = protocol.Creation

	// Envelope is one trader's bundle of operations, with its timestamps and final status.
	Envelope = clientcore.Envelope
	// Status is what became of an envelope.
	Status = clientcore.Status
	// Verdict is the matchers' decision on the admission of an envelope.
	Verdict = protocol.Verdict
	// Acknowledgment proves that an envelope is a member of a batch. It can be stored as JSON, and
	// its Verify method needs no connection.
	Acknowledgment = clientcore.Acknowledgment

	// Settlement is the part of one settled batch that concerns a client's traders.
	Settlement = clientcore.Settlement
	// TraderRecords holds one trader's records in one batch. Its All method iterates over them.
	TraderRecords = clientcore.TraderRecords
	// Record is an outcome, an order event, a fill, a posting or an account change, selected by Kind.
	Record = protocol.Record
	// RecordKind selects the field of a Record.
	RecordKind = protocol.RecordKind
	// Fill is one order's execution in one batch.
	Fill = protocol.Fill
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
)

// The result codes. An operation with any code but ResultOK has no effect.
const (
	ResultOK                = protocol.ResultOK
	ResultNotAuthorized     = protocol.ResultNotAuthorized
	ResultUnknownAccount    = protocol.ResultUnknownAccount
	ResultUnknownAsset      = protocol.ResultUnknownAsset
	ResultUnknownInstrument = protocol.ResultUnknownInstrument
	ResultUnknownOrder      = protocol.ResultUnknownOrder
	ResultUnknownKey        = protocol.ResultUnknownKey
	ResultInstrumentHalted  = protocol.ResultInstrumentHalted
	ResultInvalidQuantity   = protocol.ResultInvalidQuantity
	ResultInvalidPrice      = protocol.ResultInvalidPrice
	ResultNotionalTooLarge  = protocol.ResultNotionalTooLarge
	ResultInvalidTime       = protocol.ResultInvalidTime
	ResultInvalidAmount     = protocol.ResultInvalidAmount
	ResultInvalidKey        = protocol.ResultInvalidKey
	ResultInvalidDefinition = protocol.ResultInvalidDefinition
	ResultDuplicateOrderID  = protocol.ResultDuplicateOrderID
	ResultDuplicateKey      = protocol.ResultDuplicateKey
	ResultDuplicateSymbol   = protocol.ResultDuplicateSymbol
	ResultLimitExceeded     = protocol.ResultLimitExceeded
	ResultSelfTrade         = protocol.ResultSelfTrade
	ResultInsufficientFunds = protocol.ResultInsufficientFunds
	ResultReplaceMismatch   = protocol.ResultReplaceMismatch
	ResultLastKey           = protocol.ResultLastKey
)
