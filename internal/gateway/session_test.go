package gateway_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/ledgerrpc"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func listPrivateRequests(trader uint32) []proto.Message {
	return []proto.Message{
		&kiwarav1.Subscribe{Traders: []uint32{trader}}, &kiwarav1.GetTrader{Trader: trader},
		&kiwarav1.GetBalances{Trader: trader, Accounts: []uint64{uint64(trader) * protocoltest.AccountsPerTrader}},
		&kiwarav1.GetOpenOrders{Trader: trader}, &kiwarav1.GetOrderStatus{Trader: trader}, &kiwarav1.GetHistory{Trader: trader},
	}
}

func TestAuthenticationDigestMatchesFixture(t *testing.T) {
	network := protocoltest.NewFixtureNetwork()
	digest := protocol.AuthenticationDigest(network, network.Gateways[0].Key, protocol.Challenge{1, 2, 3}, 5, gatewaytest.DeriveTraderKey(5).PublicKey())
	fixture.CheckBytes(t, "authentication_digest", digest[:])
}

func TestMessagesAfterAuthenticateWaitForIt(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0)
	sameFrame, nextFrame := client.sealBuy(1), client.sealBuy(1)
	client.sendMessages(cluster.NewAuthenticate(client.hello, 1, gatewaytest.DeriveTraderKey(1)), wrapBody(&kiwarav1.Submit{Envelopes: sameFrame.Append(nil)}))
	client.submitEnvelope(nextFrame)
	require.Equal(t, protocol.VerdictAdmitted, client.waitForVerdict(sameFrame).Code)
	require.Equal(t, protocol.VerdictAdmitted, client.waitForVerdict(nextFrame).Code)
}

func TestSimultaneousAuthenticationsFitTheLedgerQueue(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t)
	clients := make([]*testClient, 128)
	for i := range clients {
		clients[i] = connectClient(t, cluster, 0)
		request := cluster.NewAuthenticate(clients[i].hello, 1, gatewaytest.DeriveTraderKey(1)).GetAuthenticate()
		request.Credentials = slices.Repeat(request.Credentials, 64)
		clients[i].sendRequest(request)
	}
	for _, client := range clients {
		cluster.WaitUntil("the credentials are answered", func() bool { return client.replies[client.lastRequestID] != nil })
		require.Empty(t, client.replies[client.lastRequestID][0].GetAuthenticated().Failures)
	}
}

func TestInvalidCredentialAffectsOnlyItsSessionOfAGroup(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	clients := make([]*testClient, 300)
	for i := range clients {
		clients[i] = connectClient(t, cluster, 0)
		request := cluster.NewAuthenticate(clients[i].hello, 1, gatewaytest.DeriveTraderKey(1))
		switch credential := request.GetAuthenticate().Credentials[0]; i % 5 {
		case 0:
			credential.Signature[0]++
		case 1:
			credential.Key = nil
		case 2:
			request.GetAuthenticate().Credentials = nil
		}
		clients[i].sendMessages(request)
	}
	for i, client := range clients {
		if i%5 < 2 {
			require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_BAD_SIGNATURE, client.waitForClose())
		} else {
			require.Equal(t, i%5 > 2, client.callGateway(&kiwarav1.GetTrader{Trader: 1}).GetTrader() != nil)
		}
	}
}

func TestSessionCannotActAsAnotherTrader(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	const unauthenticated = kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED
	for _, trader := range []protocol.TraderID{2, 1 << 31} {
		reply := client.callGateway(cluster.NewAuthenticate(client.hello, trader, gatewaytest.DeriveTraderKey(1)).GetAuthenticate())
		require.Equal(t, unauthenticated, reply.GetAuthenticated().Failures[0].Error.Code)
	}
	for _, request := range listPrivateRequests(2) {
		require.Equal(t, unauthenticated, client.callGateway(request).GetError().GetCode(), "%T", request)
	}
	require.Equal(t, unauthenticated, client.refusals[client.submitEnvelope(client.sealBuy(2)).id].GetCode())
	reply := client.callGateway(&kiwarav1.GetBalances{Trader: 1, Accounts: []uint64{2, 4}})
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_PERMISSION_DENIED, reply.GetError().GetCode())
}

func TestCredentialIsBoundToItsConnectionAndGateway(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	original, replaying, relaying := connectClient(t, cluster, 0), connectClient(t, cluster, 0), connectClient(t, cluster, 0)
	replaying.sendMessages(cluster.NewAuthenticate(original.hello, 1, gatewaytest.DeriveTraderKey(1)))
	relaying.sendMessages(cluster.NewAuthenticate(&kiwarav1.Hello{Gateway: 1, Challenge: relaying.hello.Challenge}, 1, gatewaytest.DeriveTraderKey(1)))
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_BAD_SIGNATURE, replaying.waitForClose())
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_BAD_SIGNATURE, relaying.waitForClose())
}

func TestRevokingAKeyClosesItsSessions(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	owner, key := connectClient(t, cluster, 0, 1), protocoltest.DeriveKey("trade-only", 1)
	owner.settleOperations(1, protocol.Operation{Kind: protocol.OperationAddKey, Key: key.PublicKey(), TradeOnly: true})
	authenticateWithKey := func(client *testClient) []*kiwarav1.CredentialFailure {
		return client.callGateway(cluster.NewAuthenticate(client.hello, 1, key).GetAuthenticate()).GetAuthenticated().Failures
	}
	delegate := connectClient(t, cluster, 1)
	require.Empty(t, authenticateWithKey(delegate))

	owner.settleOperations(1, protocol.Operation{Kind: protocol.OperationRevokeKey, Key: key.PublicKey()})
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAUTHENTICATED, delegate.waitForClose())
	require.Len(t, authenticateWithKey(connectClient(t, cluster, 1)), 1)
	require.False(t, owner.closed)
}

func TestLaggingGatewayDoesNotRejectANewKey(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	owner, delegate, key := connectClient(t, cluster, 0, 1), connectClient(t, cluster, 1), protocoltest.DeriveKey("trade-only", 1)
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		return packet.Kind != ledgerrpc.KindProgress || packet.To != node.Gateway(1)
	}
	owner.settleOperations(1, protocol.Operation{Kind: protocol.OperationAddKey, Key: key.PublicKey()})
	request := cluster.NewAuthenticate(delegate.hello, 1, key).GetAuthenticate()
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, delegate.callGateway(request).GetAuthenticated().Failures[0].Error.Code)

	requestID := delegate.sendRequest(request)
	cluster.RunFor(100 * time.Millisecond)
	cluster.Intercept = nil
	require.Empty(t, delegate.waitForReply(requestID).GetAuthenticated().Failures)
}

func TestGatewayThatWasCutOffIsNotReadyUntilItHasPublishedTheMissedBatches(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	cluster.Intercept = func(packet *nodetest.Packet) bool { return packet.To != node.Gateway(1) }
	cluster.RunFor(10 * time.Second)
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		if packet.To == node.Gateway(1) && packet.Kind == ledgerrpc.KindExcerpt {
			packet.Delay = 20 * time.Millisecond
		}
		return true
	}
	missedBatch, returned := cluster.Gateways[0].Status().Batch, cluster.Gateways[1]
	require.True(t, cluster.RunUntil(time.Second, func() bool { return returned.Status().Ready }))
	require.GreaterOrEqual(t, returned.Status().Batch, missedBatch)
}

func TestGatewayThatWasCutOffRefusesNoOrderForTheAgeOfItsChunks(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t)
	earlier, returned := connectClient(t, cluster, 1, 1), cluster.Gateways[1]
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		return packet.To != node.Gateway(1) && packet.From != node.Gateway(1)
	}
	earlier.submitEnvelope(earlier.sealBuy(1))
	cluster.RunFor(10 * time.Second)
	cluster.Intercept = nil
	require.True(t, cluster.RunUntil(time.Second, func() bool { return returned.Status().Batch >= cluster.Gateways[0].Status().Batch }))
	for range 100 {
		require.NotContains(t, returned.Status().Reason, "orders are refused")
		cluster.RunFor(10 * time.Millisecond)
	}
	require.True(t, returned.Status().Ready)
}

func TestProbeClosesTheSessionOfAGatewayWhoseWatermarkIsOutOfDate(t *testing.T) {
	t.Parallel()
	cluster := gatewaytest.StartCluster(t)
	standby := connectClient(t, cluster, 1)
	cluster.Intercept = func(packet *nodetest.Packet) bool { return packet.To != node.Gateway(1) }
	cluster.RunFor(10 * time.Second)
	cluster.Intercept = func(packet *nodetest.Packet) bool {
		return packet.To != node.Gateway(1) || packet.From.Role == node.RoleMatcher
	}
	cutBatch := getDetails(cluster, 0).CutBatch
	cluster.WaitUntil("the cut is current", func() bool { return getDetails(cluster, 1).CutBatch >= cutBatch })
	requestID := standby.sendRequest(&kiwarav1.GetProgress{})
	require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_UNAVAILABLE, standby.waitForClose())
	require.Empty(t, standby.replies[requestID])
}

func TestMalformedFrameClosesTheSession(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	encodeBody := func(body proto.Message) []byte { return cluster.EncodeFrame(wrapBody(body)) }
	frames := map[string][]byte{
		"not a protobuf":     {0xff},
		"frame length":       make([]byte, kiwarav1.MaxClientFrameBytes+1),
		"message count":      bytes.Repeat(cluster.EncodeFrame(&kiwarav1.ClientMessage{}), kiwarav1.MaxClientFrameMessages+1),
		"credential count":   encodeBody(&kiwarav1.Authenticate{Credentials: make([]*kiwarav1.Credential, 100_000)}),
		"envelopes has 5":    encodeBody(&kiwarav1.Submit{Envelopes: make([]byte, 5)}),
		"version":            encodeBody(&kiwarav1.Submit{Envelopes: make([]byte, protocol.EnvelopeBytes)}),
		"frame: messages[0]": encodeBody(&kiwarav1.Reveal{Reveals: make([]byte, 5)}),
	}
	for expected, frame := range frames {
		client := connectClient(t, cluster, 0)
		client.sendBytes(frame)
		require.Equal(t, kiwarav1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, client.waitForClose())
		require.ErrorContains(t, client.replies[0][1].GetError(), expected)
	}
}

func TestFloodOfRequestsIsThrottledWithoutAffectingOthers(t *testing.T) {
	t.Parallel()
	for name, traders := range map[string][]uint32{"anonymous": nil, "one trader": {1}} {
		t.Run(name, func(t *testing.T) {
			cluster := gatewaytest.StartCluster(t)
			const requestCount = 10 * kiwarav1.MaxClientFrameMessages
			frame := bytes.Repeat(cluster.EncodeFrame(wrapBody(&kiwarav1.GetProgress{})), kiwarav1.MaxClientFrameMessages)
			flooders := []*testClient{connectClient(t, cluster, 0, traders...), connectClient(t, cluster, 0, traders...)}
			for range requestCount / kiwarav1.MaxClientFrameMessages {
				flooders[0].sendBytes(frame)
				flooders[1].sendBytes(frame)
			}
			connectClient(t, cluster, 0, 2).settleOperations(2, newOrder(2, 1, protocol.SideBuy))
			require.Less(t, len(flooders[0].replies[0])+len(flooders[1].replies[0]), requestCount)
			require.Greater(t, len(flooders[1].replies[0]), 1, "the throttled sessions take turns")

			cluster.WaitUntil("every request is answered", func() bool {
				return len(flooders[0].replies[0]) == 1+requestCount && len(flooders[1].replies[0]) == 1+requestCount
			})
		})
	}
}

// FuzzHandleFrame requires that any frame of an authenticated session is finished.
func FuzzHandleFrame(f *testing.F) {
	for _, body := range append(listPrivateRequests(1),
		&kiwarav1.Submit{Envelopes: new(protocol.Envelope{Trader: 1}).Append(nil)},
		&kiwarav1.Reveal{Batch: 3, Reveals: new(protocol.Reveal{Trader: 1}).Append(nil)},
		&kiwarav1.Authenticate{Credentials: []*kiwarav1.Credential{{Key: make([]byte, 32), Signature: make([]byte, 64)}}},
		&kiwarav1.Subscribe{AfterBatch: new(uint64), Instruments: []uint32{0}}, &kiwarav1.GetMarket{}, &kiwarav1.GetCatalog{},
	) {
		frame, err := (&kiwarav1.ClientFrame{Messages: []*kiwarav1.ClientMessage{wrapBody(body)}}).MarshalVT()
		require.NoError(f, err)
		f.Add(frame)
	}
	// The inputs share one cluster, which reports to the current input's test.
	current := &struct{ testing.TB }{f}
	cluster := gatewaytest.StartCluster(current)
	f.Fuzz(func(t *testing.T, frame []byte) {
		current.TB = t
		client, finished := connectClient(t, cluster, 0, 1), false
		client.session.HandleFrame(gateway.DecodeFrame(cluster.Network, frame), func() { finished = true })
		cluster.WaitUntil("the frame is finished", func() bool { return finished })
		client.session.Close()
	})
}

func TestFloodOfUnregisteredCredentialsDoesNotDelayATrader(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	var flooders []*testClient
	for range 8 {
		flooder := connectClient(t, cluster, 0)
		request := cluster.NewAuthenticate(flooder.hello, 1, protocoltest.DeriveKey("unregistered", 0)).GetAuthenticate()
		request.Credentials = slices.Repeat(request.Credentials, kiwarav1.MaxCredentials)
		flooder.sendRequest(request)
		flooders = append(flooders, flooder)
	}
	connectClient(t, cluster, 0, 2).settleOperations(2, newOrder(2, 1, protocol.SideBuy))
	for _, flooder := range flooders {
		require.Empty(t, flooder.replies[flooder.lastRequestID], "the flood waits for its budget")
	}
}
