package clientcore

import (
	"time"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	// extraBurstUnits lets a light trader save for an envelope, and extraWindowSlots send one before the previous is acknowledged.
	extraBurstUnits, extraWindowSlots = 16, 4
	// maxBundlePeriod bounds the delay that a gateway can ask for.
	maxBundlePeriod = 2 * time.Second
	// maxOfflineUnits is a trader's window without a connection. The next gateway gets all of it at once.
	maxOfflineUnits = 2048
	// An order waits for credit for minHoldTimeout, or holdIntervals if that is longer, plus the bundle period.
	minHoldTimeout, holdIntervals = time.Second, 2

	noCreditMessage = "the trader has used its credit"
	stallMessage    = "the gateway reports that batches do not settle"
)

var errOfflineBacklog = newError(kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, "no gateway is connected, and more than %d units of the trader's operations wait", maxOfflineUnits)

var defaultCredit = &kiwarav1.Credit{OrderUnits: protocol.DefaultCreditUnits, CancelUnits: protocol.DefaultCancelUnits}

// creditAccount is one trader's token bucket. The zero value is full.
type creditAccount struct {
	balance    float64
	refilledAt time.Time
	// fullAt is when the bucket was last full and the window had room, unless isShedding. Any earlier wait was not for credit.
	fullAt time.Time
	// queuedUnits is the cost of the trader's unsealed envelopes.
	queuedUnits int
	// reserveUnits is the cost of its unacknowledged cancels that were not charged to balance.
	reserveUnits int
	// isShedding is set from when an order has waited too long until the bucket is full. Orders then do not wait.
	isShedding bool
}

// creditLimiter applies the last Credit of the primary gateway. An envelope may be sealed while its trader's
// balance is positive and its window has room, and one of cancels also while the reserve has room.
type creditLimiter struct {
	announced *kiwarav1.Credit
	expiresAt time.Time
	view      *chainView
	sender    sender
	// refusal is the last error, which is reused so that a refusal allocates nothing.
	refusal *kiwarav1.Error
}

func (l *creditLimiter) setCredit(credit *kiwarav1.Credit, now time.Time) {
	if credit == nil {
		l.announced, l.expiresAt = defaultCredit, now.Add(time.Minute)
		return
	}
	l.announced, l.expiresAt = credit, now.Add(time.Duration(credit.ValidMs)*time.Millisecond)
}

func (l *creditLimiter) isCurrent(now time.Time) bool { return now.Before(l.expiresAt) }

func (l *creditLimiter) isStalled(now time.Time) bool { return l.getShare() == 0 && l.isCurrent(now) }

// getShare returns each trader's units per second.
func (l *creditLimiter) getShare() float64 {
	if l.announced.UnitsPerSecond != 0 {
		return float64(l.announced.UnitsPerSecond)
	}
	return float64(l.announced.OrderUnits) / l.view.getBatchInterval().Seconds()
}

func (l *creditLimiter) getBundlePeriod(now time.Time) time.Duration {
	if !l.isCurrent(now) {
		return 0
	}
	return min(time.Duration(l.announced.BundleMs)*time.Millisecond, maxBundlePeriod)
}

func (l *creditLimiter) getHoldTimeout(now time.Time) time.Duration {
	return max(minHoldTimeout, holdIntervals*l.view.getBatchInterval()) + l.getBundlePeriod(now)
}

func (l *creditLimiter) refillAccount(trader *traderState, now time.Time) {
	account, share := &trader.credit, l.getShare()
	capacity := share*max(l.view.getBatchInterval(), l.getBundlePeriod(now)).Seconds() + extraBurstUnits
	account.balance = min(account.balance+share*max(now.Sub(account.refilledAt), 0).Seconds(), capacity)
	account.refilledAt = now
	if account.balance < capacity || !l.hasWindowRoom(trader) {
		return
	}
	if float64(account.queuedUnits) < capacity {
		account.isShedding = false
	}
	if !account.isShedding {
		account.fullAt = now
	}
}

// hasWaitedTooLong reports whether the unsealed envelope has waited for credit for the hold timeout.
func (l *creditLimiter) hasWaitedTooLong(envelope *Envelope, now time.Time) bool {
	return min(now.Sub(envelope.groups.oldest.queuedAt), now.Sub(envelope.sender.credit.fullAt)) >= l.getHoldTimeout(now)
}

// hasWindowRoom is true if nothing is unacknowledged, so that a trader can always send one envelope.
func (l *creditLimiter) hasWindowRoom(trader *traderState) bool {
	if !l.sender.canSend() {
		return trader.quota.usedSlots+trader.credit.queuedUnits <= maxOfflineUnits
	}
	window := time.Duration(l.announced.WindowMs+l.announced.BundleMs) * time.Millisecond
	return l.announced.WindowMs == 0 || float64(trader.quota.usedSlots-trader.credit.reserveUnits) <= l.getShare()*window.Seconds()+extraWindowSlots
}

func (l *creditLimiter) canUseReserve(envelope *Envelope) bool {
	return envelope.CancelOnly && envelope.sender.credit.reserveUnits < int(l.announced.CancelUnits)
}

// checkAdmission returns an error if a new order must not wait for credit.
func (l *creditLimiter) checkAdmission(trader *traderState, clock *clock) error {
	account := &trader.credit
	if !account.isShedding && l.announced.OrderUnits != 0 {
		return nil
	}
	now := clock.Now()
	l.refillAccount(trader, now)
	// An old Credit is renewed by an acknowledgment, or else once an order waits.
	isKnown := l.isCurrent(now) || trader.quota.usedSlots > 0
	isExhausted := isKnown && account.balance <= float64(account.queuedUnits) || !l.sender.canSend() && !l.hasWindowRoom(trader)
	if l.isStalled(now) || account.isShedding && isExhausted {
		return l.getRefusal()
	}
	return nil
}

// checkEnvelope returns an error if the unsealed envelope must wait for credit.
func (l *creditLimiter) checkEnvelope(envelope *Envelope) error {
	if l.canUseReserve(envelope) || l.getShare() > 0 && envelope.sender.credit.balance > 0 && l.hasWindowRoom(envelope.sender) {
		return nil
	}
	return l.getRefusal()
}

func (l *creditLimiter) chargeEnvelope(sealed *Envelope) {
	if account := &sealed.sender.credit; l.canUseReserve(sealed) {
		sealed.charges.setReserveUnits(account, sealed.CreditUnits())
	} else {
		account.balance -= float64(sealed.CreditUnits())
	}
}

// getRefusal suggests a retry after one batch, since the credit changes about that often.
func (l *creditLimiter) getRefusal() error {
	if !l.sender.canSend() {
		return errOfflineBacklog
	}
	message, retryAfterMS := noCreditMessage, uint32(l.view.getBatchInterval().Milliseconds())
	if l.getShare() == 0 {
		message = stallMessage
	}
	if l.refusal.GetMessage() != message || l.refusal.RetryAfterMs != retryAfterMS {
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
