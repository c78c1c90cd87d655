package workload

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// Arrival is the time at which a trader is due to send one operation.
type Arrival struct {
	// At is the offset from the start of the run.
	At     time.Duration
	Trader protocol.TraderID

	isHot bool
	// traderRate is the trader's number of operations per second.
	traderRate float64
	mix        *mix
}

// Schedule is the open-loop Poisson arrival process of some of a workload's
// traders. The schedules of a partition of the traders add up to the workload's rate.
type Schedule struct {
	workload *Workload
	// sources has the traders, and then HotTrader again for the hot account.
	sources []protocol.TraderID
	phases  []phaseSchedule
}

type phaseSchedule struct {
	mix mix
	// rates is indexed like Schedule.sources.
	rates []float64
	// distribution is nil if every rate is 0.
	distribution *Distribution
}

// NewSchedule returns the schedule of traders, which must exclude the operator.
func (w *Workload) NewSchedule(traders []protocol.TraderID) *Schedule {
	schedule := &Schedule{workload: w, sources: append(slices.Clone(traders), HotTrader)}
	for _, phase := range w.Phases {
		current := phaseSchedule{mix: w.computeMix(phase.Rate), rates: make([]float64, len(schedule.sources))}
		shares := w.computeTraderShares(current.mix.hotShare)
		for i, trader := range traders {
			current.rates[i] = phase.Rate * shares[trader]
			if trader == HotTrader {
				current.rates[len(traders)] = phase.Rate * current.mix.hotShare
			}
		}
		if SumWeights(current.rates) > 0 {
			current.distribution = NewDistribution(current.rates)
		}
		schedule.phases = append(schedule.phases, current)
	}
	return schedule
}

// Arrivals yields the arrivals in time order. They depend only on the workload,
// its seed and the traders.
func (s *Schedule) Arrivals() iter.Seq[Arrival] {
	return func(yield func(Arrival) bool) {
		random := rand.New(rand.NewPCG(s.workload.Seed, ^uint64(s.sources[0])))
		for i, phase := range s.workload.Phases {
			current, start := &s.phases[i], s.workload.PhaseStart(i)
			rate := SumWeights(current.rates)
			for seconds := random.ExpFloat64() / rate; seconds < phase.DurationSeconds; seconds += random.ExpFloat64() / rate {
				source := current.distribution.Sample(random)
				if !yield(Arrival{
					At: start + phase.ApplyBurst(convertSeconds(seconds)), Trader: s.sources[source],
					isHot: source == len(s.sources)-1, traderRate: current.rates[source], mix: &current.mix,
				}) {
					return
				}
			}
		}
	}
}
