package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// Each history is consistent with the market rules. Only the client's own times can contradict it.
func TestUnrevealedIsComparedWithWhatTheClientSent(t *testing.T) {
	revealAfter := func(delay time.Duration) func(_, _ *history.Envelope) {
		return func(rejected, _ *history.Envelope) { rejected.RevealedAt = rejected.AcknowledgedAt + delay }
	}
	repeatReveals := func(rejectedTimes, appliedTimes []time.Duration) func(_, _ *history.Envelope) {
		return func(rejected, applied *history.Envelope) {
			rejected.RevealedAt, rejected.RevealRepeatTimes, applied.RevealRepeatTimes = applied.RevealedAt, rejectedTimes, appliedTimes
		}
	}
	for name, test := range map[string]struct {
		batchCount int
		edit       func(rejected, applied *history.Envelope)
		detail     string
	}{
		"withheld":                  {lossWindowBatches, func(_, _ *history.Envelope) {}, ""},
		"late":                      {lossWindowBatches, revealAfter(100 * time.Millisecond), ""},
		"timely and rarely lost":    {maxLossBatches, revealAfter(time.Millisecond), ""},
		"timely and often lost":     {maxLossBatches + 1, revealAfter(time.Millisecond), "first half of the window"},
		"overtaken":                 {1, func(rejected, applied *history.Envelope) { rejected.RevealedAt = applied.RevealedAt }, "right behind"},
		"overtaken by a repetition": {1, repeatReveals(nil, []time.Duration{1}), ""},
		"overtaken by a repetition before a common one": {1, repeatReveals([]time.Duration{2}, []time.Duration{1, 2}), ""},
		"overtaken although both were repeated":         {1, repeatReveals([]time.Duration{1}, []time.Duration{1}), "right behind"},
		"closed early":                                  {1, func(rejected, _ *history.Envelope) { rejected.FinishedAt -= 20 * time.Millisecond }, "within the reveal window"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRecorder(t, protocoltest.NewGenesis(), 0)
			operations := []protocol.Operation{{Kind: protocol.OperationCancelAll}}
			for range test.batchCount {
				envelopes := []history.Envelope{r.sealEnvelope(1, operations), r.sealEnvelope(1, operations)}
				envelopes[0].Status = protocol.OutcomeUnrevealed
				r.recordBatch(envelopes)
				test.edit(&envelopes[0], &envelopes[1])
			}
			requireFirstViolation(t, r.check(), PromiseTimelyReveals, test.detail)
		})
	}
}

// requireFirstViolation requires no violation if detail is empty.
func requireFirstViolation(t *testing.T, report Report, promise Promise, detail string) {
	t.Helper()
	if detail == "" {
		require.Empty(t, report.Violations)
		return
	}
	require.NotEmpty(t, report.Violations)
	require.Contains(t, report.Violations[0].Detail, detail)
	require.Equal(t, promise, report.Violations[0].Promise)
}
