package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// listHealthyStatuses returns the statuses in the order of ListNodes, which starts with the matchers.
func listHealthyStatuses(network *protocol.Network) (statuses []admin.Status) {
	for _, id := range network.ListNodes() {
		statuses = append(statuses, admin.Status{Node: id, Network: network.ID, Ready: true, Batch: 100, Details: []byte(`{"shards": [0, 1, 2, 3], "witnessed_shards": [0, 1, 2, 3], "snapshot_batch": 80}`)})
	}
	return statuses
}

func TestMatcherIsNotWipedBeforeItsInputsAreArchived(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	statuses, wipe := listHealthyStatuses(network), Action{Node: node.Matcher(0), Wipe: true}
	statuses[0].Details = []byte(`{"snapshot_batch": 60, "archive": {"archived_batch": 60}}`)
	require.ErrorContains(t, wipe.Check(network, statuses), "through batch 60, expected batch 80")
	require.NoError(t, Action{Node: node.Matcher(0)}.Check(network, statuses))
	require.NoError(t, Action{Node: node.Matcher(1), Wipe: true}.Check(network, statuses), "it archives nothing")
	require.ErrorContains(t, Action{Node: node.Matcher(6), Wipe: true}.Check(network, statuses[:6]), "does not report its spool, and matcher:0")

	statuses[0].Details = []byte(`{"archive": {"archived_batch": 80, "error": "upload of a snapshot failed"}}`)
	require.ErrorContains(t, wipe.Check(network, statuses), "upload of a snapshot failed")
	statuses[0].Details = []byte(`{"archive": {"archived_batch": 80}}`)
	require.NoError(t, wipe.Check(network, statuses))
	require.NoError(t, Action{Node: node.Matcher(6), Wipe: true}.Check(network, statuses[:6]))
}

func TestReplicaIsNotStoppedWhileMatchersNeedItsLinks(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	statuses := listHealthyStatuses(network)
	disconnected := map[node.ID]string{node.Matcher(5): "EOF", node.Matcher(6): "EOF"}
	statuses[protocoltest.MatcherCount+1].DisconnectedPeers = disconnected
	require.NoError(t, Action{Node: node.Ledger(2)}.Check(network, statuses))
	disconnected[node.Matcher(4)] = "EOF"
	require.ErrorContains(t, Action{Node: node.Ledger(2)}.Check(network, statuses), "of shard 0 is 4, expected at least 5")
	require.NoError(t, Action{Node: node.Ledger(1)}.Check(network, statuses))
}
