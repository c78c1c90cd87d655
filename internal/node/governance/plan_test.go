package governance

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// cloneWithLedgerChange adds a change that leaves the shards of ledger nodes 1 and 2 as they are.
func cloneWithLedgerChange(network *protocol.Network) *protocol.Network {
	changed, hosts := network.Clone(), network.GenesisPlacement().Hosts
	hosts[0][0] = len(network.Ledgers)
	protocoltest.Amend(changed, 2000, network.NewPlacementChange(hosts, []protocol.Member{protocoltest.NewLedgerMember(len(network.Ledgers))}, nil))
	return changed
}

// runWithKeptCounts puts a plan's first amendment at the start of a peer's first update, at its end, and after it.
func runWithKeptCounts(t *testing.T, run func(c *relayCluster, kept *protocol.Network)) {
	for _, keptCount := range []int{0, maxMessageAmendments - 1, maxMessageAmendments + 1} {
		t.Run(fmt.Sprint(keptCount), func(t *testing.T) {
			kept := protocoltest.NewNetwork(protocoltest.NewGenesis())
			appendAmendments(kept, keptCount)
			run(newRelayCluster(t), kept)
		})
	}
}

func (c *relayCluster) requireAmendments(id node.ID, expected *protocol.Network) {
	c.t.Helper()
	actual := c.relays[id].ListConfirmed()
	require.Len(c.t, actual, len(expected.LiveAmendments()), id)
	require.True(c.t, slices.EqualFunc(actual, expected.LiveAmendments(), func(a, b protocol.LiveAmendment) bool { return a.HasSameContent(&b) }), id)
}

func TestLedgerChangeOfAnAbandonedPlanDoesNotSpread(t *testing.T) {
	runWithKeptCounts(t, func(c *relayCluster, running *protocol.Network) {
		runningIDs := []node.ID{node.Matcher(0), node.Ledger(0), node.Gateway(0)}
		c.startRelays(running, runningIDs...)
		changed := cloneWithLedgerChange(running)
		c.startRelays(cloneWithRecovery(changed), node.Gateway(1), node.Ledger(1), node.Matcher(6))
		// A faulty node withholds the recovery.
		c.startRelays(changed, node.Gateway(2), node.Matcher(5))
		for _, id := range runningIDs {
			c.requireAmendments(id, running)
		}
	})
}

func TestRepeatedKeyReplacementOfAnAbandonedPlanDoesNotSpread(t *testing.T) {
	c, running := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis())
	abandoned := cloneWithRecovery(running)
	key := protocoltest.DeriveKey("trader", 1000).PublicKey()
	protocoltest.Amend(abandoned, 2000, protocol.Change{Kind: protocol.ChangeTraderKey, Arguments: map[string]string{"trader": "1", "key": key.String()}})
	appendAmendments(running, 1)
	c.startRelays(running, node.Ledger(0), node.Gateway(0))
	c.SendMessage(node.Gateway(0), node.Ledger(0), encodeMessage(update{2, abandoned.LiveAmendments()[1:]}, updateExtension{}))
	c.RunFor(time.Second)
	c.requireAmendments(node.Ledger(0), running)
}

func TestLedgerChangeSpreadsFromOneLedgerNodeOrFromThreeMatchers(t *testing.T) {
	for _, senders := range [][]node.ID{{node.Ledger(1)}, {node.Matcher(0), node.Matcher(1), node.Matcher(2)}} {
		runWithKeptCounts(t, func(c *relayCluster, kept *protocol.Network) {
			changed := cloneWithLedgerChange(kept)
			c.startRelays(kept, node.Ledger(2))
			c.startRelays(changed, senders...)
			c.requireAmendments(node.Ledger(2), changed)
		})
	}
}

func TestLedgerChangeOfAPlanReplacesTheAmendmentsThatItHasLost(t *testing.T) {
	for _, lostCount := range []int{1, 3} {
		runWithKeptCounts(t, func(c *relayCluster, stale *protocol.Network) {
			recovered, absent := cloneWithRecovery(cloneWithLedgerChange(stale)), node.Ledger(2)
			appendAmendments(stale, lostCount)
			c.startRelays(stale, absent)
			c.startRelays(recovered, node.Matcher(0), node.Matcher(1))
			require.Empty(c.t, c.failures)
			c.startRelays(recovered, node.Matcher(2))
			require.ErrorContains(c.t, c.failures[absent], "a restart discards them")
			c.startRelay(absent, c.relays[absent].config.FS)
			c.requireAmendments(absent, recovered)
		})
	}
}

func TestLostLedgerChangeReplacesNoRecovery(t *testing.T) {
	c, kept := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis())
	c.startRelays(cloneWithRecovery(kept), node.Gateway(0))
	c.startRelays(cloneWithLedgerChange(kept), node.Matcher(0), node.Matcher(1), node.Matcher(2))
	require.Empty(t, c.failures)
}
