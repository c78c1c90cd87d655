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

// idleCore gives a Feed an environment.
type idleCore struct{ node.Core }

func (idleCore) Start() {}

func TestSurveyWaitsForAWitnessOfEverySettledBatch(t *testing.T) {
	const moveBatch = 1000
	for name, test := range map[string]struct {
		// newHosts, if set, has every shard from moveBatch.
		newHosts []int
		// batches holds the durable batch of each ledger node that answers.
		batches    map[int]uint64
		isComplete bool
	}{
		"one dead replica":                     {nil, map[int]uint64{0: 20, 1: 20}, true},
		"one dead replica at the first start":  {nil, map[int]uint64{0: 0, 1: 0}, true},
		"one empty replica":                    {nil, map[int]uint64{0: 20, 1: 0, 2: 20}, true},
		"one empty and one silent replica":     {nil, map[int]uint64{0: 20, 1: 0}, false},
		"only the hosts of a pending move":     {[]int{3, 4, 5}, map[int]uint64{3: 20, 4: 20, 5: 20}, false},
		"no host of a pending move":            {[]int{3, 4, 5}, map[int]uint64{0: 20, 1: 20}, true},
		"no host of a move that is in force":   {[]int{3, 4, 5}, map[int]uint64{0: moveBatch, 1: moveBatch, 2: moveBatch}, false},
		"one dead replica after a whole move":  {[]int{3, 4, 5}, map[int]uint64{3: moveBatch, 4: moveBatch}, true},
		"a dead added host and no removed one": {[]int{0, 1, 3}, map[int]uint64{0: moveBatch, 1: moveBatch}, true},
	} {
		t.Run(name, func(t *testing.T) {
			network := protocoltest.NewNetwork(protocoltest.NewGenesis())
			if test.newHosts != nil {
				added := []protocol.Member{protocoltest.NewLedgerMember(3), protocoltest.NewLedgerMember(4), protocoltest.NewLedgerMember(5)}
				protocoltest.Amend(network, moveBatch, network.NewPlacementChange(slices.Repeat([][]int{test.newHosts}, network.Parameters.ShardCount), added, nil))
			}
			cluster := nodetest.NewCluster(t)
			var feed *Feed
			cluster.StartNode(node.Matcher(0), func(environment *nodetest.Environment) node.Core {
				feed = New(environment, network, 0)
				return idleCore{}
			})
			// With the header known, an answer needs no signatures.
			for _, batch := range test.batches {
				feed.survey.latestHeader.Batch = max(feed.survey.latestHeader.Batch, batch)
			}
			for ledger, batch := range test.batches {
				progress := ledgerrpc.Progress{Incarnation: 1, DurableBatch: batch, IsReassigned: true, Shards: network.GenesisPlacement().ListShards(0)}
				feed.HandleMessage(node.Ledger(ledger), progress.Message())
				if batch > 0 {
					entry := ledgerrpc.Entry{Certificate: protocol.ResultCertificate{Header: protocol.ResultHeader{Batch: batch}}}
					feed.HandleMessage(node.Ledger(ledger), entry.Message())
				}
			}
			cluster.RunFor(10 * surveyTimeout)
			require.Equal(t, test.isComplete, feed.Survey().IsComplete())
		})
	}
}

func TestSurveyAwaitsANodeUntilItsRevocationIsInForce(t *testing.T) {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	added := protocoltest.NewLedgerMember(len(network.Ledgers))
	protocoltest.Amend(network, 100, network.NewPlacementChange(slices.Repeat([][]int{{1, 2, len(network.Ledgers)}}, network.Parameters.ShardCount), []protocol.Member{added}, nil))
	protocoltest.Amend(network, 200, network.NewPlacementChange(nil, nil, []int{0}))
	survey := Survey{network: network, certifiedBatch: 199, watermark: ledgerrpc.NewWatermark(network)}
	survey.answers = map[int]answer{1: {isReceived: true}, 2: {isReceived: true}}
	require.Contains(t, survey.ListAwaitedLedgers(), 0)
	survey.certifiedBatch = 200
	require.NotContains(t, survey.ListAwaitedLedgers(), 0)
	delete(survey.answers, 1)
	require.Contains(t, survey.ListAwaitedLedgers(), 0, "the nodes 0 and 1 are a silent majority")
}
