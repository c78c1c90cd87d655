package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	millisecond = time.Millisecond
	brokerID    = 100
)

var (
	validOrder    = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{Price: 10_000, Quantity: 1}}
	unfundedOrder = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{Price: 1, Quantity: workload.UnfundedLots}}
	cancelOrder   = protocol.Operation{Kind: protocol.OperationCancelOrder}
)

// newAppliedEnvelope was due at 100 ms, sealed 50 ms late, and settled at 400 ms.
func newAppliedEnvelope(operation protocol.Operation, result protocol.ResultCode) history.Envelope {
	return history.Envelope{
		Trader: brokerID, ID: protocol.Hash{1}, Body: protocol.AppendBody(nil, operation),
		Verdict:     protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: 1},
		Disposition: history.DispositionSettled, Status: protocol.OutcomeApplied, Results: []protocol.ResultCode{result},
		IntendedAt: []time.Duration{100 * millisecond},
		SealedAt:   150 * millisecond, AcknowledgedAt: 200 * millisecond, FinishedAt: 400 * millisecond,
	}
}

func newUnappliedEnvelope(behavior history.Behavior, disposition history.Disposition, status protocol.OutcomeStatus) history.Envelope {
	envelope := newAppliedEnvelope(validOrder, 0)
	envelope.Behavior, envelope.Disposition, envelope.Status = behavior, disposition, status
	envelope.Results, envelope.RefusalCode = nil, "overloaded"
	return envelope
}

// summarizeSegment uses two phases of one second, and stops at 3 s.
func summarizeSegment(t *testing.T, segment history.Segment) *Report {
	collected := newStatistics(workload.New("test", workload.Phase{DurationSeconds: 1}, workload.Phase{DurationSeconds: 1}))
	require.NoError(t, collected.addSegment(&segment))
	return collected.buildReport(3 * time.Second)
}

func TestFailedShareCountsOnlyValidOperations(t *testing.T) {
	report := summarizeSegment(t, history.Segment{Envelopes: []history.Envelope{
		newAppliedEnvelope(validOrder, protocol.ResultOK),
		newAppliedEnvelope(validOrder, protocol.ResultSelfTrade),
		newAppliedEnvelope(validOrder, protocol.ResultInsufficientFunds),
		newAppliedEnvelope(cancelOrder, protocol.ResultUnknownOrder),
		newUnappliedEnvelope(history.BehaviorHonest, history.DispositionRefused, 0),
		newUnappliedEnvelope(history.BehaviorHonest, history.DispositionExpired, 0),
		newUnappliedEnvelope(history.BehaviorHonest, history.DispositionUnanswered, 0),
		newUnappliedEnvelope(history.BehaviorDuplicated, history.DispositionSettled, protocol.OutcomeUnrevealed),

		newAppliedEnvelope(unfundedOrder, protocol.ResultInsufficientFunds),
		newUnappliedEnvelope(history.BehaviorWithheld, history.DispositionSettled, protocol.OutcomeUnrevealed),
		newUnappliedEnvelope(history.BehaviorLateReveal, history.DispositionSettled, protocol.OutcomeUnrevealed),
		newUnappliedEnvelope(history.BehaviorBadReveal, history.DispositionSettled, protocol.OutcomeUnrevealed),
		newUnappliedEnvelope(history.BehaviorBadSignature, history.DispositionExpired, 0),
	}})
	require.Equal(t, 4.0/8, report.FailedShare)
	require.Equal(t, 2.0/8, report.RejectedShare)
	require.Equal(t, map[string]uint64{"overloaded": 1, "expired": 1, "unanswered": 1, "unrevealed": 1}, report.Failures)
	require.InDelta(t, 3.0/13, report.InvalidShare, 1e-6)
	require.Equal(t, 13.0, report.Phases[0].OfferedPerSecond)
	require.Equal(t, 5.0, report.Phases[0].SettledPerSecond)
}

func TestLatencyStartsAtEachOperationsIntendedTime(t *testing.T) {
	bundle := newAppliedEnvelope(validOrder, protocol.ResultOK)
	bundle.Trader, bundle.Body, bundle.Results = 0, protocol.AppendBody(nil, validOrder, validOrder), make([]protocol.ResultCode, 2)
	bundle.IntendedAt, bundle.FinishedAt = []time.Duration{900 * millisecond, 1100 * millisecond}, 1300*millisecond
	report := summarizeSegment(t, history.Segment{Envelopes: []history.Envelope{newAppliedEnvelope(validOrder, protocol.ResultOK), bundle}})
	require.Equal(t, Latency{100, 100, 100, 100}, report.OtherTraders.AckMS)
	require.Equal(t, Latency{300, 300, 300, 300}, report.OtherTraders.SettleMS)
	require.Equal(t, 400.0, report.Phases[0].MarketMakers.SettleMS.P50)
	require.Equal(t, 200.0, report.Phases[1].SettleMS.Max)
	require.Equal(t, 1.5, report.OperationsPerSignature)
}

func TestBacklogLowersTheSettledRate(t *testing.T) {
	delayed := newAppliedEnvelope(validOrder, protocol.ResultOK)
	delayed.FinishedAt += 4 * time.Second
	report := summarizeSegment(t, history.Segment{Envelopes: []history.Envelope{newAppliedEnvelope(validOrder, protocol.ResultOK), delayed}})
	require.Equal(t, 0.5, report.Phases[0].SettledPerSecond)
}

func TestGapsAndUnsettledBatches(t *testing.T) {
	acknowledged := newAppliedEnvelope(validOrder, protocol.ResultOK)
	acknowledged.Verdict.Batch, acknowledged.AcknowledgedAt = 15, 800*millisecond
	report := summarizeSegment(t, history.Segment{
		Envelopes: []history.Envelope{acknowledged},
		Settlements: []history.Settlement{
			{Batch: 10, ReceivedAt: -time.Second},
			{Batch: 11, ReceivedAt: 200 * millisecond},
			{Batch: 12, ReceivedAt: 700 * millisecond},
			{Batch: 12, ReceivedAt: 400 * millisecond, Connection: 1},
			{Batch: 13, ReceivedAt: 1100 * millisecond},
		},
	})
	require.EqualValues(t, 3, report.MaxUnsettledBatches)
	require.Equal(t, 700.0, report.Phases[0].MaxSettlementGapMS)
	require.Equal(t, 1900.0, report.Phases[1].MaxSettlementGapMS, "a stall that never ends is a gap")
}

func TestFeeIsHonestUnlessItsTraderWithheldInTheSameBatch(t *testing.T) {
	var segment history.Segment
	for trader, behavior := range []history.Behavior{
		history.BehaviorHonest, history.BehaviorDuplicated, history.BehaviorWithheld, history.BehaviorLateReveal, history.BehaviorBadReveal,
	} {
		envelope := newUnappliedEnvelope(behavior, history.DispositionSettled, protocol.OutcomeUnrevealed)
		envelope.Trader, envelope.Batch = protocol.TraderID(trader), 2
		charge := protocol.Record{Kind: protocol.RecordWithholdingCharge, Charge: protocol.WithholdingCharge{Due: 1 << trader}}
		sections := []protocol.Section{{Kind: protocol.SectionTrader, ID: uint32(trader), Records: charge.Append(nil)}}
		segment.Envelopes = append(segment.Envelopes, envelope)
		for batch := uint64(1); batch <= 3; batch++ {
			segment.Settlements = append(segment.Settlements, history.Settlement{Batch: batch, ReceivedAt: 400 * millisecond, Sections: sections})
		}
	}
	report := summarizeSegment(t, segment)
	require.EqualValues(t, 3*0b11111, report.WithholdingFees)
	require.EqualValues(t, 2*0b11111+0b00011, report.HonestWithholdingFees)
}

func TestOperationsThatWereHeldPastACutAreCounted(t *testing.T) {
	segment := history.Segment{Envelopes: []history.Envelope{newAppliedEnvelope(validOrder, protocol.ResultOK)}}
	for _, times := range []struct{ intended, sealed time.Duration }{{100, 160}, {148, 160}, {170, 300}, {130, 131}} {
		later := newAppliedEnvelope(validOrder, protocol.ResultOK)
		later.Verdict.Batch, later.IntendedAt[0], later.SealedAt = 2, times.intended*millisecond, times.sealed*millisecond
		segment.Envelopes = append(segment.Envelopes, later)
	}
	require.Equal(t, 1.0/5, summarizeSegment(t, segment).MissedCutShare)
}

func TestFillsAndAccountsPerBatch(t *testing.T) {
	var records []byte
	for _, account := range []protocol.AccountID{workload.HotAccount, workload.HotAccount, workload.HotAccount, 1} {
		records = (&protocol.Record{Kind: protocol.RecordFill, Fill: protocol.Fill{Account: account}}).Append(records)
	}
	sections := []protocol.Section{{Kind: protocol.SectionTrader, Records: records}}
	report := summarizeSegment(t, history.Segment{Settlements: []history.Settlement{
		{Batch: 1, ReceivedAt: 200 * millisecond, Sections: sections},
		{Batch: 2, ReceivedAt: 400 * millisecond, Sections: sections},
	}})
	require.Equal(t, 4.0, report.FillsPerBatch)
	require.Equal(t, 2.0, report.AccountsPerBatch)
	require.Equal(t, 0.75, report.HotAccountFillShare)
}

func TestAcknowledgedLostCountsWithheldOperationsOnlyWithEscrow(t *testing.T) {
	refused := newUnappliedEnvelope(history.BehaviorHonest, history.DispositionRefused, 0)
	refused.Verdict = protocol.Verdict{}
	segment := history.Segment{Envelopes: []history.Envelope{
		newAppliedEnvelope(validOrder, protocol.ResultOK), refused,
		newUnappliedEnvelope(history.BehaviorHonest, history.DispositionSettled, protocol.OutcomeMalformed),
		newUnappliedEnvelope(history.BehaviorHonest, history.DispositionUnanswered, 0),
		newUnappliedEnvelope(history.BehaviorWithheld, history.DispositionSettled, protocol.OutcomeUnrevealed),
		newUnappliedEnvelope(history.BehaviorBadReveal, history.DispositionSettled, protocol.OutcomeMalformed),
	}}
	for mode, lostCount := range map[protocol.RevealMode]uint64{protocol.RevealTrader: 2, protocol.RevealEscrow: 3} {
		load := workload.New("test", workload.Phase{DurationSeconds: 1})
		load.RevealMode = mode
		collected := newStatistics(load)
		require.NoError(t, collected.addSegment(&segment))
		report := collected.buildReport(time.Second)
		require.Equal(t, lostCount, report.AcknowledgedLost)
		require.Equal(t, 1/float64(lostCount+2), report.RefusedShare)
	}
}

func TestMarketDataDelayIncludesUpdatesThatArriveAfterTheLoad(t *testing.T) {
	newMarketBatch := func(receivedAt, delay time.Duration) history.MarketBatch {
		return history.MarketBatch{ReceivedAt: receivedAt, Delay: delay, IsMeasured: true, Markets: []history.MarketUpdate{{DataDigest: 1}}}
	}
	report := summarizeSegment(t, history.Segment{MarketBatches: []history.MarketBatch{
		newMarketBatch(500*millisecond, 100*millisecond),
		newMarketBatch(2500*millisecond, 2000*millisecond),
		newMarketBatch(2900*millisecond, 700*millisecond),
	}})
	require.InEpsilon(t, 2000, report.Phases[0].MarketDataMS.Max, 0.05)
	require.InEpsilon(t, 700, report.Phases[1].MarketDataMS.Max, 0.05)
	require.InEpsilon(t, 700, report.MarketDataMS.P50, 0.05)
	require.InEpsilon(t, 0.5, report.MarketUpdatesPerSecond, 0.001)
}
