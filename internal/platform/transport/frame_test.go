package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/node"
)

func encodeStream(selected lane, message node.Message) []byte {
	return append(appendFrameHeader(encodeHello(testNetworkID, selected), message), message.Payload...)
}

func TestStreamFixture(t *testing.T) {
	fixture.CheckBytes(t, "stream", encodeStream(bulkLane, node.Message{Kind: 7, Payload: []byte("payload")}))
}

func TestHelloNamesAnotherVersion(t *testing.T) {
	hello := encodeHello(testNetworkID, controlLane)
	hello[0] = 9
	_, err := readHello(bytes.NewReader(hello), testNetworkID)
	require.EqualError(t, err, "peer has protocol version 9, expected 2")
}

func FuzzReadStream(f *testing.F) {
	f.Add(encodeStream(controlLane, node.Message{Kind: 7, Payload: []byte("payload")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := frameReader{source: bytes.NewReader(data)}
		selected, helloErr := readHello(reader.source, testNetworkID)
		if message, err := reader.readFrame(); helloErr == nil && err == nil {
			require.True(t, bytes.HasPrefix(data, encodeStream(selected, message)))
		}
	})
}

func TestSendQueueIsBounded(t *testing.T) {
	var queue sendQueue
	message := node.Message{Kind: 1, Payload: make([]byte, 1<<20-messageOverheadBytes)}
	for range maxQueuedBytes >> 20 {
		require.True(t, queue.push(message))
	}
	require.False(t, queue.push(node.Message{Kind: 1}))
	require.Len(t, queue.takeAll(nil), maxQueuedBytes>>20)
	require.True(t, queue.push(message))
}
