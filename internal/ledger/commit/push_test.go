package commit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/ledger/state"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestPartsOfALargeEntryGiveTheResultOfTheWhole(t *testing.T) {
	const orderCount = 20_000
	genesis, shards := protocoltest.NewGenesis(), []int{0, 1, 2, 3}
	network, validator := protocoltest.NewNetwork(genesis), state.New(state.Config{Genesis: genesis, Shards: shards}).NewValidator()
	var shardSlices [][]byte
	for shard := range uint32(len(shards)) {
		opened := protocol.Record{Kind: protocol.RecordOrderOpened, Order: protocol.Order{ClientOrderID: uint64(shard), Price: 1, Quantity: 1}}
		shardSlices = append(shardSlices, protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, shard, slices.Repeat(opened.Append(nil), orderCount)))
	}
	entry := ledgertest.CertifyResult(network, protocol.ResultHeader{Batch: 1}, shardSlices)
	require.Equal(t, len(shards), entry.CountUsefulThreads())

	validated := validateInParts(validator, entry, map[int]*ledgerrpc.Subscription{0: {Shards: shards, Filter: ledgerrpc.Filter{Traders: ledgerrpc.IDSet{0xff}}}})
	require.NoError(t, validated.err)
	var pushed [][]byte
	for _, push := range validated.pushes {
		excerpt, err := ledgerrpc.DecodeExcerpt(push.message.Payload)
		require.NoError(t, err)
		for _, slice := range excerpt.Slices {
			pushed = append(pushed, slice.Data)
		}
	}
	require.Equal(t, shardSlices, pushed)
	index, expectedIndex := history.NewIndexBuilder(), history.NewIndexBuilder()
	index.AddEntry(validated.indexInput, 0)
	expectedIndex.AddEntry(history.CollectIndexInput(entry), 0)
	require.Equal(t, expectedIndex, index)

	overdraft := protocol.Record{Kind: protocol.RecordPosting, Posting: protocol.Posting{Account: 7, Balance: -1}}
	shardSlices[3] = protocol.AppendSection(shardSlices[3], protocol.SectionTrader, 7, overdraft.Append(nil))
	require.ErrorContains(t, validateInParts(validator, ledgertest.CertifyResult(network, protocol.ResultHeader{Batch: 1}, shardSlices), nil).err, "balance is negative")
}
