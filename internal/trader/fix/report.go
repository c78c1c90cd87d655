package fix

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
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
	Fields fields
	// Securities are the instruments of a SecurityList.
	Securities []fields `json:",omitempty"`
	// IsResend is set if the report was already sent before a sequence reset.
	IsResend bool `json:",omitempty"`
}

// getMessageType returns the MsgType of an encoded message, which is its third field.
func getMessageType(message []byte) enum.MsgType {
	_, rest, _ := bytes.Cut(message, []byte("\x0135="))
	value, _, _ := bytes.Cut(rest, []byte("\x01"))
	return enum.MsgType(value)
}

func isReport(message []byte) bool {
	return slices.Contains([]enum.MsgType{
		enum.MsgType_EXECUTION_REPORT, enum.MsgType_ORDER_CANCEL_REJECT, enum.MsgType_ORDER_MASS_CANCEL_REPORT, enum.MsgType_SECURITY_LIST,
	}, getMessageType(message))
}

// newExecutionReport copies o, which may be nil.
func newExecutionReport(o *order, execType enum.ExecType, execID string, timeMS int64) report {
	r := report{Type: enum.MsgType_EXECUTION_REPORT, TimeMS: timeMS, Fields: fields{tag.ExecType: string(execType), tag.ExecID: execID}}
	if o != nil {
		r.Order = new(*o)
	}
	return r
}

func newOrderRejection(o *order, execID, reason string, timeMS int64) report {
	r := newExecutionReport(o, enum.ExecType_REJECTED, execID, timeMS)
	r.Fields[tag.OrdRejReason], r.Fields[tag.Text] = string(enum.OrdRejReason_OTHER), reason
	return r
}

// newCancelRejection answers a cancel or a replace. target is the current version of the chain, whose ClOrdID FIX
// prescribes as OrigClOrdID, or nil if origClOrdID is unknown.
func newCancelRejection(clOrdID, origClOrdID string, target *order, isReplace bool, reason string, timeMS int64) report {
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
	return report{Type: enum.MsgType_ORDER_CANCEL_REJECT, TimeMS: timeMS, Fields: fields{
		tag.OrderID: orderID, tag.ClOrdID: clOrdID, tag.OrigClOrdID: origClOrdID, tag.OrdStatus: string(status),
		tag.CxlRejResponseTo: string(responseTo), tag.CxlRejReason: string(code), tag.Text: reason,
	}}
}

func (r *report) buildMessage(catalog *client.Catalog) *quickfix.Message {
	message := quickfix.NewMessage()
	message.Header.SetString(tag.MsgType, string(r.Type))
	body := &message.Body
	if r.Type != enum.MsgType_SECURITY_LIST {
		body.SetField(tag.TransactTime, quickfix.FIXUTCTimestamp{Time: time.UnixMilli(r.TimeMS)})
	} else if len(r.Securities) > 0 {
		body.SetGroup(buildGroup(tag.NoRelatedSym, []quickfix.Tag{tag.Symbol, tag.Currency, tag.RoundLot, tag.Text}, r.Securities...))
	}
	if r.Order != nil {
		formatOrder(r.Order, catalog).copyTo(&body.FieldMap)
	}
	if r.Fill != nil {
		instrument := catalog.Instruments[r.Fill.Instrument]
		fields{
			tag.LastQty: instrument.FormatQuantity(r.Fill.Quantity), tag.LastPx: instrument.FormatPrice(r.Fill.Price),
			tag.GrossTradeAmt: computeFilledAmount(r.Order, catalog).FloatString(int(catalog.Assets[instrument.Quote].Decimals)),
		}.copyTo(&body.FieldMap)
		body.SetGroup(buildFeeGroup(catalog.Assets[instrument.Quote], r.Fill.Fee))
	}
	r.Fields.copyTo(&body.FieldMap)
	return message
}

func (f fields) copyTo(destination *quickfix.FieldMap) {
	for field, value := range f {
		destination.SetString(field, value)
	}
}

// buildGroup writes the fields of each instance in the order of members.
func buildGroup(countTag quickfix.Tag, members []quickfix.Tag, instances ...fields) *quickfix.RepeatingGroup {
	var template quickfix.GroupTemplate
	for _, member := range members {
		template = append(template, quickfix.GroupElement(member))
	}
	group := quickfix.NewRepeatingGroup(countTag, template)
	for _, instance := range instances {
		instance.copyTo(&group.Add().FieldMap)
	}
	return group
}

func buildFeeGroup(quote *client.Asset, fee int64) *quickfix.RepeatingGroup {
	return buildGroup(tag.NoMiscFees, []quickfix.Tag{tag.MiscFeeAmt, tag.MiscFeeCurr, tag.MiscFeeType}, fields{
		tag.MiscFeeAmt: quote.FormatAmount(fee), tag.MiscFeeCurr: quote.Symbol, tag.MiscFeeType: string(enum.MiscFeeType_EXCHANGE_FEES),
	})
}

func formatOrder(o *order, catalog *client.Catalog) fields {
	instrument := catalog.Instruments[o.Instrument]
	var leavesLots int64
	if o.isActive() {
		leavesLots = o.TotalLots - o.FilledLots
	}
	return fields{
		tag.OrderID:   fmt.Sprint(o.OrderID),
		tag.ClOrdID:   o.ClOrdID,
		tag.OrdStatus: string(o.Status),
		tag.Account:   fmt.Sprint(o.Account),
		tag.Symbol:    instrument.Symbol,
		tag.Side:      string(fixSides[o.Side]),
		tag.OrdType:   string(enum.OrdType_LIMIT),
		tag.Price:     instrument.FormatPrice(o.Price),
		tag.OrderQty:  instrument.FormatQuantity(o.TotalLots),
		tag.CumQty:    instrument.FormatQuantity(o.FilledLots),
		tag.LeavesQty: instrument.FormatQuantity(leavesLots),
		tag.AvgPx:     formatAveragePrice(o, catalog),
	}
}

// computeFilledAmount returns the quote amount of the fills of o, without fees. It is exact even if prices are rounded.
func computeFilledAmount(o *order, catalog *client.Catalog) *big.Rat {
	instrument := catalog.Instruments[o.Instrument]
	tickValue, _ := new(big.Rat).SetString(catalog.Assets[instrument.Quote].FormatAmount(instrument.TickUnits))
	return tickValue.Mul(tickValue, new(big.Rat).SetInt(o.FilledValue))
}

func formatAveragePrice(o *order, catalog *client.Catalog) string {
	instrument := catalog.Instruments[o.Instrument]
	quantity, _ := new(big.Rat).SetString(instrument.FormatQuantity(max(1, o.FilledLots)))
	_, tickFraction, _ := strings.Cut(instrument.FormatPrice(1), ".")
	price := new(big.Rat).Quo(computeFilledAmount(o, catalog), quantity)
	return strings.TrimSuffix(strings.TrimRight(price.FloatString(len(tickFraction)+averagePriceExtraDigits), "0"), ".")
}
