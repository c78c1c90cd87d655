package protocol

import (
	"fmt"
	"math"

	"kiwara.example/kiwara/internal/protocol/codec"
)

// OrderRejection repeats the failed result of a place, replace or cancel operation under its client order ID, so
// that a reader without the body can find it.
type OrderRejection struct {
	// ClientOrderID is that of the new order, or the target of a cancel. The rejection does not change an open
	// order that has this ID.
	ClientOrderID uint64
	// Operation is OperationPlaceOrder for a unique order, and OperationReplaceOrder for OperationAmendOrder.
	Operation OperationKind
	Code      ResultCode
}

// Append appends the canonical bytes of r, with any extension.
func (r *OrderRejection) Append(buffer []byte) []byte {
	buffer = append(appendUvarint(buffer, r.ClientOrderID), byte(r.Operation), byte(r.Code.getBaseCode()))
	return appendResultCodes(buffer, r.Code)
}

// readOrderRejection reads what OrderRejection.Append wrote before any extension.
func readOrderRejection(decoder *codec.Decoder) OrderRejection {
	return OrderRejection{
		ClientOrderID: decoder.Uvarint(),
		Operation:     readEnum[OperationKind](decoder, "operation kind", operationKindNames),
		Code:          readEnum[ResultCode](decoder, "result code", baseCodeNames),
	}
}

// UsedOrderID names the batch in which a unique order with ClientOrderID opened.
type UsedOrderID struct {
	ClientOrderID uint64
	FirstBatch    uint64
}

// Append appends the canonical bytes of u.
func (u *UsedOrderID) Append(buffer []byte) []byte {
	return appendUvarint(appendUvarint(buffer, u.ClientOrderID), u.FirstBatch)
}

func readUsedOrderID(decoder *codec.Decoder) UsedOrderID {
	return UsedOrderID{decoder.Uvarint(), decoder.Uvarint()}
}

// CloseReason says why an order was closed before it was filled completely.
type CloseReason uint8

// The close reasons.
const (
	// CloseCancelled: a cancel or a cancel-all.
	CloseCancelled CloseReason = iota + 1
	// CloseReplaced is directly followed by the RecordOrderOpened of the replacement.
	CloseReplaced
	// CloseExpired: a one-batch order after its auction, or a good-till-time order.
	CloseExpired
	CloseDeadManSwitch
	// CloseDelisted and CloseSuspended exist from rules 2 on.
	CloseDelisted
	CloseSuspended
)

var closeReasonNames = []string{
	CloseCancelled: "cancelled", CloseReplaced: "replaced", CloseExpired: "expired", CloseDeadManSwitch: "dead_man_switch",
	CloseDelisted: "delisted", CloseSuspended: "suspended",
}

func (r CloseReason) String() string { return formatEnum(r, closeReasonNames) }

// OrderClosure removes an open order.
type OrderClosure struct {
	ClientOrderID uint64
	Reason        CloseReason
	// Remaining is the number of lots that were still open.
	Remaining int64
}

// Append appends the canonical bytes of c.
func (c *OrderClosure) Append(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, c.ClientOrderID, uint64(c.Reason), uint64(c.Remaining))
}

// ReadOrderClosure reads what OrderClosure.Append wrote.
func ReadOrderClosure(decoder *codec.Decoder) OrderClosure {
	var fields [3]uint64
	decoder.Uvarints(fields[:])
	return OrderClosure{fields[0], checkEnum[CloseReason](decoder, fields[1], "close reason", closeReasonNames), int64(fields[2])}
}

// Fill is one order's execution in one batch.
type Fill struct {
	ClientOrderID uint64
	Account       AccountID
	Instrument    InstrumentID
	Side          Side
	// Price is the clearing price in ticks.
	Price    int64
	Quantity int64
	// Remaining is the order's open quantity after this fill. At 0 the order is closed.
	Remaining int64
	// Fee is in units of the instrument's quote asset.
	Fee int64
}

// Append appends the canonical bytes of f.
func (f *Fill) Append(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, f.ClientOrderID, uint64(f.Account), uint64(f.Instrument), uint64(f.Side),
		uint64(f.Price), uint64(f.Quantity), uint64(f.Remaining), uint64(f.Fee))
}

// FormatFillID returns the ID of a fill, which is unique in its network: an order fills at most once in a batch.
func FormatFillID(batch uint64, trader TraderID, clientOrderID uint64) string {
	return fmt.Sprintf("%d-%d-%d", batch, trader, clientOrderID)
}

// ParseFillID accepts only what FormatFillID returns for trader.
func ParseFillID(id string, trader TraderID) (batch, clientOrderID uint64, err error) {
	var parsedTrader uint64
	if _, err := fmt.Sscanf(id, "%d-%d-%d", &batch, &parsedTrader, &clientOrderID); err != nil || batch == 0 || FormatFillID(batch, trader, clientOrderID) != id {
		return 0, 0, fmt.Errorf("the fill ID is %.64q, expected BATCH-%d-ORDER", id, trader)
	}
	return batch, clientOrderID, nil
}

// ReadFill reads what Fill.Append wrote.
func ReadFill(decoder *codec.Decoder) Fill {
	var fields [8]uint64
	decoder.Uvarints(fields[:])
	return Fill{
		ClientOrderID: fields[0],
		Account:       AccountID(fields[1]),
		Instrument:    InstrumentID(decoder.CheckMaximum(fields[2], math.MaxUint32)),
		Side:          checkEnum[Side](decoder, fields[3], "side", sideNames),
		Price:         int64(fields[4]),
		Quantity:      int64(fields[5]),
		Remaining:     int64(fields[6]),
		Fee:           int64(fields[7]),
	}
}

// Posting is the net change of one balance in one batch.
type Posting struct {
	Account AccountID
	Asset   AssetID
	// Delta is never 0.
	Delta int64
	// Balance is the balance after the batch, reserved units included.
	Balance int64
}

// Append appends the canonical bytes of p.
func (p *Posting) Append(buffer []byte) []byte {
	return codec.AppendUvarints(buffer, uint64(p.Account), uint64(p.Asset), codec.EncodeZigzag(p.Delta), codec.EncodeZigzag(p.Balance))
}

// ReadPosting reads what Posting.Append wrote.
func ReadPosting(decoder *codec.Decoder) Posting {
	var fields [4]uint64
	decoder.Uvarints(fields[:])
	return Posting{AccountID(fields[0]), AssetID(decoder.CheckMaximum(fields[1], math.MaxUint32)), codec.DecodeZigzag(fields[2]), codec.DecodeZigzag(fields[3])}
}

// WithholdingCharge is the fee for a batch with an unrevealed envelope, outside the trader's free incidents.
type WithholdingCharge struct {
	// Due and Paid are in units of Genesis.WithholdingFeeAsset.
	Due  int64
	Paid int64
	// QuotaSlots is the trader's quota after the charge.
	QuotaSlots uint32
}

// Append appends the canonical bytes of c.
func (c *WithholdingCharge) Append(buffer []byte) []byte {
	return appendUvarint(appendUvarint(appendUvarint(buffer, c.Due), c.Paid), c.QuotaSlots)
}

func readWithholdingCharge(decoder *codec.Decoder) WithholdingCharge {
	return WithholdingCharge{int64(decoder.Uvarint()), int64(decoder.Uvarint()), decoder.Uvarint32()}
}

// ExcusedMiss says that an unrevealed envelope counts against the gateway that carried it, not against its trader.
type ExcusedMiss struct {
	Nonce   uint64
	Gateway uint16
}

// Append appends the canonical bytes of m.
func (m *ExcusedMiss) Append(buffer []byte) []byte {
	return codec.AppendCount(appendUvarint(buffer, m.Nonce), int(m.Gateway))
}

func readExcusedMiss(decoder *codec.Decoder) ExcusedMiss {
	return ExcusedMiss{decoder.Uvarint(), uint16(decoder.Int(MaxGateways - 1))}
}

// TraderKey is a key that signs a trader's envelopes.
type TraderKey struct {
	Key PublicKey
	// TradeOnly restricts the key to operations for which OperationKind.IsTrading holds.
	TradeOnly bool
	// ReadOnly, which overrides TradeOnly, lets the key authenticate at a gateway and sign no envelope.
	ReadOnly bool
	// Scope is nil unless it restricts the key further. A key with one is trade-only unless it is read-only.
	Scope *KeyScope
}

// The byte that follows a key. scopedKeyOffset is added to either restriction if a scope follows.
const (
	tradeOnlyKeyByte = 1
	readOnlyKeyByte  = 2
	scopedKeyOffset  = 2
)

// Append appends the canonical bytes of k.
func (k *TraderKey) Append(buffer []byte) []byte {
	var restriction byte
	if k.ReadOnly {
		restriction = readOnlyKeyByte
	} else if k.TradeOnly || k.Scope != nil {
		restriction = tradeOnlyKeyByte
	}
	buffer = append(buffer, k.Key[:]...)
	if k.Scope == nil {
		return append(buffer, restriction)
	}
	return k.Scope.appendFields(append(buffer, restriction+scopedKeyOffset))
}

// ReadTraderKey reads what TraderKey.Append wrote.
func ReadTraderKey(decoder *codec.Decoder) (key TraderKey) {
	decoder.Fill(key.Key[:])
	restriction := decoder.Int(readOnlyKeyByte + scopedKeyOffset)
	if restriction > readOnlyKeyByte {
		restriction, key.Scope = restriction-scopedKeyOffset, readKeyScope(decoder)
	}
	key.TradeOnly, key.ReadOnly = restriction == tradeOnlyKeyByte, restriction == readOnlyKeyByte
	return key
}
