package simulation

import (
	"fmt"
	"math"
	"slices"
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

type syncMeasurement struct {
	// envelopeLatencies start at the sealing and end at the client. batchLatencies start at the cut and end at the watermark.
	envelopeLatencies, batchLatencies []time.Duration
	// syncsPerBatch is that of matcher 0.
	syncsPerBatch float64
}

func (c syncScenario) measure(t testing.TB, seed uint64) (measured syncMeasurement) {
	result := runScenario(seed, getTraceWriter(), func(s *simulation) {
		genesis := protocoltest.NewGenesis()
		s.setLowLatencyTiming(&genesis.Parameters, c.mode)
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
		for _, settlement := range s.history.Settlements {
			if settlement.Connection == math.MaxUint32 && settlement.Batch > firstBatch {
				measured.batchLatencies = append(measured.batchLatencies, startTime.Add(settlement.ReceivedAt).Sub(time.UnixMilli(settlement.TimeMS)))
			}
		}
		measured.syncsPerBatch = float64(disk.CountSyncs()-earlierSyncCount) / float64(s.monitor.watermark-firstBatch)
		s.loadInterval = 0
		s.runFor(time.Second)
		for _, m := range s.machines {
			m.syncLatency = logNormalLatency{}
		}
		s.finishRun()
		for _, envelope := range s.history.Envelopes {
			measured.envelopeLatencies = append(measured.envelopeLatencies, envelope.FinishedAt-envelope.SealedAt)
		}
	})
	require.NoError(t, result.Err)
	return measured
}

// measureConstantSyncs returns the median and the p95 of the batches with escrow, if every sync takes syncDuration except on the slow disks.
func measureConstantSyncs(t *testing.T, syncDuration time.Duration, slowDiskCount int) (median, p95 time.Duration) {
	const slowSync = 300 * time.Millisecond
	scenario := syncScenario{
		mode: protocol.RevealEscrow, latency: logNormalLatency{syncDuration, syncDuration},
		slowDiskCount: slowDiskCount, slowDiskLatency: logNormalLatency{slowSync, slowSync}, measuringDuration: 3 * time.Second,
	}
	latencies := scenario.measure(t, *firstSeed).batchLatencies
	slices.Sort(latencies)
	return latencies[len(latencies)/2], latencies[len(latencies)*95/100]
}

// Clearing takes no time here, so the sync of the keys adds to the three in series.
func TestSettlementWaitsForFourSyncsAndNoSlowDisk(t *testing.T) {
	t.Parallel()
	const shortSync, longSync = time.Millisecond, 11 * time.Millisecond
	shortMedian, _ := measureConstantSyncs(t, shortSync, 0)
	longMedian, p95 := measureConstantSyncs(t, longSync, 0)
	require.InDelta(t, 4, float64(longMedian-shortMedian)/float64(longSync-shortSync), 0.7)
	_, slowP95 := measureConstantSyncs(t, longSync, faultyMatcherCount)
	require.Less(t, slowP95, p95+longSync)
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
						measured := scenario.measure(b, seed)
						allLatencies = append(allLatencies, measured.envelopeLatencies...)
						b.ReportMetric(measured.syncsPerBatch, "syncs/batch")
					}
					reportLatencies(b, allLatencies, 0)
				})
			}
		}
	}
}
