package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func (c *testClient) sealBoundBuy(trader protocol.TraderID, gateway uint16) *sealedEnvelope {
	sealed := c.sealBuy(trader)
	sealed.IsGatewayBound = true
	sealed.id = sealed.SignForGateway(c.cluster.Network, gatewaytest.DeriveTraderKey(trader), gateway)
	return sealed
}

func TestBoundEnvelopeIsRefusedUnderRules3(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.RulesVersion = protocol.Rules3 })
	client := connectClient(t, cluster, 0, 1)
	sealed := client.submitEnvelope(client.sealBoundBuy(1, 0))
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, client.refusals[sealed.id].GetCode())
	require.ErrorContains(t, client.refusals[sealed.id], "needs rules version 4, but the next batch has version 3")
}

func TestScreeningVerifiesTheGatewayOfBoundEnvelopes(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 1, 1)
	misdirected := client.sealBoundBuy(1, 0)
	require.Equal(t, protocol.VerdictBadSignature, client.waitForVerdict(client.submitEnvelope(misdirected)).Code)

	client.submitEnvelope(misdirected)
	require.Equal(t, protocol.VerdictAdmitted, client.waitForVerdict(client.submitEnvelope(client.sealBoundBuy(1, 1))).Code)
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_BAD_SIGNATURE, client.refusals[misdirected.id].GetCode())
	require.EqualValues(t, 2, cluster.GetEnvironment(node.Gateway(1)).Counters["screened_envelopes"])
}
