// Package backoff spaces the attempts of a retry loop. The delay doubles with each failure up to a limit,
// and a random part is added, so that loops which failed together do not retry together.
// A loop whose attempts keep failing therefore makes at most one per Policy.Max.
package backoff

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"math"
	"time"
)

// jitterDivisor divides a delay to give the most that is added to it.
const jitterDivisor = 2

// Random is a source of jitter. The environment of each core is one, which keeps simulations deterministic.
type Random interface {
	FillRandom(buffer []byte)
}

// SystemRandom is the Random of code that runs outside a core.
type SystemRandom struct{}

// FillRandom implements Random.
func (SystemRandom) FillRandom(buffer []byte) { _, _ = rand.Read(buffer) }

// Policy holds the delay after the first failure and the longest delay, both without jitter.
type Policy struct{ Initial, Max time.Duration }

// ComputeMinDelay returns the delay without jitter after a failure that retryCount consecutive failures preceded.
func (p Policy) ComputeMinDelay(retryCount int) time.Duration {
	doublingCount := max(retryCount, 0)
	if p.Initial > p.Max>>doublingCount {
		return p.Max
	}
	return p.Initial << doublingCount
}

// DrawDelay returns 1 to 1.5 times ComputeMinDelay(retryCount).
func (p Policy) DrawDelay(retryCount int, random Random) time.Duration {
	var drawn [2]byte
	random.FillRandom(drawn[:])
	fraction := float64(binary.BigEndian.Uint16(drawn[:])) / (math.MaxUint16 + 1)
	delay := p.ComputeMinDelay(retryCount)
	return delay + time.Duration(fraction*float64(delay/jitterDivisor))
}

// Wait sleeps for DrawDelay(retryCount), or returns the cause of ctx if that ends first.
func (p Policy) Wait(ctx context.Context, retryCount int) error {
	select {
	case <-time.After(p.DrawDelay(retryCount, SystemRandom{})):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
