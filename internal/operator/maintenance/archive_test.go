package maintenance

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	inputarchive "kiwara.example/kiwara/internal/matcher/archive"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/platform/objectstore"
	"kiwara.example/kiwara/internal/platform/objectstore/memorystore"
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

	statuses[0].Details = []byte(`{"archive": {"archived_batch": 80, "error": "upload of a snapshot failed"}}`)
	require.ErrorContains(t, wipe.Check(network, statuses), "upload of a snapshot failed")
	statuses[0].Details = []byte(`{"archive": {"archived_batch": 80}}`)
	require.NoError(t, wipe.Check(network, statuses))
}

// storeInputs gives store the segments of inputs from firstBatch through lastBatch.
func storeInputs(t *testing.T, network *protocol.Network, store objectstore.Store, firstBatch, lastBatch uint64) {
	for batch := firstBatch; batch <= lastBatch; batch++ {
		require.NoError(t, store.Put(fmt.Sprintf("inputs/%012d", inputarchive.FindSegment(network, batch).FirstBatch), []byte("inputs")))
	}
}

// A peer that was wiped during the outage of the stores reports a current archived_batch.
func TestSilentMatcherIsWipedOnlyIfTheStoresHaveItsInputs(t *testing.T) {
	network, stores := protocoltest.NewNetwork(protocoltest.NewGenesis()), []objectstore.Store{&memorystore.Store{}, &memorystore.Store{}}
	statuses, wipe := listHealthyStatuses(network)[:6], Action{Node: node.Matcher(6), Wipe: true}
	require.NoError(t, wipe.Check(network, statuses), "no node archives")
	statuses[0].Details = []byte(`{"archive": {"archived_batch": 80}}`)
	require.ErrorContains(t, wipe.Check(network, statuses), "pass each store as --archive")

	wipe.Stores = stores
	storeInputs(t, network, stores[0], 1, 20)
	storeInputs(t, network, stores[1], 51, 80)
	require.ErrorContains(t, wipe.Check(network, statuses), "it does not report its spool, and no store has the inputs of batches 21 to 50")
	storeInputs(t, network, stores[1], 21, 50)
	require.NoError(t, wipe.Check(network, statuses))
}

func TestSuccessorsStatusDoesNotCoverTheSpoolOfAReplacedKey(t *testing.T) {
	network, id, store := protocoltest.NewNetwork(protocoltest.NewGenesis()), node.Matcher(0), &memorystore.Store{}
	successor := protocol.Member{Name: "next", Key: protocoltest.DeriveKey("replacement", 0).PublicKey(), Address: "next.example:7000"}
	protocoltest.Amend(network, 60, network.ProposeMemberChange(id, successor))
	statuses := listHealthyStatuses(network)
	statuses[0].Details = []byte(`{"archive": {"archived_batch": 80}}`)
	checkWipe := func(generation *uint32) error {
		return Action{Node: id, Wipe: true, Generation: generation, Stores: []objectstore.Store{store}}.Check(network, statuses)
	}
	storeInputs(t, network, store, 61, 80)
	const expected = "no store has the inputs of batches 1 to 60"
	require.ErrorContains(t, checkWipe(nil), expected)
	require.ErrorContains(t, checkWipe(new(uint32(0))), expected)
	require.NoError(t, checkWipe(new(uint32(1))))
	statuses[0].Ready = false
	require.ErrorContains(t, checkWipe(new(uint32(1))), expected)
	storeInputs(t, network, store, 1, 60)
	require.NoError(t, checkWipe(nil))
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
