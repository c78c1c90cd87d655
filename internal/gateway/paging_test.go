package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestBalancePagesReflectOneBatch(t *testing.T) {
	client := connectClient(t, gatewaytest.StartCluster(t), 0, 1, 2)
	request := &kiwarav1.GetBalances{Trader: 1, Accounts: []uint64{3, 2}}
	expected := client.callGateway(request).GetBalances()
	request.Limit, request.Batch = 1, &expected.Batch
	client.settleTrade(1)
	joined := &kiwarav1.Balances{}
	for hasMore := true; hasMore; hasMore = request.First != nil {
		page := client.callGateway(request).GetBalances()
		require.Len(t, page.Balances, 1)
		joined.Batch, joined.Balances, request.First = page.Batch, append(joined.Balances, page.Balances...), page.Next
	}
	requireEqualMessages(t, expected, joined)
}

func TestCatalogPagesReflectOneBatch(t *testing.T) {
	client := connectClient(t, gatewaytest.StartCluster(t), 0, 0)
	expected := client.callGateway(&kiwarav1.GetCatalog{}).GetCatalog()
	client.settleOperations(0, protocol.Operation{Kind: protocol.OperationSetHalt, Instrument: 1, Halted: true})
	joined := &kiwarav1.Catalog{}
	for firstID := new(uint32); firstID != nil; {
		page := client.callGateway(&kiwarav1.GetCatalog{Limit: 1, FirstId: *firstID, Batch: &expected.Batch}).GetCatalog()
		require.Len(t, page.Assets, 1)
		firstID, page.NextId = page.NextId, nil
		proto.Merge(joined, page)
	}
	requireEqualMessages(t, expected, joined)
}

func TestTraderPagesCoverEveryAccountRange(t *testing.T) {
	client := connectClient(t, gatewaytest.StartCluster(t), 0, 1)
	client.settleOperations(1, protocol.Operation{Kind: protocol.OperationCreateAccount})
	first := client.callGateway(&kiwarav1.GetTrader{Trader: 1, Limit: 1}).GetTrader()
	second := client.callGateway(&kiwarav1.GetTrader{Trader: 1, Limit: 1, FirstAccount: *first.NextAccount, Batch: &first.Batch}).GetTrader()
	second.Accounts = append(first.Accounts, second.Accounts...)
	requireEqualMessages(t, client.callGateway(&kiwarav1.GetTrader{Trader: 1, Batch: &first.Batch}).GetTrader(), second)
}

// expireBatches runs the cluster until the ledger can no longer read the batches so far.
func expireBatches(cluster *gatewaytest.Cluster) {
	const readableBatches = 50
	cluster.RunFor(readableBatches * cluster.Network.Parameters.BatchInterval())
}

func TestExpiredCatalogPageFailsNoOtherQuery(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	late, other := connectClient(t, cluster, 0, 0), connectClient(t, cluster, 0, 1)
	late.settleOperations(0, protocol.Operation{Kind: protocol.OperationSetHalt, Instrument: 1, Halted: true})
	expiredBatch := late.callGateway(&kiwarav1.GetTrader{}).GetTrader().Batch
	expireBatches(cluster)
	late.sendRequest(&kiwarav1.GetCatalog{Batch: &expiredBatch})
	require.NotNil(t, other.callGateway(&kiwarav1.GetCatalog{}).GetCatalog())
}

func TestExpiredPageFailsAtOnce(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	expiredBatch := client.callGateway(&kiwarav1.GetTrader{Trader: 1}).GetTrader().Batch
	expireBatches(cluster)
	startedAt := cluster.Now()
	reply := client.callGateway(&kiwarav1.GetBalances{Trader: 1, Accounts: []uint64{2, 3}, Batch: &expiredBatch})
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, reply.GetError().GetCode())
	require.Less(t, cluster.Now()-startedAt, 50*time.Millisecond)
}

// Until it fails, the query holds its part of the budget of all queries.
func TestExpiredPageFailsAtOnceWhileAReplicaIsSlow(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	expiredBatch := client.callGateway(&kiwarav1.GetTrader{Trader: 1}).GetTrader().Batch
	expireBatches(cluster)
	cluster.Intercept = func(packet *nodetest.Packet) bool { return packet.To != node.Ledger(0) }
	request := &kiwarav1.GetBalances{Trader: 1, Accounts: []uint64{2, 3}, Batch: &expiredBatch}
	// A shard's first query, expired or not, takes one timeout to find that its replica is slow.
	client.callGateway(request)
	startedAt := cluster.Now()
	reply := client.callGateway(request)
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, reply.GetError().GetCode())
	require.Less(t, cluster.Now()-startedAt, 50*time.Millisecond)
}
