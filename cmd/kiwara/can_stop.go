package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/maintenance"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/protocol"
)

// canStopInterval is no multiple of the batch interval, so the checks do not all meet a batch in transit.
const canStopInterval = 130 * time.Millisecond

type canStopCommand struct {
	Node       node.ID       `arg:"" help:"The node to stop, such as ledger:2."`
	Targets    []string      `arg:"" help:"One node, as for kiwara status, which asks the others through its links. With several, only those are asked, and any other counts as down."`
	Network    string        `required:"" env:"KIWARA_NETWORK" placeholder:"FILE" help:"The network file, with every amendment applied."`
	Wipe       bool          `help:"Check that the node's data can be deleted too."`
	Generation *uint32       `placeholder:"N" help:"Check only the process with this key of a ledger node or matcher: 0 is its first key. By default, those of all of its keys."`
	Archive    []string      `sep:"none" placeholder:"STORE" help:"A store in which to look for the inputs of a matcher's silent or replaced process, or for the batches that a ledger node's siblings have pruned, besides those of the targets' configurations."`
	Wait       time.Duration `default:"2s" help:"How long to repeat a check that fails."`
	Timeout    time.Duration `default:"3s" help:"How long to wait for a node's response."`
}

func (c *canStopCommand) Run(ctx context.Context) error {
	network, err := config.ReadNetwork(c.Network)
	if err != nil {
		return err
	}
	reports, err := fetchStatusReports(ctx, c.Targets, c.Timeout)
	if err != nil {
		return err
	}
	hasOneTarget := len(reports) == 1
	if hasOneTarget && reports[0].Status == nil {
		return fmt.Errorf("%s is unreachable, so name a running node: %s", reports[0].Target, reports[0].Error)
	}
	// A target can exit after its status, as a retired process does. Each check below repeats the adoption.
	adoptionErr := adoptLiveAmendments(ctx, network, reports)
	if err := c.checkArguments(network); err != nil {
		return errors.Join(err, adoptionErr)
	}
	action, verb := maintenance.Action{Node: c.Node, Wipe: c.Wipe, Generation: c.Generation}, "stopped"
	if c.Wipe {
		verb = "wiped"
	}
	if c.Wipe && c.Node.Role != node.RoleGateway {
		if action.Stores, err = c.openStores(network, reports); err != nil {
			return err
		}
	}
	for deadline := time.Now().Add(c.Wait); ; time.Sleep(canStopInterval) {
		reports, err := c.fetchCurrentReports(ctx)
		if err != nil {
			return err
		}
		// An amendment that arrives during the wait can change the hosts of a shard.
		err = adoptLiveAmendments(ctx, network, reports)
		if hasOneTarget && len(reports) == 1 {
			reports = slices.DeleteFunc(fetchNetworkReports(ctx, reports[0], c.Timeout), c.isUntrusted)
		}
		if err == nil {
			err = action.Check(network, listStatuses(reports))
		}
		if err == nil {
			fmt.Fprintf(&stdout, "%s can be %s now\n", c.Node, verb)
			return nil
		} else if time.Now().After(deadline) || ctx.Err() != nil {
			return fmt.Errorf("%s must not be %s: %w", c.Node, verb, err)
		}
	}
}

func (c *canStopCommand) checkArguments(network *protocol.Network) error {
	if network.GetMember(c.Node) == (protocol.Member{}) {
		return fmt.Errorf("node is %s, which %s does not list", c.Node, c.Network)
	}
	keyCount := maintenance.CountKeys(network, c.Node, 0)
	if c.Node.Role == node.RoleLedger {
		keyCount = len(network.ListGenerations(c.Node))
	}
	if c.Generation != nil && (c.Node.Role == node.RoleGateway || int(*c.Generation) >= keyCount) {
		return fmt.Errorf("--generation is %d, expected a ledger node or matcher, and a value below %d, the number of keys that %s has had", *c.Generation, keyCount, c.Node)
	}
	return nil
}

// openStores returns those of c.Archive and of the targets' configurations.
func (c *canStopCommand) openStores(network *protocol.Network, reports []*statusReport) ([]objectstore.Store, error) {
	locations := slices.Clone(c.Archive)
	for _, report := range reports {
		locations = append(locations, report.storeLocations...)
	}
	return objectstore.Open(network.ID.String(), slices.Compact(slices.Sorted(slices.Values(locations)))...)
}

// fetchCurrentReports asks the responsive targets again if another has failed, because their statuses have aged by up to Timeout meanwhile.
func (c *canStopCommand) fetchCurrentReports(ctx context.Context) ([]*statusReport, error) {
	reports, err := fetchStatusReports(ctx, c.Targets, c.Timeout)
	var addresses []string
	for _, report := range reports {
		if report.Status != nil {
			addresses = append(addresses, report.Address)
		}
	}
	if len(addresses) == len(reports) {
		return reports, err
	}
	return fetchStatusReports(ctx, addresses, c.Timeout)
}

// isUntrusted selects the reports of a survey with which a faulty matcher or gateway could endanger data.
// A relayed status decides only a gateway's stop, and only ledger nodes decide that of a ledger node.
func (c *canStopCommand) isUntrusted(report *statusReport) bool {
	if c.Node.Role == node.RoleGateway || report.Status == nil {
		return false
	}
	return report.Relay != nil || report.Node.Role != c.Node.Role && report.Node.Role != node.RoleLedger
}

func listStatuses(reports []*statusReport) (statuses []admin.Status) {
	for _, report := range reports {
		if report.Status != nil {
			statuses = append(statuses, *report.Status)
		}
	}
	return statuses
}

// adoptLiveAmendments takes them from every target that has reported a status, because they decide which nodes host a shard.
func adoptLiveAmendments(ctx context.Context, network *protocol.Network, reports []*statusReport) (err error) {
	for _, report := range reports {
		if report.Status != nil && report.Network == network.ID && err == nil {
			state, fetchErr := fetchGovernance(ctx, report.Address)
			err = cmp.Or(fetchErr, adoptAmendments(network, state.Amendments))
		}
	}
	return err
}
