package clientcore

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/internode"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const revocationLeadBatches = 1000

// newRevocation returns the amendments that revoke gateway 0, revocationLeadBatches after startBatch.
func newRevocation(t *testing.T) (encoded [][]byte) {
	revoked := testNetwork.Gateways[0]
	revoked.Address, revoked.ClientAddress = protocol.RevokedAddress, protocol.RevokedAddress
	for _, amendment := range amendMember(internode.Gateway(0), revoked, startBatch+revocationLeadBatches).LiveAmendments() {
		text, err := json.Marshal(amendment)
		require.NoError(t, err)
		encoded = append(encoded, text)
	}
	return encoded
}

func (h *harness) announceRevocation(t *testing.T) {
	amendments := &kiwarav1.LiveAmendments{Amendments: newRevocation(t)}
	h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_LiveAmendments{LiveAmendments: amendments}})
	require.Equal(t, []int{1}, h.core.ListServingGateways())
}

func TestClientLeavesARevokedPrimary(t *testing.T) {
	h := startHarness(t, Config{Network: testNetwork.Clone(), Gateways: []int{0, 1}}, 1)
	h.advanceTime(maxFirstStandbyDelay)
	h.acceptConnection()
	h.announceRevocation(t)
	require.True(t, h.connections[0].isClosed)
	h.advanceTime(maxHeartbeatInterval)
	require.False(t, h.connections[1].isClosed)
	require.EqualValues(t, 1, h.core.failover.getPrimaryGateway())
}

func TestGatewayWhoseHelloRevokesItGetsNoCredential(t *testing.T) {
	h := dialHarness(t, Config{Network: testNetwork.Clone(), Gateways: []int{0, 1}}, 1)
	hello := &kiwarav1.Hello{NetworkId: testNetwork.ID[:], Challenge: make([]byte, 32), Progress: h.newCertifiedProgress(startBatch), LiveAmendments: newRevocation(t)}
	h.deliverMessages(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Hello{Hello: hello}})
	require.True(t, h.connections[0].isClosed)
	require.Empty(t, h.connections[0].sent)
	require.Equal(t, []int{0, 1}, h.dialed)
}

func TestRevocationDiscardsAnEarlierDenial(t *testing.T) {
	h := newHarnessInEpoch(t, Config{Network: testNetwork.Clone(), Gateways: []int{0, 1}})
	envelope := h.passExpiry()
	h.selectConnection(0).announceRevocation(t)
	h.advanceTime(maxHeartbeatInterval)
	require.Equal(t, StatusPending, envelope.Status)
	h.cutBatch = envelope.ExpiryBatch
	h.selectConnection(1).acceptConnection()
	h.answerHistory(newSettledBatch(envelope.ExpiryBatch))
	require.Equal(t, StatusExpired, envelope.Status)
}

func TestClientWithOnlyARevokedGatewayNeedsTheLedgerNodes(t *testing.T) {
	h := newHarnessInEpoch(t, Config{Network: testNetwork.Clone(), Gateways: []int{0}})
	h.announceRevocation(t)
	envelope := h.passExpiry()
	require.Equal(t, StatusPending, envelope.Status)
	h.answerOutcomeList("ledger", envelope.outcome.firstBatch, envelope.ExpiryBatch)
	require.Equal(t, StatusExpired, envelope.Status)
}

func TestRevokedGatewayCannotPostponeItsEffectiveBatch(t *testing.T) {
	h := newHarnessInEpoch(t, Config{Network: testNetwork.Clone(), Gateways: []int{0}, StallTimeout: time.Hour})
	h.announceRevocation(t)
	halfLead := revocationLeadBatches / 2 * testNetwork.Parameters.BatchInterval()
	h.advanceTime(halfLead)
	require.False(t, h.connections[0].isClosed)
	h.advanceTime(2 * halfLead)
	require.True(t, h.connections[0].isClosed)
}
