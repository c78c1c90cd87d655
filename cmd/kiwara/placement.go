package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/rebalance"
	"kiwara.example/kiwara/internal/protocol"
)

type amendmentRebalanceCommand struct {
	amendmentFlags
	CheckWith string `required:"" placeholder:"TARGET" help:"A running node that knows the batch and the earlier amendments: an admin listener's HOST:PORT, or a node's configuration file or directory."`
	timingFlags
	Add    []string          `placeholder:"FILE" help:"The descriptor of a new ledger node. May be repeated."`
	Remove []node.ID         `placeholder:"ledger:N" help:"Move every shard off this node. May be repeated."`
	Revoke []node.ID         `placeholder:"ledger:N" help:"Stop accepting the key of a node that was removed earlier. May be repeated."`
	Site   map[string]string `placeholder:"ROLE:N=NAME" help:"Set the site of a node of any role. May be repeated."`
}

func (c *amendmentRebalanceCommand) Run(ctx context.Context) error {
	network, err := config.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	state, err := (&progressFlags{c.CheckWith}).syncNetwork(ctx, network)
	if err != nil {
		return err
	}
	c.EffectiveBatch = c.computeBatch(network, state.Batch)
	change, err := c.planChange(network)
	if err != nil {
		return err
	}
	return c.writeProposal(network, state, change, c.EffectiveBatch)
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
	changedSites, sitesErr := c.parseSites(network)
	descriptors, descriptorsErr := c.readAddedDescriptors()
	if err := errors.Join(sitesErr, descriptorsErr); err != nil {
		return protocol.Change{}, err
	}
	ledgerSites := map[int]string{}
	for _, ledger := range ledgers {
		ledgerSites[ledger] = cmp.Or(changedSites[node.Ledger(ledger)], network.GetSite(node.Ledger(ledger)))
	}
	var added []protocol.Member
	for i, descriptor := range descriptors {
		ledger := len(network.Ledgers) + len(latest.AddedLedgers) + i
		added, ledgerSites[ledger] = append(added, descriptor.Member), cmp.Or(descriptor.Site, descriptor.GetHost())
		if descriptor.Site != "" {
			changedSites[node.Ledger(ledger)] = descriptor.Site
		}
	}
	if rules := network.RulesAt(c.EffectiveBatch); len(changedSites) > 0 && rules < protocol.Rules3 {
		return protocol.Change{}, fmt.Errorf("named sites require rules_version %d, but it is %d in batch %d", protocol.Rules3, rules, c.EffectiveBatch)
	}
	hosts, err := rebalance.Plan(latest.Hosts, ledgerSites)
	change := network.NewPlacementChange(hosts, added, revoked)
	for id, site := range changedSites {
		change.SetSite(id, site)
	}
	return change, err
}

func (c *amendmentRebalanceCommand) parseSites(network *protocol.Network) (map[node.ID]string, error) {
	sites := map[node.ID]string{}
	for text, site := range c.Site {
		var id node.ID
		if id.UnmarshalText([]byte(text)) != nil || !slices.Contains(network.ListNodes(), id) {
			return nil, fmt.Errorf("--site names %.40q, expected a node of the network, such as matcher:3", text)
		}
		sites[id] = site
	}
	return sites, nil
}

func (c *amendmentRebalanceCommand) readAddedDescriptors() ([]protocol.Descriptor, error) {
	descriptors, err := config.ReadDescriptors(c.Add...)
	for i, descriptor := range descriptors {
		if descriptor.Role != node.RoleLedger {
			return nil, fmt.Errorf("--add %s describes a %s, expected a ledger node", c.Add[i], descriptor.Role)
		}
	}
	return descriptors, err
}
