package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/ledger/peers"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

type idleCore struct{ node.Core }

func (idleCore) Start() {}

// Allocations measure the work, because each look at a shard's sources allocates their list.
func TestWorkOfARoundOfOffersIsLinearInTheShards(t *testing.T) {
	const shardCount, maxAllocationsPerShard = 128, 32
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.ShardCount = shardCount
	network, cluster := protocoltest.NewNetwork(genesis), nodetest.NewCluster(t)
	cluster.StartNode(node.Ledger(0), func(*nodetest.Environment) node.Core { return idleCore{} })
	environment := cluster.GetEnvironment(node.Ledger(0))
	peerSet, sibling := peers.NewSet(environment, network, node.Ledger(0)), node.Ledger(1)
	peerSet.SetConnected(sibling, true)
	peerSet.AddStoredBatch(10_000)
	var requestedBatch uint64
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		request, err := ledgerrpc.DecodeSnapshotRequest(packet.Payload)
		if err == nil {
			requestedBatch = request.Batch
		}
		return false
	}
	allocationCount := testing.AllocsPerRun(1, func() {
		downloader := NewDownloader(environment, network, peerSet, func() {})
		downloader.Poll(network.GenesisPlacement().ListShards(0), 0)
		for shard := range shardCount {
			downloader.HandleOffer(sibling, ledgerrpc.SnapshotOffer{Shard: shard, Batches: []uint64{9600, 9750}})
		}
	})
	require.EqualValues(t, 9750, requestedBatch)
	require.Less(t, int(allocationCount), maxAllocationsPerShard*shardCount)
}
