package state

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var allShards = []int{0, 1, 2, 3}

// answerAllQueries encodes the replies to every kind of query, also about IDs that do not exist yet.
func answerAllQueries(state *State, batch uint64) (replies [][]byte) {
	answer := func(query ledgerrpc.Query) {
		query.Batch = batch
		reply := state.AnswerQuery(&query)
		reply.Cost = 0
		replies = append(replies, reply.Message().Payload)
	}
	for trader := range protocol.TraderID(12) {
		answer(ledgerrpc.Query{Kind: ledgerrpc.QueryTrader, Trader: trader})
		answer(ledgerrpc.Query{Kind: ledgerrpc.QueryOpenOrders, Trader: trader, FirstOrderID: 2, Limit: 3})
		for id := range uint64(8) {
			answer(ledgerrpc.Query{Kind: ledgerrpc.QueryOpenOrder, Trader: trader, FirstOrderID: id})
		}
		for account := range protocol.AccountID(24) {
			answer(ledgerrpc.Query{Kind: ledgerrpc.QueryBalances, Trader: trader, Accounts: []protocol.AccountID{account}})
		}
	}
	for _, shard := range allShards {
		answer(ledgerrpc.Query{Kind: ledgerrpc.QueryListings, Shard: shard})
	}
	return replies
}

func TestLaterBatchesDoNotChangeAVersion(t *testing.T) {
	t.Parallel()
	recordKinds := map[protocol.RecordKind]bool{}
	for seed := range uint64(4) {
		generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), seed)
		state := New(Config{Genesis: generator.Genesis, Shards: allShards})
		validator, expected := state.NewValidator(), [][][]byte{answerAllQueries(state, 0)}
		for batch := uint64(1); batch <= 80; batch++ {
			_, err := validator.Validate(generator.GenerateBatch())
			require.NoError(t, err)
			require.NoError(t, state.Apply(generator.Entries[batch-1]))
			expected = append(expected, answerAllQueries(state, batch))
			for _, age := range []uint64{1, 7, 35} {
				version := batch - min(age, batch)
				require.Equal(t, expected[version], answerAllQueries(state, version), "seed %d, version %d at batch %d", seed, version, batch)
			}
		}
		generator.VisitRecords(80, func(_ uint64, _ *protocol.Section, record *protocol.Record) { recordKinds[record.Kind] = true })
	}
	for kind := protocol.RecordOutcome; kind <= protocol.RecordMarketData; kind++ {
		require.True(t, recordKinds[kind] || kind == protocol.RecordWithholdingCharge, "no record of kind %s was generated", kind)
	}
}

func TestLatestVersionReflectsEachRegistration(t *testing.T) {
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 9)
	state := New(Config{Genesis: generator.Genesis, Shards: allShards})
	for range 200 {
		require.NoError(t, state.Apply(generator.GenerateBatch()))
	}
	type traderKey struct {
		trader protocol.TraderID
		key    protocol.PublicKey
	}
	expectedKeys, expectedHalts, expectedAssets := map[traderKey]bool{}, map[uint32]bool{}, generator.Genesis.Assets
	generator.VisitRecords(200, func(_ uint64, section *protocol.Section, record *protocol.Record) {
		switch trader := protocol.TraderID(section.ID); record.Kind {
		case protocol.RecordKeyAdded, protocol.RecordKeyRevoked:
			expectedKeys[traderKey{trader, record.Key.Key}] = record.Kind == protocol.RecordKeyAdded
		case protocol.RecordHaltChanged:
			expectedHalts[section.ID] = record.Halted
		case protocol.RecordAssetRegistered:
			expectedAssets = append(expectedAssets, make([]protocol.Asset, max(0, int(section.ID)+1-len(expectedAssets)))...)
			expectedAssets[section.ID] = record.Asset
		case protocol.RecordAccountCreated:
			accounts := []protocol.AccountID{record.Account}
			reply := state.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryBalances, Batch: 200, Trader: trader, Accounts: accounts})
			require.Equal(t, ledgerrpc.Reply{Balances: generator.ComputeBalances(200, accounts), Cost: reply.Cost}, reply)
		}
	})
	for entry, expected := range expectedKeys {
		reply := state.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryTrader, Batch: 200, Trader: entry.trader})
		require.Equal(t, expected, reply.Trader.HasKey(entry.key))
	}
	for id, expected := range expectedHalts {
		reply := state.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryListings, Batch: 200, Shard: int(id)})
		require.Equal(t, expected, reply.Listings[0].Halted)
	}
	catalog := state.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryListings, Batch: 200})
	require.Equal(t, expectedAssets, catalog.Assets)
	require.Positive(t, catalog.Listings[0].Auction.Volume)
	require.Equal(t, catalog.Listings[0].Auction.Price, catalog.Listings[0].Latest.Price)
}

func TestRestoredStateContinuesIdentically(t *testing.T) {
	generator := ledgertest.NewGenerator(t, protocoltest.NewGenesis(), 5)
	original, restored := New(Config{Genesis: generator.Genesis, Shards: allShards}), New(Config{Genesis: generator.Genesis, Shards: allShards})
	for batch := uint64(1); batch <= 60; batch++ {
		require.NoError(t, original.Apply(generator.GenerateBatch()))
		require.NoError(t, restored.Apply(generator.Entries[batch-1]))
		var err error
		restored, err = Restore(Config{Genesis: generator.Genesis, Shards: allShards, HashSeed: batch}, restored.TakeSnapshot(nil))
		require.NoError(t, err)
		require.Equal(t, answerAllQueries(original, batch), answerAllQueries(restored, batch))
		require.Equal(t, ledgerrpc.StatusUnavailable, restored.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryTrader, Batch: batch - 1}).Status)
	}
}

func TestZeroBalanceIsFreedAndItsVersionsStayReadable(t *testing.T) {
	state := New(Config{Genesis: protocoltest.NewGenesis(), Shards: []int{0}})
	holdingCount, amounts := len(state.findAccount(4).holdings), []int64{protocoltest.InitialBalance, 0, 7, 0}
	for batch := 1; batch < len(amounts); batch++ {
		record := protocol.Record{Kind: protocol.RecordPosting, Posting: protocol.Posting{Account: 4, Delta: amounts[batch] - amounts[batch-1], Balance: amounts[batch]}}
		entry := &ledgerrpc.Entry{Slices: []ledgerrpc.Slice{{Data: protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 2, record.Append(nil))}}}
		entry.Certificate.Header.Batch = uint64(batch)
		require.NoError(t, state.Apply(entry))
	}
	require.Len(t, state.findAccount(4).holdings, holdingCount-1)
	for batch, amount := range amounts {
		expected := ledgerrpc.Balance{Account: 4, Amount: amount}
		if amount == 0 {
			expected = ledgerrpc.Balance{Account: 4, Asset: 1, Amount: protocoltest.InitialBalance}
		}
		reply := state.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryBalances, Batch: uint64(batch), Trader: 2, Accounts: []protocol.AccountID{4}})
		require.Equal(t, expected, reply.Balances[0], "batch %d", batch)
	}
}

func newGenesisWithRules(rules protocol.RulesVersion) *protocol.Genesis {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = rules
	return genesis
}

func newFixtureSnapshot(rules protocol.RulesVersion) []byte {
	state := New(Config{Genesis: newGenesisWithRules(rules), Shards: []int{1}})
	state.batch = 7
	state.getOrders(5).putOrder(&ledgerrpc.OpenOrder{Order: protocol.Order{ClientOrderID: 3, Account: 10, Price: 100, Quantity: 9}, Batch: 6, Remaining: 4})
	market := protocol.MarketData{Price: 100, Volume: 5, Bids: []protocol.Level{{Price: 100, Quantity: 4}}}
	state.updateMarket(&undoLog{}, 1, market.Append(nil))
	return state.TakeSnapshot(nil).Data
}

func TestSnapshotFixture(t *testing.T) {
	fixture.CheckBytes(t, "snapshot", newFixtureSnapshot(protocol.Rules2))
	fixture.CheckBytes(t, "snapshot_with_terms", newFixtureSnapshot(protocol.Rules3))
}

func FuzzRestore(f *testing.F) {
	config := Config{Genesis: protocoltest.NewGenesis(), Shards: []int{1}}
	f.Add(newFixtureSnapshot(protocol.Rules2))
	f.Add(newFixtureSnapshot(protocol.Rules3))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		if state, err := Restore(config, Snapshot{Shards: config.Shards, Data: snapshot}); err == nil {
			again, err := Restore(config, state.TakeSnapshot(nil))
			require.NoError(t, err)
			require.Equal(t, state.TakeSnapshot(nil).Data, again.TakeSnapshot(nil).Data)
		}
	})
}

func BenchmarkReadOpenOrders(b *testing.B) {
	for _, orderCount := range []uint64{100, 10_000, 1_000_000} {
		b.Run(fmt.Sprintf("page of 100 in %d", orderCount), func(b *testing.B) {
			state := New(Config{Genesis: protocoltest.NewGenesis(), Shards: allShards})
			for id := range orderCount {
				state.getOrders(1).putOrder(&ledgerrpc.OpenOrder{Order: protocol.Order{ClientOrderID: id}, Remaining: 1})
			}
			for b.Loop() {
				require.Len(b, state.AnswerQuery(&ledgerrpc.Query{Kind: ledgerrpc.QueryOpenOrders, Trader: 1, Limit: 100}).Orders, 100)
			}
		})
	}
}

func TestLaterBatchesChangeNoCapture(t *testing.T) {
	genesis, random := protocoltest.NewGenesis(), rand.New(rand.NewPCG(1, 4))
	// The other traders' accounts are then in the first step of each shard, and the new ones in the second.
	genesis.Traders[protocoltest.TraderCount-1].AccountCount = uint32(stepRows * len(allShards))
	generator, state := ledgertest.NewGenerator(t, genesis, 4), New(Config{Genesis: genesis, Shards: allShards})
	for round := range 40 {
		expected, capture := state.TakeSnapshot(nil), state.StartCapture()
		var actual *Encoding
		for step := 0; actual == nil; step++ {
			for range random.IntN(3) {
				require.NoError(t, state.Apply(generator.GenerateBatch()))
			}
			if round%8 == 0 && step == round/4 {
				state.StartCapture()
			}
			actual = capture.EncodeRows()
		}
		require.True(t, bytes.Equal(expected.Data, actual.Join(nil).Data), "round %d", round)
	}
}

func TestFindHoldingIsABinarySearch(t *testing.T) {
	const assetCount = 10
	for assets := range 1 << assetCount {
		var searched account
		for asset := range protocol.AssetID(assetCount) {
			if assets>>asset&1 == 1 {
				searched.holdings = append(searched.holdings, holding{Asset: asset})
			}
		}
		for asset := range protocol.AssetID(assetCount + 1) {
			index, isFound := searched.findHolding(asset)
			require.Equal(t, bits.OnesCount(uint(assets&(1<<asset-1))), index)
			require.Equal(t, assets>>asset&1 == 1, isFound)
		}
	}
}
