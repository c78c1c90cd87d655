package fix

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
)

const (
	// maxResendAge is the age above which a resent order is stale, because the market may have moved.
	maxResendAge = 2 * time.Minute
	// A sequence reset keeps the receipts of receiptRetention, at most maxReceipts, and those of open orders.
	receiptRetention = 7 * 24 * time.Hour
	maxReceipts      = 50_000
	// These separate the receipts of mass cancels and of mass quotes from those of orders. No ClOrdID contains the delimiter.
	massCancelKeyPrefix = "\x01"
	massQuoteKeyPrefix  = "\x01\x01"
)

var errDuplicateClOrdID = errors.New("ClOrdID (11) is already in use")

// receipt records that a request which is not idempotent was received. Unlike state.ClOrdIDs it outlives a sequence
// reset, so that a resent request is recognized while a new request may reuse the ClOrdID.
type receipt struct {
	TimeMS int64
	// OrderID is 0 for a mass cancel or a mass quote.
	OrderID uint64 `json:",omitempty"`
}

// getReceipt takes a version whose ClOrdID is in use.
func (s *state) getReceipt(o *order) receipt {
	if o.isNew {
		return receipt{o.receivedMS, o.OrderID}
	}
	return s.Receipts[o.ClOrdID]
}

// collectReceipts adds those of the orders since the last sequence reset to Receipts, or prunes them.
func (s *state) collectReceipts() {
	excessCount := len(s.archive.receipts) - maxReceipts
	for clOrdID, r := range s.archive.listReceipts() {
		if current := cmp.Or(s.laterVersions[r.OrderID], s.Orders[r.OrderID]); excessCount > 0 && (current == nil || !current.isActive()) {
			delete(s.Receipts, clOrdID)
			s.PrunedUntilMS = max(s.PrunedUntilMS, r.TimeMS)
		} else {
			s.Receipts[clOrdID] = r
		}
		excessCount--
	}
	for clOrdID, id := range s.ClOrdIDs {
		s.Receipts[clOrdID] = s.getReceipt(s.Orders[id])
	}
}

func (s *state) pruneReceipts(now time.Time) {
	s.collectReceipts()
	keys := slices.SortedFunc(maps.Keys(s.Receipts), func(a, b string) int { return cmp.Compare(s.Receipts[b].TimeMS, s.Receipts[a].TimeMS) })
	for index, key := range keys {
		r := s.Receipts[key]
		current := s.getChain(r.OrderID)
		if (index >= maxReceipts || now.Sub(time.UnixMilli(r.TimeMS)) > receiptRetention) && (current == nil || !current.isActive()) {
			delete(s.Receipts, key)
			s.PrunedUntilMS = max(s.PrunedUntilMS, r.TimeMS)
		}
	}
}

func (t *translator) isResent() bool {
	return t.message.HasFlag(tag.PossDupFlag) || t.message.HasFlag(tag.PossResend)
}

// getOriginalTimeMS returns when a resent request was first sent, and 0 if the message does not say.
func (t *translator) getOriginalTimeMS() (timeMS int64) {
	if sent, isValid := t.message.GetTime(tag.OrigSendingTime); isValid {
		timeMS = max(1, sent.UnixMilli())
	}
	if created, isValid := t.message.GetTime(tag.TransactTime); isValid && (timeMS == 0 || created.UnixMilli() < timeMS) {
		timeMS = max(1, created.UnixMilli())
	}
	return timeMS
}

// checkResend fails unless the request is not resent, or is recent and provably was not received before. If its
// receipt may have been pruned, the error is a quickfix.MessageRejectError, because no order status is known.
func (t *translator) checkResend(receiptKey string) error {
	if !t.isResent() {
		return nil
	}
	earlier, isReceived := t.state.Receipts[receiptKey]
	switch originalMS := t.getOriginalTimeMS(); {
	case isReceived && !t.isSentAfter(earlier):
		return errDuplicateClOrdID
	case t.state.PrunedUntilMS != 0 && originalMS <= t.state.PrunedUntilMS:
		text := fmt.Sprintf("the resent request may be a duplicate, because requests up to %s are no longer stored", formatTime(t.state.PrunedUntilMS))
		return quickfix.NewBusinessMessageRejectErrorWithRefID(text, businessReasonOther, t.getRequestID(), nil)
	case originalMS != 0 && t.entry.TimeMS-originalMS > maxResendAge.Milliseconds():
		return fmt.Errorf("the resent request is stale: OrigSendingTime (122) or TransactTime (60) is %s, expected at most %s ago",
			formatTime(originalMS), maxResendAge)
	}
	return nil
}

// isSentAfter reports whether the request was first sent after earlier, and so only reuses its ClOrdID. PossResend
// rules that out, because it comes with new sending times.
func (t *translator) isSentAfter(earlier receipt) bool {
	const maxClockSkew = 2 * time.Minute
	return !t.message.HasFlag(tag.PossResend) && t.getOriginalTimeMS()-earlier.TimeMS > maxClockSkew.Milliseconds()
}

func formatTime(timeMS int64) string { return time.UnixMilli(timeMS).UTC().Format(time.RFC3339) }
