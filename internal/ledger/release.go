package ledger

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/ledger/recovery"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/codec"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// A former voter stores and serves a shard until each current voter holds every batch that it has. It then releases
// the shard, and keeps the files. A process whose key is replaced releases all of its shards at once, by exiting.

// handedOverName is a file in the directory of a group that has released its last shard.
// It lists the batches that the directory may hold, and is empty if release 0.5.0 or an earlier one wrote it.
const handedOverName = "handed-over"

// IsHandedOver reports whether the group in directory has released its last shard.
func IsHandedOver(directory storage.FS) bool {
	// The name suffices, because the file is written atomically and its content may be unreadable.
	names, _ := directory.List()
	return slices.Contains(names, handedOverName)
}

func encodeHandedOver(local ledgerrpc.BatchRanges) []byte {
	return local.Append([]byte{ledgerrpc.FormatVersion})
}

// readHandedOver returns the batches that the file handedOverName lists, or all if it is empty or unreadable.
func readHandedOver(directory storage.FS) ledgerrpc.BatchRanges {
	content, err := storage.ReadFile(directory, handedOverName)
	decoder := codec.NewDecoder(content)
	decoder.Version(ledgerrpc.FormatVersion)
	local := ledgerrpc.ReadBatchRanges(decoder)
	if err != nil || decoder.Finish() != nil {
		return ledgerrpc.AllBatches
	}
	return local
}

// findEndConfiguration returns the number of the first configuration that takes shard from assignment, or replaces the key of id.
// It returns 0 if there is none. If the shard returns to the node, it is in another assignment.
func findEndConfiguration(network *protocol.Network, id node.ID, assignment ledgerrpc.Assignment, shard int) uint32 {
	for number := assignment.Configuration; number <= network.LatestConfiguration().Number; number++ {
		configuration := network.GetConfiguration(number)
		if configuration != nil && (configuration.IsReplaced(id) || !configuration.HasReplica(shard, configuration.GetReplica(id.Index))) {
			return number
		}
	}
	return 0
}

// hasEnded reports whether the group no longer votes for shard in the configuration with number.
func (g *group) hasEnded(shard int, number uint32) bool {
	end := findEndConfiguration(g.network, g.peers.ID(), g.assignment, shard)
	return end != 0 && end <= number
}

// isHeldByVoters reports whether each replica of shard in voting is a witness that has reached a batch of voting, and has verified
// every batch that the group has through that one. A later batch has then settled only if a majority of them holds it.
func (g *group) isHeldByVoters(shard int, voting *protocol.Configuration) bool {
	releaseBatch, hasEnded := g.releaseBatches[shard]
	if !hasEnded || !g.hasEnded(shard, voting.Number) {
		return false
	}
	local := ledgerrpc.Holdings{g.describeLog([]int{shard})}.ListLocal(shard)
	return !slices.ContainsFunc(voting.Replicas[shard], func(voter node.ID) bool {
		inventory := g.peers.GetInventory(voter)
		if !inventory.IsWitnessOf(shard) || inventory.Voters.Current < voting.Number {
			return true
		}
		required := local.Intersect(ledgerrpc.NewBatchPrefix(max(releaseBatch, inventory.DurableBatch)))
		return required.Subtract(inventory.Holdings.ListVerified(shard)) != nil
	})
}

// confirmPrunedBatches reports whether the group has read back from a store each batch of shard that it has, and that a replica
// in voting has pruned. Otherwise it starts that. isHeldByVoters must hold.
func (g *group) confirmPrunedBatches(shard int, voting *protocol.Configuration) bool {
	var pruned ledgerrpc.BatchRanges
	for _, voter := range voting.Replicas[shard] {
		pruned = pruned.Add(g.peers.GetInventory(voter).Holdings.ListPruned(shard))
	}
	local := ledgerrpc.Holdings{g.describeLog([]int{shard})}.ListLocal(shard)
	return g.archiver.ConfirmCopies(shard, local.Intersect(pruned))
}

// releaseShards must be called once per batch interval. It returns an error that wraps node.ErrRetired once the process must exit.
func (r *replicaSet) releaseShards() error {
	voting := r.peers.FindVotingConfiguration()
	isReplaced, isNeeded := voting.IsReplaced(r.peers.ID()), false
	for _, g := range r.groups {
		for _, shard := range g.getShards() {
			if _, isNoted := g.releaseBatches[shard]; !isNoted && g.hasEnded(shard, voting.Number) {
				g.releaseBatches[shard] = g.history.LastBatch()
			}
			// Release 0.4.0 could store a shard again after it had handed it over, which left a hole in its history.
			hasHole := g.repairer.IsIncomplete(shard) && g.hasEnded(shard, voting.Number)
			if !hasHole && (!g.isHeldByVoters(shard, voting) || !g.confirmPrunedBatches(shard, voting)) {
				isNeeded = true
			} else if !isReplaced && g.recovery.Phase() == recovery.Following {
				r.releaseShard(g, shard)
			}
		}
	}
	r.groups = slices.DeleteFunc(slices.Clone(r.groups), func(g *group) bool { return len(g.getShards()) == 0 })
	// A node without shards may have no sibling that tells it the voters. It is in no configuration that can still vote.
	isIdle := len(r.groups) == 0 && r.configuration.IsReplaced(r.peers.ID())
	if isIdle || isReplaced && !isNeeded {
		return fmt.Errorf("%w: its key is replaced, and the voters hold every batch in its data directory", node.ErrRetired)
	}
	return nil
}

func (r *replicaSet) releaseShard(g *group, shard int) {
	r.environment.Logger().Info("handed over a shard", "shard", shard, "placement", g.assignment.PlacementIndex, "batch", g.releaseBatches[shard])
	delete(g.releaseBatches, shard)
	g.recovery.RemoveShard(shard)
	if len(g.getShards()) > 0 {
		return
	}
	local := ledgerrpc.Holdings{g.describeLog([]int{shard})}.ListLocal(shard)
	// Batches that are being committed may still reach the log.
	local = local.Add(ledgerrpc.NewBatchRanges(ledgerrpc.BatchRange{First: g.history.LastBatch() + 1, Last: r.peers.CertifiedBatch()}))
	r.released = append(r.released, ledgerrpc.Holding{Shards: g.assignment.Shards, Stored: local})
	// Without the file, the next start opens the group and releases its shards again.
	g.fileQueue.Run(func() { _ = storage.WriteFile(g.directory, handedOverName, encodeHandedOver(local)) }, nil)
}

// listReleasedHoldings describes the files of the shards that the node no longer serves.
func (r *replicaSet) listReleasedHoldings() ledgerrpc.Holdings {
	holdings := slices.Clone(r.released)
	for _, g := range r.groups {
		if shards := slices.DeleteFunc(slices.Clone(g.assignment.Shards), g.hostsShard); len(shards) > 0 {
			holdings = append(holdings, g.describeLog(shards))
		}
	}
	return holdings
}
