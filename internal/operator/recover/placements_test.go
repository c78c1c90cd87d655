package recover

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/platform/storage"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// moveShards gives every shard to hosts from firstBatch, and adds the ledger nodes at addedIndexes.
func moveShards(network *protocol.Network, firstBatch uint64, hosts []int, addedIndexes ...int) {
	var added []protocol.Member
	for _, index := range addedIndexes {
		added = append(added, protocoltest.NewLedgerMember(index))
	}
	protocoltest.Amend(network, firstBatch, network.NewPlacementChange(slices.Repeat([][]int{hosts}, network.Parameters.ShardCount), added, nil))
}

// addMarkedSource adds a directory that ends at batch 100, and whose group has the files markerNames.
func addMarkedSource(t *testing.T, request *Request, index int, markerNames ...string) {
	directory, err := ledger.OpenGroupDirectory(addLedgerSource(t, request, index, 100).Root(), ledgerrpc.ListAssignments(request.Network, index)[0])
	require.NoError(t, err)
	for _, name := range markerNames {
		require.NoError(t, storage.WriteFile(directory, name))
	}
}

func TestRevokedHostsCanSettleABatchUntilTheTakeover(t *testing.T) {
	tryWithMarkers := func(markerNames ...string) error {
		request := newRequest()
		moveShards(request.Network, 50, []int{2, 3, 4}, 3, 4)
		protocoltest.Amend(request.Network, 60, request.Network.NewPlacementChange(nil, nil, []int{0, 1}))
		addMarkedSource(t, request, 2)
		addMarkedSource(t, request, 3, markerNames...)
		return tryBuildPlan(t, request)
	}
	require.ErrorContains(t, tryWithMarkers("joining"), "expected the current directories of [ledger:0 ledger:1]")
	require.NoError(t, tryWithMarkers("taken-over"))
	require.NoError(t, tryWithMarkers(), "release 0.4.0 writes neither file, and refuses a revoked host at once")
}

func TestPlanNeedsNoOldHostAfterATakeoverWithFences(t *testing.T) {
	tryWithMarkers := func(markerNames ...string) error {
		request := newRequest()
		moveShards(request.Network, 50, []int{3, 4, 5}, 3, 4, 5)
		addMarkedSource(t, request, 3, markerNames...)
		addMarkedSource(t, request, 4, "joining")
		return tryBuildPlan(t, request)
	}
	require.NoError(t, tryWithMarkers("taken-over"))
	require.ErrorContains(t, tryWithMarkers("joining"), "batch 101 may have settled")
	require.ErrorContains(t, tryWithMarkers(), "batch 101 may have settled", "release 0.4.0 has no fences")
	knownissue.ExpectFailure(t, 812, func(t testing.TB) { require.NoError(t, tryWithMarkers()) })
}

func TestHostsOfDifferentPlacementsAreNoMajority(t *testing.T) {
	tryWithMarker := func(markerName string, isRules4 bool) error {
		request := newRequest()
		request.Genesis.Parameters.RulesVersion = protocol.Rules3
		request.Network = protocoltest.NewNetwork(request.Genesis)
		if isRules4 {
			protocoltest.Amend(request.Network, 20, protocol.SetParameters("rules_version", "4"))
		}
		moveShards(request.Network, 50, []int{1, 2, 3}, 3)
		moveShards(request.Network, 70, []int{1, 2, 4}, 4)
		addMarkedSource(t, request, 1)
		addMarkedSource(t, request, 2)
		addMarkedSource(t, request, 4, markerName)
		return tryBuildPlan(t, request)
	}
	require.NoError(t, tryWithMarker("taken-over", false))
	require.NoError(t, tryWithMarker("joining", true))
	require.ErrorContains(t, tryWithMarker("joining", false), "[ledger:0 ledger:3]", "release 0.4.0 accepts such a majority")
}

func TestInstallFencesTheOldHostsOfAnEffectiveMove(t *testing.T) {
	for moveBatch, expected := range map[uint64]bool{3: true, 4: false} {
		request := newRequest()
		moveShards(request.Network, moveBatch, []int{2, 3, 4}, 3, 4)
		addLedgerSource(t, request, 0, 3)
		plan := &Plan{LastBatch: 3, Amendments: request.Network.LiveAmendments()}
		installation := Installation{Genesis: request.Genesis, Network: request.Network, Plan: plan, Target: request.Sources[0], OnBatch: func(uint64) {}}
		require.NoError(t, installation.installLedger(t.Context()))
		_, err := installation.Target.FS.OpenSub("fences")
		require.Equal(t, expected, err == nil, "move at batch %d", moveBatch)
	}
}
