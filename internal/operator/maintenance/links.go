package maintenance

import (
	"encoding/json"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// checkLinks refuses to stop a host of shard if a quorum of matchers, or a gateway, needs it to reach a majority of hosts.
// Without that majority a matcher learns no watermark and reports no cut, and a gateway is not ready.
func (c check) checkLinks(shard int, hosts []node.ID) error {
	others := slices.DeleteFunc(slices.Clone(hosts), func(id node.ID) bool { return id == c.Node })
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
		status, isReported := c.statuses[host]
		if _, isDisconnected := status.DisconnectedPeers[peer]; isReported && !isDisconnected {
			hostCount++
		}
	}
	return hostCount >= c.network.ReplicaQuorum()
}

// checkRestartWitnesses refuses to stop a matcher in service that would not sign after its restart. It would wait for a
// majority of each placement that may have settled a batch, even while the previous hosts of a move still settle all of them.
func (c check) checkRestartWitnesses() error {
	status := c.statuses[c.Node]
	if !status.Ready {
		return nil
	}
	for shard, hosts := range c.network.PlacementAt(c.highest.batch).Hosts {
		if err := c.requireConnectedMajority(shard, hosts); err != nil {
			return err
		}
		if previousHosts := c.listAwaitedPreviousHosts(shard); previousHosts != nil {
			if err := c.requireConnectedMajority(shard, previousHosts); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c check) requireConnectedMajority(shard int, hosts []int) error {
	var disconnected []node.ID
	for _, host := range hosts {
		if _, isDisconnected := c.statuses[c.Node].DisconnectedPeers[node.Ledger(host)]; isDisconnected {
			disconnected = append(disconnected, node.Ledger(host))
		}
	}
	if count := len(hosts) - len(disconnected); count < c.network.ReplicaQuorum() {
		return fmt.Errorf("the number of hosts of shard %d that it is connected to is %d, expected at least %d: after a restart it would not sign until %v run",
			shard, count, c.network.ReplicaQuorum(), disconnected)
	}
	return nil
}

// listAwaitedPreviousHosts returns the hosts of shard before its last effective move, if every added host with a status is still joining.
func (c check) listAwaitedPreviousHosts(shard int) []int {
	placements := c.network.ListPlacements()
	moveIndex := ledgerrpc.FindMoveIndex(placements, shard, c.highest.batch)
	if moveIndex == 0 {
		return nil
	}
	previousHosts, isJoining := placements[moveIndex-1].Hosts[shard], false
	for _, host := range placements[moveIndex].Hosts[shard] {
		var details ledger.Details
		if slices.Contains(previousHosts, host) || json.Unmarshal(c.statuses[node.Ledger(host)].Details, &details) != nil || !slices.Contains(details.Shards, shard) {
			continue
		}
		if isJoining = slices.Contains(details.JoiningShards, shard); !isJoining {
			return nil
		}
	}
	if !isJoining {
		return nil
	}
	return previousHosts
}
