package gateway_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// addSecondFullKey registers another full key of trader 1, and closes the connection that did so.
func addSecondFullKey(t *testing.T, cluster *gatewaytest.Cluster) *signature.PrivateKey {
	owner, key := connectClient(t, cluster, 0, 1), protocoltest.DeriveKey("second full key", 1)
	owner.settleOperations(1, protocol.Operation{Kind: protocol.OperationAddKey, Key: key.PublicKey()})
	owner.session.Close()
	return key
}

// The gateway should accept a revocation although the revoked key has used the trader's whole quota.
func TestFloodOfAFullKeyDoesNotRefuseItsRevocation(t *testing.T) {
	cluster := gatewaytest.StartCluster(t, func(parameters *protocol.Parameters) { parameters.TraderQuotaSlots = 1024 })
	key := addSecondFullKey(t, cluster)
	owner := connectClient(t, cluster, 0, 1)
	flooder, failures := connectWithKey(t, cluster, key)
	require.Empty(t, failures)
	flood := flooder.sealOperations(1, slices.Repeat([]protocol.Operation{newOrder(1, 1, protocol.SideBuy)}, protocol.MaxBodyOperations)...)
	flood.id = flood.Sign(cluster.Network, key)
	for range 8 {
		flooder.submitEnvelope(flood)
	}
	cluster.WaitUntil("the flood is refused", func() bool { return len(flooder.refusals) > 0 })

	revocation := owner.submitEnvelope(owner.sealOperations(1, protocol.Operation{Kind: protocol.OperationRevokeKey, Key: key.PublicKey()}))
	cluster.WaitUntil("the revocation is answered", func() bool { return len(owner.refusals) > 0 || owner.verdicts[revocation.id].Code != 0 })
	knownissue.ExpectFailure(t, 3625, func(t testing.TB) {
		require.Empty(t, owner.refusals[revocation.id].GetMessage())
		require.Equal(t, protocol.VerdictAdmitted, owner.verdicts[revocation.id].Code)
	})
}

// A full key should be able to log in although another has opened as many connections as it can.
func TestConnectionsOfAFullKeyDoNotLockOutAnother(t *testing.T) {
	const maxLogins = 256
	cluster := gatewaytest.StartCluster(t)
	key := addSecondFullKey(t, cluster)
	for range maxLogins {
		connectWithKey(t, cluster, key)
	}
	_, failures := connectWithKey(t, cluster, gatewaytest.DeriveTraderKey(1))
	knownissue.ExpectFailure(t, 3625, func(t testing.TB) { require.Empty(t, failures) })
}
