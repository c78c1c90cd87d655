package ledger

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A gap is lost once every host of every placement has reported that it lacks those batches. Removing any data directory
// then loses none of them, so a lost gap delays no key replacement, handover or wipe. The backfill keeps asking for it.
//
// A silent host may have the last copy, and so may the previous process of a host whose key was replaced.
// The successor therefore reports no gap from before its key until a sibling has told it that the gap is lost.

const (
	// lostBatchesName is a file in a group's directory. The record must outlast the hosts and processes that have confirmed it.
	lostBatchesName          = "lost-batches"
	lostBatchesFormatVersion = 1
	// gapPollDelay is how long a backfill stalls before the siblings are asked for their gaps.
	gapPollDelay = 3 * time.Second
)

// lostBatches is a group's record of its lost gaps.
type lostBatches struct {
	// gaps is the durable content.
	gaps      []ledgerrpc.ReportedGap
	isWriting bool
	// awaitedBatch has been the first batch of a gap that is not lost since awaitedAt. It is 0 without such a gap.
	awaitedBatch uint64
	awaitedAt    time.Duration
}

// loadLostBatches treats an unreadable file like a missing one, with which the group asks its siblings again.
func (g *group) loadLostBatches() {
	if len(g.history.ListGaps()) == 0 {
		return
	}
	content, err := storage.ReadFile(g.directory, lostBatchesName)
	if err == nil {
		decoder := codec.NewDecoder(content)
		decoder.Version(lostBatchesFormatVersion)
		gaps := ledgerrpc.ReadGaps(decoder)
		if err = decoder.Finish(); err == nil {
			g.lost.gaps = gaps
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.environment.Logger().Warn("cannot read the record of lost batches", "file", lostBatchesName, "error", err)
	}
}

// storeLostBatches adopts gaps once they are durable. The caller repeats it until then.
func (g *group) storeLostBatches(gaps []ledgerrpc.ReportedGap) {
	g.lost.isWriting = true
	var err error
	g.fileQueue.Run(func() {
		err = storage.WriteFile(g.directory, lostBatchesName, ledgerrpc.AppendGaps([]byte{lostBatchesFormatVersion}, gaps))
	}, func() {
		if g.lost.isWriting = false; err != nil {
			g.environment.Logger().Warn("cannot write the record of lost batches; retrying", "file", lostBatchesName, "error", err)
			return
		}
		for _, gap := range gaps {
			if !g.isLost(history.Gap{FirstBatch: gap.FirstBatch, Count: gap.Count}) {
				g.environment.Logger().Error("no replica has these batches", "shards", g.getShards(), "first_batch", gap.FirstBatch, "count", gap.Count)
			}
		}
		g.lost.gaps = gaps
	})
}

func (g *group) isLost(gap history.Gap) bool {
	return slices.ContainsFunc(g.lost.gaps, func(lost ledgerrpc.ReportedGap) bool { return lost.Covers(gap.FirstBatch, gap.Count) })
}

// listAwaitedGaps returns the gaps that are not known to be lost, in order.
func (g *group) listAwaitedGaps() []history.Gap {
	return slices.DeleteFunc(g.history.ListGaps(), g.isLost)
}

func (g *group) countLostBatches() (count uint64) {
	for _, gap := range g.history.ListGaps() {
		if g.isLost(gap) {
			count += gap.Count
		}
	}
	return count
}

// buildGapReports returns nil unless a log has a gap.
func (r *replicaSet) buildGapReports() (reports []ledgerrpc.GapReport) {
	if !slices.ContainsFunc(r.groups, func(g *group) bool { return len(g.history.ListGaps()) > 0 }) {
		return nil
	}
	keyBatch := r.findKeyStartBatch()
	for _, g := range r.groups {
		report := ledgerrpc.GapReport{Shards: g.getShards()}
		for _, gap := range g.history.ListGaps() {
			// After read errors, the log itself may have the batches.
			mayHaveCopy := gap.FirstBatch <= keyBatch || g.history.NeedsRescan()
			if isLost := g.isLost(gap); (isLost || !mayHaveCopy) && len(report.Gaps) < ledgerrpc.MaxReportedGaps {
				report.Gaps = append(report.Gaps, ledgerrpc.ReportedGap{FirstBatch: gap.FirstBatch, Count: gap.Count, IsLost: isLost})
			}
		}
		reports = append(reports, report)
	}
	return reports
}

// advanceLostBatches records the lost gaps, and returns the hosts whose answers it awaits.
func (r *replicaSet) advanceLostBatches() (awaitedHosts []int) {
	for _, g := range r.groups {
		var lostGaps []ledgerrpc.ReportedGap
		var awaitedBatch uint64
		for _, gap := range g.history.ListGaps() {
			mayHaveCopy := func(shard int) bool { return !r.isGapLost(shard, gap) }
			if (g.isLost(gap) || !slices.ContainsFunc(g.getShards(), mayHaveCopy)) && len(lostGaps) < ledgerrpc.MaxReportedGaps {
				lostGaps = append(lostGaps, ledgerrpc.ReportedGap{FirstBatch: gap.FirstBatch, Count: gap.Count, IsLost: true})
			} else if awaitedBatch == 0 {
				awaitedBatch = gap.FirstBatch
			}
		}
		if !g.lost.isWriting && !slices.Equal(lostGaps, g.lost.gaps) {
			g.storeLostBatches(lostGaps)
		}
		if now := r.environment.Now(); awaitedBatch != g.lost.awaitedBatch {
			g.lost.awaitedBatch, g.lost.awaitedAt = awaitedBatch, now
		} else if awaitedBatch != 0 && now-g.lost.awaitedAt >= gapPollDelay {
			for _, shard := range g.getShards() {
				awaitedHosts = append(awaitedHosts, r.peers.ListHosts(shard)...)
			}
		}
	}
	return awaitedHosts
}

// isGapLost reports whether, by their recent answers, one host of shard knows gap to be lost, or each one lacks it.
func (r *replicaSet) isGapLost(shard int, gap history.Gap) bool {
	isLackedByAll := true
	for _, host := range r.peers.ListHosts(shard) {
		answer, logCount, lackingCount := r.handovers[host], 0, 0
		// A host with a later placement may know of further hosts.
		if answer.Takeover != nil && r.isRecent(answer) && answer.PlacementBatch == r.getLatestPlacement().FirstBatch {
			for _, report := range answer.Takeover.GapReports {
				if !slices.Contains(report.Shards, shard) {
					continue
				}
				logCount++
				if index := slices.IndexFunc(report.Gaps, func(reported ledgerrpc.ReportedGap) bool { return reported.Covers(gap.FirstBatch, gap.Count) }); index >= 0 {
					if lackingCount++; report.Gaps[index].IsLost {
						return true
					}
				}
			}
		}
		isLackedByAll = isLackedByAll && logCount > 0 && lackingCount == logCount
	}
	return isLackedByAll
}
