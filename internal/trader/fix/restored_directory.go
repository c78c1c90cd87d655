package fix

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/internal/trader/fixsession"
)

// Any start may be from an old copy of the directory. The process that continued the original has then used further
// request IDs, and has sent orders of which the copy has no receipt.

// resendWaitTimeout bounds the total time for which resent orders block the session. It is below the usual HeartBtInt.
const resendWaitTimeout = 20 * time.Second

// openingTypes are the requests that can open an order.
var openingTypes = []enum.MsgType{enum.MsgType_ORDER_SINGLE, enum.MsgType_ORDER_CANCEL_REPLACE_REQUEST, enum.MsgType_MASS_QUOTE}

// chooseBarrierID returns an ID at a random distance above lastID, so that two starts from one state use different IDs.
// The distance is a fraction of the remaining IDs that are exact as JavaScript numbers.
func chooseBarrierID(lastID uint64) uint64 {
	const maxExactID, rangeDivisor, minRange = 1 << 53, 1 << 10, 1 << 32
	return lastID + 1 + rand.Uint64N(max(minRange, (maxExactID-min(lastID, maxExactID))/rangeDivisor))
}

// applyEarlierEnvelopes sets isCurrent once every envelope from before the start has expired or is in the state.
func (b *bridge) applyEarlierEnvelopes(ctx context.Context) {
	for b.client.WaitForEarlierEnvelopes(ctx) != nil {
		select {
		case <-time.After(historyRetryInterval):
		case <-ctx.Done():
			return
		}
	}
	b.waitUntilCurrent(ctx, b.client.SettledBatch())
	b.isCurrent.Store(ctx.Err() == nil)
}

// waitBeforeResend delays an order that may have been sent before the start, until the state shows whether the directory
// lacks any order. After resendWaitTimeout it assumes so, and checkResend refuses the order.
func (a *application) waitBeforeResend(message fixsession.Message) error {
	if a.isCurrent.Load() || !slices.Contains(openingTypes, message.GetType()) {
		return nil
	}
	t := translator{message: message, entry: entry{TimeMS: time.Now().UnixMilli()}}
	if !t.isResent() || !message.HasFlag(tag.PossResend) && t.getOriginalTimeMS() > a.startMS {
		return nil
	}
	if a.resendDeadline.IsZero() {
		a.resendDeadline = time.Now().Add(resendWaitTimeout)
	}
	for !a.isCurrent.Load() && readState(a.journal, func(s *state) bool { return s.PrunedUntilMS < a.startMS }) {
		if time.Now().After(a.resendDeadline) {
			return a.journal.stageEntry(func(*state) *entry { return &entry{PrunedUntilMS: a.startMS} })
		}
		select {
		case <-time.After(retryInterval):
		case <-a.stopped:
			return context.Canceled
		}
	}
	return nil
}
