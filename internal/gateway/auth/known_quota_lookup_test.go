package auth

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/gateway/budget"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const stalledBatch = 31

// restartedLedger answers only reads of stalledBatch. Every trader has key.
type restartedLedger struct{ key protocol.PublicKey }

func (restartedLedger) Watermark() uint64 { return stalledBatch }

func (l restartedLedger) ReadTrader(batch uint64, _ protocol.TraderID, done func(ledgerrpc.Trader, error)) {
	if batch == stalledBatch {
		done(ledgerrpc.Trader{Keys: []protocol.TraderKey{{Key: l.key}}}, nil)
	}
}

func TestUnreadableEarlierQuotasDelayALoginOnlyOnce(t *testing.T) {
	const traderCount = 4 * groupSize
	network, h := protocoltest.NewNetwork(protocoltest.NewGenesis()), sessiontest.NewHarness(t, 1)
	gatewayKey, key := protocoltest.DeriveKey("gateway", 0).PublicKey(), protocoltest.DeriveKey("trader", 1)
	publicKey := key.PublicKey()
	authenticator := New(h.Environment, network, gatewayKey, restartedLedger{publicKey}, budget.NewScheduler(h.Environment))
	authenticator.ObserveBatch(stalledBatch, false)

	client, _ := h.OpenSession()
	request := &kiwarav1.Authenticate{}
	for trader := range protocol.TraderID(traderCount) {
		signed := key.Sign(protocol.AuthenticationDigest(network, gatewayKey, client.Challenge, trader, publicKey))
		request.Credentials = append(request.Credentials, &kiwarav1.Credential{Trader: uint32(trader), Key: publicKey[:], Signature: signed[:]})
	}
	startedAt, isAnswered := h.Environment.Now(), false
	message := &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_Authenticate{Authenticate: request}}
	authenticator.AuthenticateSession(client, message, stalledBatch, func() { isAnswered = true })
	require.True(t, h.RunUntil(time.Minute, func() bool { return isAnswered }))
	require.NotNil(t, client.FindTrader(traderCount-1))
	knownissue.ExpectFailure(t, 3504, func(t testing.TB) {
		require.Less(t, h.Environment.Now()-startedAt, 2*network.Parameters.BatchInterval())
	})
}
