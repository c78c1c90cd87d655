package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// submitFromSessions sends one envelope on each of sessionCount new sessions.
func submitFromSessions(t *testing.T, cluster *gatewaytest.Cluster, sessionCount int) (clients []*testClient, envelopes []*sealedEnvelope) {
	const traderCount = 4
	for i := range sessionCount {
		clients = append(clients, connectClient(t, cluster, 0, uint32(1+i%traderCount)))
	}
	for i, client := range clients {
		envelopes = append(envelopes, client.submitEnvelope(client.sealWithEmptyCiphertext(protocol.TraderID(1+i%traderCount), uint64(i), 2)))
		client.frameCount = 0
	}
	return clients, envelopes
}

func (c *testClient) getLastAcknowledgments() *kiwarav1.Acknowledgments {
	return c.replies[0][len(c.replies[0])-1].GetAcknowledgments()
}

func TestBusyGatewaySendsAcknowledgmentsWithTheirOutcomes(t *testing.T) {
	t.Parallel()
	const sessionCount = 300
	cluster := startEscrowCluster(t)
	immediate, rejected, unsubscribed := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 0, 1), connectClient(t, cluster, 0, 1)
	require.NotNil(t, immediate.callGateway(&kiwarav1.Authenticate{ImmediateAcknowledgments: true}).GetAuthenticated())
	unsubscribed.lastRequestID--
	unsubscribed.sendRequest(&kiwarav1.Unsubscribe{})
	clients, envelopes := submitFromSessions(t, cluster, sessionCount)
	withoutStream := unsubscribed.submitEnvelope(unsubscribed.sealWithEmptyCiphertext(1, sessionCount, 0))
	forged := rejected.sealWithEmptyCiphertext(1, sessionCount+1, 0)
	forged.Nonce++
	forged.id = forged.ID(cluster.Network)
	rejected.submitEnvelope(forged)

	verdict := immediate.waitForVerdict(immediate.submitEnvelope(immediate.sealWithEmptyCiphertext(1, sessionCount+2, 0)))
	require.Equal(t, protocol.VerdictBadSignature, rejected.waitForVerdict(forged).Code)
	require.Empty(t, immediate.outcomes)
	getDeadline := func(client *testClient) time.Duration {
		return client.frameAt + time.Duration(client.getLastAcknowledgments().GetNextCut().GetDeadlineUs())*time.Microsecond
	}
	acknowledgedAt, deadline := cluster.Now(), getDeadline(immediate)
	for _, client := range clients {
		require.Empty(t, client.verdicts)
		client.frameCount = 0
	}
	for i, client := range clients {
		client.waitForOutcome(envelopes[i])
		require.Equal(t, verdict, client.verdicts[envelopes[i].id])
		require.Equal(t, 1, client.frameCount)
		require.Greater(t, client.frameAt, acknowledgedAt+2*nodetest.WorkDuration)
		require.InDelta(t, deadline, getDeadline(client), float64(nodetest.WorkDuration), "next_cut counts from the time of sending")
		require.NotNil(t, client.getLastAcknowledgments().Credit)
	}
	require.Empty(t, unsubscribed.verdicts)
	require.Equal(t, verdict, unsubscribed.waitForVerdict(withoutStream))
	require.LessOrEqual(t, cluster.Now()-acknowledgedAt, cluster.Network.Parameters.BatchInterval())
}

func TestGatewayWithFewSessionsAcknowledgesAtOnce(t *testing.T) {
	t.Parallel()
	clients, envelopes := submitFromSessions(t, startEscrowCluster(t), 20)
	for i, client := range clients {
		client.waitForVerdict(envelopes[i])
		require.Empty(t, client.outcomes)
	}
}
