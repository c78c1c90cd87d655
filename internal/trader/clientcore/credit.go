package clientcore

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// maxExtraBurstUnits lets a light trader save for an envelope that covers two batches.
	maxExtraBurstUnits = 32
	// heldIntervals is the credit for which operations may wait outside an overload.
	heldIntervals = 4
	// commonHeldUnits may wait at the rate that all traders have. It covers a heavy trader during a pause.
	commonHeldUnits = 1 << 17

	noCreditMessage = "the trader has used its credit"
	stallMessage    = "the gateway reports that batches do not settle"
)

var defaultCredit = &kiwarav1.Credit{OrderUnits: protocol.DefaultCreditUnits, CancelUnits: protocol.DefaultCancelUnits}

// creditAccount is one trader's token buckets. The zero value is full.
type creditAccount struct {
	balance, cancelReserve float64
	refilledAt             time.Time
	// unsealedUnits is the cost of the accepted operations that balance does not include yet.
	unsealedUnits int
}

// creditLimiter applies the credit that the gateway grants to each trader.
type creditLimiter struct {
	// announced is nil or applies until expiresAt.
	announced *kiwarav1.Credit
	expiresAt time.Time
	view      *chainView
	// refusal is the last error, which is reused so that a refusal allocates nothing.
	refusal *kiwarav1.Error
}

func (l *creditLimiter) setCredit(credit *kiwarav1.Credit, now time.Time) {
	l.announced, l.expiresAt = credit, now.Add(time.Duration(credit.GetValidMs())*time.Millisecond)
}

func (l *creditLimiter) getCredit(now time.Time) *kiwarav1.Credit {
	if l.announced != nil && now.Before(l.expiresAt) {
		return l.announced
	}
	return defaultCredit
}

func getRate(credit *kiwarav1.Credit, trader protocol.TraderID) float64 {
	for _, own := range credit.TraderCredits {
		if own.Trader == uint32(trader) {
			return float64(own.OrderUnits)
		}
	}
	return float64(credit.OrderUnits)
}

// refillAccount returns the credit that applies at now, and the trader's rate.
func (l *creditLimiter) refillAccount(trader *traderState, now time.Time) (credit *kiwarav1.Credit, rate float64) {
	credit, account := l.getCredit(now), &trader.credit
	rate, intervals := getRate(credit, trader.ID), float64(max(now.Sub(account.refilledAt), 0))/float64(l.view.getBatchInterval())
	// What was accepted before the rate fell keeps its credit.
	account.balance = min(account.balance+rate*intervals, rate+min(2*rate, maxExtraBurstUnits)+float64(account.unsealedUnits))
	account.cancelReserve, account.refilledAt = min(account.cancelReserve+float64(credit.CancelUnits)*intervals, float64(credit.CancelUnits)), now
	return credit, rate
}

// checkCredit decides on an envelope that follows precedingUnits of its trader's unsealed ones. It
// returns whether there is credit for it now, and an error if it may not wait for that either.
func (l *creditLimiter) checkCredit(trader *traderState, precedingUnits int, now time.Time) (hasCredit bool, err error) {
	credit, rate := l.refillAccount(trader, now)
	heldUnits := heldIntervals * max(rate, protocol.DefaultCreditUnits)
	if rate == float64(credit.OrderUnits) {
		heldUnits = commonHeldUnits
	}
	switch available := trader.credit.balance - float64(precedingUnits); {
	case rate == 0:
		return false, l.getRefusal(stallMessage)
	case available > 0 || !credit.Overloaded && available+heldUnits > 0:
		return available > 0, nil
	}
	return false, l.getRefusal(noCreditMessage)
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
