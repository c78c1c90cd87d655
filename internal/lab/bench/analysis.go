package bench

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/kiwara/internal/lab/checker"
	"kiwara.example/kiwara/internal/lab/history"
)

// analysis feeds the generators' histories to the statistics and the checker. Decoding, the statistics
// and the checker are stages of a pipeline, each on its own goroutines.
type analysis struct {
	checker    *checker.Checker
	statistics *statistics
	// findings has the checker's counts after each step that added a violation.
	findings []checker.Report
	evidence evidence
	// checkedBatch is the only field that may be read while consumeHistories runs.
	checkedBatch atomic.Uint64
}

// consumeHistories returns once it has checked the last part of every stream.
func (a *analysis) consumeHistories(ctx context.Context, streams []*historyStream) error {
	stages, ctx := errgroup.WithContext(ctx)
	var sources []*segmentSource
	for _, stream := range streams {
		source := &segmentSource{segments: make(chan decodedPart, 1)}
		sources = append(sources, source)
		go func() {
			source.err = decodeSegments(ctx, stream, source.segments)
			close(source.segments)
		}()
	}
	// The checker works in bursts of one batch, for which each generator sends a few segments.
	merged := make(chan decodedPart, 2*len(streams))
	stages.Go(func() error {
		defer close(merged)
		return a.mergeSegments(ctx, sources, merged)
	})
	stages.Go(func() error {
		for segment := range merged {
			a.checkSegment(segment)
		}
		return nil
	})
	return stages.Wait()
}

// decodedPart is a segment and the bytes that it aliases.
type decodedPart struct {
	*history.Segment
	data []byte
}

// segmentSource is the decoded history of one generator.
type segmentSource struct {
	segments chan decodedPart
	// err is valid once segments is closed.
	err             error
	completeThrough uint64
}

func decodeSegments(ctx context.Context, stream *historyStream, segments chan<- decodedPart) error {
	for {
		part, isFound := stream.takePart()
		if !isFound {
			return nil
		}
		segment, err := history.DecodeSegment(part.data)
		if err != nil {
			return err
		}
		segment.CompleteThrough = part.completeThrough
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case segments <- decodedPart{segment, part.data}:
		}
	}
}

func compareSources(a, b *segmentSource) int {
	return cmp.Compare(a.completeThrough, b.completeThrough)
}

// mergeSegments always reads the source that is furthest behind, so that the checker holds only a few batches.
// It sets each segment's CompleteThrough to the batch through which all sources are complete.
func (a *analysis) mergeSegments(ctx context.Context, sources []*segmentSource, merged chan<- decodedPart) error {
	for open := slices.Clone(sources); len(open) > 0 && ctx.Err() == nil; {
		source := slices.MinFunc(open, compareSources)
		segment, isOpen := <-source.segments
		if !isOpen {
			if source.err != nil {
				return source.err
			}
			open = slices.DeleteFunc(open, func(other *segmentSource) bool { return other == source })
			continue
		}
		if err := a.statistics.addSegment(segment.Segment); err != nil {
			return err
		}
		source.completeThrough = segment.CompleteThrough
		segment.CompleteThrough = slices.MinFunc(sources, compareSources).completeThrough
		merged <- segment
	}
	return context.Cause(ctx)
}

func (a *analysis) checkSegment(segment decodedPart) {
	previous := a.checker.Report()
	a.evidence.addPart(segment.data, segment.Segment, previous.CheckedBatches)
	a.checker.Add(segment.Segment)
	a.checker.CheckThrough(segment.CompleteThrough)
	findings := a.checker.Report()
	if findings.ViolationCount > previous.ViolationCount {
		a.findings = append(a.findings, findings)
	}
	// Only the violations that the report lists are saved, which bounds the file.
	if len(findings.Violations) > len(previous.Violations) {
		a.evidence.saveParts()
	}
	a.checkedBatch.Store(findings.CheckedBatches)
}

func (a *analysis) buildReport(stoppedAt time.Duration) *Report {
	previousCount := a.checker.Report().ViolationCount
	findings := a.checker.Finish()
	if findings.ViolationCount > previousCount {
		a.evidence.saveParts()
	}
	for _, step := range append(a.findings, findings) {
		a.statistics.updateViolationCount(step.ViolationCount, step.CheckedBatches)
	}
	report := a.statistics.buildReport(stoppedAt)
	report.ViolationDetails = append([]checker.Violation{}, findings.Violations...)
	report.Checked = Checked{findings.CheckedBatches, findings.CheckedOperations, findings.CheckedReads, findings.CheckedMarketUpdates}
	return report
}
