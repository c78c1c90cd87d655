package ledgerrpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
)

type encodable interface{ Message() internode.Message }

func newExamples() map[string]encodable {
	entry := Entry{
		Certificate: protocol.ResultCertificate{
			Header:     protocol.ResultHeader{Batch: 7, TimeMS: 1400, Previous: protocol.Hash{1}, SliceRoot: protocol.Hash{2}},
			Signatures: protocol.Signatures{{Signer: 3}},
		},
		Slices: []Slice{{Shard: 2, Path: []protocol.Hash{{4}, {5}}, Data: protocol.AppendSliceHeader(nil)}},
	}
	market := MarketState{7, protocol.MarketData{Price: 100, Volume: 5, Asks: []protocol.Level{{Price: 101, Quantity: 2}}}}
	return map[string]encodable{
		"entry":            &entry,
		"progress":         Progress{Incarnation: 0x0102030405060708, DurableBatch: 300, Voters: protocol.Voters{Current: 1, Next: 2}, CertifiedBatch: 301, Subscribed: true, IsWitness: true, Shards: []int{1, 3}, ReadyShards: []int{1}, CompleteShards: []int{3}},
		"transfer_offer":   TransferOffer{ID: 1, Kind: KindEntry, TotalBytes: 300},
		"snapshot_request": SnapshotRequest{Batch: 300, Shard: 2},
		"snapshot_offer":   SnapshotOffer{Shard: 2, Batches: []uint64{150, 300}},
		"inventory": Inventory{IsRequest: true, DurableBatch: 300, Voters: protocol.Voters{Current: 1, Next: 2}, IsWitness: true, Shards: []int{2}, Holdings: Holdings{
			{Shards: []int{2}, Stored: BatchRanges{{1, 9}, {11, 300}}, Verified: BatchRanges{{11, 300}}, PrunedBatch: 4},
		}},
		"fetch":        Fetch{Batch: 300, Shards: []int{0, 31}},
		"subscription": &Subscription{Batch: 3, Shards: []int{4, 5, 6}, FilterVersion: 7, Filter: Filter{IDSet{8, 9}, IDSet{10}, true}},
		"excerpt":      &Excerpt{entry.Certificate, 1, []SummarizedSlice{{2, Summary{3, 4, true, []Revocation{{5, protocol.PublicKey{6}}}}, []byte{7}}}},
		"query": &Query{
			StartTimeout: 3 * time.Second, IsHedge: true, IsSettlement: true,
			ID: 1, Kind: QueryHistory, Shard: 2, Batch: 300, Trader: 4, Traders: []protocol.TraderID{5, 6}, Accounts: []protocol.AccountID{7},
			Instruments: []protocol.InstrumentID{8}, FirstOrderID: 9, Limit: 10, FirstBatch: 11, NewestFirst: true, ExtraShards: []int{12},
			AllInstruments: true, Client: 13, FirstAsset: 14, MaxBytes: 15,
		},
		"level_query": &Query{ID: 1, Kind: QueryLevels, Batch: 300, Instruments: []protocol.InstrumentID{8}, Limit: 10, FirstRanks: [2]int64{-100, 101}},
		"level_reply": &Reply{ID: 1, Levels: Depth{{{-100, 2}, {-98, 3}}, {{101, 4}}}},
		"changes_reply": &Reply{ID: 1, ScannedCount: 2, LevelChanges: []LevelChanges{
			{Batch: 299, Instrument: 8, Levels: Depth{{{-100, -2}}, {{101, 4}}}}, {Batch: 300, Instrument: 9, IsOmitted: true},
		}},
		"withdrawn_reply": &Reply{ID: 1, Orders: []OpenOrder{{Order: protocol.Order{ClientOrderID: 5, Price: 100, Quantity: 9}, Batch: 6, Remaining: 4, IsWithdrawn: true}}},
		"reply": &Reply{
			ID: 1, Status: StatusNotOwner, Entries: []Entry{entry}, ScannedCount: 12,
			HasMore: true, NextBalance: BalanceKey{14, 15}, HasParts: true, Cost: 16,
			Trader:   Trader{Keys: []protocol.TraderKey{{TradeOnly: true}}, Accounts: []AccountRange{{First: 4, Count: 2}}},
			Balances: []Balance{{Account: 4, Asset: 1, Amount: -3}},
			Orders:   []OpenOrder{{Order: protocol.Order{ClientOrderID: 5, Price: 100, Quantity: 9}, Batch: 6, Remaining: 4}},
			Assets:   []protocol.Asset{{Symbol: "USD", Decimals: 2}},
			Listings: []Listing{{ID: 1, Instrument: protocol.Instrument{Symbol: "A-USD", Base: 1}, Halted: true, Latest: market}},
		},
	}
}

func decodeMessage(message internode.Message) (encodable, error) {
	switch message.Kind {
	case KindEntry:
		return DecodeEntry(message.Payload)
	case KindProgress:
		return DecodeProgress(message.Payload)
	case KindFetch:
		return DecodeFetch(message.Payload)
	case KindSubscription:
		return DecodeSubscription(message.Payload)
	case KindExcerpt:
		return DecodeExcerpt(message.Payload)
	case KindTransferOffer:
		return DecodeTransferOffer(message.Payload)
	case KindSnapshotRequest:
		return DecodeSnapshotRequest(message.Payload)
	case KindSnapshotOffer:
		return DecodeSnapshotOffer(message.Payload)
	case KindInventory:
		return DecodeInventory(message.Payload)
	case KindQuery:
		return DecodeQuery(message.Payload)
	default:
		return DecodeReply(message.Payload)
	}
}

func TestMessagesMatchFixturesAndRejectTruncation(t *testing.T) {
	for name, example := range newExamples() {
		message := example.Message()
		fixture.CheckBytes(t, name, message.Payload)
		decoded, err := decodeMessage(message)
		require.NoError(t, err)
		require.Equal(t, example, decoded)
		for length := range message.Payload {
			_, err := decodeMessage(internode.Message{Kind: message.Kind, Payload: message.Payload[:length]})
			require.Error(t, err, "%s truncated to %d bytes", name, length)
		}
	}
}

func FuzzDecodeMessage(f *testing.F) {
	for _, example := range newExamples() {
		f.Add(uint8(example.Message().Kind), example.Message().Payload)
	}
	f.Fuzz(func(t *testing.T, kind uint8, payload []byte) {
		if decoded, err := decodeMessage(internode.Message{Kind: internode.Kind(kind), Payload: payload}); err == nil {
			require.Equal(t, payload, decoded.Message().Payload)
		}
	})
}
