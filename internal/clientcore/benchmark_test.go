package clientcore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

// BenchmarkOperation takes one batch of orders from Submit to their outcomes, without sockets.
func BenchmarkOperation(b *testing.B) {
	const operationCount = 1024
	for _, bundleSize := range []int{1, 16, 256} {
		b.Run(fmt.Sprintf("per_envelope=%d", bundleSize), func(b *testing.B) {
			h, batch := newHarness(b, Config{MaxOperationsPerEnvelope: bundleSize}), uint64(startBatch)
			for b.Loop() {
				for id := range uint64(operationCount) {
					_, _, _ = h.core.Submit(1, 0, newPlaceOrder(id)) // The count of outcomes is checked below.
				}
				h.advanceTime(defaultBundleInterval)
				b.StopTimer()
				batch, h.sent, h.finished = batch+1, h.sent[:0], h.finished[:0]
				frame := encodeFrame(b, newVerdicts(batch, protocol.VerdictAdmitted, h.core.pending...), newSettledBatch(batch, h.core.pending...))
				b.StartTimer()
				h.core.HandleFrame(frame)
			}
			require.GreaterOrEqual(b, len(h.finished), operationCount/bundleSize)
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*operationCount), "ns/operation")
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
