package clientcore

import (
	"time"

	"kiwara.example/kiwara/internal/platform/backoff"
)

var (
	idleDialBackoff   = backoff.Policy{Initial: 100 * time.Millisecond, Max: time.Second}
	urgentDialBackoff = backoff.Policy{Initial: 100 * time.Millisecond, Max: 400 * time.Millisecond}
)

// dialBackoffMemory is the time without a dial after which the backoff starts again. It exceeds the longest delay.
const dialBackoffMemory = 3 * time.Second

// dialPacer spaces all dials of a client, whatever their cause. One for each gateway may follow at once, and then they back
// off to less than one a second. A Hello does not reset that, because a gateway can accept a connection and then fail it.
type dialPacer struct {
	dialCount            int
	dialedAt, nextDialAt time.Time
	// submittedAt is the last submission without a connection. The backoff is shorter while its operations can wait.
	submittedAt time.Time
}

// getDelay returns the time until the next dial may start.
func (p *dialPacer) getDelay(now time.Time) time.Duration { return max(p.nextDialAt.Sub(now), 0) }

func (p *dialPacer) recordDial(clock *clock, gatewayCount int) {
	now := clock.Now()
	if now.Sub(p.dialedAt) > dialBackoffMemory {
		p.dialCount = 0
	}
	p.dialCount++
	p.dialedAt = now
	policy := idleDialBackoff
	if now.Sub(p.submittedAt) < deliveryTimeout {
		policy = urgentDialBackoff
	}
	if p.dialCount >= gatewayCount {
		p.nextDialAt = now.Add(policy.DrawDelay(p.dialCount-gatewayCount, clock))
	}
}
