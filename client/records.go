package client

import (
	"iter"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientcore"
)

// Settlement is the part of one settled batch that concerns a client's traders.
type Settlement struct {
	Batch uint64
	// TimeMS is the batch time in Unix milliseconds.
	TimeMS int64
	// Traders has one entry for each trader with records, by increasing ID.
	Traders []TraderRecords
}

// TraderRecords holds one trader's records in one batch.
type TraderRecords struct {
	Trader TraderID
	// Encoded is the canonical encoding of the records. All decodes it.
	Encoded []byte
}

// Record is one event of a trader. Only the field that Kind names is meaningful.
type Record struct {
	Kind RecordKind
	// Outcome is set for RecordOutcome.
	Outcome Outcome
	// Order is set for RecordOrderOpened. The order ends with a Fill whose Remaining is 0, or with a Closure.
	Order Order
	// Rejection is set for RecordOrderRejected.
	Rejection OrderRejection
	// Closure is set for RecordOrderClosed.
	Closure OrderClosure
	// Fill is set for RecordFill.
	Fill Fill
	// Refund is set for RecordFeeRefund.
	Refund FeeRefund
	// Charge is set for RecordWithholdingCharge.
	Charge WithholdingCharge
	// Miss is set for RecordExcusedMiss.
	Miss ExcusedMiss
	// Key is set for RecordKeyAdded and RecordKeyRevoked.
	Key TraderKey
	// Account is set for RecordAccountCreated.
	Account AccountID
	// Posting is set for RecordPosting.
	Posting Posting
	// Movement is set for RecordMovement.
	Movement Movement
	// Limit is set for RecordLimitChanged.
	Limit Limit
	// Status is set for RecordStatusChanged.
	Status TraderStatus
	// UsedID is set for RecordOrderIDUsed.
	UsedID UsedOrderID
	// Session is set for RecordSessionOpened.
	Session Session
	// Request is set for RecordSessionRequest.
	Request SessionRequest
	// Transition is set for RecordPhaseScheduled.
	Transition PhaseTransition
	// AccountStatus is set for RecordAccountStatusChanged.
	AccountStatus AccountStatus
	// Holder is set for RecordHolderChanged.
	Holder HolderChange
	// Action is set for RecordAdminAction.
	Action AdminAction
}

// UsedOrderID directly precedes the opening of a unique order, and is the only record of a repeated one.
type UsedOrderID struct {
	ClientOrderID uint64
	// FirstBatch opened the order.
	FirstBatch uint64
}

// Session is a session after a successful NewOpenSession.
type Session struct {
	ID, Generation uint64
	// RequestCount counts the recorded requests of all generations. It is 0 for a new or evicted session.
	RequestCount uint64
}

// SessionRequest directly precedes the records of the OperationCount operations that a NewSessionRequest guarded.
type SessionRequest struct {
	SessionID uint64
	// RequestCount includes this request, so a gap shows an omitted record.
	RequestCount   uint64
	OperationCount int
	// Reference need not be UTF-8.
	Reference string
}

// TraderStatus holds what the administrator and the operators have imposed on a trader.
type TraderStatus struct {
	Suspended bool
	// ReplacementKey replaces all of the trader's keys at the Unix time ReplacementTimeMS, unless that is 0 or the
	// trader sends NewCancelKeyReplacement.
	ReplacementKey    PublicKey
	ReplacementTimeMS int64
}

// Outcome is the final answer to one envelope.
type Outcome struct {
	Nonce uint64
	// IDPrefix is the first half of the envelope's ID.
	IDPrefix [16]byte
	Status   Status
	// Results has one code per operation if Status is StatusApplied.
	Results   []ResultCode
	Creations []Creation
}

// Creation gives the ID that a successful operation assigned.
type Creation struct {
	// Index is the operation's index.
	Index int
	// ID is the new account, trader, asset or instrument.
	ID uint64
	// Account is the new account or the new trader's first account, and 0 otherwise.
	Account AccountID
}

// OrderRejection is a failed place, replace or cancel. It does not change an open order.
type OrderRejection struct {
	// ClientOrderID is that of the new order, or the target of a cancel.
	ClientOrderID uint64
	Operation     OperationKind
	Code          ResultCode
}

// OrderClosure removes an order that was not filled completely.
type OrderClosure struct {
	ClientOrderID uint64
	Reason        CloseReason
	// Remaining is the number of lots that were still open.
	Remaining int64
}

// Fill is one order's execution in one batch.
type Fill struct {
	ClientOrderID uint64
	Account       AccountID
	Instrument    InstrumentID
	Side          Side
	// Price is the clearing price in ticks.
	Price int64
	// Quantity is in lots.
	Quantity int64
	// Remaining is the order's open quantity after this fill. At 0 the order is closed.
	Remaining int64
	// Fee is in units of the instrument's quote asset, before any FeeRefund.
	Fee int64
}

// FeeRefund directly follows a Fill of a trader with a fee tier. The account's Posting includes it.
type FeeRefund struct {
	ClientOrderID uint64
	Account       AccountID
	// Asset is the quote asset of the fill.
	Asset AssetID
	// Amount is positive, and can exceed the fill's fee. MakerAmount is its part under the maker discount.
	Amount, MakerAmount int64
}

// FormatID returns the fill's ID, which is unique in its network, given its Settlement.Batch and its trader.
func (f *Fill) FormatID(batch uint64, trader TraderID) string {
	return protocol.FormatFillID(batch, trader, f.ClientOrderID)
}

// WithholdingCharge is the fee for a batch with an unrevealed envelope.
type WithholdingCharge struct {
	// Due and Paid are in units of the network's withholding fee asset.
	Due, Paid int64
	// QuotaSlots is the trader's quota after the charge.
	QuotaSlots uint32
}

// ExcusedMiss says that the unrevealed envelope with Nonce counts against Gateway, not against its trader.
type ExcusedMiss struct {
	Nonce   uint64
	Gateway uint16
}

// TraderKey is a key that signs a trader's envelopes.
type TraderKey struct {
	Key PublicKey
	// TradeOnly restricts the key to placing and cancelling orders, and ReadOnly to queries.
	TradeOnly, ReadOnly bool
	// Scope is nil unless it restricts the key further.
	Scope *KeyScope
}

// Posting is the net change of one balance in one batch.
type Posting struct {
	Account AccountID
	Asset   AssetID
	Delta   int64
	// Balance is the balance after the batch, reserved units included.
	Balance int64
}

// Movement is the debit or the credit of a transfer, an issuance, a redemption or a penalty. The
// account's Posting includes it.
type Movement struct {
	Kind    MovementKind
	Account AccountID
	// Counterparty is the other account.
	Counterparty AccountID
	Asset        AssetID
	// Amount is negative for a debit.
	Amount int64
	// ID and Reference are the sender's Operation.MovementID and Operation.Reference.
	ID        uint64
	Reference string
}

// All yields each record. The record and its lists are valid only until the next one is yielded.
func (r TraderRecords) All() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		var record Record
		// Encoded has a new account twice if the trader and the account are on different shards.
		createdAccounts := map[AccountID]bool{}
		for source := range clientcore.TraderRecords(r).All() {
			if source.Kind == RecordAccountCreated {
				if createdAccounts[source.Account] {
					continue
				}
				createdAccounts[source.Account] = true
			}
			if record = newRecord(source); !yield(&record) {
				return
			}
		}
	}
}

func newRecord(source *protocol.Record) Record {
	record := Record{
		Kind: source.Kind, Order: Order(source.Order), Rejection: OrderRejection(source.Rejection), Closure: OrderClosure(source.Closure),
		Fill: Fill(source.Fill), Charge: WithholdingCharge(source.Charge), Key: newTraderKey(source.Key), Account: source.Account,
		Posting: Posting(source.Posting), Movement: Movement(source.Movement), Limit: Limit(source.Limit), Miss: ExcusedMiss(source.Miss),
		Status: TraderStatus(source.Status), UsedID: UsedOrderID(source.UsedID), Session: Session(source.Session), Request: SessionRequest(source.Request),
		Transition: PhaseTransition(source.Transition), Refund: FeeRefund(source.Refund),
		AccountStatus: AccountStatus(source.AccountStatus), Holder: HolderChange(source.Holder),
	}
	if outcome := &source.Outcome; source.Kind == RecordOutcome {
		record.Outcome = Outcome{outcome.Nonce, outcome.IDPrefix, Status(outcome.Status), outcome.Results, convertCreations(outcome.Creations)}
	}
	if source.Kind == RecordAdminAction {
		record.Action = newAdminAction(&source.Action)
	}
	return record
}

func convertCreations(creations []protocol.Creation) []Creation {
	return mapSlice(creations, func(creation protocol.Creation) Creation { return Creation(creation) })
}

func newSettlement(source *clientcore.Settlement) *Settlement {
	return &Settlement{source.Batch, source.TimeMS, mapSlice(source.Traders, func(records clientcore.TraderRecords) TraderRecords { return TraderRecords(records) })}
}
