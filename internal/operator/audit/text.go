package audit

import (
	"fmt"
	"strings"
)

// String returns one line for each check, item of evidence and finding.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "ledger: verified %d batches on %d of %d shards\n", r.verifiedCount, len(r.Shards), r.ShardCount)
	if r.LastPartialBatch > 0 {
		fmt.Fprintf(&text, "ledger: verified the later batches up to %d on fewer shards\n", r.LastPartialBatch)
	}
	if r.PrunedBatch > 0 {
		fmt.Fprintf(&text, "ledger: the batches up to %d are pruned, so no state was replayed; audit the archive for that\n", r.PrunedBatch)
	}
	if len(r.Assets) > 0 {
		fmt.Fprintf(&text, "assets: summed each of %d assets over all shards after every batch\n", len(r.Assets))
	} else if len(r.Shards) < r.ShardCount {
		fmt.Fprintln(&text, "assets: not summed, because that needs a ledger node of every shard")
	}
	for _, replay := range r.Replays {
		fmt.Fprintf(&text, "%s: recomputed %d certified results after batch %d\n", replay.Node, replay.MatchedCount, replay.SnapshotBatch)
		if replay.StopReason != "" {
			fmt.Fprintf(&text, "%s: stopped early: %s\n", replay.Node, replay.StopReason)
		}
	}
	for _, unchecked := range r.Unchecked {
		fmt.Fprintf(&text, "not checked: %s\n", unchecked)
	}
	for _, evidence := range r.Evidence {
		fmt.Fprintf(&text, "evidence: %s %s\n", evidence.Node, evidence.Description)
	}
	return text.String() + formatFindings(r.Findings)
}

func formatFindings(findings []string) string {
	var text strings.Builder
	for _, finding := range findings {
		fmt.Fprintf(&text, "FINDING: %s\n", strings.ReplaceAll(finding, "\n", "; "))
	}
	return text.String()
}
