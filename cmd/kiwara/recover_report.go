package main

import (
	"fmt"
	"strings"
	"time"

	disaster "kiwara.example/kiwara/internal/operator/recover"
	"kiwara.example/kiwara/internal/protocol"
)

func printRecoveryReport(request disaster.Request, report *disaster.Report) {
	plan, lastTime, stoppedAt := report.Plan, time.UnixMilli(report.LastHeader.TimeMS).UTC(), request.StoppedAt.UTC().Format(time.RFC3339Nano)
	fmt.Fprintf(&stdout, "The last result is that of batch %d, at %s. The next is unavailable:\n", plan.LastBatch, lastTime.Format(time.RFC3339Nano))
	for line := range strings.Lines(report.EndReason.Error()) {
		fmt.Fprintln(&stdout, "  "+escapeText(strings.TrimSpace(line)))
	}
	if report.MissingBatch != 0 {
		fmt.Fprintf(&stdout, "MISSING: the archived records of batch %d, which no source has. Balances include it. "+
			"Add a store that has it; otherwise an empty ledger node starts from the newest archived snapshot.\n", report.MissingBatch)
	}
	if request.Loss != disaster.LostEverything {
		if report.HasPendingBatch {
			fmt.Fprintf(&stdout, "Batch %d and later ones may have settled, and are not in the plan. The matchers settle them again with the same results, "+
				"so start them with their data directories.\n", plan.LastBatch+1)
		} else if report.MissingBatch == 0 && len(plan.LostRecords) == 0 {
			fmt.Fprintln(&stdout, "No settled batch is missing, unless the directories are backups.")
		}
		if report.MissingVoterCount > 0 {
			fmt.Fprintf(&stdout, "The given vote logs are %d short of a quorum. If too few matchers vote after the start, set trust_vote_log on abstaining ones, "+
				"one at a time and on at most %[1]d. Keep the other matchers' directories: another plan without them can void a settled batch.\n", report.MissingVoterCount)
		}
	} else {
		fmt.Fprintf(&stdout, "MISSING: batch %d and every later one, with all orders, fills, transfers and key changes after %s and until the stop, at %s at the latest.\n",
			plan.LastBatch+1, lastTime.Format(time.RFC3339Nano), stoppedAt)
		if report.FinalizedBatch < plan.LastBatch {
			fmt.Fprintf(&stdout, "The archive does not show which live amendments were submitted after batch %d. Pass each one that is not listed below as --amendment.\n", report.FinalizedBatch)
		}
		if report.HighestSeenBatch > plan.LastBatch {
			fmt.Fprintf(&stdout, "The sources show that the network reached at least batch %d.\n", report.HighestSeenBatch)
		}
	}
	fmt.Fprintf(&stdout, "The ledger resumes with %s.\n", disaster.DescribeReplicas(report.ResumingReplicas))
	fmt.Fprintf(&stdout, "The same sources and --stopped-at %s give the same digest.\n", stoppedAt)
}

func printPlan(network *protocol.Network, plan *disaster.Plan) {
	fmt.Fprintf(&stdout, "The plan restores batch %d, and certifies %d recomputed results.\n", plan.LastBatch, len(plan.Results))
	for _, lost := range plan.LostRecords {
		fmt.Fprintf(&stdout, "MISSING: the records of batches %d to %d, which no source has. The certified snapshot of batch %[2]d has their effects, "+
			"and no hash chain links it to the earlier batches. Add each source that may have them.\n", lost.FirstBatch, lost.LastBatch)
	}
	if len(plan.LostRecords) > 0 {
		fmt.Fprintln(&stdout, "Keep this plan's directory. Without an archive, a later recovery may need it as --earlier-plan.")
	}
	for _, marker := range plan.ReplacedMarkers {
		fmt.Fprintf(&stdout, "WARNING: snapshots/%s shows that a matcher has installed another plan. "+
			"Use this one only if no matcher has ever started with that one, and move away each directory that holds it.\n", marker)
	}
	if plan.Snapshot != nil {
		fmt.Fprintf(&stdout, "It skips batches %d to %d and closes every open order.\n", plan.LastBatch+1, plan.GetResumeBatch()-1)
	}
	for i := range plan.Amendments {
		fmt.Fprintln(&stdout, describeLiveAmendment(&plan.Amendments[i]))
		later := disaster.FindLaterReplacement(plan.Amendments, i)
		switch batch, replacesKey := plan.Amendments[i].EffectiveBatch, plan.Amendments[i].Change.Kind == protocol.ChangeTraderKey; {
		case later != nil && plan.Snapshot != nil && batch > plan.LastBatch:
			fmt.Fprintf(&stdout, "  Live amendment %d supersedes it.\n", later.Sequence)
		case replacesKey && batch > plan.LastBatch && batch < plan.GetResumeBatch():
			fmt.Fprintln(&stdout, "  Its batch is skipped, so it must be proposed again.")
		case !replacesKey && plan.Snapshot != nil && batch > plan.GetResumeBatch():
			fmt.Fprintf(&stdout, "  It takes effect early, in batch %d.\n", plan.GetResumeBatch())
			if kind := plan.Amendments[i].Change.Kind; kind == protocol.ChangeMember || kind == protocol.ChangePlacement {
				fmt.Fprintln(&stdout, "  Install the plan for each new key or node that it names, and start those processes.")
			}
		}
	}
	printReplacedKeys(network, plan)
	fmt.Fprintf(&stdout, "Plan digest: %s\nMissing signatures: %d\n", plan.ComputeDigest(network), plan.CountMissingSignatures(network))
}

func printReplacedKeys(network *protocol.Network, plan *disaster.Plan) {
	for _, line := range plan.DescribeReplacedKeys(network) {
		fmt.Fprintln(&stdout, "Replaced keys: "+line)
	}
}
