package recover

import (
	"fmt"
	"slices"
	"strings"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

// ledgerDirectory is the logs in one data directory of a ledger node, oldest first.
type ledgerDirectory struct {
	logs []*ledgerLog
	// replica is the ID, with its generation, of the key that has last run on the directory. It is nil if that key is unknown.
	replica *node.ID
	// hasAnnouncedBatches is false if the logs may lack batches that replica has announced.
	hasAnnouncedBatches bool
}

func newLedgerDirectory(network *protocol.Network, source Source, logs []*ledgerLog) (*ledgerDirectory, error) {
	key, err := witnessfile.ReadKey(source.FS)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", source.Node, err)
	}
	directory := &ledgerDirectory{logs: logs}
	switch {
	case key == nil && len(network.ListGenerations(source.Node)) == 1:
		directory.replica = &source.Node
	case key != nil && slices.ContainsFunc(network.ListMembersSince(source.Node, 0), func(member protocol.Member) bool { return member.Key == *key }):
		directory.replica = new(network.IdentifyKey(source.Node, *key))
	}
	hasBatch := slices.ContainsFunc(logs, func(log *ledgerLog) bool { return log.LastBatch() > 0 })
	hasUnusedKey := key != nil && witnessfile.HasUnusedKey(source.FS, *key)
	directory.hasAnnouncedBatches = (hasBatch || hasUnusedKey) && !witnessfile.IsUnconfirmed(source.FS)
	return directory, nil
}

func (d *ledgerDirectory) belongsTo(replica node.ID) bool {
	return d.replica != nil && *d.replica == replica
}

// mayHaveBatchAfter reports whether a log has, or may hide behind a read error, a slice of shard after lastBatch.
func (d *ledgerDirectory) mayHaveBatchAfter(shard int, lastBatch uint64) bool {
	return slices.ContainsFunc(d.logs, func(log *ledgerLog) bool {
		if !slices.Contains(log.shards, shard) {
			return false
		} else if log.LastBatch() <= lastBatch {
			return log.NeedsRescan() && !ledger.IsHandedOver(log.directory)
		}
		next, err := log.Read(lastBatch + 1)
		return err != nil || len(next.SelectShards([]int{shard}).Slices) > 0
	})
}

// reachesBatch reports whether a log of shard ends at batch or later.
func (d *ledgerDirectory) reachesBatch(shard int, batch uint64) bool {
	return slices.ContainsFunc(d.logs, func(log *ledgerLog) bool { return slices.Contains(log.shards, shard) && log.LastBatch() >= batch })
}

// isWitness reports whether the directories of replica show that it has announced no batch of shard after lastBatch.
// A log that ends before a batch that had certainly settled may be a backup, so what it lacks proves nothing.
func (r *resultReader) isWitness(replica node.ID, shard int, lastBatch uint64) bool {
	hasCurrentDirectory := false
	for _, directory := range r.ledgerDirectories {
		if !directory.belongsTo(replica) {
			continue
		} else if directory.mayHaveBatchAfter(shard, lastBatch) {
			return false
		}
		isCurrent := directory.hasAnnouncedBatches && directory.reachesBatch(shard, r.network.ComputeProvenSettledBatch(lastBatch))
		hasCurrentDirectory = hasCurrentDirectory || isCurrent
	}
	return hasCurrentDirectory
}

// listPossibleVoters returns the voters of lastBatch. stated is nil if its slices have none.
// Releases up to 0.5.0 wrote none, and let the hosts of every earlier configuration since the last recovery settle batches too.
func listPossibleVoters(network *protocol.Network, lastBatch uint64, stated *protocol.Voters) []protocol.Voters {
	if stated != nil {
		return []protocol.Voters{*stated}
	}
	implied, firstNumber := network.GetImpliedVoters(lastBatch), uint32(0)
	for _, recovery := range network.ListRecoveries() {
		firstNumber = network.ConfigurationAt(recovery.ResumeBatch).Number
	}
	possible := []protocol.Voters{implied}
	for _, configuration := range network.ListConfigurations() {
		if configuration.Number >= firstNumber && configuration.Number < implied.Current {
			possible = append(possible, protocol.Voters{Current: configuration.Number, Next: configuration.Number})
		}
	}
	return possible
}

// checkReadQuorum returns an error unless the logs show that no batch after lastBatch has settled. One shard suffices,
// because a batch settles on all. statedVoters is what the slices of lastBatch state, or nil.
func (r *resultReader) checkReadQuorum(lastBatch uint64, statedVoters *protocol.Voters) error {
	possible := listPossibleVoters(r.network, lastBatch, statedVoters)
	if r.network.GetConfiguration(possible[0].Next) == nil {
		return fmt.Errorf("live amendment %d defines the ledger nodes of batch %d, and no source holds it", possible[0].Next, lastBatch)
	}
	var absent []node.ID
	for shard := range r.network.Parameters.ShardCount {
		isWitness := func(replica node.ID) bool { return r.isWitness(replica, shard, lastBatch) }
		hasQuorum := true
		for _, voters := range possible {
			if !r.network.HasReadQuorum(shard, lastBatch, voters, isWitness) {
				hasQuorum = false
				absent = append(absent, slices.DeleteFunc(r.network.ListReadVoters(shard, lastBatch, voters), isWitness)...)
			}
		}
		if hasQuorum {
			return nil
		}
	}
	err := fmt.Errorf("batch %d may have settled; expected the current directories of %s", lastBatch+1, DescribeReplicas(absent))
	if statedVoters == nil && r.network.LatestConfiguration().Number > 0 && r.network.FindRecovery(lastBatch) == nil {
		return fmt.Errorf("%w. Release 0.5.0 or an earlier one has settled batch %d, and only its planner reads which hosts and keys had taken over", err, lastBatch)
	}
	return err
}

// DescribeReplicas returns the distinct replicas in order, with their key generations.
func DescribeReplicas(replicas []node.ID) string {
	var descriptions []string
	for _, replica := range slices.Compact(slices.SortedFunc(slices.Values(replicas), node.ID.Compare)) {
		descriptions = append(descriptions, replica.Describe())
	}
	return strings.Join(descriptions, ", ")
}

// listResumingReplicas returns the replicas of which each configuration's majorities must run after the plan.
func (b *planBuilder) listResumingReplicas() (replicas []node.ID) {
	voters := listPossibleVoters(b.Network, b.Plan.LastBatch, b.statedVoters)[0]
	for shard := range b.Network.Parameters.ShardCount {
		replicas = append(replicas, b.Network.ListReadVoters(shard, b.Plan.LastBatch, voters)...)
	}
	return replicas
}

// selectRetainedShards returns the shards of log that its node will serve after the plan without being asked to start.
// A recovery's amendment makes the latest configuration vote at once. Without one, that must still be promoted.
func (d *ledgerDirectory) selectRetainedShards(network *protocol.Network, log *ledgerLog, loss Loss) []int {
	if d.replica == nil || ledger.IsHandedOver(log.directory) {
		return nil
	}
	configurations := []*protocol.Configuration{network.LatestConfiguration()}
	if loss == LostLedger {
		last, err := log.Read(log.LastBatch())
		if err != nil || len(last.Slices) == 0 {
			return nil
		}
		configurations = append(configurations, network.GetConfiguration(network.ReadVoters(last.Batch(), last.Slices[0].Data).Current))
	}
	return slices.DeleteFunc(log.SelectStoredShards(log.shards), func(shard int) bool {
		return slices.ContainsFunc(configurations, func(c *protocol.Configuration) bool { return c == nil || !c.HasReplica(shard, *d.replica) })
	})
}
