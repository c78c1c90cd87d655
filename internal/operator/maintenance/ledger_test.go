package maintenance

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/admin"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const changeBatch = 1000

// encodeDetails returns the details of a replica that holds every shard through batch, after edit if that is not nil.
func encodeDetails(batch uint64, edit func(*ledger.Details)) []byte {
	shards, batches := []int{0, 1, 2, 3}, ledgerrpc.NewBatchPrefix(batch)
	details := ledger.Details{
		Shards: shards, WitnessedShards: shards, ReadyShards: shards, CertifiedBatch: batch, IsConfirmedByMatchers: true,
		Holdings: ledgerrpc.Holdings{{Shards: shards, Stored: batches, Verified: batches}},
	}
	if edit != nil {
		edit(&details)
	}
	encoded, _ := json.Marshal(details)
	return encoded
}

func removeBatches(firstBatch, lastBatch uint64) func(*ledger.Details) {
	return func(details *ledger.Details) {
		holding := &details.Holdings[0]
		holding.Stored = holding.Stored.Subtract(ledgerrpc.BatchRanges{{First: firstBatch, Last: lastBatch}})
		holding.Verified = holding.Stored
	}
}

func releaseShards(details *ledger.Details) {
	details.Shards, details.WitnessedShards, details.ReadyShards, details.Holdings[0].Verified = []int{}, nil, nil, nil
}

// testNetwork builds the statuses of ledger nodes at one batch.
type testNetwork struct {
	*protocol.Network
	batch  uint64
	voters protocol.Voters
}

// newMovingNetwork moves every shard from the nodes 0, 1 and 2 to 0, 3 and 4.
func newMovingNetwork() testNetwork {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	added := []protocol.Member{protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4)}
	protocoltest.Amend(network, changeBatch, network.NewPlacementChange(slices.Repeat([][]int{{0, 3, 4}}, network.Parameters.ShardCount), added, nil))
	return testNetwork{Network: network, batch: changeBatch}
}

func (n testNetwork) newStatus(id node.ID, edits ...func(*ledger.Details)) admin.Status {
	return admin.Status{Network: n.ID, Node: id.WithGeneration(0), Ready: true, Batch: n.batch, Details: encodeDetails(n.batch, func(details *ledger.Details) {
		details.Generation, details.Voters = id.Generation, n.voters
		for _, edit := range edits {
			edit(details)
		}
	})}
}

func (n testNetwork) listStatuses(ledgers []int, edits ...func(*ledger.Details)) (statuses []admin.Status) {
	for _, index := range ledgers {
		statuses = append(statuses, n.newStatus(node.Ledger(index), edits...))
	}
	return statuses
}

func TestStopDuringAMoveNeedsAReadQuorumOfTheVoters(t *testing.T) {
	n := newMovingNetwork()
	for _, test := range []struct {
		batch          uint64
		voters         protocol.Voters
		stoppedLedger  int
		runningLedgers []int
		expectedError  string
	}{
		{changeBatch - 1, protocol.Voters{}, 0, []int{0, 1, 2, 3}, ""},
		{changeBatch - 1, protocol.Voters{}, 0, []int{0, 1, 3, 4}, "ledger:2 is unreachable"},
		{changeBatch, protocol.Voters{}, 0, []int{0, 1, 2}, ""},
		{changeBatch, protocol.Voters{}, 0, []int{0, 1, 3, 4}, "ledger:2 is unreachable"},
		{changeBatch, protocol.Voters{}, 3, []int{0, 1, 3}, "may become the voters"},
		{changeBatch, protocol.Voters{Next: 1}, 0, []int{0, 1, 2, 3}, "ledger:4 is unreachable"},
		{changeBatch, protocol.Voters{Next: 1}, 1, []int{0, 1, 3, 4}, "ledger:2 is unreachable"},
		{changeBatch, protocol.Voters{Next: 1}, 0, []int{0, 1, 2, 3, 4}, ""},
		{changeBatch, protocol.Voters{Current: 1, Next: 1}, 0, []int{0, 3, 4}, ""},
		{changeBatch, protocol.Voters{Current: 1, Next: 1}, 0, []int{0, 1, 2, 3}, "ledger:4 is unreachable"},
		{changeBatch, protocol.Voters{Current: 1, Next: 1}, 1, []int{1}, ""},
		{changeBatch, protocol.Voters{Current: 1, Next: 2}, 1, []int{0, 1, 2, 3, 4}, "live amendment 2"},
	} {
		n.batch, n.voters = test.batch, test.voters
		err := Action{Node: node.Ledger(test.stoppedLedger)}.Check(n.Network, n.listStatuses(test.runningLedgers))
		if test.expectedError == "" {
			require.NoError(t, err, "%+v", test)
		} else {
			require.ErrorContains(t, err, test.expectedError, "%+v", test)
		}
	}
}

func TestMatcherIsNotStoppedWhileItCouldNotRestart(t *testing.T) {
	n := newMovingNetwork()
	checkStop := func(voters protocol.Voters, disconnectedLedgers ...int) error {
		disconnectedPeers := map[node.ID]string{}
		for _, index := range disconnectedLedgers {
			disconnectedPeers[node.Ledger(index)] = "connection refused"
		}
		details, _ := json.Marshal(map[string]any{"voters": voters})
		var statuses []admin.Status
		for index := range n.Matchers {
			statuses = append(statuses, admin.Status{Network: n.ID, Node: node.Matcher(index), DisconnectedPeers: disconnectedPeers, Ready: true, Batch: n.batch, Details: details})
		}
		return Action{Node: node.Matcher(0)}.Check(n.Network, statuses)
	}
	require.NoError(t, checkStop(protocol.Voters{}, 3, 4))
	require.ErrorContains(t, checkStop(protocol.Voters{Next: 1}, 3, 4), "until [ledger:3 ledger:4] run")
	require.ErrorContains(t, checkStop(protocol.Voters{Next: 1}, 1, 2), "until [ledger:1 ledger:2] run")
	require.NoError(t, checkStop(protocol.Voters{Next: 1}, 1, 3))
	require.NoError(t, checkStop(protocol.Voters{Current: 1, Next: 1}, 1, 2, 3))
}

func TestWipeOfAFormerVoterNeedsCopiesOfTheBatchesThatItHas(t *testing.T) {
	n, wipe := newMovingNetwork(), Action{Node: node.Ledger(1), Wipe: true}
	require.ErrorContains(t, wipe.Check(n.Network, n.listStatuses([]int{0, 1, 2, 3, 4})), "ledger:1 has yet to release shard 0")

	n.voters = protocol.Voters{Current: 1, Next: 1}
	complete, lacking := n.listStatuses([]int{0, 3, 4}), n.listStatuses([]int{0, 3, 4}, removeBatches(10, 12))
	prune := func(details *ledger.Details) { details.Holdings[0].PrunedBatch = 12 }
	for name, test := range map[string]struct {
		statuses      []admin.Status
		expectedError string
	}{
		"silent":                          {complete, ""},
		"silent, with a gap in voters":    {lacking, "[ledger:1] may hold every batch"},
		"released":                        {append(complete[:2:2], n.newStatus(node.Ledger(1), releaseShards)), ""},
		"with one voter":                  {append(complete[:1:1], n.newStatus(node.Ledger(1), releaseShards)), "ledger:3 is unreachable"},
		"with the last copy":              {append(lacking[:3:3], n.newStatus(node.Ledger(1), releaseShards)), "no verified copy of the batches 10 to 12"},
		"with the same gap":               {append(lacking[:3:3], n.newStatus(node.Ledger(1), removeBatches(10, 12), releaseShards)), ""},
		"with one batch of the gap":       {append(lacking[:3:3], n.newStatus(node.Ledger(1), removeBatches(10, 11), releaseShards)), "no verified copy of the batches 12 to 12"},
		"with the gap in its pruned part": {append(lacking[:3:3], n.newStatus(node.Ledger(1), prune, releaseShards)), ""},
	} {
		if err := wipe.Check(n.Network, test.statuses); test.expectedError == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expectedError, name)
		}
	}
}

func TestActionCoversEveryKeyOfALedgerNodeUnlessItSelectsOne(t *testing.T) {
	n := testNetwork{Network: protocoltest.NewNetwork(protocoltest.NewGenesis()), batch: changeBatch}
	member, successor := n.GetMember(node.Ledger(0)), node.Ledger(0).WithGeneration(1)
	member.Key, member.Address = protocoltest.DeriveKey("successor", 0).PublicKey(), "successor.example:7000"
	protocoltest.Amend(n.Network, changeBatch, n.ProposeMemberChange(node.Ledger(0), member))
	previous := Action{Node: node.Ledger(0), Generation: new(uint32(0))}
	statuses := append(n.listStatuses([]int{0, 1}), n.newStatus(successor))
	require.ErrorContains(t, previous.Check(n.Network, statuses), "ledger:2 is unreachable", "the successor does not vote yet")
	require.ErrorContains(t, Action{Node: node.Ledger(1)}.Check(n.Network, append(n.listStatuses([]int{1, 2}), n.newStatus(successor))), "ledger:0 is unreachable")

	n.voters = protocol.Voters{Current: 1, Next: 1}
	statuses = append(n.listStatuses([]int{1}), n.newStatus(successor))
	previous.Wipe = true
	require.NoError(t, previous.Check(n.Network, statuses))
	require.ErrorContains(t, Action{Node: node.Ledger(0)}.Check(n.Network, statuses), "ledger:2 is unreachable")
	require.ErrorContains(t, previous.Check(n.Network, append(statuses, n.newStatus(node.Ledger(0)))), "ledger:0 has yet to release shard 0")

	// The silent previous process may have the batches that every voter lacks.
	statuses = append(n.listStatuses([]int{1, 2}, removeBatches(10, 12)), n.newStatus(successor, removeBatches(10, 12)))
	require.ErrorContains(t, Action{Node: node.Ledger(0), Wipe: true}.Check(n.Network, statuses), "[ledger:0] may hold every batch")
	require.NoError(t, Action{Node: node.Ledger(0), Wipe: true, Generation: new(uint32(1))}.Check(n.Network, statuses))
}
