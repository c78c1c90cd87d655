package bench

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/checker"
	"kiwara.example/kiwara/internal/lab/history"
	"kiwara.example/kiwara/internal/lab/workload"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func printSavedHistory(t *testing.T, directory string, filter history.Filter) string {
	file, err := os.Open(filepath.Join(directory, historyFileName))
	require.NoError(t, err)
	defer file.Close()
	var text strings.Builder
	require.NoError(t, history.VisitFile(file, func(segment *history.Segment) error { return segment.Print(&text, filter) }))
	return text.String()
}

// newEmptyAnalysis has checked 100 batches without a record, and retains a few of them.
func newEmptyAnalysis(t *testing.T) (a *analysis, checkPart func(data []byte, completeThrough uint64)) {
	genesis := protocoltest.NewGenesis()
	a = &analysis{
		checker: checker.New(genesis, protocoltest.NewNetwork(genesis)), statistics: newStatistics(workload.New("test", workload.Phase{DurationSeconds: 1})),
		evidence: evidence{parentDirectory: t.TempDir(), limitBytes: 200},
	}
	checkPart = func(data []byte, completeThrough uint64) {
		segment, err := history.DecodeSegment(data)
		require.NoError(t, err)
		segment.CompleteThrough = completeThrough
		a.checkSegment(decodedPart{segment, data})
	}
	for batch := uint64(1); batch <= 100; batch++ {
		checkPart((&history.Settlement{Connection: 7, Batch: batch}).Append(nil), batch)
	}
	return a, checkPart
}

func TestCorrectHistoryIsNotSaved(t *testing.T) {
	a, _ := newEmptyAnalysis(t)
	require.Zero(t, a.buildReport(0).Violations)
	require.LessOrEqual(t, a.evidence.byteCount, a.evidence.limitBytes)
	require.Empty(t, a.evidence.directory)
}

func TestEnvelopeWithoutAnOutcomeCanBeTraced(t *testing.T) {
	a, checkPart := newEmptyAnalysis(t)
	envelope := history.Envelope{
		Connection: 7, Trader: 2, Nonce: 41, ID: protocol.Hash{1}, Verdict: protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: 98},
		Body: protocol.AppendBody(nil, protocol.Operation{Kind: protocol.OperationCancelOrder, TargetOrderID: 55}),
	}
	checkPart(envelope.Append(nil), 100)
	require.Equal(t, 1, a.buildReport(0).Violations)
	text := printSavedHistory(t, a.evidence.directory, history.Filter{Connection: new(uint32(7))})
	for _, expected := range []string{"trader=2 nonce=41", "verdict_batch=98 disposition=unanswered", "cancel_order 55", "settlement connection=7 batch=98 "} {
		require.Contains(t, text, expected)
	}
	require.NotContains(t, text, "batch=1 ")
}

func TestUncheckedBatchesAreRetainedBeyondTheLimit(t *testing.T) {
	a, checkPart := newEmptyAnalysis(t)
	checkPart((&history.Read{Batch: 101, Accounts: []protocol.AccountID{2}}).Append(nil), 100)
	for batch := uint64(101); batch <= 200; batch++ {
		checkPart((&history.Settlement{Batch: batch}).Append(nil), 100)
	}
	checkPart(nil, 200)
	require.Contains(t, printSavedHistory(t, a.evidence.directory, history.Filter{Batch: new(uint64(101))}), "read {")
}
