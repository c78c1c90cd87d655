package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// BenchmarkProtocolLatency reports the settlement latency in virtual time while
// two consecutive leaders fail. It shows what timeouts cost, free of CPU noise.
func BenchmarkProtocolLatency(b *testing.B) {
	measure := func(name string, inject func(*machine)) {
		for _, mode := range bothModes {
			b.Run(name+"/"+mode.String(), func(b *testing.B) { measureLatency(b, mode, inject) })
		}
	}
	measure("healthy", func(*machine) {})
	measure("killed", (*machine).kill)
	measure("paused", (*machine).pause)
	measure("slow", func(m *machine) { m.sendDelay = 150 * time.Millisecond })
	for _, behavior := range byzantine.ListBehaviors(protocol.RevealEscrow) {
		measure(behavior, func(m *machine) { m.setBehavior(behavior) })
	}
}

func measureLatency(b *testing.B, mode protocol.RevealMode, inject func(*machine)) {
	var latencies []time.Duration
	var maxGap time.Duration
	for seed := uint64(1); b.Loop(); seed++ {
		result := runScenario(seed, getTraceWriter(), func(s *simulation) {
			genesis := protocoltest.NewGenesis()
			genesis.Parameters.RevealMode = mode
			s.startScriptedNetwork(genesis)
			s.misbehaviorRate = 0.3 // Nearly every batch then waits for its whole reveal window.
			s.startLoad(30 * time.Millisecond)
			s.runFor(s.drawDuration(time.Second))
			for _, m := range s.listFaultyMatchers() {
				inject(m)
			}
			s.runFor(20 * time.Second)
			maxGap = max(maxGap, s.monitor.maxSettlementGap)
			s.finishRun()
			s.checkFaultsWereMasked()
			for _, envelope := range s.history.Envelopes {
				if envelope.Behavior == history.BehaviorHonest {
					latencies = append(latencies, envelope.FinishedAt-envelope.SealedAt)
				}
			}
		})
		require.NoError(b, result.Err)
	}
	reportLatencies(b, latencies, maxGap)
}

func reportLatencies(b *testing.B, latencies []time.Duration, maxGap time.Duration) {
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), "p50-ms")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "p99-ms")
	b.ReportMetric(float64(maxGap.Milliseconds()), "gap-ms")
}
