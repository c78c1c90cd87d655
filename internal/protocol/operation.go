package protocol

// Limits that operations are checked against.
const (
	MaxDeadManTimeoutMS = 24 * 60 * 60 * 1000
	// MaxKeysPerTrader bounds a trader's unrevoked keys, and MaxKeysBeforeRules5 did.
	MaxKeysPerTrader    = 64
	MaxKeysBeforeRules5 = 16
	// MaxAccountsPerTrader is the default of LimitAccounts. A genesis may assign more.
	MaxAccountsPerTrader = 1 << 16
	// MovementIDRetentionMS is the batch time for which a used Operation.MovementID is refused.
	MovementIDRetentionMS = 24 * 60 * 60 * 1000
	// UniqueOrderIDRetentionMS is the batch time for which the ID of a unique order opens no other unique order.
	UniqueOrderIDRetentionMS = 60 * 60 * 1000
)

// OperationKind selects an operation and the fields of Operation that it uses.
type OperationKind uint8

// The operation kinds. docs/market-rules.md defines their effects.
const (
	// OperationPlaceOrder opens Order.
	OperationPlaceOrder OperationKind = iota + 1
	// OperationCancelOrder closes the open order TargetOrderID.
	OperationCancelOrder
	// OperationReplaceOrder closes TargetOrderID and opens Order, or does neither. Both orders have the same
	// account, instrument and side. A non-zero TargetQuantity must equal the target's open quantity.
	OperationReplaceOrder
	// OperationCancelAll closes every open order that matches Account if FilterByAccount is set, and Instrument if
	// FilterByInstrument is set.
	OperationCancelAll
	// OperationSetDeadManSwitch closes every open order TimeoutMS after this batch's time, unless it is sent again
	// before then. A TimeoutMS of 0 disarms the switch.
	OperationSetDeadManSwitch
	// OperationTransfer moves Amount of Asset from Account to Destination.
	OperationTransfer
	// OperationIssue moves Amount of Asset from its issuer account to Destination.
	OperationIssue
	// OperationRedeem moves Amount of Asset from Account to its issuer account.
	OperationRedeem
	// OperationCreateAccount gives the sender another account.
	OperationCreateAccount
	// OperationAddKey registers Key, restricted to trading if TradeOnly is set, to reading if ReadOnly is, and by any Scope.
	OperationAddKey
	// OperationRevokeKey revokes Key.
	OperationRevokeKey
	// OperationRegisterTrader creates a trader with Key and one account. This kind and the following ones
	// need the role of GetRole.
	OperationRegisterTrader
	// OperationRegisterAsset creates NewAsset.
	OperationRegisterAsset
	// OperationListInstrument creates NewInstrument.
	OperationListInstrument
	// OperationSetHalt halts Instrument if Halted is set, and resumes it otherwise.
	OperationSetHalt
	// OperationSetLimit sets Limit for Trader. This kind and the following ones exist from rules 2 on.
	OperationSetLimit
	// OperationSetMarket sets Setting of Instrument to Amount.
	OperationSetMarket
	// OperationSetHaltAll halts every instrument if Halted is set, and otherwise resumes those that it halted.
	OperationSetHaltAll
	// OperationSetSuspension suspends Trader if Suspended is set, and reinstates it otherwise.
	OperationSetSuspension
	// OperationCancelKeyReplacement objects to the sender's pending KeyReplacement. Any trader may send it.
	OperationCancelKeyReplacement
	// OperationAmendOrder replaces the open order TargetOrderID by one that differs only in what Revision sets.
	// This kind and the following ones exist from rules 5 on. Any trader may send the first three.
	OperationAmendOrder
	// OperationOpenSession gives the session SessionID the new Generation, which fences the requests of its earlier ones.
	OperationOpenSession
	// OperationSessionRequest runs the next GuardedCount operations only if a session has Generation, and records Reference.
	OperationSessionRequest
	// OperationSchedulePhase drops the transitions of a calendar from the time of Transition on, and adds that.
	OperationSchedulePhase

	// OperationPlaceUniqueOrder opens Order, unless its ID opened a unique order within UniqueOrderIDRetentionMS.
	OperationPlaceUniqueOrder = OperationPlaceOrder + annotatedKindFlag
)

var operationKindNames = []string{
	OperationPlaceOrder:       "place_order",
	OperationCancelOrder:      "cancel_order",
	OperationReplaceOrder:     "replace_order",
	OperationCancelAll:        "cancel_all",
	OperationSetDeadManSwitch: "set_dead_man_switch",
	OperationTransfer:         "transfer",
	OperationIssue:            "issue",
	OperationRedeem:           "redeem",
	OperationCreateAccount:    "create_account",
	OperationAddKey:           "add_key",
	OperationRevokeKey:        "revoke_key",
	OperationRegisterTrader:   "register_trader",
	OperationRegisterAsset:    "register_asset",
	OperationListInstrument:   "list_instrument",
	OperationSetHalt:          "set_halt",
	OperationSetLimit:         "set_limit",
	OperationSetMarket:        "set_market",
	OperationSetHaltAll:       "set_halt_all",
	OperationSetSuspension:    "set_suspension",

	OperationCancelKeyReplacement: "cancel_key_replacement",
	OperationAmendOrder:           "amend_order",
	OperationOpenSession:          "open_session",
	OperationSessionRequest:       "session_request",
	OperationSchedulePhase:        "schedule_phase",
	OperationPlaceUniqueOrder:     "place_unique_order",

	OperationSetAccountStatus: "set_account_status",
	OperationSetHolder:        "set_holder",
	OperationForceTransfer:    "force_transfer",
	OperationSetRole:          "set_role",
	OperationSetThreshold:     "set_threshold",
	OperationApprove:          "approve",
}

func (k OperationKind) String() string { return formatEnum(k, operationKindNames) }

// IsCancel reports whether a cancel-only envelope may hold k.
func (k OperationKind) IsCancel() bool {
	return k == OperationCancelOrder || k == OperationCancelAll || k == OperationSetDeadManSwitch || k.isSession()
}

func (k OperationKind) isSession() bool {
	return k == OperationOpenSession || k == OperationSessionRequest
}

// OpensOrder reports whether a successful operation of kind k writes a RecordOrderOpened.
func (k OperationKind) OpensOrder() bool {
	return k == OperationPlaceOrder || k == OperationReplaceOrder || k == OperationPlaceUniqueOrder || k == OperationAmendOrder
}

// IsTrading reports whether a trade-only key may sign k.
func (k OperationKind) IsTrading() bool {
	return k.OpensOrder() || k.IsCancel()
}

// Operation is one entry of a body. Only the fields that Kind names are encoded; the others decode as zero.
type Operation struct {
	Kind               OperationKind
	FilterByAccount    bool
	FilterByInstrument bool
	TradeOnly          bool
	ReadOnly           bool
	Halted             bool
	Suspended          bool
	Setting            SettingKind

	Order Order
	// TargetOrderID is the client order ID of the order to cancel, replace or amend.
	TargetOrderID  uint64
	TargetQuantity int64
	TimeoutMS      int64
	Revision       *OrderRevision

	SessionID, Generation uint64
	GuardedCount          int
	DeadlineMS            int64

	Instrument  InstrumentID
	Asset       AssetID
	Account     AccountID
	Destination AccountID
	// Amount is in units of Asset, or is the value of Setting.
	Amount int64
	// MovementID, unless it is 0, makes a transfer, an issuance or a redemption take effect at most once. Reference is
	// text for the statements of both parties. Both exist from rules 2 on. The Reference of a session request is any bytes.
	MovementID uint64
	Reference  string

	Trader TraderID
	Limit  Limit

	Role Role
	Flag AccountFlag
	// Enabled is the new value of what the operation sets.
	Enabled bool

	Key           PublicKey
	Scope         *KeyScope
	NewAsset      *Asset
	NewInstrument *Instrument
	Transition    *PhaseTransition
}

// GetMinRules returns the first rules version under which a body with o is well formed.
func (o *Operation) GetMinRules() RulesVersion {
	switch {
	case o.Scope != nil, o.Order.PostOnly, o.Kind == OperationRegisterAsset && o.NewAsset != nil && o.NewAsset.Restricted:
		return Rules5
	case o.Kind <= OperationSetHalt && !o.isAnnotated() && !o.ReadOnly:
		return Rules1
	case o.Kind >= OperationAmendOrder, o.Kind == OperationSetLimit && o.Limit.Kind >= LimitUniqueOrderIDs,
		o.Kind == OperationSetMarket && o.Setting >= SettingCalendar:
		return Rules5
	}
	return Rules2
}

// GetOpenedOrderID returns the client order ID of the order that o opens, if OperationKind.OpensOrder holds.
func (o *Operation) GetOpenedOrderID() uint64 {
	if o.Kind == OperationAmendOrder {
		return o.TargetOrderID
	}
	return o.Order.ClientOrderID
}

// GetTraderKey returns the key that an OperationAddKey registers.
func (o *Operation) GetTraderKey() TraderKey {
	return TraderKey{o.Key, o.TradeOnly, o.ReadOnly, o.Scope}
}
