package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// A starved machine runs and waits for its host in turns. It loses about a third of its time.
var (
	starvedRunTime  = logNormalLatency{10 * time.Millisecond, 100 * time.Millisecond}
	starvedWaitTime = logNormalLatency{5 * time.Millisecond, 50 * time.Millisecond}
)

// starveMachine pauses m repeatedly until endsAt.
func (s *simulation) starveMachine(m *machine, endsAt time.Duration) {
	if s.now >= endsAt {
		return
	}
	m.pause()
	s.schedule(s.drawLatency(starvedWaitTime), func() {
		m.process.resume()
		s.schedule(s.drawLatency(starvedRunTime), func() { s.starveMachine(m, endsAt) })
	})
}

// measureWithStarvedMachines returns the settlement latencies of the clients of gateway 1, with 50 ms batches, hops of 2 ms and syncs of 2 ms.
func measureWithStarvedMachines(t testing.TB, seed uint64, starved []node.ID, duration time.Duration) (latencies []time.Duration) {
	const warmupDuration, syncDuration = 5 * time.Second, 2 * time.Millisecond
	require.NoError(t, runScenario(seed, getTraceWriter(), func(s *simulation) {
		genesis := protocoltest.NewGenesis()
		s.setLowLatencyTiming(&genesis.Parameters, protocol.RevealEscrow)
		s.getDistance = func(_, _ node.ID) time.Duration { return 1400 * time.Microsecond }
		s.startScriptedNetwork(genesis)
		for _, m := range s.machines {
			m.syncLatency = logNormalLatency{syncDuration, 3 * syncDuration}
		}
		measuredFrom := s.now + warmupDuration
		for _, id := range starved {
			s.starveMachine(s.getMachine(id), measuredFrom+duration)
		}
		s.startLoad(20 * time.Millisecond)
		s.runFor(warmupDuration + duration)
		s.finishRun()
		for _, envelope := range s.history.Envelopes {
			if envelope.SealedAt >= measuredFrom && envelope.SealedAt < measuredFrom+duration && envelope.Connection%2 == 1 {
				latencies = append(latencies, envelope.FinishedAt-envelope.SealedAt)
			}
		}
	}).Err)
	return latencies
}

// BenchmarkStarvedMachines reports in virtual time what a starved machine of each role costs the clients of a healthy gateway.
func BenchmarkStarvedMachines(b *testing.B) {
	for _, variant := range []struct {
		name    string
		starved []node.ID
	}{
		{"healthy", nil}, {"matcher", []node.ID{node.Matcher(1)}}, {"ledger", []node.ID{node.Ledger(1)}}, {"gateway", []node.ID{node.Gateway(0)}},
		{"two_matchers", []node.ID{node.Matcher(1), node.Matcher(2)}}, {"one_of_each", []node.ID{node.Matcher(1), node.Ledger(0), node.Gateway(0)}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			var latencies []time.Duration
			for seed := uint64(1); b.Loop(); seed++ {
				latencies = append(latencies, measureWithStarvedMachines(b, seed, variant.starved, 30*time.Second)...)
			}
			slices.Sort(latencies)
			for unit, permille := range map[string]int{"p50-ms": 500, "p99-ms": 990, "p99.9-ms": 999} {
				b.ReportMetric(latencies[len(latencies)*permille/1000].Seconds()*1000, unit)
			}
		})
	}
}
