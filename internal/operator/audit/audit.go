// Package audit checks the data directories of ledger nodes and matchers against
// the genesis alone. It modifies nothing, so the nodes may be running.
//
// From the ledger nodes it verifies, for every batch, the certificate, the hash
// chain and each replica's slices, replays the postings and order events, and
// checks that each asset sums to zero over all shards. For each matcher it
// recomputes the retained batches from the certified snapshot, with every
// signature verified, and compares the results with the certified ones.
//
// Archive does the same for any range of batches from the archive alone, and exports them.
package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"kiwara.example/kiwara/internal/matcher/certify"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/governance"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// Source is the files of one node.
type Source struct {
	Node node.ID
	FS   storage.FS
}

// Report is the result of an audit.
type Report struct {
	// PrunedBatch is the last batch that some ledger node has pruned. The audit starts after it.
	PrunedBatch uint64 `json:"pruned_batch,omitempty"`
	// LastBatch is the last batch that was verified on every one of Shards.
	LastBatch uint64 `json:"last_batch"`
	// LastPartialBatch, if not 0, is the last of the later batches, which were verified on the shards that the logs have.
	LastPartialBatch uint64 `json:"last_partial_batch,omitempty"`
	Shards           []int  `json:"shards"`
	ShardCount       int    `json:"shard_count"`
	// Assets is as of LastBatch. It is empty unless Shards holds every shard, and the logs have every batch from 1 on.
	Assets  []AssetTotal    `json:"assets,omitempty"`
	Replays []ReplaySummary `json:"replays,omitempty"`
	// Evidence proves that matchers or gateways lied. The network tolerates that, so it is not a finding.
	Evidence []certify.Evidence `json:"evidence,omitempty"`
	// Unchecked describes the logs that end before or after LastBatch, as those of running nodes do.
	Unchecked []string `json:"unchecked,omitempty"`
	// Findings describes the failed checks. The audit passed if it is empty.
	Findings []string `json:"findings"`
	// verifiedCount counts the batches up to LastBatch that some log has.
	verifiedCount uint64
	// accessErr is the first failure to access a file, which says nothing about its content.
	accessErr error
}

// AssetTotal is the sum of one asset's balances, in units.
type AssetTotal struct {
	Symbol string `json:"symbol"`
	// Supply sums the positive balances, and Sum all of them.
	Supply int64 `json:"supply"`
	Sum    int64 `json:"sum"`
}

// ReplaySummary says which batches were recomputed from one matcher's files.
type ReplaySummary struct {
	Node          node.ID `json:"node"`
	SnapshotBatch uint64  `json:"snapshot_batch"`
	// MatchedCount counts the batches after SnapshotBatch that gave the certified result.
	MatchedCount uint64 `json:"matched_count"`
	// StopReason is set if the replay ended because the matcher lacks an input.
	StopReason string `json:"stop_reason,omitempty"`
}

func (r *Report) addFinding(format string, arguments ...any) {
	r.Findings = append(r.Findings, fmt.Sprintf(format, arguments...))
}

// addFailure makes err a finding about the files of id, unless they were inaccessible.
func (r *Report) addFailure(id node.ID, err error) {
	if storage.IsUnavailable(err) {
		r.accessErr = cmp.Or(r.accessErr, fmt.Errorf("the audit is incomplete: %s: %w", id, err))
	} else {
		r.addFinding("%s: %v", id, err)
	}
}

func (r *Report) addUnchecked(format string, arguments ...any) {
	r.Unchecked = append(r.Unchecked, fmt.Sprintf(format, arguments...))
}

// Run audits sources, which must include a ledger node, and calls onBatch after
// each batch. A failed check is a finding in the report, not an error.
func Run(ctx context.Context, genesis *protocol.Genesis, network *protocol.Network, sources []Source, onBatch func(batch uint64)) (*Report, error) {
	sourcesByRole := map[node.Role][]Source{}
	for _, source := range sources {
		sourcesByRole[source.Node.Role] = append(sourcesByRole[source.Node.Role], source)
	}
	if len(sourcesByRole[node.RoleLedger]) == 0 {
		return nil, fmt.Errorf("got %d data directories and none of a ledger node, expected at least one for the certified results", len(sources))
	}
	initial := Report{ShardCount: network.Parameters.ShardCount, Findings: []string{}}
	for _, source := range sources {
		if err := governance.AdoptStored(network, source.FS); err != nil {
			initial.addFailure(source.Node, err)
		}
	}
	var recomputations []*recomputation
	for _, source := range sourcesByRole[node.RoleMatcher] {
		recomputations = append(recomputations, recomputeDirectory(ctx, genesis, network, source))
	}
	for attempt := 1; ; attempt++ {
		report := new(initial)
		report.Findings = slices.Clone(initial.Findings)
		err := scanLedger(ctx, newLedgerAudit(genesis, network, sourcesByRole[node.RoleLedger], report), recomputations, onBatch)
		if err == nil || attempt == maxAttempts {
			return report, cmp.Or(ctx.Err(), report.accessErr, err)
		}
	}
}

// scanLedger completes ledger.report. An error means that a node has pruned batches before they were read.
func scanLedger(ctx context.Context, ledger *ledgerAudit, recomputations []*recomputation, onBatch func(batch uint64)) error {
	defer ledger.closeLogs()
	report := ledger.report
	var replays []*replayAudit
	for _, recomputed := range recomputations {
		replays = append(replays, &replayAudit{recomputation: recomputed, report: report})
	}
	for ctx.Err() == nil && report.accessErr == nil {
		certified, err := ledger.checkNextBatch()
		if errors.Is(err, errPruned) {
			return err
		} else if errors.Is(err, io.EOF) {
			ledger.sumAssets()
			break
		} else if err != nil {
			report.addFinding("%v", err)
			break
		}
		for _, replay := range replays {
			replay.compareBatch(certified)
		}
		if len(certified.Slices) == len(report.Shards) {
			report.LastBatch = certified.Batch()
			report.verifiedCount++
		} else {
			report.LastPartialBatch = certified.Batch()
		}
		onBatch(certified.Batch())
	}
	if report.LastBatch == 0 {
		report.addFinding("no batch was verified; expected batch %d of each of the shards %v", report.PrunedBatch+1, report.Shards)
	}
	for _, replay := range replays {
		replay.finishReport(ledger.network)
	}
	return nil
}
