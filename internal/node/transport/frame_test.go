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
	return hello{supportedVersions, networkID, selected}.encode()
}

func readHello(reader io.Reader, networkID protocol.Hash) (lane, error) {
	selected, _, err := hello{versions: supportedVersions, networkID: networkID}.negotiate(reader)
	return selected, err
}

func TestNegotiationSelectsTheHighestCommonVersion(t *testing.T) {
	negotiate := func(own, peer versionRange) (uint8, error) {
		_, version, err := hello{versions: own}.negotiate(bytes.NewReader(hello{versions: peer}.encode()))
		return version, err
	}
	for _, ranges := range [][2]versionRange{{{3, 4}, {3, 6}}, {{4, 6}, {3, 4}}} {
		version, err := negotiate(ranges[0], ranges[1])
		require.NoError(t, err)
		require.EqualValues(t, 4, version)
	}
	_, err := negotiate(versionRange{3, 4}, versionRange{5, 6})
	require.EqualError(t, err, "peer needs protocol version 5, expected at most 4: upgrade this node")
	_, err = readHello(bytes.NewReader(hello{versions: versionRange{highest: 2}}.encode()[:helloBytes-1]), testNetworkID)
	require.EqualError(t, err, "peer has protocol version 2, expected at least 3: upgrade the peer")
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
