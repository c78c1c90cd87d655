package limits

import (
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/tokenbucket"
)

const (
	// burstIntervals is the number of intervals for which a peer can save up its rate.
	burstIntervals = 10
	// maxDebt bounds what a peer owes after large messages.
	maxDebt = 2 * node.MaxPayloadBytes
	// expectationPeriod is the least time for which an expectation holds. The most is twice that.
	expectationPeriod = 5 * time.Second
	// responsePeriod replaces it for responses, which wait in the queues of a loaded peer.
	responsePeriod = 30 * time.Second
)

// allowance is what a peer may still send of one resource, messages or bytes: what the receiver
// expects, and then a fixed rate.
type allowance struct {
	// perInterval is 0 if only what is expected may be sent. bucket is then unused.
	perInterval int
	interval    time.Duration
	bucket      tokenbucket.Bucket
	// mayBeInDebt spares most calls a look at bucket.
	mayBeInDebt bool
	// expected was added since rotatedAt, and expiring in the period before.
	expected, expiring int
	rotatedAt, period  time.Duration
}

func newAllowance(perInterval int, now, interval time.Duration) allowance {
	bucket := tokenbucket.New(float64(perInterval)/interval.Seconds(), burstIntervals*perInterval, maxDebt)
	created := allowance{perInterval: perInterval, interval: interval, bucket: bucket, rotatedAt: now, period: expectationPeriod}
	if perInterval == 0 {
		created.period = responsePeriod
	}
	return created
}

func (a *allowance) setRate(now time.Duration, perInterval int, interval time.Duration) {
	if perInterval != a.perInterval || interval != a.interval {
		a.perInterval, a.interval = perInterval, interval
		a.bucket.Configure(now, float64(perInterval)/interval.Seconds(), burstIntervals*perInterval)
	}
}

// advance expires old expectations, and follows a change of the interval. It expires one period
// per call, so a pause of this process does not make the responses that it has not read unexpected.
func (a *allowance) advance(now, interval time.Duration) {
	if now-a.rotatedAt >= a.period {
		a.rotate(now)
	}
	a.setRate(now, a.perInterval, interval)
}

func (a *allowance) rotate(now time.Duration) {
	a.expected, a.expiring, a.rotatedAt = 0, a.expected, now
}

// addExpected repays any debt first, because a message can precede the event that justifies it.
func (a *allowance) addExpected(now time.Duration, amount int) (repaid int) {
	repaid = min(amount, a.getDebt(now))
	if repaid > 0 {
		a.bucket.Refund(now, repaid)
	}
	a.expected += amount - repaid
	return repaid
}

func (a *allowance) getDebt(now time.Duration) int {
	if !a.mayBeInDebt {
		return 0
	}
	debt := max(0, -int(a.bucket.GetBalance(now)))
	a.mayBeInDebt = debt > 0
	return debt
}

func (a *allowance) isExpected(amount int) bool { return amount <= a.expected+a.expiring }

// charge takes amount from the expectations, and returns the part that the rate had to cover.
func (a *allowance) charge(now time.Duration, amount int) (unexpected int) {
	fromExpiring := min(amount, a.expiring)
	fromExpected := min(amount-fromExpiring, a.expected)
	a.expiring -= fromExpiring
	a.expected -= fromExpected
	unexpected = amount - fromExpiring - fromExpected
	if unexpected > 0 {
		a.bucket.Charge(now, unexpected)
		a.mayBeInDebt = a.perInterval > 0
	}
	return unexpected
}

// quota is the two allowances of a Rate.
type quota struct {
	messages, bytes allowance
	// solicitations maps each debt that Push.Solicit has allowed to the time at which that ends.
	solicitations map[int]time.Duration
}

// mayBorrow reports whether the peer is solicited, and stays within the allowed debt with byteCount more.
func (q *quota) mayBorrow(now time.Duration, byteCount int) bool {
	allowedDebt := q.getAllowedDebt(now)
	return allowedDebt > 0 && q.bytes.getDebt(now)+byteCount <= allowedDebt && q.messages.getDebt(now) == 0
}

// getAllowedDebt returns 0 unless the peer is solicited.
func (q *quota) getAllowedDebt(now time.Duration) (debtBytes int) {
	for allowedBytes, endsAt := range q.solicitations {
		if now < endsAt {
			debtBytes = max(debtBytes, allowedBytes)
		}
	}
	return debtBytes
}

func newQuota(rate Rate, now, interval time.Duration) *quota {
	return &quota{messages: newAllowance(rate.Count, now, interval), bytes: newAllowance(rate.Bytes, now, interval), solicitations: map[int]time.Duration{}}
}

func (q *quota) advance(now, interval time.Duration) *quota {
	q.messages.advance(now, interval)
	q.bytes.advance(now, interval)
	return q
}

func (q *quota) isExpected(byteCount int) bool {
	return q.messages.isExpected(1) && q.bytes.isExpected(byteCount)
}

// isInDebt reports whether a message of byteCount bytes has to wait. A small one, such as a vote,
// does not wait for the bytes of earlier ones.
func (q *quota) isInDebt(now time.Duration, byteCount int) bool {
	return q.messages.getDebt(now) > 0 || byteCount > SmallMessageBytes && q.bytes.getDebt(now) > 0
}

// charge returns the part of amount that was not expected.
func (q *quota) charge(now time.Duration, amount Rate) (unexpected Rate) {
	return Rate{q.messages.charge(now, amount.Count), q.bytes.charge(now, amount.Bytes)}
}

func (q *quota) addExpected(now time.Duration, amount Rate) (repaid Rate) {
	return Rate{q.messages.addExpected(now, amount.Count), q.bytes.addExpected(now, amount.Bytes)}
}
