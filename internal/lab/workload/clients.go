package workload

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"kiwara.example/kiwara/internal/protocol"
)

const (
	instrumentsPerSubscriber = 10
	// subscriberSeedOffset separates the subscribers' random streams from the traders'.
	subscriberSeedOffset = 1 << 32
	// maxSingleColdTraders is the number of cold traders up to which each has a connection of its own.
	maxSingleColdTraders = 1 << 16
)

// IsCold reports whether trader connects only when its first operation is due. Multiples
// of the golden ratio spread the cold traders evenly over any run of IDs.
func (w *Workload) IsCold(trader protocol.TraderID) bool {
	_, fraction := math.Modf(float64(trader) * math.Phi)
	return int(trader) < w.Traders && fraction >= 1-w.ColdTraderShare
}

func (w *Workload) countColdTraders() int { return int(w.ColdTraderShare * float64(w.Traders)) }

// CountTradersPerColdConnection returns 1, unless there are too many cold traders. Those that would share one of Connections then share another.
func (w *Workload) CountTradersPerColdConnection() int {
	if w.countColdTraders() <= maxSingleColdTraders {
		return 1
	}
	return (w.Traders-1)/w.Connections + 1
}

// EstimateTraderConnections returns the number of connections of the traders, with those of the cold ones.
func (w *Workload) EstimateTraderConnections() int {
	coldCount := w.countColdTraders()
	warmCount := min(w.Connections, w.Traders-coldCount)
	if w.CountTradersPerColdConnection() > 1 {
		return warmCount + min(coldCount, w.Connections)
	}
	return warmCount + coldCount
}

// EstimateConnections adds the subscribers to EstimateTraderConnections.
func (w *Workload) EstimateConnections() int {
	return w.EstimateTraderConnections() + w.MarketDataSubscribers
}

func (w *Workload) validateColdTraders() error {
	if w.ColdTraderShare > 0 && slices.ContainsFunc(w.Faults, func(fault Fault) bool { return fault.Kind == FaultDust }) {
		return fmt.Errorf("cold_trader_share is %v, expected 0 with the fault %s: a cold trader would not record the transfers to it", w.ColdTraderShare, FaultDust)
	}
	return checkShare("cold_trader_share", w.ColdTraderShare)
}

// ListSubscribedInstruments returns ten distinct instruments in increasing order, or all if there are fewer.
// A draw that repeats an instrument takes the next unused one, so any skew terminates.
func (p *Population) ListSubscribedInstruments(subscriber int) (instruments []uint32) {
	random := rand.New(rand.NewPCG(p.workload.Seed, subscriberSeedOffset+uint64(subscriber)))
	for range min(instrumentsPerSubscriber, p.workload.Instruments) {
		instrument := uint32(p.Instruments.Sample(random))
		for slices.Contains(instruments, instrument) {
			instrument = (instrument + 1) % uint32(p.workload.Instruments)
		}
		instruments = append(instruments, instrument)
	}
	slices.Sort(instruments)
	return instruments
}
