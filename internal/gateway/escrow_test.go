package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func startEscrowCluster(t *testing.T) *gatewaytest.Cluster {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) {
		parameters.RulesVersion, parameters.RevealMode = protocol.Rules2, protocol.RevealEscrow
	})
	for client := connectClient(t, cluster, 0); client.callGateway(&kiwarav1.GetProgress{}).GetProgress().Epoch == 0; {
		cluster.RunFor(cluster.Network.Parameters.BatchInterval())
	}
	return cluster
}

// sealWithEmptyCiphertext returns an escrowed envelope that is admitted, and whose outcome is malformed.
func (c *testClient) sealWithEmptyCiphertext(trader protocol.TraderID, nonce uint64, sizeClass uint8) *sealedEnvelope {
	sealed := c.sealBuy(trader)
	sealed.Nonce, sealed.Epoch, sealed.SizeClass, sealed.SlotBytes = nonce, 1, sizeClass, protocol.MaxBodyBytesPerSlot
	sealed.Ciphertext = make([]byte, sealed.CiphertextBytes())
	sealed.id = sealed.Sign(c.cluster.Network, gatewaytest.DeriveTraderKey(trader))
	return sealed
}

func TestClientWithoutEscrowIsToldToUpgrade(t *testing.T) {
	client := connectClient(t, startEscrowCluster(t), 0, 1)
	sealed := client.submitEnvelope(client.sealBuy(1))
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, client.refusals[sealed.id].GetCode())
	require.ErrorContains(t, client.refusals[sealed.id], "reveal_mode is escrow")

	client.callGateway(&kiwarav1.GetProgress{Certificate: true})
	require.Equal(t, protocol.VerdictWrongEpoch, client.waitForVerdict(client.submitEnvelope(sealed)).Code)
}

func TestCompactEnvelopeIsRefusedUnderRules2(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.RulesVersion = protocol.Rules2 })
	client := connectClient(t, cluster, 0, 1)
	sealed := client.sealBuy(1)
	sealed.Epoch = 1
	sealed.SetCompactCiphertext(make([]byte, protocol.KeyCheckBytes))
	sealed.id = sealed.ID(cluster.Network)
	client.submitEnvelope(sealed)
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, client.refusals[sealed.id].GetCode())
	require.ErrorContains(t, client.refusals[sealed.id], "needs rules version 3, but the next batch has version 2")

	client.callGateway(&kiwarav1.GetProgress{Certificate: true})
	clear(client.refusals)
	client.submitEnvelope(sealed)
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, client.refusals[sealed.id].GetCode(), "a client that knows escrow is checked too")
}
