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
