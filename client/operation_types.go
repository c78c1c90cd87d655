package client

import "kiwara.example/kiwara/internal/protocol"

// Order is a limit order. Instrument.ParseOrder builds one from decimal strings.
type Order struct {
	// ClientOrderID is unique among the trader's open orders.
	ClientOrderID uint64
	Account       AccountID
	Instrument    InstrumentID
	// Side is Buy or Sell.
	Side Side
	// TimeInForce is OneBatch, GoodTillCancelled or GoodTillTime.
	TimeInForce TimeInForce
	// PostOnly refuses the order with ResultWouldCross if it reaches the best published opposite limit. The exchange does
	// not store it, so it is false in records, and each replacement needs its own. It needs rules version 5.
	PostOnly bool `json:",omitempty"`
	// Price is the limit in ticks.
	Price int64
	// Quantity is in lots.
	Quantity int64
	// ExpiryMS is the end of a GoodTillTime order, in Unix milliseconds, unless IsCallExpiry holds.
	ExpiryMS int64
}

// AssetDefinition describes something that accounts hold, in whole units.
type AssetDefinition struct {
	Symbol string `json:"symbol"`
	// Decimals is the number of fractional digits shown: one unit is 10^-Decimals.
	Decimals uint8 `json:"decimals"`
	// IssuerAccount's owner issues the asset, and redemptions return to it.
	IssuerAccount AccountID `json:"issuer_account"`
	// Restricted limits buys and credits to the accounts of NewSetHolder, and permits NewForceTransfer.
	Restricted bool `json:"restricted,omitzero"`
}

// InstrumentDefinition describes a market in which Base is bought with Quote.
type InstrumentDefinition struct {
	Symbol string  `json:"symbol"`
	Base   AssetID `json:"base"`
	Quote  AssetID `json:"quote"`
	// LotUnits is the number of Base units in one lot.
	LotUnits int64 `json:"lot_units"`
	// TickUnits is the number of Quote units that one lot costs at one tick.
	TickUnits int64 `json:"tick_units"`
	// FeeRatePPM is charged to each side, in Quote, in millionths of the notional.
	FeeRatePPM uint32 `json:"fee_rate_ppm"`
}

// Decimal is Mantissa / 10^Scale.
type Decimal = protocol.Decimal

// ParseDecimal accepts a positive decimal number whose digits, without the fraction's trailing zeros, fit 64 bits.
func ParseDecimal(text string) (Decimal, error) { return protocol.ParseDecimal(text) }

// OrderRevision is what NewAmendOrder changes. The exchange converts it as Instrument.ParseOrder does.
type OrderRevision struct {
	// Quantity is the new open quantity, in the base asset.
	Quantity Decimal
	// Price is the new limit, in the quote asset for one whole base asset.
	Price Decimal
	// OpenQuantity, unless it is zero, fails the operation if the order has another open quantity.
	OpenQuantity Decimal
	// PostOnly is as in Order.
	PostOnly bool
}

// Limit is one limit of one trader.
type Limit struct {
	Kind LimitKind
	// Value is 0 for the network's default.
	Value uint32
}

// Operation is an order, a cancel or an account action. The New functions build each kind, and set
// the fields that it uses.
type Operation struct {
	Kind OperationKind
	// FilterByAccount and FilterByInstrument restrict a cancel-all to Account and Instrument.
	FilterByAccount, FilterByInstrument bool
	// TradeOnly restricts an added Key to placing and cancelling orders, and ReadOnly to queries.
	TradeOnly, ReadOnly bool
	// Halted is the new state of Instrument, and Suspended that of Trader.
	Halted, Suspended bool
	// Setting of Instrument becomes Amount.
	Setting SettingKind

	// Order is the order to open.
	Order Order
	// TargetOrderID is the client order ID of the order to cancel, replace or amend.
	TargetOrderID uint64
	// TargetQuantity, unless it is 0, fails a replace whose target has another open quantity.
	TargetQuantity int64
	// TimeoutMS is the delay of the dead-man switch.
	TimeoutMS int64
	// Revision amends the order TargetOrderID.
	Revision *OrderRevision

	// Generation is that of the session SessionID. A session request guards the next GuardedCount operations.
	SessionID, Generation uint64
	GuardedCount          int

	Instrument InstrumentID
	Asset      AssetID
	// Account is debited, and Destination credited, with Amount units of Asset.
	Account, Destination AccountID
	Amount               int64
	// MovementID, unless it is 0, makes a transfer, an issuance or a redemption take effect at most once.
	MovementID uint64
	// Reference is text for the statements of both parties to a movement, or the bytes that a session request records.
	Reference string

	// Trader gets Limit.
	Trader TraderID
	Limit  Limit

	// Role is given to Trader if Enabled is set, or gets the threshold Amount.
	Role Role
	// Flag of Account becomes Enabled.
	Flag    AccountFlag
	Enabled bool
	// DeadlineMS ends the approvals of the next GuardedCount operations.
	DeadlineMS int64

	// Key is the key to add or revoke, or that of a new trader.
	Key PublicKey
	// Scope restricts an added Key.
	Scope         *KeyScope
	NewAsset      *AssetDefinition
	NewInstrument *InstrumentDefinition
	// Transition is added to its calendar.
	Transition *PhaseTransition
}

func (o *Operation) convert() protocol.Operation {
	return protocol.Operation{
		Kind: o.Kind, FilterByAccount: o.FilterByAccount, FilterByInstrument: o.FilterByInstrument, TradeOnly: o.TradeOnly, Halted: o.Halted,
		ReadOnly: o.ReadOnly, Suspended: o.Suspended, Setting: o.Setting,
		Order: protocol.Order(o.Order), TargetOrderID: o.TargetOrderID, TargetQuantity: o.TargetQuantity, TimeoutMS: o.TimeoutMS,
		Instrument: o.Instrument, Asset: o.Asset, Account: o.Account, Destination: o.Destination, Amount: o.Amount,
		MovementID: o.MovementID, Reference: o.Reference, Trader: o.Trader, Limit: protocol.Limit(o.Limit),
		Revision: (*protocol.OrderRevision)(o.Revision), SessionID: o.SessionID, Generation: o.Generation, GuardedCount: o.GuardedCount,
		Role: o.Role, Flag: o.Flag, Enabled: o.Enabled, DeadlineMS: o.DeadlineMS,
		Key: o.Key, Scope: (*protocol.KeyScope)(o.Scope), NewAsset: (*protocol.Asset)(o.NewAsset), NewInstrument: (*protocol.Instrument)(o.NewInstrument),
		Transition: (*protocol.PhaseTransition)(o.Transition),
	}
}

func newOperation(o protocol.Operation) Operation {
	return Operation{
		Kind: o.Kind, FilterByAccount: o.FilterByAccount, FilterByInstrument: o.FilterByInstrument, TradeOnly: o.TradeOnly, Halted: o.Halted,
		ReadOnly: o.ReadOnly, Suspended: o.Suspended, Setting: o.Setting,
		Order: Order(o.Order), TargetOrderID: o.TargetOrderID, TargetQuantity: o.TargetQuantity, TimeoutMS: o.TimeoutMS,
		Instrument: o.Instrument, Asset: o.Asset, Account: o.Account, Destination: o.Destination, Amount: o.Amount,
		MovementID: o.MovementID, Reference: o.Reference, Trader: o.Trader, Limit: Limit(o.Limit),
		Revision: (*OrderRevision)(o.Revision), SessionID: o.SessionID, Generation: o.Generation, GuardedCount: o.GuardedCount,
		Role: o.Role, Flag: o.Flag, Enabled: o.Enabled, DeadlineMS: o.DeadlineMS,
		Key: o.Key, Scope: (*KeyScope)(o.Scope), NewAsset: (*AssetDefinition)(o.NewAsset), NewInstrument: (*InstrumentDefinition)(o.NewInstrument),
		Transition: (*PhaseTransition)(o.Transition),
	}
}

func appendConverted(converted []protocol.Operation, operations []Operation) []protocol.Operation {
	for i := range operations {
		converted = append(converted, operations[i].convert())
	}
	return converted
}
