package subkeys

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/escrow"
	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/gateway/session/sessiontest"
	"kiwara.example/kiwara/internal/node/nodetest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestEachMatcherAnswersARequestOnce(t *testing.T) {
	h, network := sessiontest.NewHarness(t, 2), protocoltest.NewNetwork(protocoltest.NewGenesis())
	relay := NewRelay(h.Environment, network)
	own, foreign := escrow.SubkeyRequest{Epoch: 1, Trader: 1}, escrow.SubkeyRequest{Epoch: 1, Trader: 2}
	var forwarded [][]byte
	h.Intercept = func(packet *nodetest.Packet) bool {
		forwarded = append(forwarded, packet.Payload)
		return false
	}
	client, connection := h.OpenSession(session.NewTrader(1))
	relay.ForwardRequests(client, 0, own.Append(foreign.Append(nil)))
	h.RunFor(flushInterval)
	require.Equal(t, slices.Repeat([][]byte{own.Append(nil)}, len(network.Matchers)), forwarded)

	encodeResponse := func(request escrow.SubkeyRequest, matcher uint8) []byte {
		return (&escrow.SubkeyResponse{Trader: 1, RequestDigest: request.Digest(network), Matcher: matcher, Status: escrow.SubkeysOverloaded}).Append(nil)
	}
	relay.HandleResponses(0, slices.Concat(encodeResponse(own, 1), encodeResponse(foreign, 0), encodeResponse(own, 0), encodeResponse(own, 0)))
	relay.HandleResponses(1, encodeResponse(own, 1))
	h.RunFor(flushInterval)
	var frame kiwarav1.ServerFrame
	require.NoError(t, frame.UnmarshalVT(connection.Frame))
	require.Len(t, frame.Messages, 1)
	require.Equal(t, slices.Concat(encodeResponse(own, 0), encodeResponse(own, 1)), frame.Messages[0].GetSubkeyResponses().Responses)
}
