package governance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

type idleCore struct{ node.Core }

func (idleCore) Start()                              {}
func (idleCore) HandleConnection(node.ID, bool)      {}
func (idleCore) HandleMessage(node.ID, node.Message) {}
func (idleCore) Status() node.Status                 { return node.Status{} }

// relayCluster runs relays around idle cores.
type relayCluster struct {
	*nodetest.Cluster
	t        *testing.T
	relays   map[node.ID]*Relay
	failures map[node.ID]error
}

func newRelayCluster(t *testing.T) *relayCluster {
	return &relayCluster{nodetest.NewCluster(t), t, map[node.ID]*Relay{}, map[node.ID]error{}}
}

func (c *relayCluster) startRelay(id node.ID, files storage.FS) {
	c.StartNode(id, func(environment *nodetest.Environment) node.Core {
		environment.OnFail = func(err error) { c.failures[id] = err }
		c.relays[id] = NewRelay(environment, Config{Network: protocoltest.NewNetwork(protocoltest.NewGenesis()), ID: id, Key: protocoltest.DeriveKey(id.Role.String(), id.Index), FS: files}, idleCore{})
		return c.relays[id]
	})
	c.RunFor(time.Second)
}

// startRelays gives each of ids a new directory with the amendments of network.
func (c *relayCluster) startRelays(network *protocol.Network, ids ...node.ID) {
	for _, id := range ids {
		files := memoryfs.New().Root()
		require.NoError(c.t, WriteStored(files, network.LiveAmendments()))
		c.startRelay(id, files)
	}
}

func appendAmendments(network *protocol.Network, count int) {
	for range count {
		index := len(network.LiveAmendments())
		protocoltest.Amend(network, uint64(1000+index), protocol.SetParameters("reveal_window_ms", fmt.Sprint(150+index)))
	}
}

func cloneWithRecovery(network *protocol.Network) *protocol.Network {
	recovered := network.Clone()
	protocoltest.Amend(recovered, 451, protocol.Recovery{LastBatch: 20}.Change())
	return recovered
}

func TestRecoveryReplacesTheAmendmentsThatItHasLost(t *testing.T) {
	for _, keptCount := range []int{0, maxMessageAmendments + 1} {
		c, stale, absent := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Ledger(0)
		appendAmendments(stale, keptCount)
		recovered := cloneWithRecovery(stale)
		appendAmendments(stale, 2)
		c.startRelays(stale, absent)
		c.startRelays(recovered, node.Ledger(1), node.Matcher(0), node.Matcher(1))
		require.Empty(t, c.failures, "two matchers replace nothing")
		c.startRelays(recovered, node.Matcher(2))
		require.Len(t, c.failures, 1)
		require.ErrorContains(t, c.failures[absent], "a restart discards them")

		clear(c.failures)
		c.startRelay(absent, c.relays[absent].config.FS)
		require.Empty(t, c.failures)
		for id, relay := range c.relays {
			require.True(t, slices.EqualFunc(relay.ListConfirmed(), recovered.LiveAmendments(), func(a, b protocol.LiveAmendment) bool { return a.HasSameContent(&b) }), id)
		}
	}
}

func TestLedgerNodeWhoseMoveARecoveryHasLostMustBeEmptied(t *testing.T) {
	c, stale := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis())
	recovered, hosts := cloneWithRecovery(stale), stale.GenesisPlacement().Hosts
	hosts[0][0] = len(stale.Ledgers)
	protocoltest.Amend(stale, 1000, stale.NewPlacementChange(hosts, []protocol.Member{protocoltest.NewLedgerMember(len(stale.Ledgers))}, nil))
	c.startRelays(stale, node.Ledger(0), node.Ledger(1))
	c.startRelays(recovered, node.Matcher(0), node.Matcher(1), node.Matcher(2))
	require.ErrorContains(t, c.failures[node.Ledger(1)], "a restart discards them")
	clear(c.failures)
	c.startRelay(node.Ledger(0), c.relays[node.Ledger(0)].config.FS)
	require.ErrorContains(t, c.failures[node.Ledger(0)], "move its data directory away")
}

func TestLedgerNodeWithAReplacedPlanMustBeEmptied(t *testing.T) {
	c, stale := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis())
	replaced, recovered, ledger, gateway := cloneWithRecovery(stale), stale.Clone(), node.Ledger(0), node.Gateway(0)
	protocoltest.Amend(recovered, 501, protocol.Recovery{LastBatch: 50}.Change())
	c.startRelays(replaced, ledger, gateway)
	c.startRelays(recovered, node.Matcher(0), node.Matcher(1), node.Matcher(2))
	require.ErrorContains(t, c.failures[gateway], "a restart discards them")
	clear(c.failures)
	files := c.relays[ledger].config.FS
	c.startRelay(ledger, files)
	require.ErrorContains(t, c.failures[ledger], "move its data directory away")

	for range 2 {
		clear(c.failures)
		c.StartNode(ledger, func(environment *nodetest.Environment) node.Core {
			environment.OnFail = func(err error) { c.failures[ledger] = err }
			return NewRelay(environment, Config{Network: recovered.Clone(), ID: ledger, FS: files}, idleCore{})
		})
		c.RunFor(time.Second)
		require.ErrorContains(t, c.failures[ledger], "live amendment 1 of amendment_files differs")
	}
}
