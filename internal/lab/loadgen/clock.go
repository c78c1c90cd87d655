package loadgen

import (
	"context"
	"time"
)

// Clock measures offsets from the start of a run.
type Clock struct{ Start time.Time }

// Elapsed returns the current offset, which is negative before the start.
func (c Clock) Elapsed() time.Duration { return time.Since(c.Start) }

// SleepUntil returns nil at offset, or ctx's error once it is done.
func (c Clock) SleepUntil(ctx context.Context, offset time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(offset - c.Elapsed()):
	}
	return context.Cause(ctx)
}
