package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

func TestControlOperationsFixture(t *testing.T) {
	operations := []protocol.Operation{
		{Kind: protocol.OperationAddKey, Key: protocol.PublicKey{1}, ReadOnly: true},
		{Kind: protocol.OperationSetMarket, Instrument: 300, Setting: protocol.SettingBandPPM, Amount: 50_000},
		{Kind: protocol.OperationSetHaltAll, Halted: true},
		{Kind: protocol.OperationSetSuspension, Trader: 200, Suspended: true},
		{Kind: protocol.OperationCancelKeyReplacement},
	}
	body := protocol.AppendBody(nil, operations...)
	fixture.CheckBytes(t, "control_body", body)
	decoded, err := protocol.DecodeBody(nil, body)
	require.NoError(t, err)
	require.Equal(t, operations, decoded)
}

// The rows hold the payloads of the controls' three records.
func TestControlRowsFixture(t *testing.T) {
	listing := ledgerrpc.Listing{
		Instrument: sampleInstrument, Halted: true, Band: protocol.BandState{Reference: 1, Drift: -2, TypicalLots: 3, ReopeningTimeMS: 4, ProvisionalReference: 11},
		Settings: protocol.MarketSettings{
			FeeChanges: []protocol.FeeChange{{FirstBatch: 5, RatePPM: 6}}, PriceStep: 7, MaxOrderValue: 8, BandPPM: 9, PauseMS: 10, Delisted: true,
		},
	}
	trader := ledgerrpc.Trader{
		Keys: []protocol.TraderKey{{ReadOnly: true}}, Accounts: []ledgerrpc.AccountRange{{First: 1, Count: 2}},
		Status: protocol.TraderStatus{Suspended: true, ReplacementKey: protocol.PublicKey{3}, ReplacementTimeMS: 4},
	}
	encoded := trader.Append(listing.Append(nil))
	fixture.CheckBytes(t, "control_rows", encoded)
	decoder := codec.NewDecoder(encoded)
	require.Equal(t, listing, ledgerrpc.ReadListing(decoder))
	require.Equal(t, trader, ledgerrpc.ReadTrader(decoder))
	require.NoError(t, decoder.Finish())
}

func TestTraderLimitsRowFixture(t *testing.T) {
	trader := ledgerrpc.Trader{
		Keys: []protocol.TraderKey{{}}, Accounts: []ledgerrpc.AccountRange{{First: 1, Count: 2}}, Status: protocol.TraderStatus{Suspended: true},
		Limits: protocol.Limits{protocol.LimitQuotaSlots: 65_536, protocol.LimitHistoryRate: 3},
	}
	encoded := trader.Append(nil)
	fixture.CheckBytes(t, "trader_limits_row", encoded)
	decoder := codec.NewDecoder(encoded)
	require.Equal(t, trader, ledgerrpc.ReadTrader(decoder))
	require.NoError(t, decoder.Finish())
}

func TestBandWithoutReferenceFixture(t *testing.T) {
	band := protocol.BandState{SmallAuctionCount: 300, TypicalLots: 3}
	checkRecordFixture(t, "record_band_without_reference", protocol.SectionInstrument, protocol.Record{Kind: protocol.RecordBandChanged, Band: band})
}
