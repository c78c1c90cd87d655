package exchange

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
)

// BenchmarkUniqueOrders fills one trader's log to its default limit with one-batch orders, and reports what an ID then costs.
func BenchmarkUniqueOrders(b *testing.B) {
	const idCount = 1 << 21
	measureHeap := func() float64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc)
	}
	for b.Loop() {
		h, random, operations := newHarness(b), rand.New(rand.NewPCG(1, 2)), make([]protocol.Operation, protocol.MaxBodyOperations)
		initialBytes := measureHeap()
		var total, longest time.Duration
		for range idCount / len(operations) {
			for i := range operations {
				operations[i] = placeUniqueOrder(random.Uint64(), 1)
				operations[i].Order.TimeInForce = protocol.OneBatch
			}
			h.submit(1, operations...)
			input, start := h.takeInput(), time.Now()
			_, err := h.exchange.ApplyBatch(input)
			elapsed := time.Since(start)
			require.NoError(b, err)
			total, longest = total+elapsed, max(longest, elapsed)
		}
		b.ReportMetric(float64(total.Nanoseconds())/idCount, "ns/order")
		b.ReportMetric(float64(longest.Microseconds()), "longest-batch-us")
		b.ReportMetric((measureHeap()-initialBytes)/idCount, "heap-B/ID")
		b.ReportMetric(float64(len(h.exchange.Snapshot().Append(nil)))/idCount, "snapshot-B/ID")
	}
}
