package fix

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
)

const (
	// noOrderID is the OrderID that FIX prescribes for an unknown order.
	noOrderID = "NONE"
	// businessReasonOther is a BusinessRejectReason.
	businessReasonOther = 0
	// averagePriceExtraDigits is the precision of AvgPx beyond that of a tick.
	averagePriceExtraDigits = 6
)

type fields map[quickfix.Tag]string

// report is an outgoing application message. Ticks and lots become decimals when it is sent.
type report struct {
	Type   enum.MsgType
	TimeMS int64
	// Order, if set, is a copy that supplies the order's fields. Fields overrides them.
	Order  *order       `json:",omitempty"`
	Fill   *client.Fill `json:",omitempty"`
	Fields fields       `json:",omitempty"`
	// ExecType and ExecID belong to an ExecutionReport. A journal of release 0.3.0 has them in Fields.
	ExecType enum.ExecType `json:",omitempty"`
	ExecID   string        `json:",omitempty"`
	// FillID is the exchange's ID of Fill.
	FillID string `json:",omitempty"`
	// Securities are the instruments of a SecurityList.
	Securities []fields `json:",omitempty"`
	// Route holds the sub IDs of the header.
	Route []fixsession.Field `json:",omitempty"`
	// IsResend is set if the report may have been sent before, by an earlier process or before a sequence reset.
	IsResend bool `json:",omitempty"`
}

// getMessageType returns the MsgType of an encoded message, which is its third field.
func getMessageType(message []byte) enum.MsgType {
	return enum.MsgType(findEncodedField(message, "\x0135="))
}

// findEncodedField returns the value after the first occurrence of prefix, which is a delimiter, a tag and "=".
func findEncodedField(message []byte, prefix string) []byte {
	_, rest, _ := bytes.Cut(message, []byte(prefix))
	value, _, _ := bytes.Cut(rest, []byte("\x01"))
	return value
}

func isReport(message []byte) bool {
	return slices.Contains([]enum.MsgType{
		enum.MsgType_EXECUTION_REPORT, enum.MsgType_ORDER_CANCEL_REJECT, enum.MsgType_ORDER_MASS_CANCEL_REPORT, enum.MsgType_SECURITY_LIST,
		enum.MsgType_MASS_QUOTE_ACKNOWLEDGEMENT,
	}, getMessageType(message))
}

// newExecutionReport copies o, which may be nil.
func newExecutionReport(o *order, execType enum.ExecType, execID string, timeMS int64) *report {
	r := &report{Type: enum.MsgType_EXECUTION_REPORT, TimeMS: timeMS, ExecType: execType, ExecID: execID}
	if o != nil {
		r.Order, r.Route = new(*o), o.Route
	}
	return r
}

func newOrderRejection(o *order, execID, reason string, timeMS int64) *report {
	r := newExecutionReport(o, enum.ExecType_REJECTED, execID, timeMS)
	r.Fields = fields{tag.OrdRejReason: string(enum.OrdRejReason_OTHER), tag.Text: reason}
	return r
}

// newCancelRejection answers a cancel or a replace. target is the current version of the chain, whose ClOrdID FIX
// prescribes as OrigClOrdID, or nil if origClOrdID is unknown.
func newCancelRejection(clOrdID, origClOrdID string, target *order, isReplace bool, reason string, timeMS int64) *report {
	orderID, status, code := noOrderID, enum.OrdStatus_REJECTED, enum.CxlRejReason_UNKNOWN_ORDER
	if target != nil {
		origClOrdID, orderID, status, code = target.ClOrdID, fmt.Sprint(target.OrderID), target.Status, enum.CxlRejReason_OTHER
		if !target.isActive() {
			code = enum.CxlRejReason_TOO_LATE_TO_CANCEL
		}
	}
	responseTo := enum.CxlRejResponseTo_ORDER_CANCEL_REQUEST
	if isReplace {
		responseTo = enum.CxlRejResponseTo_ORDER_CANCEL_REPLACE_REQUEST
	}
	return &report{Type: enum.MsgType_ORDER_CANCEL_REJECT, TimeMS: timeMS, Fields: fields{
		tag.OrderID: orderID, tag.ClOrdID: clOrdID, tag.OrigClOrdID: origClOrdID, tag.OrdStatus: string(status),
		tag.CxlRejResponseTo: string(responseTo), tag.CxlRejReason: string(code), tag.Text: reason,
	}}
}

func (r *report) appendFields(message fixsession.Message, catalog *client.Catalog) fixsession.Message {
	message = append(append(message, fixsession.Field{Tag: tag.MsgType, Value: string(r.Type)}), r.Route...)
	if r.IsResend {
		message.AddField(tag.PossResend, "Y")
	}
	message.AddField(tag.ExecType, string(r.ExecType))
	message.AddField(tag.ExecID, r.ExecID)
	message.AddField(tag.SecondaryExecID, r.FillID)
	if r.Order != nil {
		addOrderFields(&message, r.Order, catalog)
	}
	if len(r.Fields) > 0 {
		r.Fields.overrideFields(&message)
	}
	if r.Type != enum.MsgType_SECURITY_LIST && r.Type != enum.MsgType_MASS_QUOTE_ACKNOWLEDGEMENT {
		message.AddField(tag.TransactTime, fixsession.FormatTime(time.UnixMilli(r.TimeMS)))
	}
	if r.Fill != nil {
		r.addFillFields(&message, catalog)
	}
	if len(r.Securities) > 0 {
		message.AddField(tag.NoRelatedSym, strconv.Itoa(len(r.Securities)))
	}
	for _, security := range r.Securities {
		for _, field := range []quickfix.Tag{tag.Symbol, tag.Currency, tag.RoundLot, tag.Text} {
			message.AddField(field, security[field])
		}
	}
	return message
}

func (f fields) overrideFields(message *fixsession.Message) {
	*message = slices.DeleteFunc(*message, func(field fixsession.Field) bool { return f[field.Tag] != "" })
	for _, field := range slices.Sorted(maps.Keys(f)) {
		message.AddField(field, f[field])
	}
}

func (r *report) addFillFields(message *fixsession.Message, catalog *client.Catalog) {
	instrument := catalog.Instruments[r.Fill.Instrument]
	quote := catalog.Assets[instrument.Quote]
	message.AddField(tag.LastQty, instrument.FormatQuantity(r.Fill.Quantity))
	message.AddField(tag.LastPx, instrument.FormatPrice(r.Fill.Price))
	message.AddField(tag.GrossTradeAmt, formatFilledAmount(r.Order, catalog))
	message.AddField(tag.NoMiscFees, "1")
	message.AddField(tag.MiscFeeAmt, quote.FormatAmount(r.Fill.Fee))
	message.AddField(tag.MiscFeeCurr, quote.Symbol)
	message.AddField(tag.MiscFeeType, string(enum.MiscFeeType_EXCHANGE_FEES))
}

// newUnknownOrderFields returns the fields that an ExecutionReport requires, for a rejected order with unknown terms.
func newUnknownOrderFields(clOrdID string) fields {
	return fields{
		tag.OrderID: noOrderID, tag.ClOrdID: clOrdID, tag.OrdStatus: string(enum.OrdStatus_REJECTED),
		tag.Symbol: "[N/A]", tag.Side: string(enum.Side_UNDISCLOSED), tag.LeavesQty: "0", tag.CumQty: "0", tag.AvgPx: "0",
	}
}

func addOrderFields(message *fixsession.Message, o *order, catalog *client.Catalog) {
	if o.LacksTerms {
		described := newUnknownOrderFields(o.ClOrdID)
		described[tag.OrderID] = strconv.FormatUint(o.OrderID, 10)
		described.overrideFields(message)
		return
	}
	instrument := catalog.Instruments[o.Instrument]
	var leavesLots int64
	if o.isActive() {
		leavesLots = o.TotalLots - o.FilledLots
	}
	message.AddField(tag.OrderID, strconv.FormatUint(o.OrderID, 10))
	message.AddField(tag.SecondaryOrderID, strconv.FormatUint(o.ClientOrderID, 10))
	message.AddField(tag.ClOrdID, o.ClOrdID)
	message.AddField(tag.SecondaryClOrdID, o.QuoteEntryID)
	message.AddField(tag.OrdStatus, string(o.Status))
	message.AddField(tag.Account, strconv.FormatUint(uint64(o.Account), 10))
	message.AddField(tag.Symbol, instrument.Symbol)
	message.AddField(tag.Side, string(fixSides[o.Side]))
	if o.IsMarket {
		message.AddField(tag.OrdType, string(enum.OrdType_MARKET))
	} else {
		message.AddField(tag.OrdType, string(enum.OrdType_LIMIT))
	}
	message.AddField(tag.Price, instrument.FormatPrice(o.Price))
	message.AddField(tag.OrderQty, instrument.FormatQuantity(o.TotalLots))
	message.AddField(tag.CumQty, instrument.FormatQuantity(o.FilledLots))
	message.AddField(tag.LeavesQty, instrument.FormatQuantity(leavesLots))
	message.AddField(tag.AvgPx, formatAveragePrice(o, catalog))
	switch {
	case o.TimeInForce == client.OneBatch:
		message.AddField(tag.TimeInForce, string(enum.TimeInForce_IMMEDIATE_OR_CANCEL))
	case o.TimeInForce == client.GoodTillCancelled:
		message.AddField(tag.TimeInForce, string(enum.TimeInForce_GOOD_TILL_CANCEL))
	case o.IsDayOrder:
		message.AddField(tag.TimeInForce, string(enum.TimeInForce_DAY))
	default:
		message.AddField(tag.TimeInForce, string(enum.TimeInForce_GOOD_TILL_DATE))
		message.AddField(tag.ExpireTime, fixsession.FormatTime(time.UnixMilli(o.ExpiryMS)))
	}
}

// computeFilledAmount returns the quote amount of the fills of o, without fees. It is exact even if prices are rounded.
func computeFilledAmount(o *order, catalog *client.Catalog) *big.Rat {
	instrument := catalog.Instruments[o.Instrument]
	tickValue, _ := new(big.Rat).SetString(catalog.Assets[instrument.Quote].FormatAmount(instrument.TickUnits))
	return tickValue.Mul(tickValue, new(big.Rat).SetInt(o.FilledValue))
}

func formatFilledAmount(o *order, catalog *client.Catalog) string {
	instrument := catalog.Instruments[o.Instrument]
	quote := catalog.Assets[instrument.Quote]
	if o.FilledValue.IsInt64() && o.FilledValue.Int64() <= math.MaxInt64/instrument.TickUnits {
		return quote.FormatAmount(o.FilledValue.Int64() * instrument.TickUnits)
	}
	return computeFilledAmount(o, catalog).FloatString(int(quote.Decimals))
}

func formatAveragePrice(o *order, catalog *client.Catalog) string {
	const largestPowerOfTen = 1_000_000_000_000_000_000
	if o.FilledLots == 0 {
		return "0"
	}
	instrument := catalog.Instruments[o.Instrument]
	if hasExactTick := largestPowerOfTen%instrument.LotUnits == 0; hasExactTick && o.FilledValue.IsInt64() && o.FilledValue.Int64()%o.FilledLots == 0 {
		return trimFraction(instrument.FormatPrice(o.FilledValue.Int64() / o.FilledLots))
	}
	quantity, _ := new(big.Rat).SetString(instrument.FormatQuantity(o.FilledLots))
	_, tickFraction, _ := strings.Cut(instrument.FormatPrice(1), ".")
	price := new(big.Rat).Quo(computeFilledAmount(o, catalog), quantity)
	return trimFraction(price.FloatString(len(tickFraction) + averagePriceExtraDigits))
}

// trimFraction removes the trailing zeros of a decimal's fraction.
func trimFraction(decimal string) string {
	if !strings.Contains(decimal, ".") {
		return decimal
	}
	return strings.TrimSuffix(strings.TrimRight(decimal, "0"), ".")
}
