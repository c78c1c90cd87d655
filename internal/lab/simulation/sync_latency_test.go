package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// syncScenario is a network with 50 ms batches whose only delays are its messages and its syncs.
type syncScenario struct {
	mode              protocol.RevealMode
	latency           logNormalLatency
	slowDiskCount     int
	slowDiskLatency   logNormalLatency
	measuringDuration time.Duration
}

// run returns the settlement latency of each envelope, and the syncs of matcher 0 per batch.
func (c syncScenario) run(t testing.TB, seed uint64) (latencies []time.Duration, syncsPerBatch float64) {
	result := runScenario(seed, getTraceWriter(), func(s *simulation) {
		genesis := protocoltest.NewGenesis()
		timing, err := protocol.PresetLowLatency.BuildParameters()
		s.requireNoError(err)
		parameters := &genesis.Parameters
		parameters.RevealMode, parameters.BatchIntervalMS, parameters.SnapshotIntervalBatches = c.mode, timing.BatchIntervalMS, timing.SnapshotIntervalBatches
		parameters.MaxUnsettledBatches, parameters.MaxExpiryBatches = timing.MaxUnsettledBatches, timing.MaxExpiryBatches
		s.startScriptedNetwork(genesis)
		for _, m := range s.machines {
			m.syncLatency = c.latency
		}
		for _, m := range s.listFaultyMatchers()[:c.slowDiskCount] {
			m.syncLatency = c.slowDiskLatency
		}
		s.runFor(time.Second)
		disk := s.getMachine(node.Matcher(0)).disk
		firstBatch, earlierSyncCount := s.monitor.watermark, disk.CountSyncs()
		s.startLoad(50 * time.Millisecond)
		s.runFor(c.measuringDuration)
		syncsPerBatch = float64(disk.CountSyncs()-earlierSyncCount) / float64(s.monitor.watermark-firstBatch)
		s.loadInterval = 0
		s.runFor(time.Second)
		for _, m := range s.machines {
			m.syncLatency = logNormalLatency{}
		}
		s.finishRun()
		for _, envelope := range s.history.Envelopes {
			latencies = append(latencies, envelope.FinishedAt-envelope.SealedAt)
		}
	})
	require.NoError(t, result.Err)
	return latencies, syncsPerBatch
}

// BenchmarkSyncLatency reports the settlement latency in virtual time, with log-normal syncs on every node.
// A p99 of 3 ms makes every sync take exactly that long.
func BenchmarkSyncLatency(b *testing.B) {
	const medianSync, slowSync = 3 * time.Millisecond, 100 * time.Millisecond
	for _, mode := range bothModes {
		for _, p99 := range []time.Duration{medianSync, 10 * time.Millisecond, 30 * time.Millisecond, 60 * time.Millisecond} {
			for slowDiskCount := range faultyMatcherCount + 1 {
				scenario := syncScenario{mode, logNormalLatency{medianSync, p99}, slowDiskCount, logNormalLatency{slowSync, 4 * slowSync}, 35 * time.Second}
				b.Run(fmt.Sprintf("%s/p99=%s/slow=%d", mode, p99, slowDiskCount), func(b *testing.B) {
					var allLatencies []time.Duration
					for seed := *firstSeed; b.Loop(); seed++ {
						latencies, syncsPerBatch := scenario.run(b, seed)
						allLatencies = append(allLatencies, latencies...)
						b.ReportMetric(syncsPerBatch, "syncs/batch")
					}
					reportLatencies(b, allLatencies, 0)
				})
			}
		}
	}
}
