package ledger

import (
	"math"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/ledger/recovery"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// An old host hands a shard over in two steps, because each batch that it announces may settle on its word:
//
//  1. Once every new host has taken over and is complete through the effective batch, it withdraws the shard from its announcements,
//     and records the highest batch that it knows. It still stores and serves the shard, and announces it
//     again if a new host stops being complete.
//  2. Once every new host holds the recorded batch, it drops the shard.

// handoverIntervals is the number of batch intervals for which a sibling's Handover counts.
const handoverIntervals = 3

type handover struct {
	ledgerrpc.Handover
	receivedAt time.Duration
}

func (r *replicaSet) isRecent(answer handover) bool {
	return r.environment.Now()-answer.receivedAt <= handoverIntervals*r.peers.BatchInterval()
}

func (r *replicaSet) buildHandover() ledgerrpc.Handover {
	built := ledgerrpc.Handover{PlacementBatch: r.getLatestPlacement().FirstBatch, Takeover: r.buildTakeover()}
	var heldBatches []uint64
	for _, g := range r.groups {
		shards := slices.DeleteFunc(slices.Clone(g.getShards()), func(shard int) bool { return !r.isAssigned(g, shard) })
		if len(shards) > 0 && g.isAnnounced && g.isComplete() {
			built.CompleteShards, heldBatches = append(built.CompleteShards, shards...), append(heldBatches, g.findHeldBatch())
		}
	}
	if len(heldBatches) > 0 {
		built.HeldBatch = slices.Min(heldBatches)
	}
	slices.Sort(built.CompleteShards)
	return built
}

func (r *replicaSet) handleHandover(from node.ID, message ledgerrpc.Handover) error {
	if !message.IsRequest {
		r.handovers[from.Index] = handover{message, r.environment.Now()}
		for _, g := range r.groups {
			g.hasUnfencingPeer = g.hasUnfencingPeer || g.joining != nil && message.Takeover == nil
		}
		r.dropShards()
		return nil
	}
	answer := r.buildHandover()
	if message.PlacementBatch == 0 {
		answer.HeldBatch, answer.Takeover = 0, nil // The sender runs release 0.4.0 or earlier, which cannot decode them.
	}
	r.environment.Send(from, answer.Message())
	return nil
}

// releaseShards advances the takeover and the handover of each shard that has moved, and asks its hosts again.
// It must be called once per batch interval. isWitness is false while the node may lack batches that it has helped to settle.
func (r *replicaSet) releaseShards(isWitness bool) {
	latest := r.getLatestPlacement()
	awaitedHosts := append(r.advanceFences(isWitness), r.advanceJoins()...)
	for _, g := range r.groups {
		for _, shard := range g.getShards() {
			moveBatch := r.findMoveBatch(shard)
			isMoved := !r.isAssigned(g, shard) && r.peers.CertifiedBatch() >= moveBatch
			if isMoved {
				awaitedHosts = append(awaitedHosts, latest.Hosts[shard]...)
			}
			// Without the matchers, only isSuperseded lets the siblings confirm a batch while earlier hosts are silent.
			if len(r.placements) > 1 && !r.peers.IsConfirmedByMatchers() {
				awaitedHosts = append(awaitedHosts, r.peers.ListHosts(shard)...)
			}
			if !isMoved || r.findTakenOverBatch(shard) < moveBatch {
				delete(g.withdrawnBatches, shard)
			} else if g.withdrawnBatches[shard] == 0 {
				g.withdrawnBatches[shard] = r.peers.CertifiedBatch()
			}
		}
	}
	slices.Sort(awaitedHosts)
	for _, host := range slices.Compact(awaitedHosts) {
		if host == r.peers.Index() {
			r.handovers[host] = handover{r.buildHandover(), r.environment.Now()}
		} else if r.peers.IsConnected(node.Ledger(host)) {
			r.environment.Send(node.Ledger(host), ledgerrpc.Handover{IsRequest: true, PlacementBatch: latest.FirstBatch}.Message())
		}
	}
	r.dropShards()
}

// findMoveBatch returns the effective batch of the last amendment that changes the hosts of shard. A later one does not postpone its handover.
func (r *replicaSet) findMoveBatch(shard int) uint64 {
	index := len(r.placements) - 1
	for index > 0 && slices.Equal(r.placements[index-1].Hosts[shard], r.placements[index].Hosts[shard]) {
		index--
	}
	return r.placements[index].FirstBatch
}

// dropShards drops the withdrawn shards that their new hosts have taken over, and those that the log shows to be handed over already.
func (r *replicaSet) dropShards() {
	for _, g := range r.groups {
		for _, shard := range g.getShards() {
			withdrawnBatch, isWithdrawn := g.withdrawnBatches[shard]
			isTakenOver := isWithdrawn && r.findTakenOverBatch(shard) >= withdrawnBatch
			isHandedOver := g.repairer.IsIncomplete(shard) && !r.isAssigned(g, shard)
			if (isTakenOver || isHandedOver) && g.recovery.Phase() == recovery.Following {
				r.environment.Logger().Info("handed over a shard", "shard", shard, "hosts", r.getLatestPlacement().Hosts[shard], "batch", withdrawnBatch)
				g.removeShard(shard)
			}
		}
	}
	r.groups = slices.DeleteFunc(slices.Clone(r.groups), func(g *group) bool { return len(g.getShards()) == 0 })
}

// findTakenOverBatch returns the batch through which every new host of shard holds it, or 0 unless each has recently reported it complete.
func (r *replicaSet) findTakenOverBatch(shard int) uint64 {
	latest, batch := r.getLatestPlacement(), uint64(math.MaxUint64)
	for _, host := range latest.Hosts[shard] {
		answer := r.handovers[host]
		isJoining := answer.Takeover != nil && slices.Contains(answer.Takeover.JoiningShards, shard)
		if !r.isRecent(answer) || isJoining || answer.PlacementBatch != latest.FirstBatch || !slices.Contains(answer.CompleteShards, shard) {
			return 0
		}
		batch = min(batch, answer.HeldBatch)
	}
	return batch
}
