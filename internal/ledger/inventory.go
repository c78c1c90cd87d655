package ledger

import (
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// describeLog returns the holding of shards, without its verified batches.
func (g *group) describeLog(shards []int) ledgerrpc.Holding {
	return ledgerrpc.Holding{Shards: shards, Stored: g.repairer.ListStored(), PrunedBatch: g.history.FirstBatch() - 1}
}

// listVerified returns the batches of which the group holds a copy. Every claim that the node's history is complete derives from it.
func (g *group) listVerified() ledgerrpc.BatchRanges {
	return g.repairer.ListVerified().Intersect(ledgerrpc.NewBatchPrefix(g.pipeline.DurableBatch()))
}

// listHoldings leaves out the verified batches of the shards that a group is about to release, so that no two logs release a shard to each other.
func (r *replicaSet) listHoldings() (holdings ledgerrpc.Holdings) {
	current := r.getVoters().Current
	for _, g := range r.groups {
		kept, leaving := g.describeLog(nil), g.describeLog(nil)
		for _, shard := range g.getShards() {
			if g.hasEnded(shard, current) {
				leaving.Shards = append(leaving.Shards, shard)
			} else {
				kept.Shards = append(kept.Shards, shard)
			}
		}
		kept.Verified = g.listVerified()
		holdings = append(holdings, kept, leaving)
	}
	return slices.DeleteFunc(holdings, func(holding ledgerrpc.Holding) bool { return holding.Shards == nil })
}

// listLackedByMajority returns those of batches that a majority of the voters of shard deny having.
func (g *group) listLackedByMajority(shard int, batches ledgerrpc.BatchRanges) ledgerrpc.BatchRanges {
	// lackedBy[i] holds the batches that more than i voters lack.
	lackedBy := make([]ledgerrpc.BatchRanges, g.network.ReplicaQuorum())
	for _, voter := range g.peers.FindVotingConfiguration().Replicas[shard] {
		inventory := g.peers.GetInventory(voter)
		if inventory == nil {
			continue
		}
		lacked := batches.Subtract(inventory.Holdings.ListStored(shard))
		for i := len(lackedBy) - 1; i > 0; i-- {
			lackedBy[i] = lackedBy[i].Add(lackedBy[i-1].Intersect(lacked))
		}
		lackedBy[0] = lackedBy[0].Add(lacked)
	}
	return lackedBy[len(lackedBy)-1]
}

// listObtainable returns those of batches that the backfill of shard can expect to get: all but those that a majority of the voters,
// and every one of sources, deny having. Nobody concludes that the others are lost. The backfill keeps asking for them,
// and a host that has them does not release them.
func (g *group) listObtainable(shard int, batches ledgerrpc.BatchRanges, sources []node.ID) ledgerrpc.BatchRanges {
	denied := g.listLackedByMajority(shard, batches)
	for _, source := range sources {
		inventory := g.peers.GetInventory(source)
		if inventory == nil {
			return batches
		}
		denied = denied.Subtract(inventory.Holdings.ListStored(shard))
	}
	return batches.Subtract(denied)
}

// listCompleteShards returns the shards of which the group lacks no obtainable batch. A retired sibling cannot delay a promotion.
func (g *group) listCompleteShards() []int {
	missing := g.repairer.ListMissing()
	if missing == nil {
		return g.getShards()
	}
	return slices.DeleteFunc(slices.Clone(g.getShards()), func(shard int) bool {
		return g.listObtainable(shard, missing, slices.DeleteFunc(g.peers.ListSiblings(shard), g.peers.IsRetired)) != nil
	})
}

// listAwaitedBatches returns the missing batches that are obtainable for every shard, as a record needs. Unlike a promotion, it waits for a silent voter.
func (g *group) listAwaitedBatches() ledgerrpc.BatchRanges {
	awaited, voting := g.repairer.ListMissing(), g.peers.FindVotingConfiguration()
	for _, shard := range g.getShards() {
		awaited = g.listObtainable(shard, awaited, append(g.peers.ListSiblings(shard), voting.Replicas[shard]...))
	}
	return awaited
}

func (n *Node) buildInventory() ledgerrpc.Inventory {
	progress := n.getProgress()
	return ledgerrpc.Inventory{
		DurableBatch: progress.DurableBatch, Voters: progress.Voters, IsWitness: progress.IsWitness, Shards: progress.Shards, Holdings: n.replicas.listHoldings(),
	}
}

// exchangeInventories must be called once per batch interval. It sends nothing while the matchers confirm the latest
// batch, the history has no gap, no group is joining, and the node votes for all of its shards.
func (n *Node) exchangeInventories() {
	own := n.buildInventory()
	n.peers.RecordInventory(n.peers.ID(), own)
	needsAnswers := func(g *group) bool {
		return len(g.releaseBatches) > 0 || g.repairer.ListMissing() != nil || g.mayLackEarlierHostsBatches()
	}
	if n.peers.NeedsPoll() || slices.ContainsFunc(n.replicas.groups, needsAnswers) {
		own.IsRequest = true
		n.peers.SendToSiblings(own.Message())
	}
}

func (n *Node) requestInventory(sibling node.ID) {
	own := n.buildInventory()
	own.IsRequest = true
	n.environment.Send(sibling, own.Message())
}

func (n *Node) handleInventory(from node.ID, inventory ledgerrpc.Inventory) error {
	n.peers.RecordInventory(from, inventory)
	if inventory.IsRequest {
		n.environment.Send(from, n.buildInventory().Message())
	}
	return nil
}
