// Package cluster runs a whole network on one machine, with one process per node on loopback, and
// injects process and disk faults. The processes exit when the process that started them does.
//
// A cluster's directory holds genesis.json, network.json and one directory per node, such as
// matcher-0, with config.json, node.key, node.log and data.
package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/node/config"
	"kiwara.example/kiwara/internal/operator/setup"
	"kiwara.example/kiwara/internal/platform/affinity"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	defaultMatcherCount = 7
	defaultGatewayCount = 2
	startTimeout        = 3 * time.Minute
	pollInterval        = 25 * time.Millisecond
)

// Options describes a cluster. Only Genesis is required.
type Options struct {
	// Genesis gives the parameters and the initial state. Its member lists are ignored.
	Genesis *protocol.Genesis
	// Executable is the kiwara binary. It defaults to the running one.
	Executable string
	// Directory must be empty or absent, and is kept. By default Start creates a temporary
	// directory, which Stop removes.
	Directory string
	// MatcherCount defaults to 7 and GatewayCount to 2. LedgerCount defaults to CountLedgers.
	MatcherCount, LedgerCount, GatewayCount int
	// SiteRoundTripsMS, if set, has one row per site. Node i of each role is at site i mod the site
	// count, and each message between sites is delayed by half their entry. It requires a test network.
	SiteRoundTripsMS [][]float64
	// CPUs, if set, confines every node.
	CPUs affinity.CPUs
	// Profiling enables admin.Client.GetProfile on every node.
	Profiling bool
	// Environment holds NAME=value entries for each role's processes, which override the defaults.
	Environment map[node.Role][]string
	// Archive, if not nil, is given to every ledger node and to f + 1 matchers. Without
	// stores of its own, it gets those of Cluster.ListArchiveDirectories.
	Archive *config.Archive
	// Configure, if set, edits each node's configuration before it is written.
	Configure func(id node.ID, configuration *config.Node)
}

// Cluster is a running local network. It is safe for concurrent use. Methods that take a node.ID
// panic if it is not one of NodeIDs.
type Cluster struct {
	options     Options
	isTemporary bool
	genesis     protocol.Genesis
	network     *protocol.Network
	ports       portAllocator
	nodeIDs     []node.ID
	descriptors []protocol.Descriptor
	nodes       map[node.ID]*localNode
}

// Start creates a cluster's files, starts its processes and waits until every node is ready.
// ctx bounds only the start; the caller must call Stop.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	c := &Cluster{options: options, genesis: *options.Genesis, nodes: map[node.ID]*localNode{}}
	if err := c.applyDefaults(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := c.startNodes(ctx); err != nil {
		return nil, errors.Join(err, c.Stop())
	}
	return c, nil
}

// cpusPerLedgerGroup is the number of CPUs whose highest load replica_count ledger processes carry. Each further process costs a sync and several messages per batch.
const cpusPerLedgerGroup = 16

// CountLedgers returns the default number of ledger processes: whole groups of replica_count, with at least minCount processes and one at each site.
func (o *Options) CountLedgers(parameters protocol.Parameters, minCount int) int {
	cpuCount := cmp.Or(len(o.CPUs), runtime.GOMAXPROCS(0))
	groupCount := min((cpuCount+cpusPerLedgerGroup-1)/cpusPerLedgerGroup, parameters.ShardCount)
	minGroupCount := (max(minCount, len(o.SiteRoundTripsMS)) + parameters.ReplicaCount - 1) / parameters.ReplicaCount
	return max(groupCount, minGroupCount) * parameters.ReplicaCount
}

func (c *Cluster) applyDefaults() (err error) {
	options, parameters := &c.options, c.genesis.Parameters
	options.MatcherCount = cmp.Or(options.MatcherCount, defaultMatcherCount)
	options.GatewayCount = cmp.Or(options.GatewayCount, defaultGatewayCount)
	options.LedgerCount = cmp.Or(options.LedgerCount, options.CountLedgers(parameters, 0))
	if options.Executable == "" {
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
	}
	if c.isTemporary = options.Directory == ""; c.isTemporary {
		options.Directory, err = os.MkdirTemp("", "kiwara-")
		return err
	}
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return fmt.Errorf("cluster directory %s is not empty", options.Directory)
	}
	return nil
}

func (c *Cluster) startNodes(ctx context.Context) error {
	if err := c.createFiles(); err != nil {
		return err
	}
	for _, id := range c.nodeIDs {
		if err := c.Restart(id); err != nil {
			return err
		}
	}
	return c.WaitUntilReady(ctx)
}

// Stop kills every process and removes a temporary directory. No node can be restarted afterwards.
func (c *Cluster) Stop() error {
	var group sync.WaitGroup
	for _, local := range c.nodes {
		group.Go(local.close)
	}
	group.Wait()
	c.ports.release()
	if c.isTemporary {
		return os.RemoveAll(c.options.Directory)
	}
	return nil
}

// WaitUntilReady waits until each of ids, or every node if there are none, has reported that it is
// ready. It fails as soon as a process exits unexpectedly.
func (c *Cluster) WaitUntilReady(ctx context.Context, ids ...node.ID) error {
	return c.WaitForBatch(ctx, 0, ids...)
}

// WaitForBatch is WaitUntilReady that also waits until each node's status has reached batch.
func (c *Cluster) WaitForBatch(ctx context.Context, batch uint64, ids ...node.ID) error {
	if len(ids) == 0 {
		ids = c.nodeIDs
	}
	for _, id := range ids {
		if err := c.waitForNode(ctx, id, batch); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) waitForNode(ctx context.Context, id node.ID, batch uint64) error {
	lastState := "no status received"
	for {
		if status, err := c.Admin(id).GetStatus(ctx); err == nil {
			if status.Ready && status.Batch >= batch {
				return nil
			}
			lastState = fmt.Sprintf("at batch %d, %s", status.Batch, cmp.Or(status.Reason, "ready"))
		}
		if err := c.Err(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait until %s is ready at batch %d (%s): %w", id, batch, lastState, ctx.Err())
		case <-time.After(pollInterval):
		}
	}
}

// Err describes every process that has exited unexpectedly, with the end of its log.
func (c *Cluster) Err() error {
	var failures []error
	for _, id := range c.nodeIDs {
		if failure := c.nodes[id].failure.Load(); failure != nil {
			failures = append(failures, *failure)
		}
	}
	return errors.Join(failures...)
}

// Genesis returns the cluster's genesis, members included. It is read-only.
func (c *Cluster) Genesis() *protocol.Genesis { return &c.genesis }

// Network returns the cluster's network.
func (c *Cluster) Network() *protocol.Network { return c.network }

// Directory returns the cluster's directory.
func (c *Cluster) Directory() string { return c.options.Directory }

// GenesisPath returns the path of the genesis file.
func (c *Cluster) GenesisPath() string {
	return filepath.Join(c.options.Directory, setup.GenesisFileName)
}

// NetworkPath returns the path of the network file that clients load.
func (c *Cluster) NetworkPath() string {
	return filepath.Join(c.options.Directory, setup.NetworkFileName)
}

// NodeIDs returns the nodes that have one of roles, or every node if there are none.
func (c *Cluster) NodeIDs(roles ...node.Role) []node.ID {
	return slices.DeleteFunc(slices.Clone(c.nodeIDs), func(id node.ID) bool {
		return len(roles) > 0 && !slices.Contains(roles, id.Role)
	})
}

// Admin returns the client of a node's admin listener, which also injects network faults and lies.
func (c *Cluster) Admin(id node.ID) *admin.Client {
	return admin.NewClient(c.nodes[id].configuration.AdminListen)
}

// BrowserAddress returns the host:port at which a gateway serves browsers without TLS.
func (c *Cluster) BrowserAddress(gateway int) string {
	return c.nodes[node.Gateway(gateway)].configuration.BrowserListen
}

// ConfigPath returns the path of a node's configuration file, which it reads at every start.
func (c *Cluster) ConfigPath(id node.ID) string { return c.nodes[id].getPath(setup.ConfigFileName) }

// LogPath returns the path of the file that receives a node's output.
func (c *Cluster) LogPath(id node.ID) string { return c.nodes[id].getPath(logFileName) }

// DataDirectory returns a node's data directory.
func (c *Cluster) DataDirectory(id node.ID) string {
	return c.nodes[id].getPath(setup.DataDirectoryName)
}
