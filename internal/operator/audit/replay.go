package audit

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// replayAudit compares the results of one matcher's inputs with the certified ones.
type replayAudit struct {
	report  *Report
	summary ReplaySummary
	// replay is nil once it has ended.
	replay *replay.Replay
	// diverged is the result on which the matcher was outvoted, until it is compared.
	diverged *ledgerrpc.Entry
}

func newReplayAudit(genesis *protocol.Genesis, network *protocol.Network, source Source, report *Report) *replayAudit {
	audit := &replayAudit{report: report, summary: ReplaySummary{Node: source.Node}}
	opened, err := replay.OpenDirectory(genesis, network, source.FS)
	if err != nil {
		report.addFailure(source.Node, err)
		return audit
	}
	audit.replay, audit.diverged, audit.summary.SnapshotBatch = opened.Replay, opened.DivergedResult, opened.Start.Batch
	for _, evidence := range opened.Evidence {
		if !slices.ContainsFunc(report.Evidence, func(known certify.Evidence) bool {
			return known.Node == evidence.Node && known.Description == evidence.Description
		}) {
			report.Evidence = append(report.Evidence, evidence)
		}
	}
	return audit
}

// compareBatch must be called for consecutive batches.
func (a *replayAudit) compareBatch(certified *ledgerrpc.Entry) {
	if a.diverged != nil && a.diverged.Batch() == certified.Batch() {
		a.report.addFinding("%s was outvoted at batch %d: %s", a.summary.Node, certified.Batch(), describeDifference(a.diverged, certified))
		a.diverged = nil
	}
	if a.replay == nil || certified.Batch() <= a.summary.SnapshotBatch {
		return
	}
	result, err := a.replay.ClearNextBatch()
	for err == nil && result.Header.Batch < certified.Batch() {
		result, err = a.replay.ClearNextBatch()
	}
	switch {
	case errors.Is(err, io.EOF):
	case errors.Is(err, fs.ErrNotExist):
		a.summary.StopReason = err.Error()
	case err != nil:
		a.report.addFailure(a.summary.Node, err)
	case result.Header != certified.Certificate.Header:
		difference := describeDifference(ledgerrpc.NewEntry(result.Header, result.Slices, result.SliceTree), certified)
		a.report.addFinding("the inputs of %s give another result for batch %d: %s", a.summary.Node, certified.Batch(), difference)
	default:
		a.summary.MatchedCount++
		return
	}
	a.replay = nil
}

func (a *replayAudit) finishReport() {
	if a.diverged != nil {
		a.report.addFinding("%s was outvoted at batch %d, which the given ledger nodes do not hold", a.summary.Node, a.diverged.Batch())
	}
	a.report.Replays = append(a.report.Replays, a.summary)
}

// describeDifference names the first record in which computed, which has every
// shard, differs from certified, or else both headers.
func describeDifference(computed, certified *ledgerrpc.Entry) string {
	for _, certifiedSlice := range certified.Slices {
		for _, computedSlice := range computed.SelectShards([]int{certifiedSlice.Shard}).Slices {
			actual, expected := formatRecords(computedSlice.Data), formatRecords(certifiedSlice.Data)
			for i := range min(len(actual), len(expected)) {
				if actual[i] != expected[i] {
					return fmt.Sprintf("record %d of shard %d is [%s], and the certified one is [%s]", i, certifiedSlice.Shard, actual[i], expected[i])
				}
			}
		}
	}
	return fmt.Sprintf("the audited shards are equal, but the header is %+v, and the certified one is %+v",
		computed.Certificate.Header, certified.Certificate.Header)
}

// formatRecords describes each record of slice and then its end.
func formatRecords(slice []byte) (lines []string) {
	if err := protocol.VisitRecords(slice, func(section *protocol.Section, record *protocol.Record) {
		lines = append(lines, fmt.Sprintf("%s %d: %s", section.Kind, section.ID, record))
	}); err != nil {
		return append(lines, "malformed: "+err.Error())
	}
	return append(lines, "end of slice")
}
