package maintenance

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestStopDuringAMoveNeedsAMajorityOfThePlacementInForce(t *testing.T) {
	const moveBatch = 1000
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	added := []protocol.Member{protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4)}
	protocoltest.Amend(network, moveBatch, network.NewPlacementChange(slices.Repeat([][]int{{0, 3, 4}}, network.Parameters.ShardCount), added, nil))
	for _, test := range []struct {
		batch          uint64
		runningLedgers []int
		isApproved     bool
	}{
		{moveBatch - 1, []int{0, 1, 2}, true},
		{moveBatch - 1, []int{0, 1, 3, 4}, false},
		{moveBatch, []int{0, 1, 2}, false},
		{moveBatch, []int{0, 1, 2, 3}, false},
		{moveBatch, []int{0, 3, 4}, true},
	} {
		var statuses []admin.Status
		for _, ledger := range test.runningLedgers {
			status := admin.Status{Network: network.ID, Node: node.Ledger(ledger)}
			status.Ready, status.Batch, status.Details = true, test.batch, []byte(`{"shards": [0, 1, 2, 3]}`)
			statuses = append(statuses, status)
		}
		require.Equal(t, test.isApproved, Action{Node: node.Ledger(0)}.Check(network, statuses) == nil, "%+v", test)
	}
}

// A matcher that starts after the effective batch waits for a majority of the new hosts.
func TestMatcherIsNotStoppedWhileItCouldNotRestart(t *testing.T) {
	const moveBatch = 1000
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	added := []protocol.Member{protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4)}
	protocoltest.Amend(network, moveBatch, network.NewPlacementChange(slices.Repeat([][]int{{0, 3, 4}}, network.Parameters.ShardCount), added, nil))
	checkStop := func(batch uint64, disconnectedPeers map[node.ID]string) error {
		var statuses []admin.Status
		for _, id := range network.ListNodesAt(0) {
			status := admin.Status{Network: network.ID, Node: id, DisconnectedPeers: disconnectedPeers}
			status.Ready, status.Batch, status.Details = true, batch, []byte(`{"shards": [0, 1, 2, 3]}`)
			statuses = append(statuses, status)
		}
		return Action{Node: node.Matcher(0)}.Check(network, statuses)
	}
	newHosts := map[node.ID]string{node.Ledger(3): "connection refused", node.Ledger(4): "connection refused"}
	require.ErrorContains(t, checkStop(moveBatch, newHosts), "until [ledger:3 ledger:4] run")
	require.NoError(t, checkStop(moveBatch/2, newHosts))
	require.NoError(t, checkStop(moveBatch, map[node.ID]string{node.Ledger(3): "connection refused"}))
}

func TestPreviousHostsAreNeededUntilATakeover(t *testing.T) {
	const moveBatch = 1000
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	added := []protocol.Member{protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4)}
	protocoltest.Amend(network, moveBatch, network.NewPlacementChange(slices.Repeat([][]int{{0, 3, 4}}, network.Parameters.ShardCount), added, nil))
	checkStop := func(stopped node.ID, joiningShards string, downNodes ...node.ID) error {
		var statuses []admin.Status
		disconnectedPeers := map[node.ID]string{}
		for _, id := range network.ListNodes() {
			status := admin.Status{Network: network.ID, Node: id, DisconnectedPeers: disconnectedPeers}
			status.Ready, status.Batch, status.Details = true, moveBatch, []byte(`{"shards": [0, 1, 2, 3], "joining_shards": `+joiningShards+`}`)
			if slices.Contains(downNodes, id) {
				disconnectedPeers[id] = "connection refused"
			} else {
				statuses = append(statuses, status)
			}
		}
		return Action{Node: stopped}.Check(network, statuses)
	}
	require.ErrorContains(t, checkStop(node.Ledger(1), "[2]", node.Ledger(2)), "previous hosts of shard 2")
	require.NoError(t, checkStop(node.Ledger(1), "[]", node.Ledger(2)))
	require.NoError(t, checkStop(node.Ledger(1), "[2]"))
	require.ErrorContains(t, checkStop(node.Matcher(0), "[2]", node.Ledger(1), node.Ledger(2)), "until [ledger:2 ledger:1] run")
	require.NoError(t, checkStop(node.Matcher(0), "[]", node.Ledger(1), node.Ledger(2)))
}
