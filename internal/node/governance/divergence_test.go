package governance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestAbandonedPlanDoesNotSpread(t *testing.T) {
	c, running := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis())
	abandoned := cloneWithRecovery(running)
	protocoltest.Amend(abandoned, 2000, protocol.SetParameters("reveal_window_ms", "170"))
	runningIDs := []node.ID{node.Matcher(0), node.Ledger(0), node.Gateway(0)}
	c.startRelays(running, runningIDs...)
	c.startRelays(abandoned, node.Matcher(5), node.Matcher(6), node.Ledger(1), node.Ledger(2), node.Gateway(1))
	for _, id := range runningIDs {
		require.Empty(t, c.relays[id].ListConfirmed(), id)
	}

	// The plan's second amendment has the next sequence number once the running network has adopted one.
	appendAmendments(running, 1)
	c.startRelays(running, node.Matcher(1))
	for _, id := range runningIDs {
		require.Len(t, c.relays[id].ListConfirmed(), 1, id)
	}
	require.Empty(t, c.failures)
}

func TestAmendmentAfterARecoveryNeedsOneLedgerNodeThatHoldsTheRecovery(t *testing.T) {
	for _, keptCount := range []int{0, maxMessageAmendments + 1} {
		c, stale, absent := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Ledger(0)
		appendAmendments(stale, keptCount)
		recovered := cloneWithRecovery(stale)
		appendAmendments(stale, 3)
		c.startRelays(recovered, absent)
		c.startRelays(stale, node.Ledger(1))
		protocoltest.Amend(recovered, 2000, protocol.SetParameters("reveal_window_ms", "170"))
		c.startRelays(recovered, node.Matcher(0), node.Gateway(0))
		require.Len(t, c.relays[absent].ListConfirmed(), keptCount+1)
		c.startRelays(recovered, node.Ledger(2))
		require.Len(t, c.relays[absent].ListConfirmed(), keptCount+2)
		require.EqualValues(t, 2000, c.relays[absent].ListConfirmed()[keptCount+1].EffectiveBatch)
	}
}

func TestCoreGetsNoMessageOfAPeerWithAnUnadoptedRecovery(t *testing.T) {
	c, network, id := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Ledger(0)
	recovered := cloneWithRecovery(network)
	c.startRelays(network, node.Ledger(2))
	core := startRecordingRelay(c.Cluster, id, network)
	c.startRelays(recovered, node.Ledger(1), node.Matcher(0), node.Matcher(1))
	c.RunFor(2 * maxCatchUpDelay)
	isDelivered := func(from node.ID) bool {
		core.amendmentCounts = nil
		c.SendMessage(from, id, node.Message{Kind: node.KindDispute})
		c.RunFor(time.Second)
		return len(core.amendmentCounts) > 0
	}
	require.False(t, isDelivered(node.Ledger(1)))
	require.True(t, isDelivered(node.Ledger(2)), "a peer silences only itself")
	c.startRelays(recovered, node.Matcher(2))
	require.True(t, isDelivered(node.Ledger(1)))
	require.Equal(t, []int{1}, core.amendmentCounts)
}

func TestCoreWithALostAmendmentGetsNoMessageOfARecoveredPeer(t *testing.T) {
	c, stale, id := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Ledger(0)
	recovered := cloneWithRecovery(stale)
	appendAmendments(stale, 1)
	core := startRecordingRelay(c.Cluster, id, stale)
	c.startRelays(recovered, node.Ledger(1))
	c.RunFor(2 * maxCatchUpDelay)
	c.SendMessage(node.Ledger(1), id, node.Message{Kind: node.KindDispute})
	c.RunFor(time.Second)
	require.Empty(t, core.amendmentCounts)
}

func TestEmptyMatcherReportsTheBatchOfAnUnadoptedRecovery(t *testing.T) {
	c, network, id := newRelayCluster(t), protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Matcher(0)
	recovered := cloneWithRecovery(network)
	c.startRelays(network, id, node.Matcher(4), node.Matcher(5), node.Matcher(6), node.Ledger(1))
	c.startRelays(recovered, node.Gateway(0))
	require.Empty(t, c.relays[id].Status().Reason)
	c.startRelays(recovered, node.Ledger(0))
	require.Contains(t, NewGate(c.relays[id]).Status().Reason, "not signing: the ledger has certified batch 20 ")
	c.startRelays(recovered, node.Matcher(1), node.Matcher(2), node.Matcher(3))
	require.Empty(t, c.relays[id].Status().Reason)
}
