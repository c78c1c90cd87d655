package audit

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"kiwara.example/kiwara/internal/clearing/exchange"
	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/matcher/replay"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// maxAttempts bounds the repetitions of a read whose files a running node has deleted meanwhile.
const maxAttempts = 5

// recomputation is the results of one matcher's inputs. It keeps only their headers, so that it can be complete
// before a long scan of the ledger, during which a running matcher deletes those inputs.
type recomputation struct {
	source                     Source
	open                       func() (*replay.Directory, error)
	snapshotBatch, closedBatch uint64
	// headers follow snapshotBatch. endErr has ended them.
	headers []protocol.ResultHeader
	endErr  error
	// lacksSettledInput is set if the matcher's own blocks show that the batch after headers has settled.
	lacksSettledInput bool
	evidence          []certify.Evidence
	damage            []error
	// diverged is the result on which the matcher was outvoted, or nil.
	diverged *ledgerrpc.Entry
}

func recomputeDirectory(ctx context.Context, genesis *protocol.Genesis, network *protocol.Network, source Source) (recomputed *recomputation) {
	for range maxAttempts {
		previous := recomputed
		recomputed = &recomputation{source: source, open: func() (*replay.Directory, error) { return replay.OpenDirectory(genesis, network, source.FS) }}
		recomputed.clearBatches(ctx, network)
		isComplete := len(recomputed.headers) > 0 && !recomputed.lacksSettledInput
		if isComplete || (previous != nil && previous.snapshotBatch == recomputed.snapshotBatch) {
			break
		}
	}
	return recomputed
}

func (r *recomputation) clearBatches(ctx context.Context, network *protocol.Network) {
	opened, err := r.open()
	if err != nil {
		r.endErr, r.lacksSettledInput = err, true
		return
	}
	r.snapshotBatch, r.closedBatch, r.evidence, r.diverged = opened.Start.Batch, opened.ClosedBatch, opened.Evidence, opened.DivergedResult
	r.damage = r.confirmDamage(opened.Damage)
	for ctx.Err() == nil {
		result, err := opened.ClearNextBatch()
		if r.endErr = err; err != nil {
			break
		}
		r.headers = append(r.headers, result.Header)
	}
	r.lacksSettledInput = r.getLastBatch() < network.ComputeProvenSettledBatch(r.closedBatch)
}

// confirmDamage returns the damage that a second scan finds too. A running matcher's writes and deletions can look like damage in one.
func (r *recomputation) confirmDamage(damage []error) []error {
	if len(damage) == 0 {
		return nil
	}
	reopened, err := r.open()
	if err != nil {
		return damage
	}
	return slices.DeleteFunc(damage, func(first error) bool {
		return !slices.ContainsFunc(reopened.Damage, func(second error) bool { return first.Error() == second.Error() })
	})
}

func (r *recomputation) getLastBatch() uint64 { return r.snapshotBatch + uint64(len(r.headers)) }

// recomputeEntry returns the result of a batch in headers, without its slices if the inputs are deleted.
func (r *recomputation) recomputeEntry(header protocol.ResultHeader) *ledgerrpc.Entry {
	opened, err := r.open()
	for err == nil && opened.Start.Batch < header.Batch {
		var result *exchange.Result
		if result, err = opened.ClearNextBatch(); err == nil && result.Header == header {
			return ledgerrpc.NewEntry(result.Header, result.Slices, result.SliceTree)
		}
	}
	return &ledgerrpc.Entry{Certificate: protocol.ResultCertificate{Header: header}}
}

// replayAudit compares a recomputation with the certified results.
type replayAudit struct {
	*recomputation
	report       *Report
	matchedCount uint64
	// isDivergenceCompared is set once diverged is in a finding, and hasMismatch once one of headers is.
	isDivergenceCompared, hasMismatch bool
}

// compareBatch must be called for consecutive batches.
func (a *replayAudit) compareBatch(certified *ledgerrpc.Entry) {
	batch := certified.Batch()
	if a.diverged != nil && a.diverged.Batch() == batch {
		a.report.addFinding("%s was outvoted at batch %d: %s", a.source.Node, batch, describeDifference(a.diverged, certified))
		a.isDivergenceCompared = true
	}
	if a.hasMismatch || batch <= a.snapshotBatch || batch > a.getLastBatch() {
		return
	}
	if header := a.headers[batch-a.snapshotBatch-1]; header == certified.Certificate.Header {
		a.matchedCount++
	} else {
		a.report.addFinding("the inputs of %s give another result for batch %d: %s", a.source.Node, batch, describeDifference(a.recomputeEntry(header), certified))
		a.hasMismatch = true
	}
}

// isAtSnapshot reports whether the ledger and the matcher's inputs end about at its oldest snapshot, so that nothing is left to recompute.
func (a *replayAudit) isAtSnapshot(network *protocol.Network) bool {
	lastBatch := max(a.report.LastBatch, a.report.LastPartialBatch)
	return a.closedBatch <= a.getLastBatch()+1 && network.ComputeProvenSettledBatch(max(lastBatch, a.snapshotBatch)) <= min(lastBatch, a.snapshotBatch)
}

func (a *replayAudit) finishReport(network *protocol.Network) {
	id, summary := a.source.Node, ReplaySummary{Node: a.source.Node, SnapshotBatch: a.snapshotBatch, MatchedCount: a.matchedCount}
	for _, evidence := range a.evidence {
		if !slices.ContainsFunc(a.report.Evidence, func(known certify.Evidence) bool {
			return known.Node == evidence.Node && known.Description == evidence.Description
		}) {
			a.report.Evidence = append(a.report.Evidence, evidence)
		}
	}
	for _, err := range a.damage {
		a.report.addFailure(id, err)
	}
	if a.diverged != nil && !a.isDivergenceCompared {
		a.report.addFinding("%s was outvoted at batch %d, which the given ledger nodes do not hold", id, a.diverged.Batch())
	}
	isMissing := errors.Is(a.endErr, fs.ErrNotExist)
	if isMissing {
		summary.StopReason = a.endErr.Error()
	}
	switch {
	case a.hasMismatch:
	case isMissing && a.lacksSettledInput:
		a.report.addFinding("%s: the batches after %d were not recomputed: %v", id, a.getLastBatch(), a.endErr)
	case a.endErr != nil && !isMissing && !errors.Is(a.endErr, io.EOF):
		a.report.addFailure(id, a.endErr)
	case a.matchedCount == 0 && a.diverged == nil && !a.isAtSnapshot(network):
		a.report.addFinding("%s: no certified result was recomputed; its %d batches after %d are not among the verified ones", id, len(a.headers), a.snapshotBatch)
	}
	a.report.Replays = append(a.report.Replays, summary)
}

// describeDifference names the first record in which computed, which has every
// shard, differs from certified, or else both headers.
func describeDifference(computed, certified *ledgerrpc.Entry) string {
	if len(computed.Slices) == 0 {
		return fmt.Sprintf("the header is %+v, and the certified one is %+v", computed.Certificate.Header, certified.Certificate.Header)
	}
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
