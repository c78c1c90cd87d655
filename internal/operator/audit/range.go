package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"kiwara.example/kiwara/internal/clearing/exchange"
	resultarchive "kiwara.example/kiwara/internal/ledger/archive"
	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/platform/parallel"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

const incompleteAuditFormat = "the audit is incomplete; repeat it once the store answers: %w"

// RangeReport is the result of an audit of archived batches.
type RangeReport struct {
	Range
	// VerifiedCount counts the batches whose archived results passed on every shard, and
	// RecomputedCount those whose archived inputs gave the certified result.
	VerifiedCount   uint64 `json:"verified_count"`
	RecomputedCount uint64 `json:"recomputed_count"`
	// SkippedCount counts the batches that have no result because of a disaster recovery.
	SkippedCount uint64 `json:"skipped_count,omitempty"`
	// OperationCount covers the recomputed batches.
	OperationCount uint64 `json:"operation_count"`
	// Findings describes the failed checks. The audit passed if it is empty.
	Findings []string `json:"findings"`
}

// String returns one line for each check and finding.
func (r *RangeReport) String() string {
	var text strings.Builder
	batchCount := r.LastBatch - r.FirstBatch + 1 - r.SkippedCount
	fmt.Fprintf(&text, "range: batches %d to %d\n", r.FirstBatch, r.LastBatch)
	if r.SkippedCount > 0 {
		fmt.Fprintf(&text, "skipped: %d batches, by disaster recoveries\n", r.SkippedCount)
	}
	fmt.Fprintf(&text, "results: verified %d of %d batches on every shard\n", r.VerifiedCount, batchCount)
	fmt.Fprintf(&text, "inputs: recomputed %d of %d certified results, with %d operations\n", r.RecomputedCount, batchCount, r.OperationCount)
	return text.String() + formatFindings(r.Findings)
}

// span is the part of a range that is replayed from the snapshot of snapshotBatch, or from the genesis if that is 0.
type span struct {
	Range
	snapshotBatch uint64
}

// splitRange divides batches at the archived snapshots.
func (a *Archive) splitRange(batches Range) ([]span, error) {
	snapshotBatches, err := a.newInputReader().ListSnapshots()
	// A snapshot of a skipped batch may hold a void state.
	snapshotBatches = slices.DeleteFunc(snapshotBatches, func(batch uint64) bool { return a.Network.FindRecovery(batch) != nil })
	spans := []span{{Range: batches}}
	for _, recovery := range a.Network.ListRecoveries() {
		snapshotBatches = append(snapshotBatches, recovery.ResumeBatch-1)
	}
	slices.Sort(snapshotBatches)
	for _, batch := range slices.Compact(snapshotBatches) {
		if last := &spans[len(spans)-1]; batch < batches.FirstBatch {
			last.snapshotBatch = batch
		} else if batch < batches.LastBatch {
			last.LastBatch = batch
			spans = append(spans, span{Range{FirstBatch: batch + 1, LastBatch: batches.LastBatch}, batch})
		}
	}
	return spans, err
}

// removeSkippedBatches requires that only the end of a span is skipped by a disaster recovery.
func (a *Archive) removeSkippedBatches(spans []span) []span {
	for i := range spans {
		if recovery := a.Network.FindRecovery(spans[i].LastBatch); recovery != nil {
			spans[i].LastBatch = recovery.LastBatch
		}
	}
	return slices.DeleteFunc(spans, func(s span) bool { return s.LastBatch < s.FirstBatch })
}

// AuditRange verifies the archived results of batches, and recomputes them from the archived inputs. It
// runs up to jobCount replays at a time. A failed check is a finding in the report, not an error.
// An object that no store has supplied, while some store did not answer, is an error.
func (a *Archive) AuditRange(ctx context.Context, batches Range, jobCount int) (*RangeReport, error) {
	spans, err := a.splitRange(batches)
	if err != nil {
		return nil, err
	}
	spans = a.removeSkippedBatches(spans)
	parts := make([][2]RangeReport, len(spans))
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	parallel.Run(len(spans), jobCount, func(index int) {
		checks := [...]func(context.Context, span) (RangeReport, error){
			func(ctx context.Context, part span) (RangeReport, error) {
				return a.verifyResults(ctx, part, part.FirstBatch > batches.FirstBatch)
			},
			a.recomputeResults,
		}
		parallel.Run(len(checks), len(checks), func(check int) {
			var err error
			if parts[index][check], err = checks[check](ctx, spans[index]); err != nil {
				abort(fmt.Errorf(incompleteAuditFormat, err))
			}
		})
	})
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	report := &RangeReport{Range: batches, Findings: []string{}, SkippedCount: batches.LastBatch - batches.FirstBatch + 1}
	var recomputed []Range
	for index, part := range parts {
		recomputed = append(recomputed, Range{FirstBatch: spans[index].FirstBatch, LastBatch: spans[index].FirstBatch + part[1].RecomputedCount - 1})
		report.SkippedCount -= spans[index].LastBatch - spans[index].FirstBatch + 1
		report.VerifiedCount += part[0].VerifiedCount
		report.RecomputedCount, report.OperationCount = report.RecomputedCount+part[1].RecomputedCount, report.OperationCount+part[1].OperationCount
		for _, finding := range slices.Concat(part[0].Findings, part[1].Findings) {
			if !slices.Contains(report.Findings, finding) {
				report.Findings = append(report.Findings, finding)
			}
		}
	}
	if len(report.Findings) > 0 {
		if err := a.checkNewestSnapshotKeys(); err != nil {
			report.Findings = slices.Insert(report.Findings, 0, fmt.Sprintf("the other findings may be batches that an unknown disaster recovery has skipped; "+
				"%s: %v", missingAmendmentAdvice, err))
		}
	}
	if err := a.checkProofs(report, recomputed); err != nil {
		return nil, fmt.Errorf(incompleteAuditFormat, err)
	}
	if len(spans) == 0 {
		report.Findings = append(report.Findings, fmt.Sprintf("no batch was verified, because a disaster recovery has skipped batches %d to %d", batches.FirstBatch, batches.LastBatch))
	}
	return report, nil
}

// verifyResults checks each certificate, Merkle path and sum of postings, and the hash chain. It skips the rest of an unreadable segment.
// If hasPredecessor, the chain includes the batch before the span, whose own span reports it if it is unusable.
func (a *Archive) verifyResults(ctx context.Context, batches span, hasPredecessor bool) (report RangeReport, err error) {
	results, segmentBatches := a.newResultReader(), resultarchive.CountSegmentBatches(a.Network)
	chain := hashChain{network: a.Network}
	if recovery := a.Network.FindRecovery(batches.FirstBatch - 1); recovery != nil {
		chain.previousDigest = &recovery.ResultDigest
	} else if hasPredecessor {
		if header, err := results.ReadHeader(batches.FirstBatch - 1); storage.IsUnavailable(err) {
			return report, err
		} else if err == nil {
			chain.previousDigest = new(header.Digest(a.Network))
		}
	}
	for batch := batches.FirstBatch; batch <= batches.LastBatch && ctx.Err() == nil; batch++ {
		entry, err := results.ReadBatch(batch)
		if storage.IsUnavailable(err) {
			return report, err
		} else if err != nil {
			lastBatch := min((batch+segmentBatches-1)/segmentBatches*segmentBatches, batches.LastBatch)
			report.Findings = append(report.Findings, fmt.Sprintf("the results of batches %d to %d were not verified: %v", batch, lastBatch, err))
			batch, chain.previousDigest = lastBatch, nil
			continue
		}
		if err := errors.Join(chain.appendHeader(&entry.Certificate.Header), checkZeroSum(entry)); err != nil {
			report.Findings = append(report.Findings, err.Error())
		} else {
			report.VerifiedCount++
		}
	}
	return report, nil
}

// hashChain checks that consecutive results belong to one chain. Nodes that start with empty or old disks can certify a second one.
type hashChain struct {
	network *protocol.Network
	// previousDigest is nil if the preceding result is unknown.
	previousDigest *protocol.Hash
}

// appendHeader returns an error unless header follows the previous one, and equals the result that a recovery has restored at its batch.
func (c *hashChain) appendHeader(header *protocol.ResultHeader) (err error) {
	if c.previousDigest != nil {
		err = checkPrevious(header, *c.previousDigest)
	}
	digest := header.Digest(c.network)
	c.previousDigest = &digest
	if recovery := c.network.FindRecovery(header.Batch + 1); recovery != nil && recovery.LastBatch == header.Batch && recovery.ResultDigest != digest {
		err = errors.Join(err, fmt.Errorf("batch %d has result %s, but a disaster recovery has restored result %s", header.Batch, digest, recovery.ResultDigest))
	}
	return err
}

// openSpan moves batches.snapshotBatch back past each unusable snapshot, which is a finding in report.
// No replay crosses a disaster recovery.
func (a *Archive) openSpan(batches *span, report *RangeReport) (*replay.Replay, error) {
	for {
		batch := batches.snapshotBatch
		inputs, err := replay.OpenArchive(a.Genesis, a.newInputReader(), batch, batches.LastBatch)
		if err == nil || storage.IsUnavailable(err) || batch == 0 || a.Network.FindRecovery(batch) != nil {
			return inputs, err
		}
		report.Findings = append(report.Findings, fmt.Sprintf("the snapshot of batch %d is unusable: %v", batch, err))
		earlier, err := a.splitRange(Range{FirstBatch: batch, LastBatch: batch})
		if err != nil {
			return nil, err
		}
		batches.snapshotBatch = earlier[0].snapshotBatch
	}
}

// replaySpan calls visit for each recomputed batch of batches, until an error.
func (a *Archive) replaySpan(ctx context.Context, batches *span, report *RangeReport, visit func(*exchange.Result) error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	inputs, err := a.openSpan(batches, report)
	if err != nil {
		return err
	}
	for batch := batches.snapshotBatch + 1; batch <= batches.LastBatch && ctx.Err() == nil; batch++ {
		result, err := inputs.ClearNextBatch()
		if err == nil && batches.Contains(batch) {
			err = visit(result)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// recomputeResults compares headers, which cover the previous header, the input, the state and every slice.
func (a *Archive) recomputeResults(ctx context.Context, batches span) (report RangeReport, err error) {
	results := a.newResultReader()
	err = a.replaySpan(ctx, &batches, &report, func(result *exchange.Result) error {
		if header, err := results.ReadHeader(result.Header.Batch); err != nil {
			return err
		} else if header != result.Header {
			return explainMismatch(results, result, header)
		}
		report.RecomputedCount, report.OperationCount = report.RecomputedCount+1, report.OperationCount+uint64(result.OperationCount)
		a.reportBatch()
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(err, a.describeGaps(Range{FirstBatch: batches.snapshotBatch + 1, LastBatch: batches.FirstBatch + report.RecomputedCount}))
	}
	if storage.IsUnavailable(err) {
		return report, err
	} else if err != nil {
		report.Findings = append(report.Findings, fmt.Sprintf("batches %d to %d were not recomputed: %v", batches.FirstBatch+report.RecomputedCount, batches.LastBatch, err))
	}
	return report, nil
}

func explainMismatch(results *resultarchive.Reader, result *exchange.Result, certifiedHeader protocol.ResultHeader) error {
	certified, err := results.ReadBatch(result.Header.Batch)
	if err != nil {
		certified = &ledgerrpc.Entry{Certificate: protocol.ResultCertificate{Header: certifiedHeader}}
	}
	difference := describeDifference(ledgerrpc.NewEntry(result.Header, result.Slices, result.SliceTree), certified)
	return fmt.Errorf("the inputs give another result for batch %d: %s", result.Header.Batch, difference)
}

// describeGaps returns an error for each recorded gap that overlaps batches.
func (a *Archive) describeGaps(batches Range) error {
	gaps, err := a.newInputReader().ListGaps()
	for _, gap := range slices.DeleteFunc(gaps, func(gap inputarchive.Gap) bool {
		return gap.LastBatch < batches.FirstBatch || gap.FirstBatch > batches.LastBatch
	}) {
		err = errors.Join(err, fmt.Errorf("matcher:%d recorded a gap from batch %d to %d: %.200q", gap.Matcher, gap.FirstBatch, gap.LastBatch, gap.Reason))
	}
	return err
}
