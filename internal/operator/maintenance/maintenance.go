// Package maintenance decides, from the other nodes' statuses, whether a node can be stopped or
// wiped. A node without a status counts as down, so missing information gives a refusal.
package maintenance

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

var errUnreachable = errors.New("is unreachable or not among the targets")

// Action is the planned removal of one node from service.
type Action struct {
	Node node.ID
	// Wipe is set if the node's data will be lost too.
	Wipe bool
	// Generation selects one key of a ledger node or matcher. If it is nil, the action covers the processes of all of its keys.
	Generation *uint32
	// Stores must show the inputs that a matcher's process may hold, if that process does not answer,
	// and the batches that a ledger node may hold, if its siblings have pruned them.
	Stores []objectstore.Store
}

// Check returns nil if settlement continues without a.Node and, for a wipe, a quorum of the other
// nodes holds all of its data. Otherwise the error lists the nodes that prevent it.
func (a Action) Check(network *protocol.Network, statuses []admin.Status) error {
	c := check{Action: a, network: network, statuses: map[node.ID]admin.Status{}, replicas: map[node.ID]replicaStatus{}}
	for _, status := range statuses {
		if status.Network != network.ID {
			continue
		}
		c.highest.addStatus(status, a.Node)
		c.hasArchive = c.hasArchive || reportsArchive(status.Details)
		if status.Node.Role == node.RoleLedger {
			replica := replicaStatus{Status: status}
			if err := json.Unmarshal(status.Details, &replica.details); err != nil {
				return fmt.Errorf("%s reports unreadable details: %w", status.Node, err)
			}
			c.replicas[status.Node.WithGeneration(replica.details.Generation)] = replica
			continue
		}
		// Around the replacement of its key, a matcher has two processes, of which at most one is ready.
		if other, hasOther := c.statuses[status.Node]; !hasOther || !other.Ready && (status.Ready || status.Batch > other.Batch) {
			c.statuses[status.Node] = status
		}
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
	network *protocol.Network
	// statuses holds the matchers and gateways, and replicas each key of the ledger nodes.
	statuses map[node.ID]admin.Status
	replicas map[node.ID]replicaStatus
	highest  highestBatch
	// hasArchive is set if any node reports stores.
	hasArchive bool
}

func (c check) listRoleNodes() []node.ID {
	return slices.DeleteFunc(c.network.ListNodes(), func(id node.ID) bool { return id.Role != c.Node.Role })
}

// requireOthers returns an error unless minCount of ids, without c.Node, are ready and pass checkStatus.
func (c check) requireOthers(description string, ids []node.ID, minCount int, checkStatus func(admin.Status) error) error {
	var causes []error
	ids = slices.DeleteFunc(ids, func(id node.ID) bool { return id == c.Node })
	for _, id := range ids {
		if status, found := c.statuses[id]; !found {
			causes = append(causes, fmt.Errorf("%s %w", id, errUnreachable))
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
