package maintenance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// replicaStatus is the status of one key of a ledger node.
type replicaStatus struct {
	admin.Status
	details ledger.Details
}

// listTargets returns the keys of the ledger node that the action covers.
func (c check) listTargets() []node.ID {
	if c.Generation != nil {
		return []node.ID{c.Node.WithGeneration(*c.Generation)}
	}
	return c.network.ListGenerations(c.Node)
}

func (c check) isTarget(replica node.ID) bool { return slices.Contains(c.listTargets(), replica) }

func (c check) checkShards() error {
	voting, err := c.listVotingConfigurations()
	if err != nil {
		return err
	}
	archived := make([]ledgerrpc.BatchRanges, c.network.Parameters.ShardCount)
	for shard, hosts := range ledgerrpc.ListPossibleHosts(c.network) {
		if !slices.Contains(hosts, c.Node.Index) {
			continue
		}
		err := cmp.Or(c.checkSettlement(shard, voting), c.checkPromotion(shard))
		if err == nil && c.Wipe {
			archived[shard], err = c.checkCopies(shard, voting)
		}
		if err != nil {
			return err
		}
	}
	return c.checkArchivedResults(archived)
}

// listVotingConfigurations returns the one or two configurations of a read quorum.
func (c check) listVotingConfigurations() (voting []*protocol.Configuration, err error) {
	voters := c.network.GetFollowingVoters(c.highest.votersBatch, c.highest.getVoters(c.network))
	for _, number := range slices.Compact([]uint32{voters.Current, voters.Next}) {
		configuration := c.network.GetConfiguration(number)
		if configuration == nil {
			return nil, fmt.Errorf("the voters are those of live amendment %d, which the network file and the targets lack", number)
		}
		voting = append(voting, configuration)
	}
	return voting, nil
}

func (c check) hasReadQuorum(shard int, isWitness func(node.ID) bool) bool {
	return c.network.HasReadQuorum(shard, c.highest.votersBatch, c.highest.getVoters(c.network), isWitness)
}

// checkSettlement refuses to stop a voter of shard unless the others can settle its batches, and answer a starting matcher.
func (c check) checkSettlement(shard int, voting []*protocol.Configuration) error {
	for _, configuration := range voting {
		if replicas := configuration.Replicas[shard]; slices.ContainsFunc(replicas, c.isTarget) {
			checkReplica := func(replica node.ID) error { return c.checkReplica(shard, replica) }
			if err := cmp.Or(c.requireReadQuorum(shard, voting, checkReplica), c.checkLinks(shard, replicas)); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkPromotion refuses to stop a replica on whose readiness the matchers may be about to promote the configuration in force.
func (c check) checkPromotion(shard int) error {
	candidate := c.network.ConfigurationAt(c.highest.batch)
	if candidate.Number <= c.highest.getVoters(c.network).Next {
		return nil
	}
	isReady := func(replica node.ID) bool { return slices.Contains(c.replicas[replica].details.ReadyShards, shard) }
	otherCount := candidate.CountReplicas(shard, func(replica node.ID) bool { return isReady(replica) && !c.isTarget(replica) })
	if quorum := c.network.ReplicaQuorum(); otherCount < quorum && candidate.CountReplicas(shard, isReady) >= quorum {
		return fmt.Errorf("the replicas of live amendment %d may become the voters, and the number of other ready ones of shard %d is %d, expected at least %d",
			candidate.Number, shard, otherCount, quorum)
	}
	return nil
}

// requireReadQuorum returns an error unless the replicas that are no targets and pass checkReplica are a read quorum of shard.
func (c check) requireReadQuorum(shard int, voting []*protocol.Configuration, checkReplica func(node.ID) error) error {
	isUsable := func(replica node.ID) bool { return !c.isTarget(replica) && checkReplica(replica) == nil }
	if c.hasReadQuorum(shard, isUsable) {
		return nil
	}
	weakest := slices.MinFunc(voting, func(a, b *protocol.Configuration) int {
		return a.CountReplicas(shard, isUsable) - b.CountReplicas(shard, isUsable)
	})
	causes := []error{fmt.Errorf("the number of other usable replicas of shard %d is %d, expected at least %d", shard, weakest.CountReplicas(shard, isUsable), c.network.ReplicaQuorum())}
	for _, replica := range weakest.Replicas[shard] {
		if err := checkReplica(replica); err != nil && !c.isTarget(replica) {
			causes = append(causes, fmt.Errorf("%s %w", replica.Describe(), err))
		}
	}
	return errors.Join(causes...)
}

func (c check) checkReplica(shard int, replica node.ID) error {
	switch status, isReported := c.replicas[replica]; {
	case !isReported:
		return errUnreachable
	case !status.Ready:
		return fmt.Errorf("is not ready: %s", status.Reason)
	case !slices.Contains(status.details.Shards, shard):
		return fmt.Errorf("does not host shard %d", shard)
	case !slices.Contains(status.details.WitnessedShards, shard):
		return fmt.Errorf("is no witness of shard %d yet, because it has not caught up with a confirmed batch", shard)
	}
	return nil
}

// checkCopies refuses a wipe unless a read quorum of shard has verified every batch that the targets may have.
// It returns those for which the quorum relies on the archive.
func (c check) checkCopies(shard int, voting []*protocol.Configuration) (ledgerrpc.BatchRanges, error) {
	var required ledgerrpc.BatchRanges
	var silentTargets []string
	for _, target := range c.listTargets() {
		status := c.replicas[target]
		switch {
		case status.details.Holdings == nil:
			required, silentTargets = ledgerrpc.AllBatches, append(silentTargets, target.Describe())
		case slices.Contains(status.details.Shards, shard) && !c.network.LatestConfiguration().HasReplica(shard, target):
			return nil, fmt.Errorf("%s has yet to release shard %d", target.Describe(), shard)
		default:
			later := ledgerrpc.AllBatches.Subtract(ledgerrpc.NewBatchPrefix(status.Batch))
			required = required.Add(status.details.Holdings.ListLocal(shard)).Add(later)
		}
	}
	required = required.Intersect(ledgerrpc.NewBatchPrefix(c.highest.batch))
	checkHolder := func(replica node.ID) error {
		err := cmp.Or(c.checkReplica(shard, replica), c.checkVerified(shard, replica, required))
		// Replicas that were restored from backups may agree on a batch that is below the last one on a silent node's disk.
		if err == nil && silentTargets != nil && !c.replicas[replica].details.IsConfirmedByMatchers {
			return fmt.Errorf("may lack batches that settled before its start: too few matchers confirm its last batch. That takes the certificates of %d, and then %d more batches",
				c.network.Quorum(), c.network.Parameters.MaxUnsettledBatches)
		}
		return err
	}
	err := c.requireReadQuorum(shard, voting, checkHolder)
	if err != nil && silentTargets != nil {
		return nil, fmt.Errorf("%w\n%v may hold every batch, because no status lists them; --generation limits the check to one key", err, silentTargets)
	} else if err != nil {
		return nil, err
	}
	return c.listArchivedOnly(shard, required, func(replica node.ID) bool { return !c.isTarget(replica) && checkHolder(replica) == nil }), nil
}

// listArchivedOnly returns those of required that a holder has pruned, or nil if a read quorum of holders has pruned none of them.
func (c check) listArchivedOnly(shard int, required ledgerrpc.BatchRanges, isHolder func(node.ID) bool) (archived ledgerrpc.BatchRanges) {
	listPruned := func(replica node.ID) ledgerrpc.BatchRanges {
		return required.Intersect(c.replicas[replica].details.Holdings.ListPruned(shard))
	}
	if c.hasReadQuorum(shard, func(replica node.ID) bool { return isHolder(replica) && listPruned(replica) == nil }) {
		return nil
	}
	for replica := range c.replicas {
		if isHolder(replica) {
			archived = archived.Add(listPruned(replica))
		}
	}
	return archived
}

func (c check) checkVerified(shard int, replica node.ID, required ledgerrpc.BatchRanges) error {
	lacking := required.Subtract(c.replicas[replica].details.Holdings.ListVerified(shard))
	if lacking == nil {
		return nil
	}
	return fmt.Errorf("has no verified copy of the batches %d to %d; the highest batch is %d, which %s reports", lacking[0].First, lacking[0].Last, c.highest.batch, c.highest.reporter)
}
