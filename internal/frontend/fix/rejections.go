package fix

import (
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"
)

// A request that the bridge rejects leaves no record at the exchange. Only its receipt keeps a resend from executing.
// That has a key of its own, because the ID may also name an earlier or a later order.
const rejectionKeyPrefix = "\x01\x01\x01"

// getReceiptKey returns the key of a request that is not idempotent, and "" for any other message. The message may be invalid.
func (t *translator) getReceiptKey() string {
	switch t.message.GetType() {
	case enum.MsgType_ORDER_SINGLE, enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST:
		return t.getField(tag.ClOrdID)
	case enum.MsgType_ORDER_MASS_CANCEL_REQUEST:
		return massCancelKeyPrefix + t.getField(tag.ClOrdID)
	case enum.MsgType_MASS_QUOTE:
		return massQuoteKeyPrefix + t.getField(tag.QuoteID)
	}
	return ""
}

// recordRejection follows every kind of rejection by the bridge. No request with an ID that is not UTF-8 can execute.
func (t *translator) recordRejection() {
	key := t.getReceiptKey()
	if key != "" && utf8.ValidString(key) {
		t.addReceipt(rejectionKeyPrefix+key, receipt{TimeMS: t.entry.TimeMS})
	}
}

// recordInvalidMessage takes a message that gets a Reject or a BusinessMessageReject.
func (t *translator) recordInvalidMessage() {
	t.supersedeClOrdIDs()
	t.recordRejection()
}

// checkRejectedResend fails if the message may repeat one that the bridge has rejected.
func (t *translator) checkRejectedResend() error {
	rejected, isRejected := t.state.findReceipt(rejectionKeyPrefix + t.getReceiptKey())
	if !isRejected || !t.isResendOf(rejected) {
		return nil
	}
	return fmt.Errorf("the bridge rejected a request with the resent ID %.64q at %s; send it as a new request", t.getRequestID(), formatTime(rejected.TimeMS))
}

// handleLogon raises the horizon at the first logon after a restart. Until then the initiator may have sent requests to
// another process, from a later copy of the directory or still running, and nothing shows those that it rejected.
func (a *application) handleLogon() error {
	if a.hasLogon || a.isFirstStart {
		return nil
	}
	a.hasLogon = true
	return a.journal.stageEntry(func(*state) *entry { return &entry{PrunedUntilMS: time.Now().UnixMilli()} })
}
