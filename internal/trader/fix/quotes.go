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
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/fixsession"
)

// overdueCancelBatches is above the number of cuts from the settled batch before a request until its outcome, which is
// usually 2 to 4. A refused envelope may stay pending until it expires, which takes longer.
const overdueCancelBatches = 6

// quoteKey selects the orders that a MassQuote entry replaces.
type quoteKey struct {
	account    client.AccountID
	instrument client.InstrumentID
}

var quoteSides = []struct {
	side              client.Side
	name              string
	priceTag, sizeTag quickfix.Tag
}{{client.Buy, "bid", tag.BidPx, tag.BidSize}, {client.Sell, "offer", tag.OfferPx, tag.OfferSize}}

// addMassQuote requests, for each entry, the cancel of the earlier quotes and then an order for each side.
func (t *translator) addMassQuote() error {
	if err := t.addQuoteEntries(); err != nil {
		t.entry.Requests, t.entry.SupersededIDs = nil, nil
		return err
	}
	t.entry.Receipts = map[string]receipt{massQuoteKeyPrefix + t.getField(tag.QuoteID): {TimeMS: t.entry.TimeMS}}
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
	return protocol.CheckRange("the number of orders", orderCount, 0, protocol.MaxBodyOperations)
}

// listQuoteBundles returns one bundle if the requests fit an envelope. Otherwise the repeated cancels precede the other
// requests in their own bundles, so that they never divide those.
func (t *translator) listQuoteBundles() []bundle {
	if bundles := t.bundleBySymbol(t.entry.Requests); len(bundles) <= 1 {
		return bundles
	}
	var repeated, others []*request
	for _, r := range t.entry.Requests {
		if r.Order == nil && len(t.state.Orders[r.TargetID].PendingCancels) > 0 {
			repeated = append(repeated, r)
		} else {
			others = append(others, r)
		}
	}
	return append(t.bundleBySymbol(repeated), t.bundleBySymbol(others)...)
}

// bundleBySymbol divides requests between entries, so that a symbol's cancels and orders share a batch, unless they
// alone exceed an envelope.
func (t *translator) bundleBySymbol(requests []*request) (bundles []bundle) {
	getInstrument := func(r *request) client.InstrumentID { return cmp.Or(r.Order, t.state.Orders[r.TargetID]).Instrument }
	countOperations := func(requests []*request) (count int) {
		for _, r := range requests {
			count += 1 + len(r.ReplacementIDs)
		}
		return count
	}
	freeCount := 0
	for remaining := requests; len(remaining) > 0; {
		end := slices.IndexFunc(remaining, func(r *request) bool { return getInstrument(r) != getInstrument(remaining[0]) })
		if end < 0 {
			end = len(remaining)
		}
		if countOperations(remaining[:end]) > freeCount {
			freeCount = 0
		}
		for index, r := range remaining[:end] {
			operationCount := countOperations(remaining[index : index+1])
			if operationCount > freeCount {
				bundles, freeCount = append(bundles, nil), protocol.MaxBodyOperations
			}
			bundles[len(bundles)-1] = append(bundles[len(bundles)-1], r.ID)
			freeCount -= operationCount
		}
		remaining = remaining[end:]
	}
	return bundles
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
	t.addRequoteCancels(quoteKey{account, instrument.ID}, entry)
	var bidTicks int64
	for _, side := range quoteSides {
		price, size := entry.GetValue(side.priceTag), entry.GetValue(side.sizeTag)
		if isZeroSize(size) {
			continue
		}
		if expiryMS < t.cutTimeMS && entry.GetValue(tag.ValidUntilTime) != "" {
			return fmt.Errorf("ValidUntilTime (62) is %s, expected a time after the last cut at %s", entry.GetValue(tag.ValidUntilTime), formatTime(t.cutTimeMS))
		}
		parsed, err := instrument.ParseOrder(account, side.side, size, price)
		if err != nil {
			return fmt.Errorf("%s: %w", side.name, err)
		}
		if parsed.Price <= bidTicks {
			return fmt.Errorf("OfferPx (133) is %s, expected more than BidPx (132)", price)
		}
		bidTicks, parsed.TimeInForce, parsed.ExpiryMS = parsed.Price, client.GoodTillTime, expiryMS
		o := t.newOrder(t.formatQuoteClOrdID(instrument.Symbol, side.name), parsed)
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

// addRequoteCancels cancels the earlier quotes. A repeated cancel uses the trader's quota, and fails unless the first
// is lost. So only an overdue one is repeated, and for a pending quote only as far as the operations of entry offset that.
func (t *translator) addRequoteCancels(key quoteKey, entry fixsession.Message) {
	const operationsPerQuote = 2 // Its order and its cancel.
	repeatCount := 0
	for _, side := range quoteSides {
		if !isZeroSize(entry.GetValue(side.sizeTag)) {
			repeatCount += operationsPerQuote
		}
	}
	quotes, lastOpenedID := t.state.listQuotes(key), uint64(0)
	for _, earlier := range quotes {
		if earlier.Status != enum.OrdStatus_PENDING_NEW {
			lastOpenedID = earlier.OrderID
		}
	}
	for index, earlier := range quotes {
		isRepeatable := index < repeatCount || earlier.Status != enum.OrdStatus_PENDING_NEW
		if !t.state.hasCancelInFlight(earlier) || isRepeatable && t.isCancelOverdue(earlier, lastOpenedID) {
			t.addCancel(t.getField(tag.QuoteID), earlier).IsRequote = true
		} else if !t.state.SupersededIDs[earlier.OrderID] {
			t.entry.SupersededIDs = append(t.entry.SupersededIDs, earlier.OrderID)
		}
	}
}

// isCancelOverdue reports whether the last pending cancel of o is older than overdueCancelBatches, or than the order
// with openedID. The age counts from the batch that had settled, so a cancel that is sent in a stall is overdue at once.
func (t *translator) isCancelOverdue(o *order, openedID uint64) bool {
	cancel := t.state.Requests[o.PendingCancels[len(o.PendingCancels)-1]]
	return cancel.ID < openedID || t.cutBatch >= cancel.AfterBatch+overdueCancelBatches
}

func (t *translator) formatQuoteClOrdID(symbol, sideName string) string {
	return strings.Join([]string{t.getField(tag.QuoteID), symbol, sideName}, ":")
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
		for _, side := range quoteSides {
			clOrdIDs = append(clOrdIDs, t.formatQuoteClOrdID(symbol, side.name))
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
