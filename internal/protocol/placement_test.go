package protocol_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

func TestPlacementChangeIsValidated(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	newKey := protocoltest.DeriveKey("ledger", 3).PublicKey().String()
	for _, test := range []struct{ name, value, expectedError string }{
		{"add-3", newKey + " new.example:7000 new", ""},
		{"add-4", newKey + " new.example:7000 new", "under the index 3"},
		{"add-3", newKey + " new.example new", "new.example"},
		{"add-3", network.Matchers[0].Key.String() + " new.example:7000 new", "belongs to another node"},
		{"shard-0", "2,1,0", ""},
		{"shard-0", "0,1", "the number of hosts is 2"},
		{"shard-0", "0,1,1", "expected distinct"},
		{"shard-0", "0,1,3", "ledger index is 3"},
		{"shard-4", "0,1,2", `argument "shard-4"`},
		{"revoke-2", "key", "still hosts the shards [0 1 2 3]"},
	} {
		change := protocol.Change{Kind: protocol.ChangePlacement, Arguments: map[string]string{test.name: test.value}}
		if err := network.ProposeLiveAmendment(nil, 0, change, 100).Validate(network, nil, 0); test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}

func TestPlacementChangesAddAndRevokeLedgerNodes(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	added, hosts := protocoltest.NewLedgerMember(3), slices.Repeat([][]int{{1, 2, 3}}, 4)
	protocoltest.Amend(network, 100, network.NewPlacementChange(hosts, []protocol.Member{added}, nil))
	protocoltest.Amend(network, 150, protocol.SetParameters("reveal_window_ms", "100"))
	protocoltest.Amend(network, 200, network.NewPlacementChange(hosts, nil, []int{0}))
	require.Len(t, network.ListPlacements(), 3)
	require.Equal(t, hosts, network.LatestPlacement().Hosts)
	require.Equal(t, added, network.GetMember(internode.Ledger(3)))
	require.Contains(t, network.ListNodes(), internode.Ledger(3))
	require.NotContains(t, network.ListNodes(), internode.Ledger(0))
}

// Every matcher's event loop replays all placements for each copy of a proposed amendment.
func TestReplayOfAPlacementAllocatesInProportionToItsArguments(t *testing.T) {
	const placementCount, maxAllocationsPerPlacement = 20, 100
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	change := protocol.Change{Kind: protocol.ChangePlacement, Arguments: map[string]string{"shard-0": "2,1,0"}}
	for index := range uint64(placementCount) {
		protocoltest.Amend(network, 100+index, change)
	}
	next := network.ProposeLiveAmendment(network.LiveAmendments(), 0, change, 1000)
	allocationCount := testing.AllocsPerRun(1, func() { require.NoError(t, next.Validate(network, network.LiveAmendments(), 0)) })
	require.Less(t, int(allocationCount), placementCount*maxAllocationsPerPlacement)
}
