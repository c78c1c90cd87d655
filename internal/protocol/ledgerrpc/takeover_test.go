package ledgerrpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProgressWithoutItsExtensionIsThatOfProtocol3(t *testing.T) {
	progress := Progress{Incarnation: 1, DurableBatch: 300, IsReassigned: true, Shards: []int{1, 3}}
	expected := progress.Message().Payload
	progress.JoiningShards, progress.Fences = []int{3}, []int{0, 200, 0, 0}
	message := progress.Message()
	require.Equal(t, expected, message.Payload[:len(message.Payload)-int(message.ExtensionBytes)])
	decoded, err := DecodeProgress(message.Payload)
	require.NoError(t, err)
	require.Equal(t, progress, decoded)
}

func TestHandoverWithATakeoverRoundTrips(t *testing.T) {
	handover := Handover{PlacementBatch: 300, Takeover: &Takeover{
		DurableBatch: 301, CertifiedBatch: 302, ReadyShards: []int{0, 1}, JoiningShards: []int{1}, Fences: []int{2, 0}, TakenOverIndexes: []int{1, 0},
		FencedTakeoverIndexes: []int{0, 1},
	}}
	decoded, err := DecodeHandover(handover.Message().Payload)
	require.NoError(t, err)
	require.Equal(t, handover, decoded)
}

func TestTakeoverNoticeIsAnExtensionOfAFetch(t *testing.T) {
	fetch := Fetch{Notice: &TakeoverNotice{PlacementIndex: 2, Shards: []int{1, 200}}}
	message := fetch.Message()
	baseBytes := len(message.Payload) - int(message.ExtensionBytes)
	require.Equal(t, Fetch{}.Message().Payload, message.Payload[:baseBytes])
	require.Equal(t, []byte{2, 2, 1, 200, 1}, message.Payload[baseBytes:])
	decoded, err := DecodeFetch(message.Payload)
	require.NoError(t, err)
	require.Equal(t, fetch.Notice, decoded.Notice)
}
