package gateway

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/ledgerclient"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// newRandomBatch returns a batch in which a quarter of the traders with an ID that
// is a multiple of idStride have a fill on their own shard, and a few have postings
// on others. Each record's account is its trader's ID. recordCounts is keyed by trader.
func newRandomBatch(traderCount, idStride int) (batch *ledgerclient.Batch, recordCounts map[uint32]int) {
	const shardCount = 32
	random := rand.New(rand.NewPCG(1, 2))
	batch, recordCounts = &ledgerclient.Batch{}, map[uint32]int{}
	for shard := range shardCount {
		slice := protocol.AppendSliceHeader(nil)
		for trader := 0; trader < traderCount; trader += idStride {
			account := protocol.AccountID(trader)
			record, odds := protocol.Record{Kind: protocol.RecordPosting, Posting: protocol.Posting{Account: account, Delta: 1}}, 100
			if protocol.ShardOf(account, shardCount) == shard {
				record, odds = protocol.Record{Kind: protocol.RecordFill, Fill: protocol.Fill{Account: account}}, 4
			}
			if random.IntN(odds) == 0 {
				encoded := record.Append(nil)
				slice = protocol.AppendSection(slice, protocol.SectionTrader, uint32(trader), encoded, encoded, encoded, encoded)
				recordCounts[uint32(trader)] += 4
			}
		}
		batch.Slices = append(batch.Slices, slice)
	}
	return batch, recordCounts
}

// newDeliveries spreads the traders over streamCount streams.
func newDeliveries(traderCount, streamCount int, canonical bool) []delivery {
	deliveries := make([]delivery, streamCount)
	for i := range deliveries {
		selected := selection{canonical: canonical}
		for trader := i; trader < traderCount; trader += streamCount {
			selected.traders = append(selected.traders, protocol.TraderID(trader))
		}
		deliveries[i].stream = &stream{selection: selected}
	}
	return deliveries
}

// A stride of 256 makes many traders share a bucket of the batchView.
func TestEachTraderGetsExactlyItsRecords(t *testing.T) {
	const traderCount = 20_000
	for _, idStride := range []int{1, 256} {
		batch, expectedCounts := newRandomBatch(traderCount, idStride)
		deliveries := newDeliveries(traderCount, 300, false)
		require.NoError(t, encodeDeliveries(batch, deliveries))

		var frame kiwarav1.ServerFrame
		for _, current := range deliveries {
			require.NoError(t, frame.UnmarshalVT(current.frame))
		}
		actualCounts := map[uint32]int{}
		for _, message := range frame.Messages {
			for _, trader := range message.GetSettledBatch().Traders {
				actualCounts[trader.Trader] += len(trader.Records)
				for i, record := range trader.Records {
					require.EqualValues(t, trader.Trader, record.GetFill().GetAccount()+record.GetPosting().GetAccount())
					require.False(t, i >= 4 && record.GetFill() != nil, "the records of the trader's own shard come first")
				}
			}
		}
		require.Equal(t, expectedCounts, actualCounts)
	}
}

// BenchmarkEncodeDeliveries is one of three gateways at the reference scale.
func BenchmarkEncodeDeliveries(b *testing.B) {
	batch, _ := newRandomBatch(40_000, 1)
	deliveries := newDeliveries(40_000, 2000, true)[:2000/3]
	for b.Loop() {
		require.NoError(b, encodeDeliveries(batch, deliveries))
	}
}
