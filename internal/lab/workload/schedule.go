package workload

import (
	"iter"
	"math/rand/v2"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

// A quote is cancelled no sooner than minQuoteAge after it was due, so that its
// trader has seen it rest. While one is older than targetQuoteAge, cancels are
// more frequent by excessCancelFactor. After maxQuoteAge it is left in the book.
const (
	minQuoteAge        = 600 * time.Millisecond
	targetQuoteAge     = 1500 * time.Millisecond
	maxQuoteAge        = 10 * time.Second
	excessCancelFactor = 1.1
)

type action uint8

const (
	// actionQuote places an order behind the reference price.
	actionQuote action = iota
	// actionTake places a marketable order, and actionHotTake does so on HotAccount.
	actionTake
	actionHotTake
	actionCancel
)

// Arrival is the time at which a trader is due to send one operation.
type Arrival struct {
	// At is the offset from the start of the run.
	At     time.Duration
	Trader protocol.TraderID

	action    action
	isResting bool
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
		chooser := actionChooser{random: rand.New(rand.NewPCG(s.workload.Seed, ^uint64(s.sources[0])))}
		for i, phase := range s.workload.Phases {
			current, start, random := &s.phases[i], s.workload.PhaseStart(i), chooser.random
			rate := SumWeights(current.rates)
			for seconds := random.ExpFloat64() / rate; seconds < phase.DurationSeconds; seconds += random.ExpFloat64() / rate {
				source := current.distribution.Sample(random)
				arrival := Arrival{At: start + phase.ApplyBurst(convertSeconds(seconds)), Trader: s.sources[source]}
				chooser.chooseAction(&arrival, &current.mix, source == len(s.sources)-1)
				if !yield(arrival) {
					return
				}
			}
		}
	}
}

type actionChooser struct {
	random *rand.Rand
	// quotes has the resting quotes for which no cancel has been due, oldest first.
	quotes []Arrival
}

// chooseAction gives a cancel to the trader of the oldest quote in place of
// arrival.Trader, since most small traders have nothing to cancel at a given time.
func (c *actionChooser) chooseAction(arrival *Arrival, shares *mix, isHot bool) {
	for c.getOldestAge(arrival.At) > maxQuoteAge {
		c.quotes = c.quotes[1:]
	}
	cancelShare, oldestAge := shares.cancelShare, c.getOldestAge(arrival.At)
	if oldestAge > targetQuoteAge {
		cancelShare *= excessCancelFactor
	}
	isCancel := !isHot && c.random.Float64() < cancelShare
	switch {
	case isCancel && oldestAge >= minQuoteAge:
		arrival.action, arrival.isResting = actionCancel, true
		arrival.Trader, c.quotes = c.quotes[0].Trader, c.quotes[1:]
	case isHot:
		arrival.action, arrival.isResting = actionHotTake, c.random.Float64() < shares.restingMarketableShare
	case !isCancel && c.random.Float64() < shares.marketableShare:
		arrival.action, arrival.isResting = actionTake, c.random.Float64() < shares.restingMarketableShare
	case isCancel || c.random.Float64() < shares.restingQuoteShare:
		arrival.isResting, c.quotes = true, append(c.quotes, *arrival)
	}
}

func (c *actionChooser) getOldestAge(now time.Duration) time.Duration {
	if len(c.quotes) == 0 {
		return 0
	}
	return now - c.quotes[0].At
}
