package maintenance

import (
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/node"
)

// checkLinks refuses to stop a host of shard if a quorum of matchers needs it to reach a majority of hosts.
// A matcher without that majority learns no watermark, and reports no cut.
func (c check) checkLinks(shard int, hosts []node.ID) error {
	others := slices.DeleteFunc(slices.Clone(hosts), func(id node.ID) bool { return id == c.Node })
	if count, quorum := c.countLinkedMatchers(others), c.network.Quorum(); count < quorum && c.countLinkedMatchers(hosts) >= quorum {
		return fmt.Errorf("the number of matchers that are connected to %d other replicas of shard %d is %d, expected at least %d: "+
			"repair the links that the replicas report as disconnected", c.network.ReplicaQuorum(), shard, count, quorum)
	}
	return nil
}

func (c check) countLinkedMatchers(hosts []node.ID) (matcherCount int) {
	for matcher := range c.network.Matchers {
		hostCount := 0
		for _, host := range hosts {
			status, isReported := c.statuses[host]
			if _, isDisconnected := status.DisconnectedPeers[node.Matcher(matcher)]; isReported && !isDisconnected {
				hostCount++
			}
		}
		if hostCount >= c.network.ReplicaQuorum() {
			matcherCount++
		}
	}
	return matcherCount
}

// checkRestartWitnesses refuses to stop a matcher in service that would not sign after its restart. It would wait for a
// majority of each placement that may have settled a batch, even while the previous hosts of a move still settle all of them.
func (c check) checkRestartWitnesses() error {
	status := c.statuses[c.Node]
	if !status.Ready {
		return nil
	}
	for shard, hosts := range c.network.PlacementAt(c.highest.batch).Hosts {
		var disconnected []node.ID
		for _, host := range hosts {
			if _, isDisconnected := status.DisconnectedPeers[node.Ledger(host)]; isDisconnected {
				disconnected = append(disconnected, node.Ledger(host))
			}
		}
		if count := len(hosts) - len(disconnected); count < c.network.ReplicaQuorum() {
			return fmt.Errorf("the number of hosts of shard %d that it is connected to is %d, expected at least %d: after a restart it would not sign until %v run",
				shard, count, c.network.ReplicaQuorum(), disconnected)
		}
	}
	return nil
}
