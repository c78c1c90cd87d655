// Package maintenance decides, from the other nodes' statuses, whether a node can be stopped or
// wiped. A node without a status counts as down, so missing information gives a refusal.
package maintenance

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
)

// Action is the planned removal of one node from service.
type Action struct {
	Node node.ID
	// Wipe is set if the node's data will be lost too.
	Wipe bool
}

// Check returns nil if settlement continues without a.Node and, for a wipe, a quorum of the other
// nodes holds all of its data. Otherwise the error lists the nodes that prevent it.
func (a Action) Check(network *protocol.Network, statuses []admin.Status) error {
	c := check{Action: a, network: network, statuses: map[node.ID]admin.Status{}}
	for _, status := range statuses {
		if status.Network != network.ID {
			continue
		}
		// Around the replacement of a key, a node has two processes, of which at most one is ready.
		if other, hasOther := c.statuses[status.Node]; !hasOther || !other.Ready && (status.Ready || status.Batch > other.Batch) {
			c.statuses[status.Node] = status
		}
		c.highest.addStatus(status, a.Node)
	}
	switch a.Node.Role {
	case node.RoleMatcher:
		return errors.Join(c.requireOthers("matchers", c.listRoleNodes(), network.Quorum(), c.checkBatch), c.checkSpools(), c.checkRestartWitnesses())
	case node.RoleGateway:
		return c.requireOthers("gateways", c.listRoleNodes(), 1, func(admin.Status) error { return nil })
	default:
		return c.checkShards()
	}
}

type check struct {
	Action
	network  *protocol.Network
	statuses map[node.ID]admin.Status
	highest  highestBatch
}

func (c check) listRoleNodes() []node.ID {
	return slices.DeleteFunc(c.network.ListNodes(), func(id node.ID) bool { return id.Role != c.Node.Role })
}

func (c check) checkShards() error {
	// A node that is handing shards over reports more than the placement gives it.
	var details ledger.Details
	_ = json.Unmarshal(c.statuses[c.Node].Details, &details) // A node that is down has none.
	for shard, possibleHosts := range ledgerrpc.ListPossibleHosts(c.network) {
		isAssigned, isReported := slices.Contains(c.network.LatestPlacement().Hosts[shard], c.Node.Index), slices.Contains(details.Shards, shard)
		// A node keeps the files of a shard that it has handed over, so a wipe checks that shard too.
		switch isHandedOver := !isAssigned && !isReported && details.Shards != nil; {
		case !slices.Contains(possibleHosts, c.Node.Index) || (isHandedOver && !c.Wipe):
			continue
		case c.Wipe && isReported && !isAssigned:
			return fmt.Errorf("it is still handing over shard %d", shard)
		}
		if err := c.requireSettlingMajority(shard); err != nil {
			return err
		}
		if err := c.requireFencingMajority(shard); err != nil {
			return err
		}
		if c.Wipe && !isReported && !c.isHighestBatchConfirmed() {
			return fmt.Errorf("it does not report its batches of shard %d, and too few matchers confirm that none follows batch %d: "+
				"start the matchers, and list them among the targets", shard, c.highest.batch)
		}
	}
	return nil
}

// requireSettlingMajority returns an error unless the other hosts of the placement in force can settle shard. Those
// of the previous one may still do so, but no status shows whether the matchers have stopped counting them.
func (c check) requireSettlingMajority(shard int) error {
	var hosts []node.ID
	for _, host := range c.network.PlacementAt(c.highest.batch).Hosts[shard] {
		hosts = append(hosts, node.Ledger(host))
	}
	checkReplica := func(status admin.Status) error { return c.checkReplica(shard, status) }
	return cmp.Or(c.requireOthers(fmt.Sprint("replicas of shard ", shard), slices.Clone(hosts), c.network.ReplicaQuorum(), checkReplica), c.checkLinks(shard, hosts))
}

// requireFencingMajority refuses to stop a running previous host of shard while the takeover, and a starting matcher, would wait for it.
func (c check) requireFencingMajority(shard int) error {
	previousHosts := c.listAwaitedPreviousHosts(shard)
	if _, isRunning := c.statuses[c.Node]; !isRunning || !slices.Contains(previousHosts, c.Node.Index) {
		return nil
	}
	var hosts []node.ID
	for _, host := range previousHosts {
		hosts = append(hosts, node.Ledger(host))
	}
	description := fmt.Sprintf("previous hosts of shard %d, which its new hosts have yet to take over,", shard)
	return c.requireOthers(description, hosts, c.network.ReplicaQuorum(), func(admin.Status) error { return nil })
}

// requireOthers returns an error unless minCount of ids, without c.Node, are ready and pass checkStatus.
func (c check) requireOthers(description string, ids []node.ID, minCount int, checkStatus func(admin.Status) error) error {
	var causes []error
	ids = slices.DeleteFunc(ids, func(id node.ID) bool { return id == c.Node })
	for _, id := range ids {
		if status, found := c.statuses[id]; !found {
			causes = append(causes, fmt.Errorf("%s is unreachable or not among the targets", id))
		} else if !status.Ready {
			causes = append(causes, fmt.Errorf("%s is not ready: %s", id, status.Reason))
		} else if err := checkStatus(status); err != nil {
			causes = append(causes, fmt.Errorf("%s %w", id, err))
		}
	}
	if count := len(ids) - len(causes); count < minCount {
		return errors.Join(fmt.Errorf("the number of other usable %s is %d, expected at least %d", description, count, minCount), errors.Join(causes...))
	}
	return nil
}

func (c check) checkBatch(status admin.Status) error {
	if c.Wipe && status.Batch < c.highest.batch {
		return fmt.Errorf("is at batch %d, behind batch %d of %s", status.Batch, c.highest.batch, c.highest.reporter)
	}
	return nil
}

func (c check) checkReplica(shard int, status admin.Status) error {
	var details ledger.Details
	switch err := json.Unmarshal(status.Details, &details); {
	case err != nil:
		return fmt.Errorf("reports unreadable details: %w", err)
	case !slices.Contains(details.Shards, shard):
		return fmt.Errorf("does not host shard %d", shard)
	case !c.Wipe:
		return nil
	case details.HeldBatch == nil && details.MissingCount > 0:
		return fmt.Errorf("lacks %d batches", details.MissingCount)
	case details.HeldBatch != nil && *details.HeldBatch < c.highest.batch:
		return fmt.Errorf("holds a verified history through batch %d, expected batch %d, which %s reports", *details.HeldBatch, c.highest.batch, c.highest.reporter)
	}
	return c.checkBatch(status)
}
