package clientcore

import (
	"math"
	"time"

	"kiwara.example/kiwara/internal/platform/tokenbucket"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// creditClass selects one of a trader's two token buckets.
type creditClass uint8

const (
	classOrders creditClass = iota
	// classCancels is the reserve from which cancel-only envelopes are sent once classOrders is empty.
	classCancels
	classCount
)

var creditMessages = [classCount]string{"the trader has used its credit for orders", "the trader has used its credit for cancels"}

// creditAccount is one trader's buckets during one overload.
type creditAccount struct {
	overloadStart time.Time
	buckets       [classCount]tokenbucket.Bucket
}

// creditLimiter applies the credit that an overloaded gateway grants to each trader.
type creditLimiter struct {
	// units is the credit per interval, until expiresAt.
	units                    [classCount]uint32
	interval                 time.Duration
	overloadStart, expiresAt time.Time
}

// setCredit lifts the limit if credit is nil.
func (l *creditLimiter) setCredit(credit *kiwarav1.Credit, interval time.Duration, now time.Time) {
	if credit == nil {
		l.expiresAt = time.Time{}
		return
	}
	if !l.isLimited(now) {
		l.overloadStart = now
	}
	l.units, l.interval = [classCount]uint32{credit.OrderUnits, credit.CancelUnits}, interval
	l.expiresAt = now.Add(time.Duration(credit.ValidMs) * time.Millisecond)
}

func (l *creditLimiter) isLimited(now time.Time) bool { return now.Before(l.expiresAt) }

// getBucket returns a bucket of account at the current rate. Each is full when an overload starts.
func (l *creditLimiter) getBucket(account *creditAccount, class creditClass, now time.Time) (bucket tokenbucket.Bucket, age time.Duration) {
	computeRate := func(units uint32) float64 { return float64(units) / l.interval.Seconds() }
	if !account.overloadStart.Equal(l.overloadStart) {
		account.overloadStart = l.overloadStart
		for class, units := range l.units {
			account.buckets[class] = tokenbucket.New(computeRate(units), int(units), math.MaxInt32)
		}
	}
	bucket, age = account.buckets[class], now.Sub(l.overloadStart)
	bucket.Configure(age, computeRate(l.units[class]), int(l.units[class]))
	return bucket, age
}

func (l *creditLimiter) hasCredit(account *creditAccount, class creditClass, now time.Time) bool {
	bucket, age := l.getBucket(account, class, now)
	return bucket.GetBalance(age) > 0
}

// hasSpareCredit reports whether more than half of the credit for orders is unused.
func (l *creditLimiter) hasSpareCredit(account *creditAccount, now time.Time) bool {
	if !l.isLimited(now) {
		return true
	}
	bucket, age := l.getBucket(account, classOrders, now)
	return bucket.GetBalance(age) > float64(l.units[classOrders])/2
}

// chargeOperations charges for an envelope's growth from oldCount to newCount operations.
func (l *creditLimiter) chargeOperations(account *creditAccount, class creditClass, oldCount, newCount int, now time.Time) {
	bucket, age := l.getBucket(account, class, now)
	bucket.Charge(age, computeCreditUnits(newCount)-computeCreditUnits(oldCount))
}

// computeCreditUnits assumes short slots, which orders and cancels fit.
func computeCreditUnits(operationCount int) int {
	if operationCount == 0 {
		return 0
	}
	return (&protocol.Envelope{SizeClass: protocol.SizeClassFor(operationCount)}).CreditUnits()
}

func (l *creditLimiter) buildRefusal(account *creditAccount, class creditClass, now time.Time) error {
	delay := l.expiresAt.Sub(now)
	if bucket, age := l.getBucket(account, class, now); l.units[class] > 0 {
		delay = min(delay, bucket.GetDelay(age))
	}
	return &kiwarav1.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, Message: creditMessages[class], RetryAfterMs: uint32(max(delay, 0).Milliseconds()) + 1}
}
