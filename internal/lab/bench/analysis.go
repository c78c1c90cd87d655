package bench

import (
	"slices"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/lab/checker"
)

// analysis feeds the generators' histories to the checker and the statistics.
type analysis struct {
	checker    *checker.Checker
	statistics *statistics
	// completeThrough is indexed by generator.
	completeThrough []uint64
	// checkedBatch is the only field that may be read while consumeSegments runs.
	checkedBatch atomic.Uint64
}

func (a *analysis) consumeSegments(segments <-chan sourcedSegment) error {
	for segment := range segments {
		if err := a.statistics.addSegment(segment.Segment); err != nil {
			return err
		}
		a.completeThrough[segment.source] = segment.CompleteThrough
		a.checker.Add(segment.Segment)
		a.checker.CheckThrough(slices.Min(a.completeThrough))
		findings := a.checker.Report()
		a.statistics.updateViolationCount(findings.ViolationCount, findings.CheckedBatches)
		a.checkedBatch.Store(findings.CheckedBatches)
	}
	return nil
}

func (a *analysis) buildReport(stoppedAt time.Duration) *Report {
	findings := a.checker.Finish()
	a.statistics.updateViolationCount(findings.ViolationCount, findings.CheckedBatches)
	report := a.statistics.buildReport(stoppedAt)
	report.ViolationDetails = append([]checker.Violation{}, findings.Violations...)
	report.Checked = Checked{findings.CheckedBatches, findings.CheckedOperations, findings.CheckedReads}
	return report
}
