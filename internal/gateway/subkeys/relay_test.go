package subkeys

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/platform/handshake"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestEachMatcherAnswersARequestOnce(t *testing.T) {
	h, network := sessiontest.NewHarness(t, 2), protocoltest.NewNetwork(protocoltest.NewGenesis())
	relay := NewRelay(h.Environment, network)
	own, foreign := signRequest(network, 1, 1), signRequest(network, 2, 1)
	var forwarded [][]byte
	h.Intercept = func(packet *nodetest.Packet) bool {
		forwarded = append(forwarded, packet.Payload)
		return false
	}
	client, connection := h.OpenSession(session.NewTrader(1))
	relay.ForwardRequests(client, 0, own.Append(foreign.Append(nil)))
	h.RunFor(flushInterval + nodetest.WorkDuration)
	require.Equal(t, slices.Repeat([][]byte{own.Append(nil)}, len(network.Matchers)), forwarded)

	encodeResponse := func(request escrow.SubkeyRequest, matcher uint8) []byte {
		return (&escrow.SubkeyResponse{Trader: 1, RequestDigest: request.Digest(network), Matcher: matcher, Status: escrow.SubkeysOverloaded}).Append(nil)
	}
	relay.HandleResponses(0, slices.Concat(encodeResponse(own, 1), encodeResponse(foreign, 0), encodeResponse(own, 0), encodeResponse(own, 0)))
	relay.HandleResponses(1, encodeResponse(own, 1))
	h.RunFor(flushInterval)
	require.Empty(t, connection.Frame, "responses below a quorum wait")
	requireFrame := func(expected ...[]byte) {
		var frame kiwarav1.ServerFrame
		require.NoError(t, frame.UnmarshalVT(connection.Frame))
		require.Len(t, frame.Messages, 1)
		require.Equal(t, slices.Concat(expected...), frame.Messages[0].GetSubkeyResponses().Responses)
		connection.Frame = nil
	}
	h.RunFor(outstandingTimeout)
	requireFrame(encodeResponse(own, 0), encodeResponse(own, 1))

	relay.ForwardRequests(client, 0, own.Append(nil))
	h.RunFor(flushInterval + nodetest.WorkDuration)
	var quorum [][]byte
	for matcher := range network.Quorum() {
		quorum = append(quorum, encodeResponse(own, uint8(matcher)))
		relay.HandleResponses(matcher, quorum[matcher])
		h.RunFor(flushInterval)
	}
	requireFrame(quorum...)
	relay.HandleResponses(network.Quorum(), encodeResponse(own, uint8(network.Quorum())))
	h.RunFor(flushInterval)
	requireFrame(encodeResponse(own, uint8(network.Quorum())))
}

func signRequest(network *protocol.Network, trader protocol.TraderID, epoch uint32) escrow.SubkeyRequest {
	key := protocoltest.DeriveKey("trader", 0)
	request := escrow.SubkeyRequest{Epoch: epoch, Trader: trader, Key: key.PublicKey()}
	request.Signature = key.Sign(request.Digest(network))
	return request
}

// startRelay returns a relay whose matchers never answer, and the requests that the first one receives.
func startRelay(t *testing.T) (*sessiontest.Harness, *Relay, *[]escrow.SubkeyRequest) {
	h, forwarded := sessiontest.NewHarness(t, 2), new([]escrow.SubkeyRequest)
	h.Intercept = func(packet *nodetest.Packet) bool {
		requests, err := escrow.DecodeSubkeyRequests(packet.Payload)
		if require.NoError(t, err); packet.To.Index == 0 {
			*forwarded = append(*forwarded, requests...)
		}
		return false
	}
	return h, NewRelay(h.Environment, protocoltest.NewNetwork(protocoltest.NewGenesis())), forwarded
}

func TestInvalidRequestIsRefusedAndNotForwarded(t *testing.T) {
	h, relay, forwarded := startRelay(t)
	client, connection := h.OpenSession(session.NewTrader(1))
	valid, invalid := signRequest(relay.network, 1, 1), signRequest(relay.network, 1, 1)
	invalid.Signature[0] ^= 1
	relay.ForwardRequests(client, 0, valid.Append(invalid.Append(nil)))
	h.RunFor(outstandingTimeout / 2)
	require.Equal(t, []escrow.SubkeyRequest{valid}, *forwarded)
	var frame kiwarav1.ServerFrame
	require.NoError(t, frame.UnmarshalVT(connection.Frame))
	responses, err := escrow.DecodeSubkeyResponses(frame.Messages[0].GetSubkeyResponses().Responses)
	require.NoError(t, err)
	require.Equal(t, escrow.SubkeysInvalidRequest, responses[0].Status)
}

func TestRequestWaitsOnlyForTheOutstandingOnesOfAnotherSource(t *testing.T) {
	h, relay, forwarded := startRelay(t)
	heavy, _ := h.OpenSession(session.NewTrader(1))
	light, _ := h.OpenSession(session.NewTrader(2))
	light.Source = handshake.ParseSource("192.0.2.1:1")
	for epoch := range uint32(3 * maxOutstandingRequests) {
		relay.ForwardRequests(heavy, 0, new(signRequest(relay.network, 1, epoch+1)).Append(nil))
	}
	h.RunFor(outstandingTimeout / 2)
	require.Len(t, *forwarded, maxOutstandingRequests)
	expected := signRequest(relay.network, 2, 1)
	relay.ForwardRequests(light, 0, expected.Append(nil))
	h.RunFor(outstandingTimeout)
	require.Equal(t, maxOutstandingRequests+1, slices.Index(*forwarded, expected))
}

func TestCopiesOfAnOutstandingRequestTakeNoSlot(t *testing.T) {
	h, relay, forwarded := startRelay(t)
	heavy, _ := h.OpenSession(session.NewTrader(1))
	light, _ := h.OpenSession(session.NewTrader(2))
	repeated, expected := signRequest(relay.network, 1, 1), signRequest(relay.network, 2, 1)
	for range maxOutstandingRequests {
		relay.ForwardRequests(heavy, 0, repeated.Append(nil))
		for len(relay.isQueued) > 0 {
			relay.verifyNextRequests()
		}
	}
	h.RunFor(outstandingTimeout / 4)
	relay.ForwardRequests(light, 0, expected.Append(nil))
	h.RunFor(outstandingTimeout / 4)
	require.Equal(t, []escrow.SubkeyRequest{repeated, expected}, *forwarded)

	h.RunFor(outstandingTimeout)
	require.Zero(t, relay.outstandingCount)
	relay.ForwardRequests(heavy, 0, repeated.Append(nil))
	h.RunFor(outstandingTimeout / 4)
	require.Len(t, *forwarded, 3, "a repetition after the timeout is forwarded")
}

func TestQueuedRepetitionOfAnAnsweredRequestIsDropped(t *testing.T) {
	h, relay, forwarded := startRelay(t)
	client, _ := h.OpenSession(session.NewTrader(1))
	repeated := signRequest(relay.network, 1, 1)
	for epoch := range uint32(maxOutstandingRequests) {
		relay.ForwardRequests(client, 0, new(signRequest(relay.network, 1, epoch+1)).Append(nil))
	}
	h.RunFor(outstandingTimeout / 2)
	relay.ForwardRequests(client, 0, repeated.Append(nil))
	for matcher := range relay.network.Quorum() {
		response := escrow.SubkeyResponse{Trader: 1, RequestDigest: repeated.Digest(relay.network), Matcher: uint8(matcher), Status: escrow.SubkeysOverloaded}
		relay.HandleResponses(matcher, response.Append(nil))
	}
	h.RunFor(2 * outstandingTimeout)
	require.Len(t, *forwarded, maxOutstandingRequests)

	relay.ForwardRequests(client, 0, repeated.Append(nil))
	h.RunFor(outstandingTimeout / 2)
	require.Equal(t, []escrow.SubkeyRequest{repeated}, (*forwarded)[maxOutstandingRequests:], "a repetition after the answer is forwarded")
}

// grantRequests lets a quorum of matchers grant requests.
func grantRequests(relay *Relay, requests ...escrow.SubkeyRequest) {
	for matcher := range relay.network.Quorum() {
		var payload []byte
		for _, request := range requests {
			response := escrow.SubkeyResponse{Trader: request.Trader, RequestDigest: request.Digest(relay.network), Matcher: uint8(matcher), Status: escrow.SubkeysGranted}
			payload = response.Append(payload)
		}
		relay.HandleResponses(matcher, payload)
	}
}

// The matchers need four times outstandingTimeout for the outstanding requests, and the client repeats every unanswered one.
func TestSlowMatchersReceiveEachRequestOnce(t *testing.T) {
	const grantInterval, grantCount = outstandingTimeout / 2, maxOutstandingRequests / 8
	h, relay, forwarded := startRelay(t)
	client, _ := h.OpenSession(session.NewTrader(1))
	var requests []escrow.SubkeyRequest
	for epoch := range uint32(3 * maxOutstandingRequests) {
		requests = append(requests, signRequest(relay.network, 1, epoch+1))
	}
	for grantedCount := 0; grantedCount < len(requests); grantedCount += grantCount {
		for i := grantedCount; i < len(requests); i++ {
			relay.ForwardRequests(client, 0, requests[i].Append(nil))
		}
		h.RunFor(grantInterval)
		require.LessOrEqual(t, len(*forwarded)-grantedCount, maxOutstandingRequests, "requests queued at a matcher")
		grantRequests(relay, (*forwarded)[grantedCount:][:grantCount]...)
	}
	h.RunFor(2 * outstandingTimeout)
	require.Equal(t, requests, *forwarded)
	require.Zero(t, relay.outstandingCount)
}

func TestLostRequestTimesOutWhileLaterOnesAreGranted(t *testing.T) {
	h, relay, forwarded := startRelay(t)
	client, _ := h.OpenSession(session.NewTrader(1))
	lost := signRequest(relay.network, 1, 1)
	relay.ForwardRequests(client, 0, lost.Append(nil))
	h.RunFor(outstandingTimeout / 4)
	for epoch := range uint32(4) {
		later := signRequest(relay.network, 1, epoch+2)
		relay.ForwardRequests(client, 0, later.Append(nil))
		h.RunFor(outstandingTimeout / 4)
		grantRequests(relay, later)
	}
	*forwarded = nil
	relay.ForwardRequests(client, 0, lost.Append(nil))
	h.RunFor(outstandingTimeout / 4)
	require.Equal(t, []escrow.SubkeyRequest{lost}, *forwarded)
}
