package transport

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

func encodeStream(selected lane, message node.Message) []byte {
	return append(appendFrameHeader(encodeHello(testNetworkID, selected), message), message.Payload...)
}

func TestStreamFixture(t *testing.T) {
	fixture.CheckBytes(t, "stream", encodeStream(bulkLane, node.Message{Kind: 7, Payload: []byte("payload")}))
}

func encodeHello(networkID protocol.Hash, selected lane) []byte {
	return hello{networkID, selected}.encode()
}

func readHello(reader io.Reader, networkID protocol.Hash) (lane, error) {
	return hello{networkID: networkID}.readPeerHello(reader)
}

func FuzzReadStream(f *testing.F) {
	f.Add(encodeStream(controlLane, node.Message{Kind: 7, Payload: []byte("payload")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		reader := frameReader{source: bytes.NewReader(data)}
		selected, helloErr := readHello(reader.source, testNetworkID)
		if message, err := reader.readFrame(); helloErr == nil && err == nil {
			require.True(t, bytes.HasPrefix(data[helloBytes:], encodeStream(selected, message)[helloBytes:]))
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

func (r *frameReader) readFrame() (node.Message, error) {
	kind, byteCount, err := r.readHeader()
	if err != nil {
		return node.Message{}, err
	}
	return r.readPayload(kind, byteCount)
}
