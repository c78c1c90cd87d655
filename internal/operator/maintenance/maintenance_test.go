package maintenance

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestActionNeedsAQuorumOfOtherNodes(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	setUnready := func(status *admin.Status) { status.Ready, status.Reason = false, "catching up" }
	setForeign := func(status *admin.Status) { status.Network[0]++ }
	setBehind := func(status *admin.Status) {
		status.Batch--
		status.Details = encodeDetails(status.Batch, nil)
	}
	setBackfilling := func(status *admin.Status) { status.Details = encodeDetails(100, removeBatches(3, 9)) }
	setRebuilt := func(status *admin.Status) {
		status.Details = encodeDetails(100, func(details *ledger.Details) { details.WitnessedShards = nil })
	}
	setGatewayDisconnected := func(status *admin.Status) { status.DisconnectedPeers = map[node.ID]string{node.Gateway(1): "refused"} }
	for _, test := range []struct {
		action        Action
		changedNodes  []node.ID
		change        func(*admin.Status)
		expectedError string
	}{
		{Action{Node: node.Ledger(0), Wipe: true}, []node.ID{node.Ledger(0)}, setForeign, ""},
		{Action{Node: node.Ledger(0)}, []node.ID{node.Ledger(1)}, setUnready, "ledger:1 is not ready: catching up"},
		{Action{Node: node.Ledger(0)}, []node.ID{node.Ledger(1)}, setForeign, "ledger:1 is unreachable"},
		{Action{Node: node.Ledger(0)}, []node.ID{node.Ledger(1)}, setBackfilling, ""},
		{Action{Node: node.Ledger(0), Wipe: true}, []node.ID{node.Ledger(1)}, setBackfilling, "ledger:1 has no verified copy of the batches 3 to 9"},
		{Action{Node: node.Ledger(0)}, []node.ID{node.Ledger(1)}, setRebuilt, "ledger:1 is no witness of shard 0"},
		{Action{Node: node.Matcher(0)}, []node.ID{node.Ledger(1), node.Ledger(2)}, setRebuilt, "until [ledger:1 ledger:2] run"},
		{Action{Node: node.Ledger(0), Wipe: true}, []node.ID{node.Ledger(2)}, setBehind, "ledger:2 has no verified copy of the batches 100 to 100"},
		{Action{Node: node.Ledger(0)}, []node.ID{node.Ledger(2)}, setGatewayDisconnected, "gateway:1 is connected to fewer than 2 other replicas"},
		{Action{Node: node.Ledger(2)}, []node.ID{node.Ledger(2)}, setGatewayDisconnected, ""},
		{Action{Node: node.Ledger(0)}, []node.ID{node.Ledger(0), node.Ledger(1), node.Ledger(2)}, setGatewayDisconnected, ""},
		{Action{Node: node.Matcher(0), Wipe: true}, []node.ID{node.Matcher(1)}, setUnready, ""},
		{Action{Node: node.Matcher(0)}, []node.ID{node.Matcher(1), node.Matcher(2)}, setUnready, "matchers is 4, expected at least 5"},
		{Action{Node: node.Matcher(0), Wipe: true}, []node.ID{node.Matcher(1), node.Matcher(2)}, setBehind, "matcher:2 is at batch 99"},
		{Action{Node: node.Gateway(0), Wipe: true}, []node.ID{node.Gateway(1)}, setBehind, ""},
		{Action{Node: node.Gateway(0)}, []node.ID{node.Gateway(1)}, setUnready, "gateways is 0"},
	} {
		var statuses []admin.Status
		for _, id := range network.ListNodes() {
			status := admin.Status{Node: id, Network: network.ID, Ready: true, Batch: 100, Details: encodeDetails(100, nil)}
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

func TestProcessWithAPendingKeyDoesNotHideTheCurrentOne(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	var statuses []admin.Status
	for index := 1; index <= network.Quorum(); index++ {
		statuses = append(statuses, admin.Status{Node: node.Matcher(index), Network: network.ID, Ready: true, Batch: 100})
	}
	pending := []admin.Status{{Node: node.Matcher(1), Network: network.ID, Reason: "waiting for the effective batch"}}
	require.NoError(t, Action{Node: node.Matcher(0)}.Check(network, slices.Concat(pending, statuses, pending)))
}
