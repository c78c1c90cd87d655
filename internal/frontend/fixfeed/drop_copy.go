package fixfeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	fillPollInterval = 100 * time.Millisecond
	day              = 24 * time.Hour
	// noSymbol is what FIX prescribes where a message needs a Symbol (55), and concerns none.
	noSymbol = "[N/A]"
)

var dropCopyKind = &requestKind{
	required: []quickfix.Tag{tag.TradeRequestID, tag.TradeRequestType},
	optional: []quickfix.Tag{tag.SubscriptionRequestType, tag.TradeReportID, tag.NoDates, tag.TransactTime, tag.Text},
	answer:   sendFills,
	describeFailure: func(r *request, reason, text string) message {
		return r.buildAcknowledgment(cmp.Or(enum.TradeRequestResult(reason), enum.TradeRequestResult_OTHER), enum.TradeRequestStatus_REJECTED, text)
	},
}

var fixSides = map[string]enum.Side{client.Buy.String(): enum.Side_BUY, client.Sell.String(): enum.Side_SELL}

func (r *request) buildAcknowledgment(result enum.TradeRequestResult, status enum.TradeRequestStatus, text string) message {
	return r.buildReport(enum.MsgType_TRADE_CAPTURE_REPORT_REQUEST_ACK, newField(tag.TradeRequestID, r.id), newField(tag.TradeRequestType, string(enum.TradeRequestType_ALL_TRADES)),
		newField(tag.TradeRequestResult, string(result)), newField(tag.TradeRequestStatus, string(status)), newField(tag.Symbol, noSymbol), newField(tag.Text, text))
}

// dropCopy sends a trader's fills in the order of its statement.
type dropCopy struct {
	*request
	// The next fill is in firstBatch or later. If lastID is set, it is a fill of firstBatch, which the initiator has with all before it.
	firstBatch uint64
	lastID     string
}

func sendFills(ctx context.Context, r *request) error {
	d := &dropCopy{request: r}
	if err := d.parseStart(ctx); err != nil {
		return err
	}
	if err := r.queueReport(ctx, r.buildAcknowledgment(enum.TradeRequestResult_SUCCESSFUL, enum.TradeRequestStatus_ACCEPTED, "")); err != nil {
		return err
	}
	for polls := time.Tick(fillPollInterval); ; {
		err := d.sendSettledFills(ctx)
		failure, _ := errors.AsType[*client.Error](err)
		switch {
		case err == nil && !r.isSubscription:
			text := fmt.Sprint("complete up to batch ", d.firstBatch-1)
			return r.queueReport(ctx, r.buildAcknowledgment(enum.TradeRequestResult_SUCCESSFUL, enum.TradeRequestStatus_COMPLETED, text))
		case err != nil && !failure.IsTransient():
			return err
		}
		select {
		case <-polls:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// parseStart takes the start of the current day in UTC, unless the request names a fill or a time.
func (d *dropCopy) parseStart(ctx context.Context) (err error) {
	start, hasStart := d.GetTime(tag.TransactTime)
	d.lastID = d.GetValue(tag.TradeReportID)
	switch startCount := len(d.listValues(tag.TransactTime)); {
	case !d.hasTrader:
		return newRefusal(enum.TradeRequestResult_NOT_AUTHORIZED, "this feed was started without --trader")
	case d.GetValue(tag.TradeRequestType) != string(enum.TradeRequestType_ALL_TRADES):
		return newRefusal(enum.TradeRequestResult_TRADEREQUESTTYPE_NOT_SUPPORTED, "TradeRequestType (569) is %.32q, expected 0 (all trades)", d.GetValue(tag.TradeRequestType))
	case startCount > 0 && (!hasStart || startCount > 1 || d.lastID != ""):
		return fmt.Errorf("TransactTime (60) is %.32q, expected one UTC timestamp, and no TradeReportID (571)", d.GetValue(tag.TransactTime))
	case d.lastID != "":
		d.firstBatch, _, err = protocol.ParseFillID(d.lastID, d.service.Trader)
		if err != nil {
			return fmt.Errorf("TradeReportID (571): %w", err)
		}
		return d.service.Client.CheckNotLost(d.firstBatch)
	case !hasStart:
		start = time.Now().Truncate(day)
	}
	d.firstBatch, err = d.service.Client.FindBatch(ctx, start)
	return err
}

// sendSettledFills continues at the right fill also after an error.
func (d *dropCopy) sendSettledFills(ctx context.Context) error {
	lastBatch, err := d.service.ReadSettledBatch(ctx)
	if err != nil {
		return err
	}
	// A fill that the initiator has shows that its batch has settled, so the read waits for a gateway that is behind.
	awaitedID := d.lastID
	if awaitedID != "" {
		lastBatch = max(lastBatch, d.firstBatch)
	}
	err = d.service.VisitNetFills(ctx, d.firstBatch, lastBatch, func(fill trading.Fill) error {
		switch {
		case awaitedID == "":
			return d.sendFill(ctx, &fill)
		case fill.Batch > d.firstBatch:
			return newUnknownFillError(awaitedID)
		case fill.ID == awaitedID:
			awaitedID = ""
		}
		return nil
	})
	switch {
	case err != nil:
		return err
	case awaitedID != "":
		return newUnknownFillError(awaitedID)
	}
	d.firstBatch, d.lastID = max(d.firstBatch, lastBatch+1), ""
	return nil
}

func newUnknownFillError(id string) error {
	return fmt.Errorf("TradeReportID (571) is %q, which is no fill of the trader", id)
}

func (d *dropCopy) sendFill(ctx context.Context, fill *trading.Fill) error {
	quote, quoteErr := d.service.FindQuoteAsset(ctx, fill.Symbol)
	batchTime, timeErr := time.Parse(time.RFC3339, fill.Time)
	if err := cmp.Or(quoteErr, timeErr); err != nil {
		return err
	}
	order := strconv.FormatUint(fill.Order, 10)
	d.firstBatch, d.lastID = fill.Batch, fill.ID
	return d.sendReport(ctx, enum.MsgType_TRADE_CAPTURE_REPORT,
		newField(tag.TradeReportID, fill.ID), newField(tag.TradeRequestID, d.id), newField(tag.ExecType, string(enum.ExecType_TRADE)), newField(tag.SecondaryExecID, fill.ID),
		newField(tag.PreviouslyReported, "N"), newField(tag.Symbol, fill.Symbol), newField(tag.LastQty, fill.Quantity), newField(tag.LastPx, fill.Price),
		newField(tag.TradeDate, batchTime.Format("20060102")), newField(tag.TransactTime, fixsession.FormatTime(batchTime)),
		newField(tag.NoSides, "1"), newField(tag.Side, string(fixSides[fill.Side])), newField(tag.OrderID, order), newField(tag.SecondaryOrderID, order),
		newField(tag.Account, strconv.FormatUint(uint64(fill.Account), 10)), newField(tag.Currency, quote.Symbol),
		newField(tag.NoMiscFees, "1"), newField(tag.MiscFeeAmt, fill.Fee), newField(tag.MiscFeeCurr, quote.Symbol), newField(tag.MiscFeeType, string(enum.MiscFeeType_EXCHANGE_FEES)),
	)
}
