package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// The production clearing code and the model were written separately from the
// market rules, so this is also their differential test.
func TestProductionHistoriesHaveNoViolation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		report := recordRandomHistory(t, seed, 100).check()
		require.Empty(t, report.Violations, "seed %d", seed)
		require.EqualValues(t, 100, report.CheckedBatches)
		require.Equal(t, 100, report.CheckedReads)
		require.Greater(t, report.CheckedOperations, 1000)
	}
}

func TestUpgradedHistoriesHaveNoViolation(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		require.Empty(t, recordUpgradedHistory(t, seed).check().Violations, "seed %d", seed)
	}
}

func TestMassCloseOverSeveralBatchesHasNoViolation(t *testing.T) {
	t.Parallel()
	r := newRecorder(t, protocoltest.NewGenesis(), 0)
	var envelopes []history.Envelope
	for range 40 {
		operations := make([]protocol.Operation, protocol.MaxBodyOperations)
		for index := range operations {
			operations[index] = protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{
				ClientOrderID: r.source.Random.Uint64(), Account: 2, TimeInForce: protocol.GoodTillTime, Price: 100, Quantity: 1,
				ExpiryMS: (2 + int64(index%2)) * batchInterval.Milliseconds(),
			}}
		}
		envelopes = append(envelopes, r.sealEnvelope(1, operations))
	}
	r.recordBatch(envelopes)
	r.recordBatch([]history.Envelope{r.sealEnvelope(1, []protocol.Operation{{Kind: protocol.OperationCancelAll}})})
	for range 3 {
		r.recordBatch(r.drawEnvelopes())
	}
	require.Empty(t, r.check().Violations)
}

// editRecord changes the first record of the given kind.
func editRecord(segment *history.Segment, kind protocol.RecordKind, edit func(*protocol.Record)) {
	editMatchingRecord(segment, kind, func(record *protocol.Record) bool {
		edit(record)
		return true
	})
}

// editMatchingRecord changes the first record of the given kind that edit accepts, or deletes the
// first if edit is nil. It reports whether there was one.
func editMatchingRecord(segment *history.Segment, kind protocol.RecordKind, edit recordEdit) bool {
	var reader protocol.RecordReader
	for index := range segment.Settlements[0].Sections {
		section := &segment.Settlements[0].Sections[index]
		reader.Reset(section)
		for start := 0; reader.Next(); start = reader.Offset() {
			if reader.Kind != kind || edit != nil && !edit(&reader.Record) {
				continue
			}
			var replacement []byte
			if edit != nil {
				replacement = reader.Append(nil)
			}
			section.Records = slices.Concat(section.Records[:start], replacement, section.Records[reader.Offset():])
			return true
		}
	}
	return false
}

func findAppliedEnvelope(segment *history.Segment) *history.Envelope {
	return &segment.Envelopes[slices.IndexFunc(segment.Envelopes, func(e history.Envelope) bool { return e.Status == protocol.OutcomeApplied })]
}

// target is the part of a valid history that a test corrupts.
type target struct {
	*history.Segment
	next     *history.Segment
	envelope *history.Envelope
}

var corruptions = []struct {
	name    string
	promise Promise
	detail  string
	corrupt func(target)
}{
	{"acknowledged for another batch", PromiseDefiniteOutcome, "but was acknowledged", func(s target) { s.envelope.Verdict.Batch-- }},
	{"acknowledged and expired", PromiseDefiniteOutcome, "expired without", func(s target) { s.envelope.Disposition = history.DispositionExpired }},
	{"applied after its expiry", PromiseDefiniteOutcome, "after its expiry", func(s target) { s.envelope.ExpiryBatch = 1 }},
	{"forged", PromiseDefiniteOutcome, "invalid signature", func(s target) { s.envelope.Behavior = history.BehaviorBadSignature }},
	{"false rejection", PromiseDefiniteOutcome, "with results", func(s target) { s.envelope.Results[0] = protocol.ResultLastKey }},
	{"false quota verdict", PromiseDefiniteOutcome, "expected admitted", func(s target) {
		s.envelope.Status, s.envelope.Verdict.Code, s.envelope.RevealedAt = protocol.OutcomeOverQuota, protocol.VerdictOverQuota, 0
	}},
	{"nonce applied twice", PromiseDefiniteOutcome, "expected nonce_reused", func(s target) {
		retry := findAppliedEnvelope(s.next)
		retry.Trader, retry.Nonce = s.envelope.Trader, s.envelope.Nonce
	}},
	{"refused but applied", PromiseDefiniteOutcome, "unexpected record outcome", func(s target) {
		*s.envelope = history.Envelope{Disposition: history.DispositionRefused}
	}},
	{"never answered", PromiseDefiniteOutcome, "has no outcome", func(s target) {
		s.Envelopes = append(s.Envelopes, history.Envelope{ID: protocol.Hash{1}, ExpiryBatch: 6})
	}},
	{"second price", PromiseClearingRule, "unexpected record fill", func(s target) {
		editRecord(s.Segment, protocol.RecordFill, func(r *protocol.Record) { r.Fill.Price++ })
	}},
	{"missing fill", PromiseClearingRule, "did not receive the record fill", func(s target) { editMatchingRecord(s.Segment, protocol.RecordFill, nil) }},
	{"wrong volume", PromiseClearingRule, "market_data", func(s target) {
		editRecord(s.Segment, protocol.RecordMarketData, func(r *protocol.Record) { r.MarketData.Volume++ })
	}},
	{"omitted market data", PromiseClearingRule, "has no market data", func(s target) { editMatchingRecord(s.Segment, protocol.RecordMarketData, nil) }},
	{"market data without a change", PromiseClearingRule, "expected <nil>", func(s target) {
		records := (&protocol.Record{Kind: protocol.RecordMarketData}).Append(nil)
		s.Settlements[0].Sections = append(s.Settlements[0].Sections, protocol.Section{Kind: protocol.SectionInstrument, ID: 9, Records: records})
	}},
	{"time steps back", PromiseClearingRule, "before the previous time", func(s target) { s.Settlements[0].TimeMS = 1 }},
	{"created units", PromiseAtomicSettlement, "unexpected record posting", func(s target) {
		editRecord(s.Segment, protocol.RecordPosting, func(r *protocol.Record) { r.Posting.Balance++ })
	}},
	{"partly settled", PromiseAtomicSettlement, "did not receive the record posting", func(s target) { editMatchingRecord(s.Segment, protocol.RecordPosting, nil) }},
	{"batch repeated", PromiseOrderedReads, "saw this batch after", func(s target) { s.next.Settlements = append(s.next.Settlements, s.Settlements...) }},
	{"stale read", PromiseOrderedReads, "after it had seen", func(s target) { s.Reads[0].MinBatch++ }},
	{"wrong balance", PromiseOrderedReads, "in account 2", func(s target) { s.Reads[0].Balances[0].Amount++ }},
	{"omitted balance", PromiseOrderedReads, "read 0 of asset", func(s target) { s.Reads[0].Balances = s.Reads[0].Balances[1:] }},
	{"batch differs between connections", PromiseDurability, "saw the batch time", func(s target) {
		s.Settlements = append(s.Settlements, history.Settlement{Connection: 1, Batch: s.CompleteThrough})
	}},
	{"early reveal", PromiseSealing, "before its admission", func(s target) { s.envelope.RevealedAt = s.envelope.SealedAt }},
	{"applied without a reveal", PromiseSealing, "no valid reveal", func(s target) { s.envelope.RevealedAt = 0 }},
	{"joined after the cut", PromiseSealing, "after the membership", func(s target) { s.envelope.SealedAt += time.Millisecond }},
	{"refused after the acknowledgment", PromiseBoundedBacklog, "after its acknowledgment", func(s target) {
		s.envelope.Disposition = history.DispositionRefused
	}},
	{"unbounded backlog", PromiseBoundedBacklog, "settled only at", func(s target) { s.Settlements[0].ReceivedAt += time.Minute }},
}

func TestEachCorruptionIsReported(t *testing.T) {
	for _, test := range corruptions {
		t.Run(test.name, func(t *testing.T) {
			r := recordRandomHistory(t, 2, 10)
			test.corrupt(target{r.segments[3], r.segments[4], findAppliedEnvelope(r.segments[3])})
			requireFirstViolation(t, r.check(), test.promise, test.detail)
		})
	}
}

// A cluster that loses a settled batch continues from the state before it.
func TestLostBatchIsReported(t *testing.T) {
	seen, forgetful := recordRandomHistory(t, 2, 4), recordRandomHistory(t, 2, 3)
	forgetful.recordBatch(nil)
	forgetful.recordBatch(nil)
	seen.segments = append(seen.segments, forgetful.segments[4])
	require.NotZero(t, seen.check().ViolationCount)
}

func TestForwardedCopyOfARefusedEnvelopeMaySettleUnrevealed(t *testing.T) {
	r := recordRandomHistory(t, 2, 20)
	refusedCount := 0
	for _, segment := range r.segments {
		for index := range segment.Envelopes {
			if e := &segment.Envelopes[index]; e.Status == protocol.OutcomeUnrevealed {
				e.Behavior, e.Disposition = history.BehaviorDuplicated, history.DispositionRefused
				e.Verdict, e.Status, e.Batch = protocol.Verdict{}, 0, 0
				refusedCount++
			}
		}
	}
	require.NotZero(t, refusedCount)
	require.Empty(t, r.check().Violations)
}

func TestCheckedBatchesAreReleased(t *testing.T) {
	r := recordRandomHistory(t, 2, 200)
	checker := New(r.genesis, r.network)
	for _, segment := range r.segments {
		checker.Add(segment)
	}
	checker.CheckThrough(200)
	require.Empty(t, checker.pending)
	require.Len(t, checker.firstSeenAt, 4)
	require.Less(t, len(checker.nonces[1]), 20)
}
