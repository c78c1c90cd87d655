package checker

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// recordRequestHistory draws the operations of rules 5, which follow rules 4 at batch 10. Batch time advances by over two hours.
func recordRequestHistory(t testing.TB, seed uint64) *recorder {
	genesis := newLimitedGenesis(seed)
	genesis.Parameters.RulesVersion, genesis.Parameters.MaxOpenOrdersPerTrader = protocol.Rules4, 20
	r := newRecorder(t, genesis, seed)
	protocoltest.Amend(r.network, 10, protocol.SetParameters("rules_version", "5"))
	r.drawsRules2, r.drawsRules5 = seed%2 == 1, true
	for batch := 1; batch <= 140; batch++ {
		if batch%20 == 0 {
			r.timeOffset += time.Hour/3 - 20*batchInterval
		}
		r.recordBatch(r.drawEnvelopes())
	}
	return r
}

func TestRequestHistoriesHaveNoViolation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		require.Empty(t, recordRequestHistory(t, seed).check().Violations, "seed %d", seed)
	}
}

func TestEachRequestRecordIsChecked(t *testing.T) {
	t.Parallel()
	for kind, edit := range map[protocol.RecordKind]func(*protocol.Record){
		protocol.RecordOrderIDUsed:    func(r *protocol.Record) { r.UsedID.FirstBatch++ },
		protocol.RecordSessionOpened:  func(r *protocol.Record) { r.Session.RequestCount++ },
		protocol.RecordSessionRequest: func(r *protocol.Record) { r.Request.Reference = "" },
	} {
		r := recordRequestHistory(t, 0)
		require.True(t, slices.ContainsFunc(r.segments, func(segment *history.Segment) bool {
			return editMatchingRecord(segment, kind, func(record *protocol.Record) bool {
				edit(record)
				return true
			})
		}))
		requireFirstViolation(t, r.check(), PromiseClearingRule, kind.String())
	}
}

func TestSessionsAreEvictedAsInProduction(t *testing.T) {
	t.Parallel()
	r := newRecorder(t, protocoltest.NewGenesis(), 0)
	results := map[protocol.ResultCode]bool{}
	for batch := uint64(1); batch <= 400; batch++ {
		generation := batch - min(batch, r.source.Random.Uint64N(2*protocol.MaxSessionsPerTrader))
		r.recordBatch([]history.Envelope{r.sealEnvelope(1, []protocol.Operation{
			{Kind: protocol.OperationOpenSession, SessionID: r.source.Random.Uint64N(3 * protocol.MaxSessionsPerTrader), Generation: batch},
			{Kind: protocol.OperationSessionRequest, Generation: generation, GuardedCount: 1},
			{Kind: protocol.OperationCancelAll},
		})})
		results[r.segments[batch-1].Envelopes[0].Results[1]] = true
	}
	require.Equal(t, map[protocol.ResultCode]bool{protocol.ResultOK: true, protocol.ResultNotAuthorized: true}, results)
	require.Empty(t, r.check().Violations)
}

// The tick of 1 cent for a lot of 3 has no finite decimal form, and rules 3 store the largest expiry as none.
func TestRareAmendedOrdersAreAsInProduction(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion, genesis.Instruments[0].LotUnits = protocol.Rules3, 3
	r := newRecorder(t, genesis, 0)
	protocoltest.Amend(r.network, 2, protocol.SetParameters("rules_version", "5"))
	order := protocol.Order{ClientOrderID: 1, Account: 2, TimeInForce: protocol.GoodTillTime, ExpiryMS: math.MaxInt64, Price: 1, Quantity: 1}
	r.recordBatch([]history.Envelope{r.sealEnvelope(1, []protocol.Operation{{Kind: protocol.OperationPlaceOrder, Order: order}})})
	var operations []protocol.Operation
	for _, price := range []protocol.Decimal{{Mantissa: 666_667, Scale: 8}, {Mantissa: 666_666, Scale: 8}, {Mantissa: 1, Scale: 2}} {
		revision := &protocol.OrderRevision{Quantity: protocol.Decimal{Mantissa: 6}, Price: price}
		operations = append(operations, protocol.Operation{Kind: protocol.OperationAmendOrder, TargetOrderID: 1, Revision: revision})
	}
	r.recordBatch([]history.Envelope{r.sealEnvelope(1, operations)})
	require.Equal(t, []protocol.ResultCode{protocol.ResultOK, protocol.ResultInvalidPrice, protocol.ResultOK}, r.segments[1].Envelopes[0].Results)
	require.Empty(t, r.check().Violations)
}
