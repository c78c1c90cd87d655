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
)

// IsCold reports whether trader connects only when its first operation is due. Multiples
// of the golden ratio spread the cold traders evenly over any run of IDs.
func (w *Workload) IsCold(trader protocol.TraderID) bool {
	_, fraction := math.Modf(float64(trader) * math.Phi)
	return int(trader) < w.Traders && fraction >= 1-w.ColdTraderShare
}

// EstimateConnections returns the number of connections, with those of the cold traders and the subscribers.
func (w *Workload) EstimateConnections() int {
	coldCount := int(w.ColdTraderShare * float64(w.Traders))
	return min(w.Connections, w.Traders-coldCount) + coldCount + w.MarketDataSubscribers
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
