package ledger

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/snapshot"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// joiningName is a file in the directory of a group that has yet to take over, empty unless RecordRecoveredBatch wrote it. Release 0.4.0 did not write it,
// so a group that it filled beyond the effective batch has taken over.
const joiningName = "joining"

// joiningWarningIntervals is the number of batch intervals after which a ready group reports the hosts that it awaits.
const joiningWarningIntervals = 50

// joiningState is that of a group in step 1 of ledgerrpc.Takeover.
type joiningState struct {
	// finalBatch is 0 until the earlier placements are fenced, and then an upper bound of the batches that they can settle.
	finalBatch uint64
	// blockedCount is the number of batch intervals in which the group was ready and finalBatch unknown.
	blockedCount int
	isRemoving   bool
	// recoveredBatch is that of RecordRecoveredBatch, or 0. It becomes finalBatch at recoveredDeadline.
	recoveredBatch    uint64
	recoveredDeadline time.Duration
	// isUnfenced is set if finalBatch rests on recoveredBatch, or on a sibling's takeover that is not known to be fenced.
	isUnfenced bool
}

func (g *group) getFirstBatch() uint64 {
	return g.network.ListPlacements()[g.assignment.PlacementIndex].FirstBatch
}

// precedesRecovery reports whether a disaster recovery follows the group's placement. Its old hosts may be lost, so they are not awaited.
func (g *group) precedesRecovery() bool {
	return slices.ContainsFunc(g.network.ListRecoveries(), func(recovery protocol.Recovery) bool { return recovery.ResumeBatch >= g.getFirstBatch() })
}

// loadJoiningState must precede the first append to the log.
func (g *group) loadJoiningState() error {
	if g.assignment.PlacementIndex == 0 || g.precedesRecovery() {
		return nil
	}
	names, err := g.directory.List()
	if err != nil {
		return err
	}
	g.hasFencedTakeover = slices.Contains(names, takenOverName)
	if !slices.Contains(names, joiningName) {
		if g.history.LastBatch() >= g.getFirstBatch() {
			return nil
		}
		// Read errors can hide a log that has taken over. The group then joins in this run only, since it may lack the earlier placements' batches.
		hasTakenOver := g.hasFencedTakeover || snapshot.HasSnapshotSince(names, g.getFirstBatch())
		if !hasTakenOver || !g.history.NeedsRescan() {
			if err := storage.WriteFile(g.directory, joiningName); err != nil {
				return err
			}
		}
	}
	g.joining = &joiningState{}
	g.loadRecoveredBatch()
	return nil
}

// finishJoining clears g.joining once that is durable. The caller repeats it until then.
func (g *group) finishJoining() {
	g.joining.isRemoving = true
	isFenced := !g.hasUnfencingPeer && !g.joining.isUnfenced && !g.precedesRecovery()
	var err error
	g.fileQueue.Run(func() {
		if isFenced {
			if err = storage.WriteFile(g.directory, takenOverName); err != nil {
				return
			}
		}
		if err = g.directory.Remove(joiningName); err == nil || errors.Is(err, fs.ErrNotExist) {
			err = g.directory.Sync()
		}
	}, func() {
		if g.joining.isRemoving = false; err != nil {
			g.environment.Logger().Warn("cannot record the takeover; retrying", "error", err)
			return
		}
		g.environment.Logger().Info("took over shards", "shards", g.getShards(), "batch", g.joining.finalBatch)
		g.joining, g.hasFencedTakeover = nil, g.hasFencedTakeover || isFenced
	})
}

func (r *replicaSet) listJoiningShards() (shards []int) {
	for _, g := range r.groups {
		if g.joining != nil {
			shards = append(shards, g.getShards()...)
		}
	}
	slices.Sort(shards)
	return slices.Compact(shards)
}

func (r *replicaSet) buildTakeover() *ledgerrpc.Takeover {
	shardCount := r.network.Parameters.ShardCount
	built := &ledgerrpc.Takeover{
		DurableBatch: r.announcedBatch, CertifiedBatch: r.peers.CertifiedBatch(), JoiningShards: r.listJoiningShards(),
		// A shard that the node does not host needs no stored fence.
		Fences: slices.Repeat([]int{len(r.placements) - 1}, shardCount), TakenOverIndexes: make([]int, shardCount), FencedTakeoverIndexes: make([]int, shardCount),
	}
	for _, g := range r.groups {
		// A host that only follows its siblings may be out of the matchers' reach, and could then settle nothing.
		if g.isAnnounced && r.peers.IsConfirmedByMatchers() && g.findUnreadyReason() == "" {
			built.ReadyShards = append(built.ReadyShards, g.listAnnouncedShards()...)
		}
		for _, shard := range g.getShards() {
			built.TakenOverIndexes[shard] = max(built.TakenOverIndexes[shard], ledgerrpc.GetPlacementIndex(r.fences.takenOverIndexes, shard))
			if built.Fences[shard] = ledgerrpc.GetPlacementIndex(r.fences.indexes, shard); g.joining == nil {
				built.TakenOverIndexes[shard] = max(built.TakenOverIndexes[shard], g.assignment.PlacementIndex)
				if g.hasFencedTakeover {
					built.FencedTakeoverIndexes[shard] = max(built.FencedTakeoverIndexes[shard], g.assignment.PlacementIndex)
				}
			}
		}
	}
	slices.Sort(built.ReadyShards)
	built.ReadyShards = slices.Compact(built.ReadyShards)
	return built
}

// advanceJoins performs step 3 of ledgerrpc.Takeover, and returns the hosts whose answers it awaits.
func (r *replicaSet) advanceJoins() (awaitedHosts []int) {
	for _, g := range r.groups {
		if g.joining == nil || g.joining.isRemoving || r.peers.CertifiedBatch() < g.getFirstBatch() {
			continue
		}
		if g.precedesRecovery() {
			g.joining.finalBatch = g.getFirstBatch()
		} else if g.joining.finalBatch == 0 {
			awaitedHosts = append(awaitedHosts, r.updateFinalBatch(g)...)
			r.adoptRecoveredBatch(g)
		}
		if g.joining.finalBatch != 0 && g.pipeline.DurableBatch() >= g.joining.finalBatch {
			g.finishJoining()
		}
	}
	return awaitedHosts
}

// updateFinalBatch sets the finalBatch of g if the earlier placements of all of its shards are fenced. Otherwise it returns their possible hosts.
func (r *replicaSet) updateFinalBatch(g *group) (awaitedHosts []int) {
	possibleHosts := ledgerrpc.ListPossibleHosts(r.network)
	var unfencedHosts []int
	for _, shard := range g.getShards() {
		if hosts := r.listUnfencedHosts(shard, r.findTakenOverIndex(shard), g.assignment.PlacementIndex); hosts != nil {
			unfencedHosts, awaitedHosts = append(unfencedHosts, hosts...), append(awaitedHosts, possibleHosts[shard]...)
		}
	}
	if unfencedHosts == nil {
		g.joining.finalBatch = r.peers.CertifiedBatch()
		g.joining.isUnfenced = slices.ContainsFunc(g.getShards(), func(shard int) bool { return !r.isTakeoverFenced(shard, g.assignment.PlacementIndex) })
		for _, answer := range r.handovers {
			if answer.Takeover != nil {
				g.joining.finalBatch = max(g.joining.finalBatch, answer.Takeover.CertifiedBatch)
			}
		}
	} else if g.findUnreadyReason() == "" {
		if g.joining.blockedCount++; g.joining.blockedCount == joiningWarningIntervals {
			slices.Sort(unfencedHosts)
			r.environment.Logger().Warn("the takeover waits for old hosts: start them and a majority of the new hosts, or revoke them",
				"shards", g.getShards(), "old_hosts", slices.Compact(unfencedHosts))
		}
	}
	return awaitedHosts
}

// isTakeoverFenced reports whether a sibling or this node has seen the fences for the placement at placementIndex. It requires that the takeover may end.
func (r *replicaSet) isTakeoverFenced(shard, placementIndex int) bool {
	for _, host := range r.peers.ListHosts(shard) {
		if takeover := r.handovers[host].Takeover; takeover != nil && ledgerrpc.GetPlacementIndex(takeover.FencedTakeoverIndexes, shard) >= placementIndex {
			return true
		}
	}
	return r.findTakenOverIndex(shard) < placementIndex || r.listUnfencedHosts(shard, 0, placementIndex) == nil
}

// findTakenOverIndex returns the index of the last placement that a host of shard has reported to have taken over, or 0.
func (r *replicaSet) findTakenOverIndex(shard int) (index int) {
	for _, host := range r.peers.ListHosts(shard) {
		if answer, hasAnswered := r.handovers[host]; answer.Takeover != nil {
			index = max(index, ledgerrpc.GetPlacementIndex(answer.Takeover.TakenOverIndexes, shard))
		} else if hasAnswered && r.isRecent(answer) {
			return len(r.placements) // The host runs release 0.4.0 or earlier, which neither fences nor awaits a takeover.
		}
	}
	return index
}

// findCoveredTakeoverIndex is findTakenOverIndex for the hosts that know no batch after lastBatch. The earlier placements have settled none either.
func (r *replicaSet) findCoveredTakeoverIndex(shard int, lastBatch uint64) (index int) {
	for _, host := range r.peers.ListHosts(shard) {
		if takeover := r.handovers[host].Takeover; takeover != nil && takeover.CertifiedBatch <= lastBatch {
			index = max(index, ledgerrpc.GetPlacementIndex(takeover.TakenOverIndexes, shard))
		}
	}
	return index
}

// isSuperseded implements peers.Set.IsSuperseded. Beside a host of release 0.4.0 or earlier, which reports no takeover, a revocation suffices.
func (r *replicaSet) isSuperseded(shard, placementIndex, host int) bool {
	batch := r.peers.CertifiedBatch()
	return placementIndex < r.findCoveredTakeoverIndex(shard, batch) ||
		r.network.PlacementAt(batch).IsRevoked(node.Ledger(host)) && r.findTakenOverIndex(shard) == len(r.placements)
}

// listUnfencedHosts returns the hosts that can still settle a batch of shard as the majority of a placement from firstIndex and before placementIndex.
func (r *replicaSet) listUnfencedHosts(shard, firstIndex, placementIndex int) (unfencedHosts []int) {
	revokedHosts := r.listRetiredHosts(shard, placementIndex)
	for index := firstIndex; index < placementIndex; index++ {
		hosts := slices.DeleteFunc(slices.Clone(r.placements[index].Hosts[shard]), func(host int) bool {
			takeover := r.handovers[host].Takeover
			return slices.Contains(revokedHosts, host) || takeover != nil && ledgerrpc.GetPlacementIndex(takeover.Fences, shard) > index
		})
		if len(hosts) >= r.network.ReplicaQuorum() {
			unfencedHosts = append(unfencedHosts, hosts...)
		}
	}
	return unfencedHosts
}

// listRetiredHosts returns the revoked hosts if the matchers are running, and shard settles on the placement at placementIndex
// or a later one. Until then a revoked host keeps settling, possibly beyond every certificate that this node knows.
func (r *replicaSet) listRetiredHosts(shard, placementIndex int) []int {
	if !r.peers.IsConfirmedByMatchers() {
		return nil
	}
	for index := placementIndex; index < len(r.placements); index++ {
		if r.hasReadyMajority(shard, index) {
			return r.network.PlacementAt(r.peers.SettledBatch()).RevokedLedgers
		}
	}
	return nil
}
