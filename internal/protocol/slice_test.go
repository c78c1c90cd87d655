package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
)

var sampleRecords = [...][]protocol.Record{
	protocol.SectionAsset: {{Kind: protocol.RecordAssetRegistered, Asset: sampleAsset}},
	protocol.SectionInstrument: {
		{Kind: protocol.RecordInstrumentListed, Instrument: sampleInstrument},
		{Kind: protocol.RecordMarketData, MarketData: protocol.MarketData{
			Price: 100, Volume: 4, Imbalance: -6,
			Bids: []protocol.Level{{Price: 99, Quantity: 3}, {Price: 97, Quantity: 200}}, Asks: []protocol.Level{{Price: 100, Quantity: 6}},
			Demand: []protocol.Level{{Price: 101, Quantity: 4}}, Supply: []protocol.Level{{Price: 100, Quantity: 10}},
		}},
		{Kind: protocol.RecordHaltChanged, Halted: true},
	},
	protocol.SectionTrader: {
		{Kind: protocol.RecordOutcome, Outcome: protocol.Outcome{
			Nonce: 77, IDPrefix: protocol.EnvelopeIDPrefix{0xab}, Status: protocol.OutcomeApplied,
			Results:   []protocol.ResultCode{protocol.ResultSelfTrade, protocol.ResultOK},
			Creations: []protocol.Creation{{Index: 1, ID: 8, Account: 16}},
		}},
		{Kind: protocol.RecordOutcome, Outcome: protocol.Outcome{Nonce: 78, Status: protocol.OutcomeUnrevealed}},
		{Kind: protocol.RecordWithholdingCharge, Charge: protocol.WithholdingCharge{Due: 8, Paid: 3, QuotaSlots: 4}},
		{Kind: protocol.RecordOrderOpened, Order: sampleOrder},
		{Kind: protocol.RecordOrderRejected, Rejection: protocol.OrderRejection{
			ClientOrderID: 301, Operation: protocol.OperationPlaceOrder, Code: protocol.ResultSelfTrade,
		}},
		{Kind: protocol.RecordFill, Fill: protocol.Fill{
			ClientOrderID: 300, Account: 5, Instrument: 7, Side: protocol.SideSell, Price: 10_060, Quantity: 4, Remaining: 8, Fee: 41,
		}},
		{Kind: protocol.RecordOrderClosed, Closure: protocol.OrderClosure{ClientOrderID: 300, Reason: protocol.CloseExpired, Remaining: 8}},
		{Kind: protocol.RecordKeyAdded, Key: protocol.TraderKey{Key: protocol.PublicKey{1}, TradeOnly: true}},
		{Kind: protocol.RecordKeyRevoked, Key: protocol.TraderKey{Key: protocol.PublicKey{2}}},
		{Kind: protocol.RecordAccountCreated, Account: 16},
		{Kind: protocol.RecordPosting, Posting: protocol.Posting{Account: 5, Asset: 1, Delta: -40, Balance: 960}},
	},
}

func encodeSampleSlice() []byte {
	slice := protocol.AppendSliceHeader(nil)
	for kind := protocol.SectionAsset; kind <= protocol.SectionTrader; kind++ {
		var records []byte
		for _, record := range sampleRecords[kind] {
			records = record.Append(records)
		}
		slice = protocol.AppendSection(slice, kind, 3, records)
	}
	return slice
}

func TestSliceFixture(t *testing.T) {
	slice := encodeSampleSlice()
	fixture.CheckBytes(t, "slice", slice)
	var expected, actual []string
	for _, records := range sampleRecords {
		for _, record := range records {
			expected = append(expected, record.String())
		}
	}
	require.NoError(t, protocol.VisitRecords(slice, func(_ *protocol.Section, record *protocol.Record) {
		actual = append(actual, record.String())
	}))
	require.Equal(t, expected, actual)
}

func TestStateOnlyRecordFixtures(t *testing.T) {
	for name, record := range map[string]protocol.Record{
		"withdrawal": {Kind: protocol.RecordOrdersWithdrawn, Withdrawal: protocol.Withdrawal{FilterByAccount: true, Account: 300, FilterByInstrument: true, Instrument: 7}},
		"terms":      {Kind: protocol.RecordTermsChanged, Terms: protocol.Terms{Instrument: sampleInstrument, FeeChanges: []protocol.FeeChange{{FirstBatch: 300, RatePPM: 25}}}},
		"sweep":      {Kind: protocol.RecordOrdersSwept, Sweep: protocol.Sweep{Instrument: 7, Side: protocol.SideSell, Price: 300, Batch: 1000}},
	} {
		fixture.CheckBytes(t, name, record.Append(nil))
		var reader protocol.RecordReader
		reader.Reset(&protocol.Section{Kind: protocol.SectionOrderChanges, Records: record.Append(nil)})
		require.True(t, reader.Next())
		require.Equal(t, record, reader.Record)
	}
}

func TestVisitRecordsRejectsInvalidStructure(t *testing.T) {
	sample, halt := encodeSampleSlice(), protocol.Record{Kind: protocol.RecordHaltChanged}
	for expected, slice := range map[string][]byte{
		"expected 1 bytes":                  nil,
		"bytes, got":                        sample[:len(sample)-1],
		"section trader 3 follows trader 3": protocol.AppendSection(encodeSampleSlice(), protocol.SectionTrader, 3),
		"record halt_changed is in":         protocol.AppendSection(encodeSampleSlice(), protocol.SectionTrader, 4, halt.Append(nil)),
	} {
		require.ErrorContains(t, protocol.VisitRecords(slice, func(*protocol.Section, *protocol.Record) {}), expected)
	}
}

func FuzzSliceIsCanonical(f *testing.F) {
	f.Add(encodeSampleSlice())
	f.Fuzz(func(t *testing.T, slice []byte) {
		encoded, sections := protocol.AppendSliceHeader(nil), protocol.NewSliceReader(slice)
		var reader protocol.RecordReader
		for sections.Next() && reader.Err() == nil {
			var records []byte
			for reader.Reset(&sections.Section); reader.Next(); {
				records = reader.Append(records)
			}
			encoded = protocol.AppendSection(encoded, sections.Kind, sections.ID, records)
		}
		if sections.Err() == nil && reader.Err() == nil {
			require.Equal(t, slice, encoded)
		}
	})
}
