package ledger

import (
	"slices"

	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
)

// Through release 0.5.0, the previous hosts of a shard could settle batches after the effective batch of a move. Those batches
// state no voters, so they imply the new hosts. A new host that holds some of them may lack later ones that have settled.
// It is therefore joining: it announces no batch without voters until it has reached a settlementBound. Even an earlier
// one would make it a witness in the read quorum of such a batch on another host.

// joiningName is a file in the directory of a group that a move has added, until the log has a batch that states its
// voters. Release 0.5.0 removed it earlier, once the previous hosts could settle nothing more.
const joiningName = "joining"

// IsJoining reports whether the group in directory may lack batches that earlier hosts have settled, provided that its last
// batch states no voters. It is true if the directory cannot be listed.
func IsJoining(directory storage.FS) bool {
	names, err := directory.List()
	return err != nil || slices.Contains(names, joiningName)
}

type joiningState struct {
	// firstBatch is the effective batch of the move.
	firstBatch uint64
	// requiredBatch covers every batch that the previous hosts have settled.
	requiredBatch settlementBound
}

// loadJoiningState must precede the first append to the log.
func (g *group) loadJoiningState() error {
	firstBatch := g.network.ListPlacements()[g.assignment.PlacementIndex].FirstBatch
	isYoung := g.history.LastBatch() < firstBatch
	if g.assignment.PlacementIndex == 0 || !isYoung && !IsJoining(g.directory) {
		return nil
	}
	g.joining = &joiningState{firstBatch: firstBatch}
	// Read errors can hide a log that has long passed firstBatch.
	if g.history.NeedsRescan() || IsJoining(g.directory) {
		return nil
	}
	return storage.WriteFile(g.directory, joiningName)
}

// mayLackEarlierHostsBatches reports whether the group must not announce its durable batch.
func (g *group) mayLackEarlierHostsBatches() bool {
	durable := g.pipeline.DurableRecord()
	if g.joining == nil || durable.StatesVoters {
		return false
	}
	// A disaster recovery names the last batch that has settled.
	isRecovered := slices.ContainsFunc(g.network.ListRecoveries(), func(recovery protocol.Recovery) bool { return recovery.ResumeBatch >= g.joining.firstBatch })
	return !isRecovered && !g.joining.requiredBatch.isReachedBy(durable.Batch)
}

// advanceJoining must be called once per batch interval.
func (g *group) advanceJoining() {
	switch {
	case g.joining == nil:
	case g.pipeline.DurableRecord().StatesVoters:
		g.joining = nil
		g.fileQueue.Run(func() { _ = g.directory.Remove(joiningName) }, nil) // The file no longer has an effect.
	case g.mayLackEarlierHostsBatches():
		g.joining.requiredBatch.addBound(g.peers.FindSettlementBound(g.getShards()))
		g.joining.requiredBatch.addBound(g.findPreviousHostsBatch())
	}
}

// findPreviousHostsBatch returns the highest batch of the hosts that the shards had before the move, and whether a majority
// of each shard's are witnesses. It counts them under their keys in force, also if those are revoked.
func (g *group) findPreviousHostsBatch() (batch uint64, isConfirmed bool) {
	keys, previous := g.network.ConfigurationAt(g.peers.CertifiedBatch()), g.network.ListPlacements()[g.assignment.PlacementIndex-1]
	for _, shard := range g.getShards() {
		witnessCount := 0
		for _, host := range previous.Hosts[shard] {
			if inventory := g.peers.GetInventory(keys.GetReplica(host)); inventory.IsWitnessOf(shard) {
				batch = max(batch, inventory.DurableBatch)
				witnessCount++
			}
		}
		if witnessCount < g.network.ReplicaQuorum() {
			return 0, false
		}
	}
	return batch, true
}
