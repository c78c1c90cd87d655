package columns

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/ledgertest"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func generateSlices(t *testing.T, rules protocol.RulesVersion) (shardSlices [][]byte) {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = rules
	generator := ledgertest.NewGenerator(t, genesis, 1)
	for range 100 {
		shardSlices = append(shardSlices, ledgertest.ListSlices(generator.GenerateBatch())...)
	}
	return shardSlices
}

func requireRoundTrip(t *testing.T, expected [][]byte) []byte {
	encoded, err := Append(nil, expected)
	require.NoError(t, err)
	actual, err := Decode(encoded, len(expected))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	return encoded
}

func TestClearedSlicesRoundTrip(t *testing.T) {
	requireRoundTrip(t, generateSlices(t, protocol.Rules1))
	requireRoundTrip(t, generateSlices(t, protocol.LatestRules))
}

func TestRecordsWithExtensionsRoundTrip(t *testing.T) {
	var records []byte
	for _, record := range []protocol.Record{
		{Kind: protocol.RecordOutcome, Outcome: protocol.Outcome{Status: protocol.OutcomeApplied, Results: []protocol.ResultCode{protocol.ResultOK, protocol.ResultWouldCross}}},
		{Kind: protocol.RecordOrderRejected, Rejection: protocol.OrderRejection{Operation: protocol.OperationPlaceOrder, Code: protocol.ResultWouldCross}},
		{Kind: protocol.RecordKeyAdded, Key: protocol.TraderKey{TradeOnly: true, Scope: &protocol.KeyScope{LastAccount: 9}}},
		{Kind: protocol.RecordLimitChanged, Limit: protocol.Limit{Kind: protocol.LimitFeeDiscountPPM, Value: 1000}},
	} {
		records = record.Append(records)
	}
	requireRoundTrip(t, [][]byte{protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionTrader, 1, records)})
}

func TestExtremeValuesRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	drawID := func() uint64 {
		return []uint64{0, 1, 1 << 63, 1<<64 - 1, random.Uint64() >> random.IntN(64), random.Uint64() << random.IntN(64)}[random.IntN(6)]
	}
	draw := func() int64 { return int64(drawID()) }
	drawLevels := func() []protocol.Level {
		return []protocol.Level{{Price: draw(), Quantity: draw()}, {Price: draw(), Quantity: draw()}}[:random.IntN(3)]
	}
	var shardSlices [][]byte
	for range 2000 {
		account, instrument, side := protocol.AccountID(drawID()), protocol.InstrumentID(drawID()), protocol.Side(random.IntN(2))
		record := protocol.Record{
			Kind:       protocol.RecordMarketData,
			MarketData: protocol.MarketData{Price: draw(), Volume: draw(), Imbalance: draw(), Bids: drawLevels(), Asks: drawLevels(), Demand: drawLevels(), Supply: drawLevels()},
			Outcome:    protocol.Outcome{Nonce: drawID(), Status: protocol.OutcomeApplied},
			Order: protocol.Order{
				ClientOrderID: drawID(), Account: account, Instrument: instrument, Side: side, TimeInForce: protocol.TimeInForce(random.IntN(3)), Price: draw(), Quantity: draw(),
			},
			Fill:    protocol.Fill{ClientOrderID: drawID(), Account: account, Instrument: instrument, Side: side, Price: draw(), Quantity: draw(), Remaining: draw(), Fee: draw()},
			Closure: protocol.OrderClosure{ClientOrderID: drawID(), Reason: protocol.CloseReason(1 + random.IntN(4)), Remaining: draw()},
			Posting: protocol.Posting{Account: account, Asset: protocol.AssetID(drawID()), Delta: draw(), Balance: draw()},
		}
		slice := protocol.AppendSection(protocol.AppendSliceHeader(nil), protocol.SectionInstrument, uint32(drawID()), record.Append(nil))
		var records []byte
		for _, record.Kind = range []protocol.RecordKind{protocol.RecordOutcome, protocol.RecordOrderOpened, protocol.RecordFill, protocol.RecordOrderClosed, protocol.RecordPosting} {
			records = record.Append(records)
		}
		shardSlices = append(shardSlices, protocol.AppendSection(slice, protocol.SectionTrader, uint32(drawID()), records))
	}
	requireRoundTrip(t, shardSlices)
}

func TestMalformedColumnsWithValidChecksumsDoNotPanic(t *testing.T) {
	shardSlices := generateSlices(t, protocol.LatestRules)[:40]
	encoded, random, errorCount := requireRoundTrip(t, shardSlices), rand.New(rand.NewPCG(2, 2)), 0
	for trial := range 30 * int(columnCount) {
		var mutated []byte
		frames := encoded
		for index := range int(columnCount) {
			content, err := objectstore.ReadFrame(&frames, nil)
			if require.NoError(t, err); index == trial%int(columnCount) {
				content = slices.Insert(content, random.IntN(len(content)+1), slices.Repeat([]byte{byte(random.Uint32())}, 1+random.IntN(9))...)
			}
			mutated = objectstore.AppendFrame(mutated, content)
		}
		if _, err := Decode(mutated, len(shardSlices)); err != nil {
			errorCount++
		}
	}
	require.Positive(t, errorCount)
}

func TestDecodingStopsAtATruncatedColumn(t *testing.T) {
	const recordCount = 1000
	var block coder
	block.writeRaw(columnStructure, 0, 0, byte(protocol.SectionInstrument), listEnd)
	block.writeRaw(columnSectionID, 0)
	block.writeRaw(columnRecordKind, slices.Repeat([]byte{byte(protocol.RecordMarketData)}, recordCount)...)
	for range 4 * recordCount {
		block.writeValue(columnLevelCount, maxLevelCount)
	}
	var frames []byte
	for _, content := range block.columns {
		frames = objectstore.AppendFrame(frames, content)
	}
	decoded, err := Decode(frames, 1)
	require.ErrorIs(t, err, errTruncatedColumn)
	require.Less(t, len(decoded[0]), 16*maxLevelCount, "output of %d bytes of frames", len(frames))
}
