package clientcore

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// extraBurstUnits lets a light trader save for an envelope that covers two batches.
	extraBurstUnits = 32
	// maxBundleBatches bounds the delay that a gateway can ask for.
	maxBundleBatches = 2
	// maxIntervalsPerCut bounds what a trader earns while it awaits a cut. No new share reaches it while
	// the exchange or the client lags, and the old one would deepen the queue (journal/flow-control.md).
	maxIntervalsPerCut = 2
	// maxHoldIntervals is the time after which a running gateway turns a limit into an overload or a stall.
	maxHoldIntervals = 8

	noCreditMessage = "the trader has used its credit"
	stallMessage    = "the gateway reports that batches do not settle"
	outageMessage   = "the trader has used its credit, and no gateway has renewed it"
)

var defaultCredit = &kiwarav1.Credit{OrderUnits: protocol.DefaultCreditUnits, CancelUnits: protocol.DefaultCancelUnits}

// creditAccount is one trader's token bucket. The zero value is full.
type creditAccount struct {
	balance    float64
	refilledAt time.Time
	// queuedUnits is the cost of the trader's unsealed envelopes.
	queuedUnits int
	// earnedIntervals have been credited since the cut of cutBatch, while the trader awaited an acknowledgment.
	cutBatch        uint64
	earnedIntervals float64
	// exhaustedCredit is the last Credit under which the trader ran out of balance.
	exhaustedCredit *kiwarav1.Credit
}

// creditLimiter applies the share that the gateway grants to each trader. An envelope may be sealed while
// the balance is positive, and one of cancels while the debt is below Credit.CancelUnits.
type creditLimiter struct {
	// announced is nil, or arrived at announcedAt and applies until expiresAt.
	announced              *kiwarav1.Credit
	announcedAt, expiresAt time.Time
	sender                 sender
	view                   *chainView
	// refusal is the last error, which is reused so that a refusal allocates nothing.
	refusal *kiwarav1.Error
}

func (l *creditLimiter) setCredit(credit *kiwarav1.Credit, now time.Time) {
	l.announced, l.announcedAt = credit, now
	l.renewCredit(now)
}

func (l *creditLimiter) renewCredit(now time.Time) {
	l.expiresAt = now.Add(time.Duration(l.announced.GetValidMs()) * time.Millisecond)
}

func (l *creditLimiter) getCredit(now time.Time) *kiwarav1.Credit {
	if l.announced != nil && now.Before(l.expiresAt) {
		return l.announced
	}
	return defaultCredit
}

func (l *creditLimiter) getBundleBatches(now time.Time) uint64 {
	return uint64(min(l.getCredit(now).BundleBatches, maxBundleBatches))
}

func isOverload(credit *kiwarav1.Credit) bool {
	return credit != nil && (credit.Overloaded || credit.OrderUnits == 0)
}

func (l *creditLimiter) isOverloaded(now time.Time) bool { return isOverload(l.getCredit(now)) }

// getShare returns the trader's units per batch interval.
func getShare(credit *kiwarav1.Credit, trader protocol.TraderID) float64 {
	for _, own := range credit.TraderCredits {
		if own.Trader == uint32(trader) {
			return float64(own.OrderUnits)
		}
	}
	return float64(credit.OrderUnits)
}

// refillAccount lets the rate for cancels repay a debt during a stall. An overload does not expire while the trader awaits a cut.
func (l *creditLimiter) refillAccount(trader *traderState, now time.Time) {
	credit, account := l.getCredit(now), &trader.credit
	share := getShare(credit, trader.ID)
	rate := share
	if share == 0 {
		rate = float64(credit.CancelUnits)
	}
	intervalCount := float64(max(now.Sub(account.refilledAt), 0)) / float64(l.view.getBatchInterval())
	if trader.quota.usedSlots == 0 || account.cutBatch != l.view.cutBatch {
		account.cutBatch, account.earnedIntervals = l.view.cutBatch, 0
	} else {
		intervalCount = min(intervalCount, maxIntervalsPerCut-account.earnedIntervals)
		if !l.sender.canSend() {
			intervalCount = 0 // Whatever is sealed now would join the resent envelopes, which no share limits.
		}
		account.earnedIntervals += intervalCount
		if isOverload(credit) {
			l.renewCredit(now)
		}
	}
	account.balance = min(account.balance+rate*intervalCount, share+min(maxBundleBatches*share, extraBurstUnits))
	account.refilledAt = now
}

// checkOutage refuses the orders of a trader that has exhausted a Credit which no gateway replaces within its validity
// and maxHoldIntervals. They would otherwise accumulate, and leave at once under the open share of a restarted gateway.
func (l *creditLimiter) checkOutage(trader *traderState, isCancelOnly bool, clock *clock) error {
	if isCancelOnly || l.announced == nil || trader.credit.exhaustedCredit != l.announced || trader.quota.usedSlots == 0 {
		return nil
	}
	validity := time.Duration(l.announced.ValidMs) * time.Millisecond
	if clock.Now().Sub(l.announcedAt) < max(validity, maxHoldIntervals*l.view.getBatchInterval()) {
		return nil
	}
	return l.getRefusal(outageMessage)
}

// checkAdmission refuses what cannot be sealed at once during an overload. Otherwise operations wait for their credit.
func (l *creditLimiter) checkAdmission(trader *traderState, isCancelOnly bool, clock *clock) error {
	if err := l.checkOutage(trader, isCancelOnly, clock); err != nil {
		return err
	}
	if !isOverload(l.announced) {
		return nil
	}
	now := clock.Now()
	if !l.isOverloaded(now) {
		return nil
	}
	l.refillAccount(trader, now)
	return l.checkBalance(trader, trader.credit.balance-float64(trader.credit.queuedUnits), isCancelOnly, now)
}

// checkBalance returns an error unless balance allows another envelope.
func (l *creditLimiter) checkBalance(trader *traderState, balance float64, isCancelOnly bool, now time.Time) error {
	credit := l.getCredit(now)
	switch {
	case isCancelOnly && balance+float64(credit.CancelUnits) > 0:
		return nil
	case getShare(credit, trader.ID) == 0:
		return l.getRefusal(stallMessage)
	case balance > 0:
		return nil
	}
	if credit == l.announced {
		trader.credit.exhaustedCredit = credit
	}
	return l.getRefusal(noCreditMessage)
}

// getRefusal suggests a retry after one batch, since the credit changes that often.
func (l *creditLimiter) getRefusal(message string) error {
	if retryAfterMS := uint32(l.view.getBatchInterval().Milliseconds()); l.refusal.GetMessage() != message || l.refusal.RetryAfterMs != retryAfterMS {
		l.refusal = &kiwarav1.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, Message: message, RetryAfterMs: retryAfterMS}
	}
	return l.refusal
}

// computeCreditUnits assumes short slots, which orders and cancels fit.
func computeCreditUnits(operationCount int) int {
	if operationCount == 0 {
		return 0
	}
	return protocol.EnvelopeCreditUnits + 1<<protocol.SizeClassFor(operationCount)
}
