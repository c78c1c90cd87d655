package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fault/byzantine"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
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

// BenchmarkLedgerLatency reports the time from a result's first certificate until each client has the batch, in virtual time.
// Batches last 50 ms and a hop 1 ms more than usual.
func BenchmarkLedgerLatency(b *testing.B) {
	starve := func(m *machine) { m.maxWorkDuration, m.sendDelay = 20*time.Millisecond, 10*time.Millisecond }
	for name, starved := range map[string][]node.ID{
		"healthy": nil, "one_ledger": {node.Ledger(0)}, "two_matchers": {node.Matcher(1), node.Matcher(2)}, "ledger_and_matcher": {node.Ledger(0), node.Matcher(1)},
	} {
		b.Run(name, func(b *testing.B) {
			var latencies []time.Duration
			for seed := uint64(1); b.Loop(); seed++ {
				result := runScenario(seed, getTraceWriter(), func(s *simulation) {
					genesis := protocoltest.NewGenesis()
					genesis.Parameters.RevealMode, genesis.Parameters.BatchIntervalMS = protocol.RevealEscrow, 50
					s.getDistance = func(_, _ node.ID) time.Duration { return time.Millisecond }
					s.startScriptedNetwork(genesis)
					for _, id := range starved {
						starve(s.getMachine(id))
					}
					latencies = append(latencies, s.measurePublications()...)
				})
				require.NoError(b, result.Err)
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkSliceTransfer is BenchmarkLedgerLatency for matchers of unequal speeds, each of which sends one message with slices per 8 ms.
// It needs the small limits, under which slices are pushed.
func BenchmarkSliceTransfer(b *testing.B) {
	const transferTime = 8 * time.Millisecond
	for name, maxWorkMS := range map[string][]time.Duration{"equal": {8, 8, 8, 8, 8, 8, 8}, "unequal": {1, 3, 5, 7, 10, 12, 14}} {
		b.Run(name, func(b *testing.B) {
			var latencies []time.Duration
			for seed := uint64(1); b.Loop(); seed++ {
				require.NoError(b, runScenario(seed, getTraceWriter(), func(s *simulation) {
					genesis, idleAt := protocoltest.NewGenesis(), map[node.ID]time.Duration{}
					s.setLowLatencyTiming(&genesis.Parameters, protocol.RevealEscrow)
					s.getDistance = func(_, _ node.ID) time.Duration { return time.Millisecond }
					s.startScriptedNetwork(genesis)
					for index, rank := range s.random.Perm(len(maxWorkMS)) {
						s.getMachine(node.Matcher(index)).maxWorkDuration = maxWorkMS[rank] * time.Millisecond
					}
					s.conditions.getTransferTime = func(from node.ID, message node.Message) time.Duration {
						if entry, err := ledgerrpc.DecodeEntry(message.Payload); message.Kind != ledgerrpc.KindEntry || err != nil || len(entry.Slices) == 0 {
							return 0
						}
						idleAt[from] = max(idleAt[from], s.now) + transferTime
						return idleAt[from] - s.now
					}
					latencies = append(latencies, s.measurePublications()...)
				}).Err)
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

func (s *simulation) measurePublications() (latencies []time.Duration) {
	certifiedAt := map[uint64]time.Duration{}
	s.conditions.shouldDrop = func(from, _ node.ID, message node.Message) bool {
		if from.Role == node.RoleMatcher && message.Kind == ledgerrpc.KindEntry {
			entry, err := ledgerrpc.DecodeEntry(message.Payload)
			if err == nil && entry.HasSignatures() && certifiedAt[entry.Batch()] == 0 {
				certifiedAt[entry.Batch()] = s.now
			}
		}
		return false
	}
	s.startLoad(30 * time.Millisecond)
	s.runFor(15 * time.Second)
	for _, settlement := range s.history.Settlements {
		if certifiedAt[settlement.Batch] > 2*time.Second && settlement.Connection != math.MaxUint32 {
			latencies = append(latencies, settlement.ReceivedAt-certifiedAt[settlement.Batch])
		}
	}
	return latencies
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
