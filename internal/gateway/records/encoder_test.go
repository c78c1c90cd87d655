package records

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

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

// newSelections spreads the traders over streamCount selections.
func newSelections(traderCount, streamCount int, canonical bool) []Selection {
	selections := make([]Selection, streamCount)
	for trader := range traderCount {
		selected := &selections[trader%streamCount]
		selected.Traders, selected.Canonical = append(selected.Traders, protocol.TraderID(trader)), canonical
	}
	return selections
}

// A stride of 256 makes many traders share a bucket of the View.
func TestEachTraderGetsExactlyItsRecords(t *testing.T) {
	const traderCount = 20_000
	for _, idStride := range []int{1, 256} {
		batch, expectedCounts := newRandomBatch(traderCount, idStride)
		actualCounts := map[uint32]int{}
		for _, trader := range encodeBatch(t, batch, newSelections(traderCount, 300, false)...).Traders {
			actualCounts[trader.Trader] += len(trader.Records)
			for i, record := range trader.Records {
				require.EqualValues(t, trader.Trader, record.GetFill().GetAccount()+record.GetPosting().GetAccount())
				require.False(t, i >= 4 && record.GetFill() != nil, "the records of the trader's own shard come first")
			}
		}
		require.Equal(t, expectedCounts, actualCounts)
	}
}

// encodeBatch returns the concatenation of every fragment of selections.
func encodeBatch(t *testing.T, batch *ledgerclient.Batch, selections ...Selection) *kiwarav1.SettledBatch {
	view, err := NewView(batch)
	require.NoError(t, err)
	var encoder Encoder
	merged := &kiwarav1.SettledBatch{}
	for i, offset := 0, 0; i < len(selections); {
		fragment, err := encoder.EncodeFragment(view, &selections[i], offset)
		require.NoError(t, err)
		require.NoError(t, merged.UnmarshalVT(fragment.Body))
		if offset = fragment.NextOffset; offset == 0 {
			i++
		}
	}
	return merged
}

func TestFragmentsHoldThePartsOfALargeTraderInOrder(t *testing.T) {
	const trader, shardCount, partFills = 2, 4, 40_000
	batch := &ledgerclient.Batch{}
	for shard := range shardCount {
		encodeFills := func(first, count int) (encoded []byte) {
			for id := first; id < first+count; id++ {
				encoded = (&protocol.Record{Kind: protocol.RecordFill, Fill: protocol.Fill{ClientOrderID: uint64(id)}}).Append(encoded)
			}
			return encoded
		}
		slice, part := protocol.AppendSliceHeader(nil), protocol.GetPartIndex(trader, shard, shardCount)
		if part == 0 {
			slice = protocol.AppendSection(slice, protocol.SectionTrader, trader, encodeFills(shardCount*partFills, 1))
		}
		batch.Slices = append(batch.Slices, protocol.AppendSection(slice, protocol.SectionTraderPart, trader, encodeFills(part*partFills, partFills)))
	}
	fragments, nextID := encodeBatch(t, batch, Selection{Traders: []protocol.TraderID{trader}, Fragments: true}).Traders, uint64(0)
	require.Greater(t, len(fragments), 1)
	for _, fragment := range fragments {
		for _, record := range fragment.Records {
			require.Equal(t, nextID, record.GetFill().ClientOrderId)
			nextID++
		}
	}
	require.EqualValues(t, shardCount*partFills+1, nextID)
}

func TestOutcomeSelectionCostsOnlyTheOutcomes(t *testing.T) {
	const trader, fillCount = 2, 10_000
	outcome := (&protocol.Record{Kind: protocol.RecordOutcome, Outcome: protocol.Outcome{Status: protocol.OutcomeMalformed}}).Append(nil)
	fills := bytes.Repeat((&protocol.Record{Kind: protocol.RecordFill}).Append(nil), fillCount)
	slice := protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, trader, outcome, outcome, fills)
	view, err := NewView(&ledgerclient.Batch{Slices: [][]byte{slice}})
	require.NoError(t, err)
	selected := &Selection{Traders: []protocol.TraderID{trader}, ExcludedKinds: ^uint64(1 << protocol.RecordOutcome), Canonical: true}
	fragment, err := new(Encoder).EncodeFragment(view, selected, 0)
	require.NoError(t, err)
	require.Equal(t, selected.GetLookupCost()+filteredByteCost*time.Duration(2*len(outcome)), fragment.Cost)
	var decoded kiwarav1.SettledBatch
	require.NoError(t, decoded.UnmarshalVT(fragment.Body))
	require.Equal(t, bytes.Repeat(outcome, 2), decoded.Traders[0].CanonicalRecords)
}

// BenchmarkEncodeBatch is one of three gateways at the reference scale.
func BenchmarkEncodeBatch(b *testing.B) {
	batch, _ := newRandomBatch(40_000, 1)
	selections := newSelections(40_000, 2000, true)[:2000/3]
	var encoder Encoder
	for b.Loop() {
		view, err := NewView(batch)
		for i := 0; i < len(selections) && err == nil; i++ {
			_, err = encoder.EncodeFragment(view, &selections[i], 0)
		}
		require.NoError(b, err)
	}
}
