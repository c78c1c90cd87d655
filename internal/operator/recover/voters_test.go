package recover

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/witnessfile"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	changeBatch      = 20
	lastSettledBatch = 50
)

// newMovedRequest gives every shard to hosts from changeBatch, as configuration 1, and adds the ledger nodes from index 3 on.
func newMovedRequest(hosts ...int) *Request {
	request := newRequest()
	var added []protocol.Member
	for _, index := range hosts {
		if index >= len(request.Genesis.Ledgers) {
			added = append(added, protocoltest.NewLedgerMember(index))
		}
	}
	network := request.Network
	protocoltest.Amend(network, changeBatch, network.NewPlacementChange(slices.Repeat([][]int{hosts}, network.Parameters.ShardCount), added, nil))
	return request
}

// withSources returns a copy of request with the directories of indexes, which end at lastSettledBatch and state voters.
func withSources(t *testing.T, request *Request, voters *protocol.Voters, indexes ...int) *Request {
	extended := *request
	extended.Sources = slices.Clone(request.Sources)
	for _, index := range indexes {
		addVotingSource(t, &extended, index, lastSettledBatch, voters)
	}
	return &extended
}

func TestPlanNeedsAMajorityOfBothConfigurationsOfItsLastBatch(t *testing.T) {
	t.Parallel()
	request := newMovedRequest(3, 4, 5)
	for _, test := range []struct {
		voters   protocol.Voters
		indexes  []int
		expected string
	}{
		{protocol.Voters{Current: 0, Next: 0}, []int{0, 1}, ""},
		{protocol.Voters{Current: 0, Next: 0}, []int{0, 3, 4, 5}, "ledger:1, ledger:2"},
		{protocol.Voters{Current: 0, Next: 1}, []int{0, 1, 3, 4}, ""},
		{protocol.Voters{Current: 0, Next: 1}, []int{0, 1, 2, 3}, "ledger:4, ledger:5"},
		{protocol.Voters{Current: 0, Next: 1}, []int{0, 3, 4, 5}, "ledger:1, ledger:2"},
		{protocol.Voters{Current: 1, Next: 1}, []int{3, 4}, ""},
		{protocol.Voters{Current: 1, Next: 1}, []int{0, 1, 2, 3}, "ledger:4, ledger:5"},
	} {
		err := tryBuildPlan(t, withSources(t, request, &test.voters, test.indexes...))
		if test.expected == "" {
			require.NoError(t, err, "%+v", test)
		} else {
			require.ErrorContains(t, err, "batch 51 may have settled; expected the current directories of "+test.expected+".", "%+v", test)
		}
	}
}

func TestPlanNeedsTheAmendmentOfItsVoters(t *testing.T) {
	t.Parallel()
	request := withSources(t, newRequest(), &protocol.Voters{Current: 0, Next: 1}, 0, 1, 2)
	require.ErrorContains(t, tryBuildPlan(t, request), "live amendment 1 defines the ledger nodes of batch 50")
}

// The previous hosts could settle after the effective batch until release 0.5.0, whose batches state no voters.
func TestBatchOfAnEarlierReleaseNeedsThePreviousHostsToo(t *testing.T) {
	t.Parallel()
	request := withSources(t, newMovedRequest(3, 4, 5), nil, 3, 4, 5)
	require.ErrorContains(t, tryBuildPlan(t, request), "ledger:0, ledger:1, ledger:2. Release 0.5.0 or an earlier one")
	require.NoError(t, tryBuildPlan(t, withSources(t, request, nil, 0, 1)))
	require.NoError(t, tryBuildPlan(t, withSources(t, newMovedRequest(1, 2, 3), nil, 1, 2)))
}

func TestDirectoryCountsOnlyForTheKeyThatHasRunOnIt(t *testing.T) {
	t.Parallel()
	request, voters := newRequest(), &protocol.Voters{Current: 1, Next: 1}
	previous := request.Network.GetMember(node.Ledger(0))
	successor := protocol.Member{Name: "new", Address: "new.example:7000", Key: protocoltest.DeriveKey("replacement", 0).PublicKey()}
	protocoltest.Amend(request.Network, changeBatch, request.Network.ProposeMemberChange(node.Ledger(0), successor))
	request = withSources(t, request, voters, 0, 1)
	const expected = "expected the current directories of ledger:0 (key generation 1), ledger:2"
	require.ErrorContains(t, tryBuildPlan(t, request), expected, "the directory has no record of its key")
	for _, key := range []protocol.PublicKey{previous.Key, protocoltest.DeriveKey("unknown", 0).PublicKey()} {
		require.NoError(t, witnessfile.RecordKey(request.Sources[0].FS, key))
		require.ErrorContains(t, tryBuildPlan(t, request), expected)
	}
	require.NoError(t, witnessfile.RecordKey(request.Sources[0].FS, successor.Key))
	require.NoError(t, tryBuildPlan(t, request))
}

func TestEmptyDirectoryIsNoWitness(t *testing.T) {
	t.Parallel()
	request := newRequest()
	addLedgerSource(t, request, 0, 1)
	request.Sources = append(request.Sources, Source{node.Ledger(1), memoryfs.New().Root()})
	require.ErrorContains(t, tryBuildPlan(t, request), "batch 2 may have settled")
}

// The removed host never released its shards, and nobody needs to start it again.
func TestPlanHoldsTheBatchesThatOnlyAFormerVoterHas(t *testing.T) {
	t.Parallel()
	for index, expectedCount := range map[int]int{0: lastSettledBatch, 1: 0} {
		request := withSources(t, newMovedRequest(1, 2, 3), &protocol.Voters{Current: 1, Next: 1}, index)
		request.Loss = LostEverything
		plan := buildSignedPlan(t, *request)
		require.Len(t, plan.Plan.Results, expectedCount)
		require.Equal(t, "ledger:1, ledger:2, ledger:3", DescribeReplicas(plan.ResumingReplicas))

		installation := Installation{Genesis: request.Genesis, Network: protocoltest.NewNetwork(request.Genesis), Plan: plan.Plan, Files: plan.files, OnBatch: request.OnBatch}
		installation.Target = Source{node.Ledger(3), memoryfs.New().Root()}
		require.NoError(t, installation.Install(t.Context()))
		require.Equal(t, expectedCount == 0, installation.MissingBatch != 0)
	}
}
