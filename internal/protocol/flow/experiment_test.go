package flow

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"kiwara.example/kiwara/internal/protocol"
)

var scenarioSeed = flag.Uint64("scenario-seed", 0, "seed of the scenarios")
var printsTrace = flag.Bool("trace-window", false, "print each gateway's rate and target")

func (m *model) runTraced(duration time.Duration, loadFactor float64) result {
	if !*printsTrace {
		return m.run(duration, loadFactor)
	}
	for range duration / (200 * time.Millisecond) {
		fmt.Print(m.now, " ", m.run(200*time.Millisecond, loadFactor), " ", m.groups[0].failedCount, m.groups[1].failedCount, m.groups[2].failedCount)
		for _, g := range m.gateways[:2] {
			fmt.Printf(" | %.0f %dms share %.0f %v", g.window.rate, g.window.getTargetDelay().Milliseconds(), g.GetGrant().Share, g.GetGrant().IsLimited)
		}
		fmt.Println()
	}
	return result{}
}

func TestExperiment(t *testing.T) {
	for seed := range *seedCount {
		hot, makers, small := newMixedGroups()
		moved := newOrderGroup(1, 128, 0)
		m := newModel(t, seed, protocol.PresetSingleSite, 1_800_000, hot, moved, makers, small)
		m.run(3*time.Second, 4)
		m.extraLatency, moved.rate, hot.rate = 150*time.Millisecond, hot.rate, 0
		measured := m.runTraced(6*time.Second, 4)
		fmt.Printf("failover %.1f%% u%.2f; ", 100*moved.getFailedShare(), measured.utilization)

		hot, makers, small = newMixedGroups()
		m = newModel(t, seed, protocol.PresetSingleSite, 1_200_000, hot, makers, small)
		m.extraLatency, m.capacity = 350*time.Millisecond, 0
		m.run(time.Second, 2)
		m.run(500*time.Millisecond, 0.7)
		m.capacity = 1_200_000
		m.runTraced(2*time.Second, 0.7)
		measured = m.runTraced(2*time.Second, 0.7)
		fmt.Printf("outage %.1f%% %.1f%% %.1f%% u%.2f; ", 100*hot.getFailedShare(), 100*makers.getFailedShare(), 100*small.getFailedShare(), measured.utilization)

		hot, makers, small = newMixedGroups()
		m = newModel(t, seed, protocol.PresetSingleSite, 300_000, hot, makers, small)
		m.run(3*time.Second, 0.5)
		m.extraLatency = 150 * time.Millisecond
		m.run(3*time.Second, 0.5)
		m.run(5*time.Second, 2)
		measured = m.run(5*time.Second, 2)
		fmt.Printf("distant overload u%.2f %s; ", measured.utilization, measured.maxDelay)
		m.run(5*time.Second, 0.5)
		measured = m.run(3*time.Second, 0.5)
		fmt.Printf("afterwards %.1f%% u%.2f\n", 100*hot.getFailedShare(), measured.utilization)
	}
}
