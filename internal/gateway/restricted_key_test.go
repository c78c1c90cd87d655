package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// addTradeOnlyKey registers a trade-only key of trader 1, and closes the connection that did so.
func addTradeOnlyKey(t *testing.T, cluster *gatewaytest.Cluster) *signature.PrivateKey {
	owner, key := connectClient(t, cluster, 0, 1), protocoltest.DeriveKey("trade-only", 1)
	owner.settleOperations(1, protocol.Operation{Kind: protocol.OperationAddKey, Key: key.PublicKey(), TradeOnly: true})
	owner.session.Close()
	return key
}

func connectWithKey(t *testing.T, cluster *gatewaytest.Cluster, key *signature.PrivateKey) (*testClient, []*kiwarav1.CredentialFailure) {
	client := connectClient(t, cluster, 0)
	return client, client.callGateway(cluster.NewAuthenticate(client.hello, 1, key).GetAuthenticate()).GetAuthenticated().Failures
}

func TestTradeOnlyKeyTakesNoConnectionOfAFullKey(t *testing.T) {
	const maxLogins = 256
	cluster := gatewaytest.StartCluster(t)
	key := addTradeOnlyKey(t, cluster)
	for count := range maxLogins + 1 {
		_, failures := connectWithKey(t, cluster, key)
		require.Equal(t, count == maxLogins, failures != nil)
	}
	connectClient(t, cluster, 0, 1).settleOperations(1, protocol.Operation{Kind: protocol.OperationRevokeKey, Key: key.PublicKey()})
}

func TestTraderAtItsLimitOfConnectionsDoesNotLockOutABroker(t *testing.T) {
	const maxLogins, maxSharedLogins = 256, 16
	cluster := gatewaytest.StartCluster(t)
	countFailures := func(traders ...protocol.TraderID) int {
		client, request := connectClient(t, cluster, 0), &kiwarav1.Authenticate{}
		for _, trader := range traders {
			request.Credentials = append(request.Credentials, cluster.NewAuthenticate(client.hello, trader, gatewaytest.DeriveTraderKey(trader)).GetAuthenticate().Credentials...)
		}
		return len(client.callGateway(request).GetAuthenticated().Failures)
	}
	for range maxLogins {
		require.Zero(t, countFailures(1))
	}
	require.Equal(t, 2, countFailures(1, 1))
	for range maxSharedLogins {
		require.Zero(t, countFailures(1, 3))
	}
	require.Equal(t, 1, countFailures(1, 3))
	require.Zero(t, countFailures(1, 2))
	require.Zero(t, countFailures(2, 1))
}

func TestTradeOnlyKeyTakesNoCreditOfAFullKey(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) {
		parameters.RulesVersion, parameters.TraderQuotaSlots = protocol.Rules3, 1024
	})
	key := addTradeOnlyKey(t, cluster)
	owner := connectClient(t, cluster, 0, 1)
	thief, _ := connectWithKey(t, cluster, key)
	// These envelopes use up twice the quota, and the burst on top of it.
	for _, operationCount := range []int{1024, 1024, 1024, 1024, 1024, 1024, 1024, 1024, 1} {
		sealed := thief.sealOperations(1, slices.Repeat([]protocol.Operation{newOrder(1, 1, protocol.SideBuy)}, operationCount)...)
		sealed.id = sealed.Sign(cluster.Network, key)
		thief.submitEnvelope(sealed)
	}
	cluster.WaitUntil("a refusal", func() bool { return len(thief.refusals) > 0 })
	revocation := owner.submitEnvelope(owner.sealOperations(1, protocol.Operation{Kind: protocol.OperationRevokeKey, Key: key.PublicKey()}))
	cluster.WaitUntil("an answer", func() bool { return len(owner.refusals) > 0 || owner.verdicts[revocation.id].Code != 0 })
	require.Empty(t, owner.refusals)
}

// The trade-only key has the lower nonce, and uses the whole quota.
func TestTradeOnlyKeyTakesNoQuotaOfAFullKey(t *testing.T) {
	const quotaSlots = 16
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.TraderQuotaSlots = quotaSlots })
	key := addTradeOnlyKey(t, cluster)
	cluster.RunFor(3 * time.Second)
	thief, _ := connectWithKey(t, cluster, key)
	owner := connectClient(t, cluster, 0, 1)
	sealed := thief.sealOperations(1, slices.Repeat([]protocol.Operation{newOrder(1, 1, protocol.SideBuy)}, quotaSlots)...)
	sealed.id = sealed.Sign(cluster.Network, key)
	revocation := owner.sealOperations(1, protocol.Operation{Kind: protocol.OperationRevokeKey, Key: key.PublicKey()})
	thief.submitEnvelope(sealed)
	verdict := owner.waitForVerdict(owner.submitEnvelope(revocation))
	require.Equal(t, protocol.Verdict{Code: protocol.VerdictAdmitted, Batch: verdict.Batch}, thief.waitForVerdict(sealed))
	require.Equal(t, protocol.VerdictAdmitted, verdict.Code)
}
