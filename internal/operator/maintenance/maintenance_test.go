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

func TestActionNeedsAQuorumOfOtherNodes(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	setUnready := func(status *admin.Status) { status.Ready, status.Reason = false, "catching up" }
	setForeign := func(status *admin.Status) { status.Network[0]++ }
	setBehind := func(status *admin.Status) { status.Batch-- }
	setBackfilling := func(status *admin.Status) { status.Details = []byte(`{"shards": [0, 1, 2, 3], "missing_count": 7}`) }
	setGatewayDisconnected := func(status *admin.Status) { status.DisconnectedPeers = map[node.ID]string{node.Gateway(1): "refused"} }
	for _, test := range []struct {
		action        Action
		changedNodes  []node.ID
		change        func(*admin.Status)
		expectedError string
	}{
		{Action{node.Ledger(0), true}, []node.ID{node.Ledger(0)}, setForeign, ""},
		{Action{node.Ledger(0), false}, []node.ID{node.Ledger(1)}, setUnready, "ledger:1 is not ready: catching up"},
		{Action{node.Ledger(0), false}, []node.ID{node.Ledger(1)}, setForeign, "ledger:1 is unreachable"},
		{Action{node.Ledger(0), false}, []node.ID{node.Ledger(1)}, setBackfilling, ""},
		{Action{node.Ledger(0), true}, []node.ID{node.Ledger(1)}, setBackfilling, "ledger:1 lacks 7 batches"},
		{Action{node.Ledger(0), true}, []node.ID{node.Ledger(2)}, setBehind, "ledger:2 is at batch 99"},
		{Action{node.Ledger(0), false}, []node.ID{node.Ledger(2)}, setGatewayDisconnected, "gateway:1 is connected to fewer than 2 other replicas"},
		{Action{node.Ledger(2), false}, []node.ID{node.Ledger(2)}, setGatewayDisconnected, ""},
		{Action{node.Ledger(0), false}, []node.ID{node.Ledger(0), node.Ledger(1), node.Ledger(2)}, setGatewayDisconnected, ""},
		{Action{node.Matcher(0), true}, []node.ID{node.Matcher(1)}, setUnready, ""},
		{Action{node.Matcher(0), false}, []node.ID{node.Matcher(1), node.Matcher(2)}, setUnready, "matchers is 4, expected at least 5"},
		{Action{node.Matcher(0), true}, []node.ID{node.Matcher(1), node.Matcher(2)}, setBehind, "matcher:2 is at batch 99"},
		{Action{node.Gateway(0), true}, []node.ID{node.Gateway(1)}, setBehind, ""},
		{Action{node.Gateway(0), false}, []node.ID{node.Gateway(1)}, setUnready, "gateways is 0"},
	} {
		var statuses []admin.Status
		for _, id := range network.ListNodes() {
			status := admin.Status{Node: id, Network: network.ID, Ready: true, Batch: 100, Details: []byte(`{"shards": [0, 1, 2, 3]}`)}
			for _, changed := range test.changedNodes {
				if changed == id {
					test.change(&status)
				}
			}
			statuses = append(statuses, status)
		}
		if err := test.action.Check(network, statuses); test.expectedError == "" {
			require.NoError(t, err, "%+v", test.action)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}

func TestRemovedLedgerNodeWithoutAStatusNeedsCompleteSuccessors(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	added := protocol.Member{Name: "new", Address: "127.0.0.1:1", Key: protocoltest.DeriveKey("ledger", 99).PublicKey()}
	hosts := []int{1, 2, len(network.Ledgers)}
	protocoltest.Amend(network, 90, network.NewPlacementChange(slices.Repeat([][]int{hosts}, network.Parameters.ShardCount), []protocol.Member{added}, nil))
	var statuses []admin.Status
	for _, host := range hosts {
		statuses = append(statuses, admin.Status{Node: node.Ledger(host), Network: network.ID, Ready: true, Details: []byte(`{"shards": [0, 1, 2, 3], "confirmed_by_matchers": true}`)})
	}
	stop, wipe := Action{node.Ledger(0), false}, Action{node.Ledger(0), true}
	require.NoError(t, wipe.Check(network, statuses))
	require.ErrorContains(t, stop.Check(network, statuses[:1]), "ledger:2 is unreachable")

	statuses[1].Details = []byte(`{"shards": [0, 1, 2, 3], "missing_count": 7}`)
	statuses[2].Details = statuses[1].Details
	require.ErrorContains(t, wipe.Check(network, statuses), "lacks 7 batches")

	// A node keeps the files of the shards that it has handed over, which may be their last copy.
	handedOver := admin.Status{Node: node.Ledger(0), Network: network.ID, Ready: true, Details: []byte(`{"shards": []}`)}
	require.NoError(t, stop.Check(network, []admin.Status{handedOver}))
	require.ErrorContains(t, wipe.Check(network, append(statuses, handedOver)), "lacks 7 batches")
}

func TestProcessWithAPendingKeyDoesNotHideTheCurrentOne(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	var statuses []admin.Status
	for index := 1; index <= network.Quorum(); index++ {
		statuses = append(statuses, admin.Status{Node: node.Matcher(index), Network: network.ID, Ready: true, Batch: 100})
	}
	pending := []admin.Status{{Node: node.Matcher(1), Network: network.ID, Reason: "waiting for the effective batch"}}
	require.NoError(t, Action{Node: node.Matcher(0)}.Check(network, slices.Concat(pending, statuses, pending)))
}
