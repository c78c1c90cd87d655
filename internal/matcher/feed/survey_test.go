package feed

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const moveBatch = 1000

var (
	transitionVoters = protocol.Voters{Next: 1}
	newVoters        = protocol.Voters{Current: 1, Next: 1}
)

// idleCore gives a Feed an environment.
type idleCore struct{ node.Core }

func (idleCore) Start() {}

type testFeed struct {
	*Feed
	cluster *nodetest.Cluster
	// shards lists every shard.
	shards []int
}

// startFeed returns the Feed of a network in which newHosts, if set, has every shard from moveBatch.
func startFeed(t *testing.T, newHosts []int) *testFeed {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	if newHosts != nil {
		added := []protocol.Member{protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4), protocoltest.NewLedgerMember(5)}
		protocoltest.Amend(network, moveBatch, network.NewPlacementChange(slices.Repeat([][]int{newHosts}, network.Parameters.ShardCount), added, nil))
	}
	f := &testFeed{cluster: nodetest.NewCluster(t), shards: network.GenesisPlacement().ListShards(0)}
	f.cluster.StartNode(node.Matcher(0), func(environment *nodetest.Environment) node.Core {
		f.Feed = New(environment, network, 0)
		return idleCore{}
	})
	return f
}

// answerSurvey lets replica announce batch and send its certificate. At batch 0 it has started with an empty disk.
func (f *testFeed) answerSurvey(replica node.ID, batch uint64, voters protocol.Voters) {
	progress := ledgerrpc.Progress{Incarnation: 1, DurableBatch: batch, Shards: f.shards}
	if batch > 0 {
		progress.Voters, progress.IsWitness = voters, true
	}
	f.HandleMessage(replica, progress.Message())
	if batch > 0 {
		header := protocol.ResultHeader{Batch: batch}
		certificate := protocol.ResultCertificate{Header: header, Signatures: protocoltest.SignQuorum(f.network, batch, header.Digest(f.network))}
		f.HandleMessage(replica, (&ledgerrpc.Entry{Certificate: certificate}).Message())
	}
}

func (f *testFeed) isSurveyComplete() bool {
	f.cluster.RunFor(10 * surveyTimeout)
	return f.Survey().IsComplete()
}

func TestSurveyWaitsForAWitnessOfEverySettledBatch(t *testing.T) {
	for name, test := range map[string]struct {
		newHosts []int
		voters   protocol.Voters
		// batches holds the durable batch of each ledger node that answers.
		batches    map[int]uint64
		isComplete bool
	}{
		"one dead replica":                     {nil, protocol.Voters{}, map[int]uint64{0: 20, 1: 20}, true},
		"only empty replicas":                  {nil, protocol.Voters{}, map[int]uint64{0: 0, 1: 0, 2: 0}, false},
		"one empty replica":                    {nil, protocol.Voters{}, map[int]uint64{0: 20, 1: 0, 2: 20}, true},
		"one empty and one silent replica":     {nil, protocol.Voters{}, map[int]uint64{0: 20, 1: 0}, false},
		"two empty replicas":                   {nil, protocol.Voters{}, map[int]uint64{0: 20, 1: 0, 2: 0}, false},
		"only the hosts of a pending move":     {[]int{3, 4, 5}, protocol.Voters{}, map[int]uint64{3: 20, 4: 20, 5: 20}, false},
		"no host of a pending move":            {[]int{3, 4, 5}, protocol.Voters{}, map[int]uint64{0: 20, 1: 20}, true},
		"no host of a move that is in force":   {[]int{3, 4, 5}, protocol.Voters{}, map[int]uint64{0: moveBatch, 1: moveBatch}, true},
		"only the current voters of both":      {[]int{3, 4, 5}, transitionVoters, map[int]uint64{0: moveBatch, 1: moveBatch, 2: moveBatch}, false},
		"only the next voters of both":         {[]int{3, 4, 5}, transitionVoters, map[int]uint64{3: moveBatch, 4: moveBatch, 5: moveBatch}, false},
		"a majority of both":                   {[]int{3, 4, 5}, transitionVoters, map[int]uint64{0: moveBatch, 1: moveBatch, 3: moveBatch, 4: moveBatch}, true},
		"only former voters":                   {[]int{3, 4, 5}, newVoters, map[int]uint64{0: 2 * moveBatch, 1: 2 * moveBatch, 2: 2 * moveBatch}, false},
		"one dead replica after a whole move":  {[]int{3, 4, 5}, newVoters, map[int]uint64{3: 2 * moveBatch, 4: 2 * moveBatch}, true},
		"a dead added host and no removed one": {[]int{0, 1, 3}, newVoters, map[int]uint64{0: 2 * moveBatch, 1: 2 * moveBatch}, true},
		"the voters of an unknown amendment":   {nil, newVoters, map[int]uint64{0: 2 * moveBatch, 1: 2 * moveBatch, 2: 2 * moveBatch}, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFeed(t, test.newHosts)
			for ledger, batch := range test.batches {
				f.answerSurvey(node.Ledger(ledger), batch, test.voters)
			}
			require.Equal(t, test.isComplete, f.isSurveyComplete())
		})
	}
}

// The restored matcher does not know that node 0 has a later key, whose process has settled more batches.
func TestAnswersOfEveryKnownNodeAreNoReadQuorum(t *testing.T) {
	f := startFeed(t, nil)
	f.answerSurvey(node.Ledger(0), 20, protocol.Voters{})
	f.answerSurvey(node.Ledger(1), 0, protocol.Voters{})
	require.False(t, f.isSurveyComplete())
	require.Contains(t, f.Survey().DescribeWait(), "waiting for the latest certificate of ledger:2;")

	f.answerSurvey(node.Ledger(2), 0, protocol.Voters{})
	require.False(t, f.isSurveyComplete())
	require.Contains(t, f.Survey().DescribeWait(), "the data of ledger:1, ledger:2 was lost")
	require.Contains(t, f.Survey().DescribeWait(), "kiwara accept-loss")

	f.HandleMessage(node.Ledger(2), ledgerrpc.Progress{Incarnation: 2, IsWitness: true, Shards: f.shards}.Message())
	require.True(t, f.isSurveyComplete(), "an operator has accepted the loss")
}

func TestNewNetworkStartsWithOneDeadReplica(t *testing.T) {
	f := startFeed(t, nil)
	for ledger := range 2 {
		f.HandleMessage(node.Ledger(ledger), ledgerrpc.Progress{IsWitness: true, Shards: f.shards}.Message())
	}
	require.True(t, f.isSurveyComplete())
}

func TestEmptyDisksCountInARestartFromTheGenesisOnlyWhileNoNodeKnowsABatch(t *testing.T) {
	for batch, isComplete := range map[uint64]bool{0: true, 20: false} {
		f := startFeed(t, nil)
		f.Survey().MayRestartFromGenesis = true
		f.answerSurvey(node.Ledger(0), 0, protocol.Voters{})
		f.answerSurvey(node.Ledger(1), 0, protocol.Voters{})
		f.answerSurvey(node.Ledger(2), batch, protocol.Voters{})
		require.Equal(t, isComplete, f.isSurveyComplete())
	}
}

func TestSurveyForgetsAWitnessWhoseLinkHasClosed(t *testing.T) {
	f := startFeed(t, nil)
	f.answerSurvey(node.Ledger(0), 20, protocol.Voters{})
	f.HandleDisconnection(node.Ledger(0))
	f.answerSurvey(node.Ledger(1), 20, protocol.Voters{})
	require.False(t, f.isSurveyComplete())
	f.HandleMessage(node.Ledger(0), ledgerrpc.Progress{Incarnation: 1, DurableBatch: 20, IsWitness: true, Shards: f.shards}.Message())
	require.True(t, f.isSurveyComplete())
}
