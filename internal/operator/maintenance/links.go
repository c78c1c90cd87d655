package maintenance

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/node"
)

// checkLinks refuses to stop a host of shard if a quorum of matchers, or a gateway, needs it to reach a majority of hosts.
// Without that majority a matcher learns no watermark and reports no cut, and a gateway is not ready.
func (c check) checkLinks(shard int, hosts []node.ID) error {
	others := slices.DeleteFunc(slices.Clone(hosts), c.isTarget)
	if count, quorum := c.countLinkedMatchers(others), c.network.Quorum(); count < quorum && c.countLinkedMatchers(hosts) >= quorum {
		return fmt.Errorf("the number of matchers that are connected to %d other replicas of shard %d is %d, expected at least %d: "+
			"repair the links that the replicas report as disconnected", c.network.ReplicaQuorum(), shard, count, quorum)
	}
	for _, id := range c.network.ListNodes() {
		if id.Role == node.RoleGateway && c.reachesMajority(id, hosts) && !c.reachesMajority(id, others) {
			return fmt.Errorf("%s is connected to fewer than %d other replicas of shard %d: repair the links that the replicas report as disconnected",
				id, c.network.ReplicaQuorum(), shard)
		}
	}
	return nil
}

func (c check) countLinkedMatchers(hosts []node.ID) (matcherCount int) {
	for matcher := range c.network.Matchers {
		if c.reachesMajority(node.Matcher(matcher), hosts) {
			matcherCount++
		}
	}
	return matcherCount
}

// reachesMajority reports whether a majority of replicas among hosts has a status that does not list peer as disconnected.
func (c check) reachesMajority(peer node.ID, hosts []node.ID) bool {
	hostCount := 0
	for _, host := range hosts {
		status, isReported := c.replicas[host]
		if _, isDisconnected := status.DisconnectedPeers[peer]; isReported && !isDisconnected {
			hostCount++
		}
	}
	return hostCount >= c.network.ReplicaQuorum()
}

// checkRestartWitnesses refuses to stop a matcher in service that would not sign after its restart, because it reaches no read quorum.
func (c check) checkRestartWitnesses() error {
	status := c.statuses[c.Node]
	if !status.Ready {
		return nil
	}
	for shard := range c.network.Parameters.ShardCount {
		var awaited []string
		isWitness := func(replica node.ID) bool {
			_, isDisconnected := status.DisconnectedPeers[node.Ledger(replica.Index)]
			reported, isReported := c.replicas[replica]
			if isDisconnected || isReported && !slices.Contains(reported.details.WitnessedShards, shard) {
				awaited = append(awaited, replica.Describe())
				return false
			}
			return true
		}
		if !c.hasReadQuorum(shard, isWitness) {
			return fmt.Errorf("it reaches no read quorum of shard %d: after a restart it would not sign until %v run and have caught up", shard, slices.Compact(slices.Sorted(slices.Values(awaited))))
		}
	}
	return nil
}
