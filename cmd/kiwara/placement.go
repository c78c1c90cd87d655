package main

import (
	"context"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/rebalance"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
)

type amendmentRebalanceCommand struct {
	amendmentFlags
	CheckWith      string    `required:"" placeholder:"TARGET" help:"A running node that knows the batch and the earlier amendments: an admin listener's HOST:PORT, or a node's configuration file or directory."`
	EffectiveBatch uint64    `required:"" help:"The first batch in which a node may give up a shard. The new hosts start to copy at once."`
	Add            []string  `placeholder:"FILE" help:"The descriptor of a new ledger node. May be repeated."`
	Remove         []node.ID `placeholder:"ledger:N" help:"Move every shard off this node. May be repeated."`
	Revoke         []node.ID `placeholder:"ledger:N" help:"Stop accepting the key of a node that was removed earlier. May be repeated."`
}

func (c *amendmentRebalanceCommand) Run(ctx context.Context) error {
	network, err := config.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	state, err := (&progressFlags{c.CheckWith}).fetchGovernance(ctx, network)
	if err == nil {
		err = adoptAmendments(network, state.Amendments)
	}
	if err != nil {
		return err
	}
	change, err := c.planChange(network)
	if err != nil {
		return err
	}
	amendment := network.ProposeLiveAmendment(state.Amendments, state.Batch, change, c.EffectiveBatch)
	if err := amendment.Validate(network, state.Amendments, state.Batch); err != nil {
		return err
	}
	return c.writeAmendment(jsonfile.Create, network, config.AmendmentFile{Live: amendment})
}

func adoptAmendments(network *protocol.Network, amendments []protocol.LiveAmendment) error {
	for i := range amendments {
		if err := network.Adopt(&amendments[i]); err != nil {
			return err
		}
	}
	return nil
}

func (c *amendmentRebalanceCommand) planChange(network *protocol.Network) (protocol.Change, error) {
	latest := network.LatestPlacement()
	ledgers := slices.Compact(slices.Sorted(slices.Values(slices.Concat(latest.Hosts...))))
	for _, id := range c.Remove {
		if id.Role != node.RoleLedger || !slices.Contains(ledgers, id.Index) {
			return protocol.Change{}, fmt.Errorf("--remove is %s, expected a ledger node with an index in %v", id, ledgers)
		}
		ledgers = slices.DeleteFunc(ledgers, func(index int) bool { return index == id.Index })
	}
	var revoked []int
	for _, id := range c.Revoke {
		if id.Role != node.RoleLedger {
			return protocol.Change{}, fmt.Errorf("--revoke is %s, expected a ledger node", id)
		}
		revoked = append(revoked, id.Index)
	}
	added, err := c.readAddedMembers()
	if err != nil {
		return protocol.Change{}, err
	}
	for i := range added {
		ledgers = append(ledgers, len(network.Ledgers)+len(latest.AddedLedgers)+i)
	}
	hosts, err := rebalance.Plan(latest.Hosts, ledgers)
	return network.NewPlacementChange(hosts, added, revoked), err
}

func (c *amendmentRebalanceCommand) readAddedMembers() (members []protocol.Member, err error) {
	descriptors, err := config.ReadDescriptors(c.Add...)
	for i, descriptor := range descriptors {
		if descriptor.Role != node.RoleLedger {
			return nil, fmt.Errorf("--add %s describes a %s, expected a ledger node", c.Add[i], descriptor.Role)
		}
		members = append(members, descriptor.Member)
	}
	return members, err
}
