package fix

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/client"
)

const (
	// maxResendAge is the age above which a resent order is stale, because the market may have moved.
	maxResendAge = 2 * time.Minute
	maxClockSkew = 2 * time.Minute
	// A sequence reset keeps the receipts of receiptRetention, at most maxReceipts, and those of open orders.
	receiptRetention = 7 * 24 * time.Hour
	maxReceipts      = 50_000
	// maxSessionReceipts bounds state.Receipts between two resets.
	maxSessionReceipts = 2 * maxReceipts
	// These separate the receipts of mass cancels and of mass quotes from those of orders. No ClOrdID contains the delimiter.
	massCancelKeyPrefix = "\x01"
	massQuoteKeyPrefix  = "\x01\x01"
)

// cancelOrReplaceTerms is the receipt.Terms of a cancel or a replace.
const cancelOrReplaceTerms = 1

var (
	errDuplicateClOrdID = errors.New("ClOrdID (11) is already in use")
	errReusedClOrdID    = fmt.Errorf("%w by an earlier, different request, so the resent order needs a new one", errDuplicateClOrdID)
)

// receipt records that a request which is not idempotent was received. Unlike state.ClOrdIDs it outlives a sequence
// reset, so that a resent request is recognized while a new request may reuse the ClOrdID.
type receipt struct {
	TimeMS int64
	// OrderID is 0 for a mass cancel, a mass quote or a rejection.
	OrderID uint64 `json:",omitempty"`
	// Terms is hashTerms of a NewOrderSingle, or cancelOrReplaceTerms. It is 0 in a journal of 0.4.0 or earlier.
	Terms uint64 `json:",omitempty"`
	// SentMS is when a request that links its ClOrdID to a chain was first sent, and 0 if that is unknown.
	SentMS int64 `json:",omitempty"`
	// IsSuperseded is set if a rejected request has reused the ClOrdID, which then no longer names the chain.
	IsSuperseded bool `json:",omitempty"`
}

// hashTerms omits the expiry, which depends on the arrival of a day order.
func hashTerms(o *client.Order) uint64 {
	terms := [...]uint64{uint64(o.Account), uint64(o.Instrument), uint64(o.Side), uint64(o.TimeInForce), uint64(o.Price), uint64(o.Quantity)}
	var encoded [8 * len(terms)]byte
	for index, term := range terms {
		binary.BigEndian.PutUint64(encoded[8*index:], term)
	}
	digest := sha256.Sum256(encoded[:])
	return binary.BigEndian.Uint64(digest[:])
}

// findReceipt reads Receipts and its continuation in state.closed.
func (s *state) findReceipt(key string) (r receipt, isReceived bool) {
	if r, isReceived = s.Receipts[key]; isReceived {
		return r, true
	}
	return s.closed.excessReceipts.findReceipt(key)
}

func (s *state) addReceipts(receipts map[string]receipt) {
	for _, key := range slices.Sorted(maps.Keys(receipts)) {
		if _, isReceived := s.Receipts[key]; isReceived || len(s.Receipts) < maxSessionReceipts {
			s.Receipts[key] = receipts[key]
		} else {
			s.closed.excessReceipts.addReceipt(key, receipts[key])
		}
	}
}

// getReceipt takes a version whose ClOrdID is in use.
func (s *state) getReceipt(o *order) receipt {
	switch {
	case !o.isNew:
		earlier, _ := s.findReceipt(o.ClOrdID)
		return earlier
	case o.getID() != o.OrderID:
		return receipt{TimeMS: o.receivedMS, OrderID: o.OrderID, Terms: cancelOrReplaceTerms}
	}
	return receipt{TimeMS: o.receivedMS, OrderID: o.OrderID, Terms: hashTerms(&o.Order)}
}

// linkClOrdID makes the ClOrdID of a request that creates no order name the chain of current, or none if that is nil,
// because the next request may already use it. It has no effect on a ClOrdID that is in use.
func (t *translator) linkClOrdID(current *order) { t.linkReceipt(t.getField(tag.ClOrdID), current) }

// supersedeClOrdIDs makes the free ClOrdIDs of a rejected message name no earlier order, unless the message may be a
// copy of that order's request. That of a cancel or a replace names its target. The message may be invalid.
func (t *translator) supersedeClOrdIDs() {
	var clOrdIDs []string
	var target *order
	switch t.message.GetType() {
	case enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST, enum.MsgType_ORDER_CANCEL_REQUEST:
		clOrdIDs, target = []string{t.getField(tag.ClOrdID)}, t.state.findChain(t.getField(tag.OrigClOrdID))
	case enum.MsgType_ORDER_SINGLE:
		clOrdIDs = []string{t.getField(tag.ClOrdID)}
	case enum.MsgType_MASS_QUOTE:
		clOrdIDs = t.listQuoteClOrdIDs()
	}
	for _, clOrdID := range clOrdIDs {
		if clOrdID != "" && (target != nil || !t.mayRepeatRequest(clOrdID)) {
			t.linkReceipt(clOrdID, target)
		}
	}
}

// mayRepeatRequest reports whether the message may be a resend of the request that has the receipt of clOrdID, or of an older one.
func (t *translator) mayRepeatRequest(clOrdID string) bool {
	earlier, isReceived := t.state.findReceipt(clOrdID)
	if !isReceived || !t.isResendOf(earlier) {
		return false
	}
	return t.message.GetType() != enum.MsgType_ORDER_SINGLE || t.compareTerms(earlier) != termsDifferent || t.isSentBefore(earlier)
}

// isResendOf ignores the terms. PossResend may come with new times, so a later one does not show that the request is new.
func (t *translator) isResendOf(earlier receipt) bool {
	return t.isResent() && (t.message.HasFlag(tag.PossResend) || !t.isSentAfter(earlier))
}

// checkResentCancel fails if the message may repeat a cancel whose OrigClOrdID now names another chain.
func (t *translator) checkResentCancel() error {
	if t.message.GetType() != enum.MsgType_ORDER_CANCEL_REQUEST || !t.isResent() {
		return nil
	}
	origClOrdID := t.getField(tag.OrigClOrdID)
	target := t.state.findChain(origClOrdID)
	if target == nil {
		return nil
	}
	earlier, isReceived := t.state.findReceipt(t.getField(tag.ClOrdID))
	isCancelOrReplace, originalMS := earlier.Terms == cancelOrReplaceTerms || earlier.Terms == 0, t.getOriginalTimeMS()
	// This alone does not show another order: after a crash both are resent, and the order arrives after the cancel's time.
	precedesTarget := t.isSentBefore(t.state.findTargetReceipt(origClOrdID, target))
	switch {
	case isReceived && isCancelOrReplace && t.isResendOf(earlier) && target.OrderID != earlier.OrderID:
		return fmt.Errorf("%w by a cancel or replace of another order, so the resent cancel needs a new one", errDuplicateClOrdID)
	case isReceived && precedesTarget && t.isSentBefore(earlier):
		return fmt.Errorf("%w by a request from after the resent cancel's time, %s, so the cancel needs a new one", errDuplicateClOrdID, formatTime(originalMS))
	case t.state.PrunedUntilMS != 0 && originalMS <= t.state.PrunedUntilMS && (precedesTarget || !isReceived && originalMS == 0):
		return fmt.Errorf("the resent cancel may be that of an earlier order: the bridge stores no request from before %s, and neither "+
			"OrigSendingTime (122) nor TransactTime (60) is after the arrival of OrigClOrdID (41); send it as a new request", formatTime(t.state.PrunedUntilMS))
	}
	return nil
}

// findTargetReceipt returns the receipt that dates target, which origClOrdID names. A refused replace links its ClOrdID
// when it is resent, which is after the first transmission of its cancel, so the link's first transmission counts, or else
// the older receipt of target.
func (s *state) findTargetReceipt(origClOrdID string, target *order) receipt {
	named, current := s.findLatestReceipt(origClOrdID), s.findLatestReceipt(target.ClOrdID)
	if !s.isClOrdIDUsed(origClOrdID) && current.OrderID == target.OrderID && current.TimeMS < named.TimeMS {
		current.TimeMS = max(current.TimeMS, min(named.TimeMS, named.SentMS)-maxClockSkew.Milliseconds())
		return current
	}
	return named
}

// findLatestReceipt is findReceipt that also covers the orders since the last sequence reset.
func (s *state) findLatestReceipt(clOrdID string) receipt {
	if id, isKnown := s.ClOrdIDs[clOrdID]; isKnown {
		return s.getReceipt(s.Orders[id])
	}
	latest, isSpilled := s.closed.receipts.findReceipt(clOrdID)
	if !isSpilled {
		latest, _ = s.findReceipt(clOrdID)
	}
	return latest
}

type termsComparison int

const (
	termsDifferent termsComparison = iota
	termsEqual
	termsUnknown
)

// compareTerms compares a NewOrderSingle, which may be invalid, with the request of earlier.
func (t *translator) compareTerms(earlier receipt) termsComparison {
	chain, terms := t.state.getChain(earlier.OrderID), earlier.Terms
	if needsMarket(t.message) {
		return t.comparePricedTerms(chain)
	}
	parsed, err := t.parseOrder(t.defaultAccount)
	if err != nil {
		// The size of a tick or a lot never changes, so an order that was placed stays valid while its instrument is listed.
		if chain != nil && t.catalog.Instruments[chain.Instrument].Delisted {
			return termsUnknown
		}
		return termsDifferent
	}
	// A receipt of 0.4.0 or earlier has no terms, and only the chain's current version is stored.
	if terms == 0 && chain != nil {
		isReplaced, isCurrentVersion := chain.getID() != chain.OrderID, chain.ClOrdID == t.getField(tag.ClOrdID)
		switch {
		case !isReplaced && isCurrentVersion:
			terms = hashTerms(&chain.Order)
		case isReplaced && !isCurrentVersion && chain.Account == parsed.Account && chain.Instrument == parsed.Instrument && chain.Side == parsed.Side:
			return termsUnknown
		}
	}
	if terms == hashTerms(&parsed) {
		return termsEqual
	}
	return termsDifferent
}

func (t *translator) linkReceipt(clOrdID string, current *order) {
	linked, isReceived := t.state.findReceipt(clOrdID)
	switch {
	case t.state.isClOrdIDUsed(clOrdID), current == nil && !isReceived, t.checkResentCancel() != nil:
		return
	case current == nil:
		linked.IsSuperseded = true
	case current.OrderID == linked.OrderID:
		linked.IsSuperseded = false
	default:
		linked = receipt{TimeMS: t.entry.TimeMS, OrderID: current.OrderID, Terms: cancelOrReplaceTerms, SentMS: t.getFirstSentMS()}
	}
	t.addReceipt(clOrdID, linked)
}

func (t *translator) addReceipt(key string, r receipt) {
	if t.entry.Receipts == nil {
		t.entry.Receipts = map[string]receipt{}
	}
	t.entry.Receipts[key] = r
}

// collectReceipts adds those since the last sequence reset to Receipts, or prunes them.
func (s *state) collectReceipts() {
	s.collectSpilledReceipts(&s.closed.excessReceipts)
	s.collectSpilledReceipts(&s.closed.receipts)
	for clOrdID, id := range s.ClOrdIDs {
		s.Receipts[clOrdID] = s.getReceipt(s.Orders[id])
	}
}

func (s *state) collectSpilledReceipts(spilled *receiptMap) {
	excessCount := spilled.recordCount - maxReceipts
	for clOrdID, r := range spilled.listReceipts() {
		if current := s.getResidentChain(r.OrderID); excessCount > 0 && (current == nil || !current.isActive()) {
			delete(s.Receipts, clOrdID)
			s.PrunedUntilMS = max(s.PrunedUntilMS, r.TimeMS)
		} else {
			s.Receipts[clOrdID] = r
		}
		excessCount--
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

// getOriginalTimeMS returns when a resent request was first sent, on the bridge's clock if the initiator's is ahead, and 0 if the message does not say.
func (t *translator) getOriginalTimeMS() (timeMS int64) {
	if sent, isValid := t.message.GetTime(tag.OrigSendingTime); isValid {
		timeMS = max(1, sent.UnixMilli())
	}
	if created, isValid := t.message.GetTime(tag.TransactTime); isValid && (timeMS == 0 || created.UnixMilli() < timeMS) {
		timeMS = max(1, created.UnixMilli())
	}
	if sent, isValid := t.message.GetTime(tag.SendingTime); isValid && timeMS != 0 {
		timeMS = max(1, timeMS-max(0, sent.UnixMilli()-cmp.Or(t.arrivalMS, t.entry.TimeMS)))
	}
	return timeMS
}

// getFirstSentMS returns when the request was first sent, and 0 if it is resent with no time or one that may be renewed.
func (t *translator) getFirstSentMS() int64 {
	switch {
	case t.message.HasFlag(tag.PossResend):
		return 0
	case t.isResent():
		return t.getOriginalTimeMS()
	}
	return cmp.Or(t.getOriginalTimeMS(), t.arrivalMS, t.entry.TimeMS)
}

// checkResend fails unless the request is not resent, or is recent and provably was not received before. If that is
// unknown, the error is a quickfix.MessageRejectError, because no order status would be true.
func (t *translator) checkResend(receiptKey string) error {
	if !t.isResent() {
		return nil
	}
	earlier, isReceived := t.state.findReceipt(receiptKey)
	switch originalMS := t.getOriginalTimeMS(); {
	case isReceived && t.isResendOf(earlier):
		return t.describeDuplicate(earlier)
	case t.state.PrunedUntilMS != 0 && originalMS <= t.state.PrunedUntilMS:
		return t.rejectPossibleDuplicate(fmt.Sprintf("the bridge may lack requests from before %s, and neither OrigSendingTime (122) nor TransactTime (60) is later",
			formatTime(t.state.PrunedUntilMS)))
	case originalMS != 0 && t.entry.TimeMS-originalMS > maxResendAge.Milliseconds():
		return fmt.Errorf("the resent request is stale: OrigSendingTime (122) or TransactTime (60) is %s, expected at most %s ago",
			formatTime(originalMS), maxResendAge)
	case t.message.HasFlag(tag.PossResend) && t.state.PrunedUntilMS != 0 && t.entry.TimeMS-t.state.PrunedUntilMS <= receiptRetention.Milliseconds():
		return t.rejectPossibleDuplicate(fmt.Sprintf("the bridge may lack requests from before %s, and with PossResend (97) its times may be later than the original's",
			formatTime(t.state.PrunedUntilMS)))
	}
	return t.checkRejectedResend()
}

// describeDuplicate returns the rejection of a resent request that has the ClOrdID of earlier.
func (t *translator) describeDuplicate(earlier receipt) error {
	if err := t.checkLackingRequest(earlier); err != nil {
		return err
	}
	if t.message.GetType() != enum.MsgType_ORDER_SINGLE {
		return errDuplicateClOrdID
	}
	switch terms := t.compareTerms(earlier); {
	case terms == termsUnknown, terms == termsEqual && t.isSentAfter(earlier), terms == termsDifferent && t.isSentBefore(earlier):
		return t.rejectPossibleDuplicate(fmt.Sprintf("a request for OrderID %d used its ClOrdID (11) at %s", earlier.OrderID, formatTime(earlier.TimeMS)))
	case terms == termsEqual:
		return errDuplicateClOrdID
	}
	return errReusedClOrdID
}

// checkLackingRequest fails if the message may be the resend of a request that the directory lacks, and that reused the
// ID of earlier. Neither the status of earlier nor a rejection would then be true.
func (t *translator) checkLackingRequest(earlier receipt) error {
	if !t.isResent() || !t.mayLackRequestAfter(earlier) {
		return nil
	}
	// No request can reuse the ClOrdID of an open order's current version. The directory lacks that of an adopted version.
	if chain := t.state.getChain(earlier.OrderID); chain != nil && chain.isActive() && chain.wasOpened() && chain.AdoptedDepth == 0 && chain.ClOrdID == t.getField(tag.ClOrdID) {
		return nil
	}
	return t.rejectPossibleDuplicate("the bridge may have started from an old copy of its directory, and then lacks the requests from before " +
		formatTime(max(t.state.MayLackOrdersBeforeMS, t.state.PrunedUntilMS)) + " that reached no batch")
}

// mayLackRequestAfter reports whether the resend may repeat a request that replaced the receipt earlier after the directory was copied.
func (t *translator) mayLackRequestAfter(earlier receipt) bool {
	horizonMS, originalMS := t.state.MayLackOrdersBeforeMS, t.getOriginalTimeMS()
	// Any start may be from an old copy. Without a sign of that, a resend that is dated up to the arrival of earlier is its copy.
	if originalMS == 0 || originalMS > earlier.TimeMS {
		horizonMS = max(horizonMS, t.state.PrunedUntilMS)
	}
	return horizonMS != 0 && earlier.TimeMS <= horizonMS && (t.message.HasFlag(tag.PossResend) || originalMS <= horizonMS)
}

func (t *translator) rejectPossibleDuplicate(cause string) error {
	text := "the resent request may be a duplicate: " + cause + "; check with kiwara statement, and send it as a new request if it had no effect"
	return quickfix.NewBusinessMessageRejectErrorWithRefID(text, businessReasonOther, t.getRequestID(), nil)
}

// isSentAfter reports whether the request's times are after the arrival of earlier.
func (t *translator) isSentAfter(earlier receipt) bool {
	return t.getOriginalTimeMS()-earlier.TimeMS > maxClockSkew.Milliseconds()
}

// isSentBefore reports whether the request's times are before the arrival of earlier.
func (t *translator) isSentBefore(earlier receipt) bool {
	const timestampResolutionMS = 1000
	originalMS := t.getOriginalTimeMS()
	return originalMS != 0 && originalMS+timestampResolutionMS <= earlier.TimeMS
}

func formatTime(timeMS int64) string { return time.UnixMilli(timeMS).UTC().Format(time.RFC3339) }
