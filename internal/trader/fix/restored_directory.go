package fix

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"

	"kiwara.example/kiwara/internal/trader/clientcore"
	"kiwara.example/kiwara/internal/trader/fixsession"
)

// Any start may be from an old copy of the directory. The process that continued the original has then used further
// request IDs, and has sent orders of which the copy has no receipt.

// resendWaitTimeout bounds the time for which resent orders are deferred beyond bridge.expectedCurrentTime.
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

// estimateCurrentTime returns when a call of applyEarlierEnvelopes that starts now is expected to return.
func (b *bridge) estimateCurrentTime() time.Time {
	network := b.client.Network()
	batchCount := network.Parameters.MaxUnsettledBatches + clientcore.GetDefaultExpiryBatches(network)
	return time.Now().Add(time.Duration(batchCount) * network.ParametersAt(b.client.SettledBatch()+1).BatchInterval())
}

// isUnverifiedResend reports whether message is an order that may have been sent before the start, while the state does
// not show yet whether the directory lacks any order.
func (a *application) isUnverifiedResend(message fixsession.Message, arrivalTime time.Time) bool {
	if a.isCurrent.Load() || !slices.Contains(openingTypes, message.GetType()) {
		return false
	}
	t := translator{message: message, arrivalMS: arrivalTime.UnixMilli()}
	if !t.isResent() || !message.HasFlag(tag.PossResend) && t.getOriginalTimeMS() > a.startMS {
		return false
	}
	return readState(a.journal, func(s *state) bool { return s.PrunedUntilMS < a.startMS })
}

// ShouldDeferRequest defers an unverified resend until resendDeadline.
func (a *application) ShouldDeferRequest(message fixsession.Message, arrivalTime time.Time) bool {
	if !a.isUnverifiedResend(message, arrivalTime) {
		return false
	}
	if a.resendDeadline.IsZero() {
		a.resendDeadline = chooseResendDeadline(a.expectedCurrentTime)
	}
	return time.Now().Before(a.resendDeadline)
}

// chooseResendDeadline allows resendWaitTimeout beyond expectedCurrentTime. It allows no wait if a resent order would be stale by then.
func chooseResendDeadline(expectedCurrentTime time.Time) time.Time {
	remaining := time.Until(expectedCurrentTime)
	if remaining > maxResendAge-resendWaitTimeout {
		return time.Now()
	}
	return time.Now().Add(max(0, remaining) + resendWaitTimeout)
}

// refuseUnverifiedResend assumes that the directory lacks orders if message is an unverified resend. checkResend then refuses it.
func (a *application) refuseUnverifiedResend(message fixsession.Message, arrivalTime time.Time) error {
	if !a.isUnverifiedResend(message, arrivalTime) {
		return nil
	}
	return a.journal.stageEntry(func(*state) *entry { return &entry{PrunedUntilMS: a.startMS, MayLackOrdersBeforeMS: a.startMS} })
}
