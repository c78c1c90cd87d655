package workload

import (
	"errors"
	"math"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

const burstPeriodMS = 200

// Phase is a period of constant mean rate.
type Phase struct {
	DurationSeconds float64 `json:"duration_s"`
	// Rate counts orders and cancels per second.
	Rate float64 `json:"rate"`
	// BurstMS, if not 0, is the time within which each 200 ms of load is sent.
	BurstMS float64 `json:"burst_ms"`
	// PriceDriftBPS moves every reference price, per second.
	PriceDriftBPS float64 `json:"price_drift_bps"`
}

func (p Phase) validate() error {
	return errors.Join(
		protocol.CheckRange("duration_s", p.DurationSeconds, 0.001, maxDurationSeconds),
		protocol.CheckRange("rate", p.Rate, 0, maxRate),
		protocol.CheckRange("burst_ms", p.BurstMS, 0, burstPeriodMS),
		protocol.CheckRange("price_drift_bps", p.PriceDriftBPS, -9999, 10_000),
	)
}

// Duration returns DurationSeconds as a duration.
func (p Phase) Duration() time.Duration { return convertSeconds(p.DurationSeconds) }

// ApplyBurst maps an offset from the start of p at which an operation would be
// due under an even load to the offset at which it is due.
func (p Phase) ApplyBurst(offset time.Duration) time.Duration {
	if p.BurstMS == 0 {
		return offset
	}
	withinPeriod := offset % (burstPeriodMS * time.Millisecond)
	return offset - withinPeriod + time.Duration(float64(withinPeriod)*p.BurstMS/burstPeriodMS)
}

// DriftFactor returns the ratio of the reference prices at elapsed to those at
// the start of the run.
func (w *Workload) DriftFactor(elapsed time.Duration) float64 {
	var exponent float64
	for i := range w.Phases {
		phase := &w.Phases[i]
		withinPhase := min(elapsed, phase.Duration())
		if elapsed -= withinPhase; phase.PriceDriftBPS != 0 {
			exponent += math.Log1p(phase.PriceDriftBPS/10_000) * withinPhase.Seconds()
		}
	}
	if exponent == 0 {
		return 1
	}
	return min(math.Exp(exponent), maxDriftFactor)
}
