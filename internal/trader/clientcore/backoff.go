package clientcore

import "time"

const (
	backoffStep     = 100 * time.Millisecond
	maxBackoff      = 3 * time.Second
	backoffHalfLife = 5 * time.Second
)

// timeoutBackoff extends every timeout by which a client judges a gateway. Like TCP's retransmission
// timeout, it doubles when one expires needlessly. Otherwise a slow network would get more probes than envelopes.
type timeoutBackoff struct {
	peak     time.Duration
	raisedAt time.Time
}

func (b *timeoutBackoff) getExtension(now time.Time) time.Duration {
	return b.peak >> max(now.Sub(b.raisedAt)/backoffHalfLife, 0)
}

// raiseExtension takes the queueing delay that was measured, or 0.
func (b *timeoutBackoff) raiseExtension(delay time.Duration, now time.Time) {
	b.peak, b.raisedAt = min(max(2*b.getExtension(now)+backoffStep, delay), maxBackoff), now
}
