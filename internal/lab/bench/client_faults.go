package bench

import (
	"fmt"

	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/node"
)

// minMarketMakerOrders must be open when a market maker's mass cancel or sweep executes.
const minMarketMakerOrders = 1_000_000

// countDisruptorProcesses returns 1 if load has client faults. They run in a process of their own, after the
// generators, so that they share no SDK goroutine or heap with the measured traders.
func countDisruptorProcesses(load *workload.Workload) int { return min(len(load.ListDisruptors()), 1) }

// reportClientFaults describes each client fault on each gateway. Such a fault takes no node down, so none has to recover.
func (r *run) reportClientFaults() (reports []FaultReport) {
	for i, disruptor := range r.Workload.ListDisruptors() {
		effect := r.pool.getUpdates()[r.GeneratorCount+r.countSubscriberProcesses()].DisruptorEffects[i]
		hasOccurred := effect.SettledOperations > 0
		switch disruptor.Fault.Kind {
		case workload.FaultQueryFlood, workload.FaultMarketDataFlood:
			hasOccurred = effect.Replies > 0
		case workload.FaultStreamFlood:
			hasOccurred = hasOccurred && effect.Connections > 0
		case workload.FaultMassCancel, workload.FaultSweep:
			hasOccurred = effect.ClosedOrders > 0 && (!disruptor.IsMarketMaker() || effect.ClosedOrders >= minMarketMakerOrders)
		}
		reports = append(reports, FaultReport{
			Fault: disruptor.Fault, Node: node.Gateway(disruptor.Gateway).String(), Occurred: hasOccurred, RecoveryMS: new(0.0),
			Evidence: fmt.Sprintf("trader %d had %d operations settled, %d resting orders closed at once, %d replies and %d more connections",
				disruptor.Trader, effect.SettledOperations, effect.ClosedOrders, effect.Replies, effect.Connections),
		})
	}
	return reports
}
