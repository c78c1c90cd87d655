package ledger

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/history"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A gap is lost once every host of every placement has reported that it lacks those batches. Removing any data directory
// then loses none of them, so a lost gap delays no key replacement, handover or wipe. The backfill keeps asking for it.
//
// A silent host may have the last copy, and so may the previous process of a host whose key was replaced.
// The successor therefore reports no gap from before its key until a sibling has told it that the gap is lost.
//
// A restored backup can bring lost batches back. A node therefore keeps asking, and records each copy that a host reports of a gap.
// Such a record spreads like that of a loss and overrides it, until the backfill has the batches or every host lacks them again.

const (
	// lostBatchesName is a file in a group's directory. The record must outlast the hosts and processes that have confirmed it.
	lostBatchesName          = "lost-batches"
	lostBatchesFormatVersion = 2
	// gapPollDelay is how long a backfill stalls before the siblings are asked for their gaps.
	gapPollDelay = 3 * time.Second
)

// lostBatches is a group's record of its lost gaps.
type lostBatches struct {
	// gaps and storedCopies are the durable content.
	gaps, storedCopies []ledgerrpc.ReportedGap
	// copies covers the batches of gaps that a host has been seen to have. It takes effect before it is durable.
	copies    []ledgerrpc.ReportedGap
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
		gaps, copies := ledgerrpc.ReadGaps(decoder), ledgerrpc.ReadGaps(decoder)
		if err = decoder.Finish(); err == nil {
			g.lost.gaps, g.lost.storedCopies, g.lost.copies = gaps, copies, copies
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.environment.Logger().Warn("cannot read the record of lost batches", "file", lostBatchesName, "error", err)
	}
}

// storeLostBatches adopts gaps once they are durable. The caller repeats it until then.
func (g *group) storeLostBatches(gaps []ledgerrpc.ReportedGap) {
	g.lost.isWriting = true
	copies := g.lost.copies
	var err error
	g.fileQueue.Run(func() {
		err = storage.WriteFile(g.directory, lostBatchesName, ledgerrpc.AppendGaps(ledgerrpc.AppendGaps([]byte{lostBatchesFormatVersion}, gaps), copies))
	}, func() {
		if g.lost.isWriting = false; err != nil {
			g.environment.Logger().Warn("cannot write the record of lost batches; retrying", "file", lostBatchesName, "error", err)
			return
		}
		for _, gap := range gaps {
			if !g.isRecordedLost(history.Gap{FirstBatch: gap.FirstBatch, Count: gap.Count}) {
				g.environment.Logger().Error("no replica has these batches", "shards", g.getShards(), "first_batch", gap.FirstBatch, "count", gap.Count)
			}
		}
		g.lost.gaps, g.lost.storedCopies = gaps, copies
	})
}

func convertGap(gap history.Gap) ledgerrpc.ReportedGap {
	return ledgerrpc.ReportedGap{FirstBatch: gap.FirstBatch, Count: gap.Count}
}

// appendCopy adds the batches from firstBatch to before endBatch, unless an element covers them. In a full list it widens the last element.
func appendCopy(copies []ledgerrpc.ReportedGap, firstBatch, endBatch uint64) []ledgerrpc.ReportedGap {
	if endBatch <= firstBatch || slices.ContainsFunc(copies, func(known ledgerrpc.ReportedGap) bool { return known.Covers(firstBatch, endBatch-firstBatch) }) {
		return copies
	}
	if len(copies) == ledgerrpc.MaxReportedGaps {
		last := copies[len(copies)-1]
		copies, firstBatch, endBatch = copies[:len(copies)-1], min(firstBatch, last.FirstBatch), max(endBatch, last.FirstBatch+last.Count)
	}
	return append(copies, ledgerrpc.ReportedGap{FirstBatch: firstBatch, Count: endBatch - firstBatch})
}

func (g *group) isLost(gap history.Gap) bool {
	return g.isRecordedLost(gap) && !slices.ContainsFunc(g.lost.copies, convertGap(gap).Overlaps)
}

func (g *group) isRecordedLost(gap history.Gap) bool {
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

func (r *replicaSet) buildGapReports() (reports []ledgerrpc.GapReport) {
	keyBatch := r.findKeyStartBatch()
	for _, g := range r.groups {
		report := ledgerrpc.GapReport{Shards: g.getShards(), Copies: slices.Clone(g.lost.copies)}
		// A download can add a gap after lastBatch, but none before it.
		nextBatch, lastBatch := g.history.FirstBatch(), g.history.LastBatch()
		// After read errors, the log itself may have the batches.
		needsRescan := g.history.NeedsRescan()
		for _, gap := range g.history.ListGaps() {
			mayHaveCopy := gap.FirstBatch <= keyBatch || needsRescan
			if isLost := g.isLost(gap); (isLost || !mayHaveCopy) && len(report.Gaps) < ledgerrpc.MaxReportedGaps {
				report.Gaps = append(report.Gaps, ledgerrpc.ReportedGap{FirstBatch: gap.FirstBatch, Count: gap.Count, IsLost: isLost})
			}
			if !needsRescan {
				report.Copies, nextBatch = appendCopy(report.Copies, nextBatch, gap.FirstBatch), gap.FirstBatch+gap.Count
			}
		}
		report.Copies = appendCopy(report.Copies, nextBatch, lastBatch+1)
		reports = append(reports, report)
	}
	return reports
}

// advanceLostBatches records the lost gaps and the copies of gaps, and returns the hosts whose answers it awaits.
func (r *replicaSet) advanceLostBatches() (awaitedHosts []int) {
	for _, g := range r.groups {
		var lostGaps []ledgerrpc.ReportedGap
		var awaitedBatch uint64
		gaps := g.history.ListGaps()
		r.updateCopies(g, gaps)
		for _, gap := range gaps {
			mayHaveCopy := func(shard int) bool { return !r.isGapLost(shard, gap) }
			if (g.isRecordedLost(gap) || !slices.ContainsFunc(g.getShards(), mayHaveCopy)) && len(lostGaps) < ledgerrpc.MaxReportedGaps {
				lostGaps = append(lostGaps, ledgerrpc.ReportedGap{FirstBatch: gap.FirstBatch, Count: gap.Count, IsLost: true})
			} else if awaitedBatch == 0 {
				awaitedBatch = gap.FirstBatch
			}
		}
		if !g.lost.isWriting && (!slices.Equal(lostGaps, g.lost.gaps) || !slices.Equal(g.lost.copies, g.lost.storedCopies)) {
			g.storeLostBatches(lostGaps)
		}
		now := r.environment.Now()
		if awaitedBatch != g.lost.awaitedBatch {
			g.lost.awaitedBatch, g.lost.awaitedAt = awaitedBatch, now
		}
		if len(lostGaps) > 0 || awaitedBatch != 0 && now-g.lost.awaitedAt >= gapPollDelay {
			for _, shard := range g.getShards() {
				awaitedHosts = append(awaitedHosts, r.peers.ListHosts(shard)...)
			}
		}
	}
	return awaitedHosts
}

// updateCopies adds the copies that the other hosts report of gaps, and forgets those that are fetched or have been lost again.
func (r *replicaSet) updateCopies(g *group, gaps []history.Gap) {
	gaps = slices.DeleteFunc(slices.Clone(gaps), func(gap history.Gap) bool {
		return !slices.ContainsFunc(g.getShards(), func(shard int) bool { return !r.isLackedByAll(shard, gap) })
	})
	copies := slices.DeleteFunc(slices.Clone(g.lost.copies), func(known ledgerrpc.ReportedGap) bool {
		return !slices.ContainsFunc(gaps, func(gap history.Gap) bool { return known.Overlaps(convertGap(gap)) })
	})
	for _, gap := range gaps {
		for _, shard := range g.getShards() {
			for _, host := range r.peers.ListHosts(shard) {
				for _, report := range r.listRecentReports(host, shard) {
					for _, reported := range report.Copies {
						copies = appendCopy(copies, max(gap.FirstBatch, reported.FirstBatch), min(gap.FirstBatch+gap.Count, reported.FirstBatch+reported.Count))
					}
				}
			}
		}
	}
	g.lost.copies = copies
}

func (r *replicaSet) listRecentReports(host, shard int) []ledgerrpc.GapReport {
	answer := r.handovers[host]
	// A host with a later placement may know of further hosts.
	if answer.Takeover == nil || !r.isRecent(answer) || answer.PlacementBatch != r.getLatestPlacement().FirstBatch {
		return nil
	}
	return ledgerrpc.SelectReports(answer.Takeover.GapReports, shard)
}

// isGapLost reports whether, by their recent answers, one host of shard knows gap to be lost, or each one lacks it.
func (r *replicaSet) isGapLost(shard int, gap history.Gap) bool {
	isKnownLost := func(reported ledgerrpc.ReportedGap) bool {
		return reported.IsLost && reported.Covers(gap.FirstBatch, gap.Count)
	}
	for _, host := range r.peers.ListHosts(shard) {
		for _, report := range r.listRecentReports(host, shard) {
			if slices.ContainsFunc(report.Gaps, isKnownLost) {
				return true
			}
		}
	}
	return r.isLackedByAll(shard, gap)
}

// isLackedByAll reports whether each host of shard has recently reported that no directory of it has any batch of gap.
func (r *replicaSet) isLackedByAll(shard int, gap history.Gap) bool {
	for _, host := range r.peers.ListHosts(shard) {
		members := r.network.ListMembersSince(node.Ledger(host), gap.FirstBatch-1)
		// A successor's record of a loss may be older than a restore of its previous process.
		hasSuccessor := slices.ContainsFunc(members, func(member protocol.Member) bool { return member.Key != members[0].Key })
		isLacked := func(reported ledgerrpc.ReportedGap) bool {
			return reported.Covers(gap.FirstBatch, gap.Count) && (!reported.IsLost || !hasSuccessor)
		}
		reports := r.listRecentReports(host, shard)
		if len(reports) == 0 || slices.ContainsFunc(reports, func(report ledgerrpc.GapReport) bool { return !slices.ContainsFunc(report.Gaps, isLacked) }) {
			return false
		}
	}
	return true
}
