package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestOutcomeListsHaveTheNoncesOfOnlyTheirTrader(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1, 2)
	own := client.submitEnvelope(client.sealBuy(1))
	client.revealEnvelope(own, client.waitForVerdict(own).Batch)
	client.requireApplied(own)
	lastBatch := client.settleOperations(2, newOrder(2, 1, protocol.SideBuy))
	page := client.callGateway(&kiwarav1.GetHistory{Trader: 1, LastBatch: lastBatch, SignedOutcomes: true}).GetHistory()
	nonces, coveredBatch, err := protocol.VerifyOutcomeLists(cluster.Network, lastBatch, 1, 1, page.GetOutcomeLists())
	require.NoError(t, err)
	require.Equal(t, []uint64{own.Nonce}, nonces)
	require.Equal(t, lastBatch, coveredBatch)

	refusal := client.callGateway(&kiwarav1.GetHistory{Trader: 3, SignedOutcomes: true}).GetError()
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, refusal.GetCode())
}
