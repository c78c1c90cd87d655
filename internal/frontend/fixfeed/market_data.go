package fixfeed

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

var marketDataKind = &requestKind{
	required: []quickfix.Tag{tag.MDReqID, tag.SubscriptionRequestType},
	optional: []quickfix.Tag{
		tag.MarketDepth, tag.MDUpdateType, tag.AggregatedBook, tag.NoMDEntryTypes, tag.MDEntryType,
		tag.NoRelatedSym, tag.Symbol, tag.SecurityID, tag.SecurityIDSource, tag.SecurityExchange, tag.SecurityType,
	},
	answer: sendMarketData,
	describeFailure: func(r *request, reason, text string) message {
		return r.buildReport(enum.MsgType_MARKET_DATA_REQUEST_REJECT, newField(tag.MDReqID, r.id), newField(tag.MDReqRejReason, reason), newField(tag.Text, text))
	},
}

var (
	sideEntryTypes = [...]enum.MDEntryType{client.Buy: enum.MDEntryType_BID, client.Sell: enum.MDEntryType_OFFER}
	// tradingStatuses is indexed by trading.GetBookState. A paused market trades within its band.
	tradingStatuses = map[string]enum.SecurityTradingStatus{
		trading.StateOpen: enum.SecurityTradingStatus_READY_TO_TRADE, "paused": enum.SecurityTradingStatus_READY_TO_TRADE,
		"halted": enum.SecurityTradingStatus_TRADING_HALT, "call": enum.SecurityTradingStatus_PRE_OPEN,
		"closed": enum.SecurityTradingStatus_NOT_AVAILABLE_FOR_TRADING, "delisted": enum.SecurityTradingStatus_NOT_AVAILABLE_FOR_TRADING,
	}
)

// marketDataRequest is a valid MarketDataRequest.
type marketDataRequest struct {
	*request
	// depth is the number of levels of each side, or 0 for all.
	depth         int
	isIncremental bool
	entryTypes    []string
	markets       map[client.InstrumentID]*sentMarket
}

// sentMarket is what the initiator has been told of one market.
type sentMarket struct {
	*client.Instrument
	// levels is indexed by side.
	levels [2][]client.Level
	state  string
}

func parseMarketDataRequest(ctx context.Context, r *request) (*marketDataRequest, error) {
	depth, depthErr := strconv.ParseUint(r.GetValue(tag.MarketDepth), 10, 31)
	updateType, entryTypes := enum.MDUpdateType(cmp.Or(r.GetValue(tag.MDUpdateType), string(enum.MDUpdateType_INCREMENTAL_REFRESH))), r.listValues(tag.MDEntryType)
	isUnsupported := func(entryType string) bool {
		return !slices.Contains(sideEntryTypes[:], enum.MDEntryType(entryType)) && enum.MDEntryType(entryType) != enum.MDEntryType_TRADE
	}
	switch {
	case depthErr != nil:
		return nil, newRefusal(enum.MDReqRejReason_UNSUPPORTED_MARKETDEPTH, "MarketDepth (264) is %.32q, expected a number of levels, or 0 for all", r.GetValue(tag.MarketDepth))
	case updateType != enum.MDUpdateType_INCREMENTAL_REFRESH && updateType != enum.MDUpdateType_FULL_REFRESH:
		return nil, newRefusal(enum.MDReqRejReason_UNSUPPORTED_MDUPDATETYPE, "MDUpdateType (265) is %.32q, expected 0 or 1", updateType)
	case cmp.Or(r.GetValue(tag.AggregatedBook), "Y") != "Y":
		return nil, newRefusal(enum.MDReqRejReason_UNSUPPORTED_AGGREGATEDBOOK, "AggregatedBook (266) is %.32q, expected Y", r.GetValue(tag.AggregatedBook))
	case len(entryTypes) == 0 || slices.ContainsFunc(entryTypes, isUnsupported):
		return nil, newRefusal(enum.MDReqRejReason_UNSUPPORTED_MDENTRYTYPE, "MDEntryType (269) is %.8q, expected 0 (bid), 1 (offer) or 2 (trade)", entryTypes[:min(len(entryTypes), 8)])
	case r.GetValue(tag.Symbol) == "":
		return nil, newRefusal(enum.MDReqRejReason_UNKNOWN_SYMBOL, "field Symbol (55) is missing")
	}
	parsed := &marketDataRequest{r, int(depth), updateType == enum.MDUpdateType_INCREMENTAL_REFRESH, entryTypes, map[client.InstrumentID]*sentMarket{}}
	for _, symbol := range r.listValues(tag.Symbol) {
		instrument, err := r.service.FindInstrument(ctx, symbol)
		if _, isGatewayError := errors.AsType[*client.Error](err); isGatewayError {
			return nil, err
		}
		if err != nil {
			return nil, newRefusal(enum.MDReqRejReason_UNKNOWN_SYMBOL, "%v", err)
		}
		parsed.markets[instrument.ID] = &sentMarket{Instrument: instrument}
	}
	return parsed, nil
}

func sendMarketData(ctx context.Context, r *request) error {
	parsed, err := parseMarketDataRequest(ctx, r)
	if err != nil {
		return err
	}
	for event, err := range r.service.Client.WatchBooks(ctx, slices.Collect(maps.Keys(parsed.markets))...) {
		for i := 0; err == nil && i < len(event.Books); i++ {
			err = parsed.sendBook(ctx, event.Books[i], event.IsSnapshot)
		}
		if err != nil || !r.isSubscription {
			return err
		}
	}
	return nil
}

func (r *marketDataRequest) hasEntryType(entryType enum.MDEntryType) bool {
	return slices.Contains(r.entryTypes, string(entryType))
}

// entry is one instance of NoMDEntries (268). Without a quantity, it has no size.
type entry struct {
	action    enum.MDUpdateAction
	entryType enum.MDEntryType
	client.Level
}

// sendBook sends nothing if book has changed only outside the request.
func (r *marketDataRequest) sendBook(ctx context.Context, book *client.Book, isSnapshot bool) error {
	market := r.markets[book.Instrument]
	if state := trading.GetBookState(book); state != market.state {
		market.state = state
		err := r.sendReport(ctx, enum.MsgType_SECURITY_STATUS, newField(tag.Symbol, market.Symbol), newField(tag.UnsolicitedIndicator, "Y"),
			newField(tag.SecurityTradingStatus, string(tradingStatuses[state])), newField(tag.Text, state))
		if err != nil {
			return err
		}
	}
	var changes, whole []entry
	for side, levels := range [...][]client.Level{client.Buy: book.Bids, client.Sell: book.Asks} {
		if !r.hasEntryType(sideEntryTypes[side]) {
			continue
		}
		levels = levels[:min(len(levels), cmp.Or(r.depth, len(levels)))]
		changes = append(changes, compareLevels(client.Side(side), market.levels[side], levels)...)
		if isSnapshot || !r.isIncremental {
			whole = append(whole, compareLevels(client.Side(side), nil, levels)...)
		}
		market.levels[side] = levels
	}
	if trade := (client.Level{Price: book.LastPrice, Quantity: book.Update.Data.GetVolume()}); r.hasEntryType(enum.MDEntryType_TRADE) && trade.Price > 0 {
		whole = append(whole, entry{enum.MDUpdateAction_NEW, enum.MDEntryType_TRADE, trade})
		if trade.Quantity > 0 {
			changes = append(changes, whole[len(whole)-1])
		}
	}
	switch {
	case isSnapshot || !r.isIncremental && len(changes) > 0:
		return r.sendEntries(ctx, enum.MsgType_MARKET_DATA_SNAPSHOT_FULL_REFRESH, market.Instrument, whole)
	case len(changes) > 0:
		return r.sendEntries(ctx, enum.MsgType_MARKET_DATA_INCREMENTAL_REFRESH, market.Instrument, changes)
	}
	return nil
}

// compareLevels returns the entries that turn previous into next. Deletions come first, so a book of limited depth never exceeds it.
func compareLevels(side client.Side, previous, next []client.Level) []entry {
	var deletions, others []entry
	isBefore := func(left, right []client.Level) bool {
		return len(right) == 0 || len(left) > 0 && ledgerrpc.ComputeRank(side, left[0].Price) < ledgerrpc.ComputeRank(side, right[0].Price)
	}
	for len(previous)+len(next) > 0 {
		switch {
		case isBefore(previous, next):
			deletions, previous = append(deletions, entry{enum.MDUpdateAction_DELETE, sideEntryTypes[side], client.Level{Price: previous[0].Price}}), previous[1:]
		case isBefore(next, previous):
			others, next = append(others, entry{enum.MDUpdateAction_NEW, sideEntryTypes[side], next[0]}), next[1:]
		default:
			if previous[0] != next[0] {
				others = append(others, entry{enum.MDUpdateAction_CHANGE, sideEntryTypes[side], next[0]})
			}
			previous, next = previous[1:], next[1:]
		}
	}
	return append(deletions, others...)
}

func (r *marketDataRequest) sendEntries(ctx context.Context, messageType enum.MsgType, instrument *client.Instrument, entries []entry) error {
	isIncremental := messageType == enum.MsgType_MARKET_DATA_INCREMENTAL_REFRESH
	report := r.buildReport(messageType, newField(tag.MDReqID, r.id))
	if !isIncremental {
		report.AddField(tag.Symbol, instrument.Symbol)
	}
	report.AddField(tag.NoMDEntries, strconv.Itoa(len(entries)))
	for _, current := range entries {
		if isIncremental {
			report = append(report, newField(tag.MDUpdateAction, string(current.action)), newField(tag.MDEntryType, string(current.entryType)), newField(tag.Symbol, instrument.Symbol))
		} else {
			report.AddField(tag.MDEntryType, string(current.entryType))
		}
		report.AddField(tag.MDEntryPx, instrument.FormatPrice(current.Price))
		if current.Quantity > 0 {
			report.AddField(tag.MDEntrySize, instrument.FormatQuantity(current.Quantity))
		}
	}
	return r.queueReport(ctx, report)
}
