package exchange

import (
	"testing"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/shardstate"
)

// BenchmarkHashShardState computes the roots of the reference population.
func BenchmarkHashShardState(b *testing.B) {
	exchange := newBatchGenerator(b, peakBatchOperations, nil).exchange
	snapshot := exchange.Snapshot()
	snapshot.Encode(func(int, []byte) {})
	b.ReportAllocs()
	for b.Loop() {
		shardstate.NewCertificate(exchange.batch.Network, snapshot.Header(), protocol.Hash{}, snapshot.ScanShardState)
	}
}
