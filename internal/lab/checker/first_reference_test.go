package checker

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Random histories have prices at which every trade sets a reference. This one has small trades, and often removes the reference.
func TestFirstReferenceIsChecked(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.BandPPM, genesis.Parameters.RulesVersion = protocol.DefaultBandPPM, protocol.Rules4
	r, random := newRecorder(t, genesis, 0), rand.New(rand.NewPCG(1234, 0))
	protocoltest.Amend(r.network, 30, protocol.SetParameters("rules_version", "5"))
	for range 100 {
		r.applyOperations(0, protocol.Operation{Kind: protocol.OperationSetMarket, Setting: protocol.SettingBandReference})
		price := []int64{1, 2, 10, 333, 999, 1000}[random.IntN(6)]
		for range 1 + random.IntN(6) {
			order := protocol.Order{ClientOrderID: r.nonce, TimeInForce: protocol.OneBatch, Price: price, Quantity: []int64{1, 50, 99, 100, 1000}[random.IntN(5)]}
			var envelopes []history.Envelope
			for index, side := range []protocol.Side{protocol.SideBuy, protocol.SideSell} {
				trader := protocol.TraderID(1 + index)
				order.Account, order.Side = protocol.AccountID(2*trader), side
				envelopes = append(envelopes, r.sealEnvelope(trader, []protocol.Operation{{Kind: protocol.OperationPlaceOrder, Order: order}}))
			}
			r.recordBatch(envelopes)
		}
	}
	require.Empty(t, r.check().Violations)

	falsifyCount := func(record *protocol.Record) bool {
		return incrementIf(record.Band.SmallAuctionCount > 1, &record.Band.SmallAuctionCount)
	}
	for _, segment := range r.segments {
		editMatchingRecord(segment, protocol.RecordBandChanged, falsifyCount)
	}
	requireFirstViolation(t, r.check(), findPromise(protocol.RecordBandChanged), protocol.RecordBandChanged.String())
}
