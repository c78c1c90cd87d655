package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const faultDuration = 10 * time.Second

// nearbyRoundTripsMS has node i of each role at site i mod 4.
var nearbyRoundTripsMS = [][]time.Duration{{0, 2, 5, 8}, {2, 0, 4, 7}, {5, 4, 0, 3}, {8, 7, 3, 0}}

func getNearbyDistance(from, to node.ID) time.Duration {
	siteCount := len(nearbyRoundTripsMS)
	return nearbyRoundTripsMS[from.Index%siteCount][to.Index%siteCount] * time.Millisecond / 2
}

// matcherFault is injected into two consecutive matchers.
type matcherFault struct {
	name   string
	inject func(*machine)
}

var matcherFaults = []matcherFault{
	{"healthy", func(*machine) {}},
	{"killed", (*machine).kill},
	{"paused", (*machine).pause},
	{"slow_network", func(m *machine) { m.sendDelay = 40 * time.Millisecond }},
	{"slow_workers", func(m *machine) { m.maxWorkDuration = 40 * time.Millisecond }},
	{"slow_event_loop", func(m *machine) { m.cpu = &sharedCPU{eventDuration: 400 * time.Microsecond} }},
	{"slow_leader", func(m *machine) { m.setBehavior(byzantine.SlowLeader) }},
	{"equivocate", func(m *machine) { m.setBehavior(byzantine.Equivocate) }},
	{"withhold", func(m *machine) { m.setBehavior(byzantine.Withhold) }},
	{"wrong_shares", func(m *machine) { m.setBehavior(byzantine.WrongShares) }},
}

func (s *simulation) setLowLatencyTiming(parameters *protocol.Parameters, mode protocol.RevealMode) {
	preset, err := protocol.PresetLowLatency.BuildParameters()
	s.requireNoError(err)
	parameters.RevealMode, parameters.BatchIntervalMS = mode, preset.BatchIntervalMS
	parameters.MaxUnsettledBatches, parameters.MaxExpiryBatches, parameters.SnapshotIntervalBatches = preset.MaxUnsettledBatches, preset.MaxExpiryBatches, preset.SnapshotIntervalBatches
}

// runWithFaultyMatchers returns the settlement latencies of a network with 50 ms batches, from the start of fault on.
func (s *simulation) runWithFaultyMatchers(fault matcherFault) (latencies []time.Duration, maxGap time.Duration) {
	genesis := protocoltest.NewGenesis()
	s.setLowLatencyTiming(&genesis.Parameters, protocol.RevealEscrow)
	s.startScriptedNetwork(genesis)
	s.startLoad(20 * time.Millisecond)
	s.runFor(2*time.Second + s.drawDuration(time.Second))
	measuredFrom := s.now
	s.monitor.maxSettlementGap = 0
	for _, m := range s.listFaultyMatchers() {
		fault.inject(m)
	}
	s.conditions.shouldDrop = func(from, to node.ID, _ node.Message) bool {
		if from.Role == node.RoleMatcher && to.Role == node.RoleMatcher {
			s.counters["matcher_messages"]++
		}
		return false
	}
	s.runFor(faultDuration)
	s.conditions.shouldDrop = nil
	measuredUntil := s.now
	s.runFor(time.Second)
	maxGap = s.monitor.maxSettlementGap
	s.finishRun()
	for _, envelope := range s.history.Envelopes {
		if envelope.SealedAt >= measuredFrom && envelope.SealedAt < measuredUntil {
			latencies = append(latencies, envelope.FinishedAt-envelope.SealedAt)
		}
	}
	return latencies, maxGap
}

// BenchmarkFaultyMatchers reports in virtual time what two faulty matchers cost with 50 ms batches.
func BenchmarkFaultyMatchers(b *testing.B) {
	for _, layout := range []struct {
		name        string
		getDistance func(from, to node.ID) time.Duration
	}{{"one_site", nil}, {"four_sites", getNearbyDistance}} {
		for _, fault := range matcherFaults {
			b.Run(layout.name+"/"+fault.name, func(b *testing.B) {
				var latencies []time.Duration
				var maxGap time.Duration
				var messageCount uint64
				for seed := uint64(1); b.Loop(); seed++ {
					result := runScenario(seed, getTraceWriter(), func(s *simulation) {
						s.getDistance = layout.getDistance
						runLatencies, gap := s.runWithFaultyMatchers(fault)
						latencies, maxGap = append(latencies, runLatencies...), max(maxGap, gap)
					})
					require.NoError(b, result.Err)
					messageCount += result.Counters["matcher_messages"]
				}
				b.ReportMetric(float64(messageCount)/float64(b.N)/faultDuration.Seconds(), "messages/s")
				reportLatencies(b, latencies, maxGap)
			})
		}
	}
}
