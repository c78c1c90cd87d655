package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/ledger"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// newNetworkWithARevokedGateway returns a network that revokes gateway 0 from testEffectiveBatch.
func newNetworkWithARevokedGateway() *protocol.Network {
	network := protocoltest.NewNetwork(protocoltest.NewGenesis())
	member := network.GetGateway(0)
	member.ClientAddress = protocol.RevokedAddress
	protocoltest.Amend(network, testEffectiveBatch, network.ProposeMemberChange(node.Gateway(0), member))
	return network
}

// A node that is still catching up refuses a gateway whose revocation precedes a batch that it knows to be certified.
func TestEmptyLedgerNodeRefusesARevokedGateway(t *testing.T) {
	const certifiedBatch = 2 * testEffectiveBatch
	network := newNetworkWithARevokedGateway()
	m := startMembership(network, node.Ledger(0), network.Ledgers[0].Key)
	m.core.status = node.Status{Reason: "catching up", Details: ledger.Details{CertifiedBatch: certifiedBatch}}
	require.NoError(t, m.Observe(m.Status()))
	identityCount := len(m.findLink(node.Gateway(0)).Identities)
	knownissue.ExpectFailure(t, 3020, func(t testing.TB) { require.Zero(t, identityCount, "accepted keys of gateway:0") })

	require.NoError(t, m.observeBatch(certifiedBatch, ledger.Details{CertifiedBatch: certifiedBatch}))
	require.Empty(t, m.findLink(node.Gateway(0)).Identities)
}

// A gateway that has adopted its revocation exits once it has had no link for long after the effective batch was due.
func TestRevokedGatewayThatHearsOfNoLaterBatchExits(t *testing.T) {
	network := newNetworkWithARevokedGateway()
	m := startMembership(network, node.Gateway(0), network.Gateways[0].Key)
	require.NoError(t, m.observeBatch(testEffectiveBatch-5, nil))
	m.now += time.Hour
	err := m.observeBatch(testEffectiveBatch-5, nil)
	knownissue.ExpectFailure(t, 3015, func(t testing.TB) { require.ErrorIs(t, err, node.ErrRetired) })

	require.ErrorIs(t, m.observeBatch(testEffectiveBatch, nil), node.ErrRetired)
}
