package fix

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/protocol"
)

var quoteSides = []struct {
	name              string
	priceTag, sizeTag quickfix.Tag
}{client.Buy: {"bid", tag.BidPx, tag.BidSize}, client.Sell: {"offer", tag.OfferPx, tag.OfferSize}}

// addMassQuote requests, for each entry, the cancel of the earlier quotes and then an order for each side.
func (t *translator) addMassQuote() error {
	if err := t.addQuoteEntries(); err != nil {
		t.entry.Requests = nil
		return err
	}
	t.addReceipt(t.getReceiptKey(), receipt{TimeMS: t.entry.TimeMS})
	if level := t.getField(tag.QuoteResponseLevel); level == "" || level == string(enum.QuoteResponseLevel_ACKNOWLEDGE_EACH_QUOTE_MESSAGE) {
		t.entry.Reports = append(t.entry.Reports, t.buildQuoteAcknowledgment(enum.QuoteStatus_ACCEPTED))
	}
	return nil
}

func (t *translator) addQuoteEntries() error {
	if value := t.getField(tag.QuoteType); value != "" && value != string(enum.QuoteType_TRADEABLE) {
		return fmt.Errorf("QuoteType (537) is %.32q, expected 1 (tradeable)", value)
	}
	entries := t.message.SplitGroup(tag.QuoteEntryID)
	if len(entries) == 0 {
		return errors.New("the message has no QuoteEntryID (299)")
	}
	if index := slices.IndexFunc(t.message[:len(t.message)-countFields(entries)], isQuoteEntryField); index >= 0 {
		return fmt.Errorf("tag %d is outside a quote entry", t.message[index].Tag)
	}
	namedAccount, err := t.parseAccount()
	if err != nil {
		return err
	}
	account, isQuoted := *cmp.Or(namedAccount, &t.defaultAccount), map[string]bool{}
	for _, entry := range entries {
		symbol := entry.GetValue(tag.Symbol)
		if isQuoted[symbol] {
			return fmt.Errorf("two quote entries have the Symbol (55) %s", symbol)
		}
		isQuoted[symbol] = true
		if err := t.addQuoteEntry(account, entry); err != nil {
			return fmt.Errorf("quote entry %.32q: %w", entry.GetValue(tag.QuoteEntryID), err)
		}
	}
	orderCount := 0
	for _, r := range t.entry.Requests {
		if r.Order != nil {
			orderCount++
		}
	}
	if orderCount > 0 && t.state.Session.isStarting() {
		return errStarting
	}
	return protocol.CheckRange("the number of orders", orderCount, 0, protocol.MaxBodyOperations)
}

func countFields(messages []fixsession.Message) (fieldCount int) {
	for _, message := range messages {
		fieldCount += len(message)
	}
	return fieldCount
}

func isQuoteEntryField(field fixsession.Field) bool {
	return slices.Contains(quoteEntryTags, field.Tag)
}

func (t *translator) addQuoteEntry(account client.AccountID, entry fixsession.Message) error {
	instrument, err := t.findInstrument(entry)
	if err != nil {
		return err
	}
	expiryMS := t.getDayEndMS()
	if text := entry.GetValue(tag.ValidUntilTime); text != "" {
		expiry, isValid := entry.GetTime(tag.ValidUntilTime)
		if !isValid {
			return fmt.Errorf("ValidUntilTime (62) is %.32q, expected a UTC timestamp", text)
		}
		expiryMS = expiry.UnixMilli()
	}
	earlierQuotes := t.state.listQuotes(quoteKey{account, instrument.ID})
	t.addCancels(earlierQuotes...)
	var bidTicks int64
	for index, side := range quoteSides {
		price, size := entry.GetValue(side.priceTag), entry.GetValue(side.sizeTag)
		if isZeroSize(size) {
			continue
		}
		if expiryMS < t.cutTimeMS && entry.GetValue(tag.ValidUntilTime) != "" {
			return fmt.Errorf("ValidUntilTime (62) is %s, expected a time after the last cut at %s", entry.GetValue(tag.ValidUntilTime), formatTime(t.cutTimeMS))
		}
		parsed, err := instrument.ParseOrder(account, client.Side(index), size, price)
		if err != nil {
			return fmt.Errorf("%s: %w", side.name, err)
		}
		if parsed.Price <= bidTicks {
			return fmt.Errorf("OfferPx (133) is %s, expected more than BidPx (132)", price)
		}
		bidTicks, parsed.TimeInForce, parsed.ExpiryMS = parsed.Price, client.GoodTillTime, expiryMS
		o := t.newOrder(formatQuoteClOrdID(t.getField(tag.QuoteID), instrument.Symbol, parsed.Side), parsed)
		o.reuseClientOrderID(earlierQuotes)
		if t.state.isClOrdIDUsed(o.ClOrdID) {
			return errDuplicateClOrdID
		}
		o.QuoteEntryID, o.IsDayOrder = entry.GetValue(tag.QuoteEntryID), entry.GetValue(tag.ValidUntilTime) == ""
		t.addRequest(o.ClOrdID, &request{Order: o})
	}
	return nil
}

// isZeroSize reports whether size is absent or a decimal zero.
var isZeroSize = regexp.MustCompile(`^(0+\.?0*|\.0+)?$`).MatchString

func formatQuoteClOrdID(quoteID, symbol string, side client.Side) string {
	return strings.Join([]string{quoteID, symbol, quoteSides[side].name}, ":")
}

// listQuoteClOrdIDs returns the ClOrdIDs that the orders of a MassQuote can have. The message may be invalid.
func (t *translator) listQuoteClOrdIDs() (clOrdIDs []string) {
	for _, field := range t.message {
		if field.Tag != tag.Symbol {
			continue
		}
		symbol := field.Value
		if instrument, err := t.catalog.FindInstrument(symbol); err == nil {
			symbol = instrument.Symbol
		}
		for side := range quoteSides {
			clOrdIDs = append(clOrdIDs, formatQuoteClOrdID(t.getField(tag.QuoteID), symbol, client.Side(side)))
		}
	}
	return clOrdIDs
}

func (t *translator) buildQuoteAcknowledgment(status enum.QuoteStatus) *report {
	return &report{Type: enum.MsgType_MASS_QUOTE_ACKNOWLEDGEMENT, Fields: fields{tag.QuoteID: t.getField(tag.QuoteID), tag.QuoteStatus: string(status)}}
}

func (t *translator) buildQuoteRejection(cause error) *report {
	if !t.isResent() || !errors.Is(cause, errDuplicateClOrdID) {
		t.supersedeClOrdIDs()
	}
	r := t.buildQuoteAcknowledgment(enum.QuoteStatus_REJECTED)
	r.Fields[tag.QuoteRejectReason], r.Fields[tag.Text] = string(enum.QuoteRejectReason_OTHER), cause.Error()
	if errors.Is(cause, errDuplicateClOrdID) {
		r.Fields[tag.QuoteRejectReason], r.Fields[tag.Text] = string(enum.QuoteRejectReason_DUPLICATE_QUOTE), "QuoteID (117) is already in use"
	}
	return r
}
