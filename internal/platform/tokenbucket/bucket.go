// Package tokenbucket limits work that is charged after it was allowed, so that an
// item of any size can pass and the following ones wait for it.
package tokenbucket

import (
	"math"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// Bucket is a token bucket whose balance may be negative. Times have any origin. One that
// precedes an earlier call's counts as that call's. It is safe for concurrent use.
type Bucket struct {
	// limiter holds the balance plus maxDebt.
	limiter *rate.Limiter
	maxDebt int
	// latestTime keeps limiter from earning an interval again after a call with an older time.
	latestTime *atomic.Int64
}

// New returns a full Bucket. Its balance stays between -maxDebt and burst.
func New(tokensPerSecond float64, burst, maxDebt int) Bucket {
	return Bucket{rate.NewLimiter(rate.Limit(tokensPerSecond), burst+maxDebt), maxDebt, new(atomic.Int64)}
}

// NewTimeShare returns a Bucket of nanoseconds that earns share of the elapsed time.
func NewTimeShare(share float64, burst, maxDebt time.Duration) Bucket {
	return New(share*float64(time.Second), int(burst), int(maxDebt))
}

func (b Bucket) convertTime(now time.Duration) time.Time {
	for {
		if latest := b.latestTime.Load(); latest >= int64(now) || b.latestTime.CompareAndSwap(latest, int64(now)) {
			return time.Unix(0, max(latest, int64(now)))
		}
	}
}

// Configure changes the rate and the burst from now on.
func (b Bucket) Configure(now time.Duration, tokensPerSecond float64, burst int) {
	b.limiter.SetLimitAt(b.convertTime(now), rate.Limit(tokensPerSecond))
	b.limiter.SetBurstAt(b.convertTime(now), burst+b.maxDebt)
}

// Charge subtracts tokenCount from the balance.
func (b Bucket) Charge(now time.Duration, tokenCount int) {
	if at := b.convertTime(now); !b.limiter.AllowN(at, tokenCount) {
		b.limiter.ReserveN(at, int(b.limiter.TokensAt(at)))
	}
}

// Refund adds tokenCount to the balance.
func (b Bucket) Refund(now time.Duration, tokenCount int) {
	b.limiter.AllowN(b.convertTime(now), -tokenCount)
}

// GetBalance returns the tokens that are left, which is negative in debt.
func (b Bucket) GetBalance(now time.Duration) float64 {
	return b.limiter.TokensAt(b.convertTime(now)) - float64(b.maxDebt)
}

// GetDelay returns the time until a debt is repaid, which is not positive without one. The
// rate must be positive.
func (b Bucket) GetDelay(now time.Duration) time.Duration {
	return time.Duration(math.Ceil(-b.GetBalance(now) / float64(b.limiter.Limit()) * float64(time.Second)))
}
