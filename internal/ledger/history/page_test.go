package history

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// BenchmarkScanHistory reads every page of a history in which trader 1 closes 300
// orders per batch, and trader 2 one order per block.
func BenchmarkScanHistory(b *testing.B) {
	const ordersPerBatch = 300
	directory, err := storage.OpenDirectory(b.TempDir())
	require.NoError(b, err)
	store, err := Open(directory, Options{FillRandom: func([]byte) {}})
	require.NoError(b, err)
	defer store.Close()
	for _, batchCount := range []uint64{150, 3000, 54_000} {
		var entries []*ledgerrpc.Entry
		for batch := store.LastBatch() + 1; batch <= batchCount; batch++ {
			slice := appendClosures(protocol.AppendSliceHeader(nil), 1, batch*ordersPerBatch, ordersPerBatch)
			if batch%blockBatches == 1 {
				slice = appendClosures(slice, 2, batch, 1)
			}
			certificate := protocol.ResultCertificate{Header: protocol.ResultHeader{Batch: batch}}
			entries = append(entries, &ledgerrpc.Entry{Certificate: certificate, Slices: []ledgerrpc.Slice{{Data: slice}}})
		}
		require.NoError(b, errors.Join(store.Backfill(entries), store.WriteIndexes()))
		for name, query := range map[string]ledgerrpc.Query{
			"busy_trader":   {Kind: ledgerrpc.QueryHistory, Traders: []protocol.TraderID{1}},
			"small_trader":  {Kind: ledgerrpc.QueryHistory, Traders: []protocol.TraderID{2}},
			"unknown_order": {Kind: ledgerrpc.QueryOrderEnd, Traders: []protocol.TraderID{1}, FirstOrderID: 1 << 62},
		} {
			b.Run(fmt.Sprintf("%s/%d_batches", name, batchCount), func(b *testing.B) {
				for b.Loop() {
					for query.FirstBatch, query.Batch = 1, batchCount; query.BatchCount() > 0; {
						reply, err := store.ScanHistory(&query)
						require.NoError(b, err)
						query.FirstBatch += reply.ScannedCount
					}
				}
			})
		}
	}
}

func appendClosures(slice []byte, trader uint32, firstOrderID, count uint64) []byte {
	var records []byte
	record := protocol.Record{Kind: protocol.RecordOrderClosed}
	for offset := range count {
		record.Closure = protocol.OrderClosure{ClientOrderID: firstOrderID + offset, Reason: protocol.CloseCancelled, Remaining: 1}
		records = record.Append(records)
	}
	return protocol.AppendSection(slice, protocol.SectionTrader, trader, records)
}
