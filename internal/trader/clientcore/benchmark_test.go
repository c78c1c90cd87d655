package clientcore

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// BenchmarkBatch takes one batch of orders from Submit to their outcomes, without sockets, and
// reports each stage per operation. Many connections or envelopes make the caches cold, as under load.
func BenchmarkBatch(b *testing.B) {
	unlimited := &kiwarav1.Credit{OrderUnits: math.MaxUint32, ValidMs: 1}
	for _, test := range []struct{ connectionCount, operationCount, bundleSize int }{{1, 12_000, 1}, {1, 12_000, 256}, {700, 8, 1}} {
		b.Run(fmt.Sprintf("connections=%d/per_envelope=%d", test.connectionCount, test.bundleSize), func(b *testing.B) {
			harnesses, proofs := make([]*harness, test.connectionCount), new(ProofCache)
			for i := range harnesses {
				harnesses[i] = newHarness(b, Config{MaxOperationsPerEnvelope: test.bundleSize})
				harnesses[i].core.view.proofs = proofs
			}
			durations := map[string]time.Duration{}
			measureStage := func(name string, run func(*harness)) {
				start := time.Now()
				for _, h := range harnesses {
					run(h)
				}
				durations[name] += time.Since(start)
			}
			for batch := uint64(startBatch + 1); b.Loop(); batch++ {
				measureStage("submit", func(h *harness) {
					h.sent, h.finished = h.sent[:0], h.finished[:0]
					h.core.queue.credit.setCredit(unlimited, h.now)
					h.core.roster.traders[0].credit = creditAccount{} // The clock stands still.
					for id := range uint64(test.operationCount) {
						_, _, _ = h.core.Submit(1, 0, newPlaceOrder(id)) // The count of outcomes is checked below.
					}
					h.core.queue.flush()
				})
				// Every harness has the same seed and clock, and therefore the same envelopes.
				sent := harnesses[0].core.outbox.selectPending(func(*Envelope) bool { return true })
				verdicts, settled := encodeFrame(b, newVerdicts(batch, protocol.VerdictAdmitted, sent...)), encodeFrame(b, newSettledBatch(batch, sent...))
				measureStage("acknowledge", func(h *harness) { h.HandleFrame(verdicts) })
				measureStage("settle", func(h *harness) { h.HandleFrame(settled) })
				require.GreaterOrEqual(b, len(harnesses[len(harnesses)-1].finished), test.operationCount/test.bundleSize)
			}
			for name, duration := range durations {
				b.ReportMetric(float64(duration)/float64(b.N*test.connectionCount*test.operationCount), name+"-ns")
			}
		})
	}
}

// BenchmarkVerifyProof compares the first verification of a gateway proof with a cache hit.
func BenchmarkVerifyProof(b *testing.B) {
	encoded := newVerdicts(startBatch, protocol.VerdictAdmitted, &Envelope{}).GetAcknowledgments().GatewayProof
	for _, isShared := range []bool{false, true} {
		b.Run(fmt.Sprintf("shared=%t", isShared), func(b *testing.B) {
			for cache := new(ProofCache); b.Loop(); {
				if !isShared {
					cache = new(ProofCache)
				}
				if _, err := cache.verifyProof(testNetwork, encoded); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
