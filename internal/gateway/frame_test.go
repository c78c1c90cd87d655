package gateway_test

import (
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"kiwara.example/kiwara/internal/gateway"
	"kiwara.example/kiwara/internal/gateway/gatewaytest"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func measureHeapBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// A small frame reserves no input budget, so what it holds while it waits must follow from its length.
func TestWaitingFrameHoldsLittleMoreThanItsLength(t *testing.T) {
	const frameCount, maxExpansion = 256, 8
	cluster := gatewaytest.StartCluster(t)
	repeatMessage := func(message *kiwarav1.ClientMessage) []*kiwarav1.ClientMessage {
		return slices.Repeat([]*kiwarav1.ClientMessage{message}, kiwarav1.MaxClientFrameMessages)
	}
	for name, messages := range map[string][]*kiwarav1.ClientMessage{
		"queries": repeatMessage(&kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_GetHistory{GetHistory: &kiwarav1.GetHistory{}}}),
		"submits": repeatMessage(&kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_Submit{Submit: &kiwarav1.Submit{}}}),
		"reveals": slices.Repeat([]*kiwarav1.ClientMessage{
			{Body: &kiwarav1.ClientMessage_Reveal{Reveal: &kiwarav1.Reveal{Reveals: new(protocol.Reveal).Append(nil)}}}, {},
		}, 400),
		"credentials": {{Body: &kiwarav1.ClientMessage_Authenticate{
			Authenticate: &kiwarav1.Authenticate{Credentials: slices.Repeat([]*kiwarav1.Credential{{}}, 8000)},
		}}},
	} {
		encoded, frames := cluster.EncodeFrame(messages...), make([]gateway.Frame, frameCount)
		initialBytes := measureHeapBytes()
		for i := range frames {
			frames[i] = gateway.DecodeFrame(cluster.Network, encoded)
		}
		require.Less(t, (measureHeapBytes()-initialBytes)/frameCount, maxExpansion*len(encoded), name)
		runtime.KeepAlive(frames)
	}
}

func TestQueriesAndEnvelopesOfOneFrameAreAllHandled(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	sealed := client.sealBuy(1)
	newQuery := func(requestID uint64) *kiwarav1.ClientMessage {
		return &kiwarav1.ClientMessage{RequestId: requestID, Body: &kiwarav1.ClientMessage_GetProgress{GetProgress: &kiwarav1.GetProgress{}}}
	}
	submit := &kiwarav1.ClientMessage{Body: &kiwarav1.ClientMessage_Submit{Submit: &kiwarav1.Submit{Envelopes: sealed.Append(nil)}}}
	client.session.HandleFrame(gateway.DecodeFrame(cluster.Network, cluster.EncodeFrame(newQuery(100), newQuery(101), submit, newQuery(102))), nil)
	require.Equal(t, protocol.VerdictAdmitted, client.waitForVerdict(sealed).Code)
	for requestID := uint64(100); requestID <= 102; requestID++ {
		require.Len(t, client.replies[requestID], 1)
	}
}

func TestEveryEnvelopeOfAFrameOfManyMessagesIsSubmitted(t *testing.T) {
	cluster := gatewaytest.StartCluster(t)
	client := connectClient(t, cluster, 0, 1)
	var envelopes []*sealedEnvelope
	var messages []*kiwarav1.ClientMessage
	for range 40 {
		envelopes = append(envelopes, client.sealBuy(1))
		messages = append(messages, wrapBody(&kiwarav1.Submit{Envelopes: envelopes[len(envelopes)-1].Append(nil)}))
	}
	client.sendMessages(messages...)
	for _, sealed := range envelopes {
		require.Equal(t, protocol.VerdictAdmitted, client.waitForVerdict(sealed).Code)
	}
}

func encodePlainSubmit(t testing.TB, cluster *gatewaytest.Cluster) []byte {
	return cluster.EncodeFrame(wrapBody(&kiwarav1.Submit{Envelopes: connectClient(t, cluster, 0).sealWithEmptyCiphertext(1, 1, 0).Append(nil)}))
}

// An empty unknown field changes nothing, except that the frame is no longer a plain Submit.
func TestPlainSubmitIsDecodedLikeAnyOtherFrame(t *testing.T) {
	const unknownField = 15
	cluster := gatewaytest.StartCluster(t)
	original := encodePlainSubmit(t, cluster)
	for index := range original {
		for _, bit := range []byte{0, 1, 8, 128} {
			plain := slices.Clone(original)
			plain[index] ^= bit
			actual := gateway.DecodeFrame(cluster.Network, plain)
			expected := gateway.DecodeFrame(cluster.Network, append(protowire.AppendBytes(protowire.AppendTag(nil, unknownField, protowire.BytesType), nil), plain...))
			clear(plain)
			require.Equal(t, expected.ListSubmissions(), actual.ListSubmissions(), "byte %d, bit %d", index, bit)
			require.True(t, bit != 0 || len(actual.ListSubmissions()) == 1)
		}
	}
}

func BenchmarkDecodeFrame(b *testing.B) {
	cluster := gatewaytest.StartCluster(b)
	encoded := encodePlainSubmit(b, cluster)
	for b.Loop() {
		gateway.DecodeFrame(cluster.Network, encoded)
	}
}
