package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/node/metrics"
	"kiwara.example/kiwara/internal/platform/pinnedtls"
	"kiwara.example/kiwara/internal/platform/rawsocket"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var (
	testNetworkID        = protocol.Hash{1}
	acceptorID, dialerID = node.Matcher(0), node.Matcher(1)
	acceptorKey          = protocoltest.DeriveKey("matcher", 0)
	dialerKey            = protocoltest.DeriveKey("matcher", 1)
	unknownKey           = protocoltest.DeriveKey("matcher", 2)
)

// endpoint is a running transport and its Receiver.
type endpoint struct {
	*Transport
	stop         func()
	connections  chan bool
	messages     chan node.Message
	bulkMessages chan node.Message
}

const (
	// refusedKind is the one kind that an endpoint discards, and throttledKind the one that it never reads.
	refusedKind   = 99
	throttledKind = 98
	voteKind      = 97
)

func (e *endpoint) AdmitConnection(node.ID) bool { return true }

func (e *endpoint) AdmitFrame(ctx context.Context, _ node.ID, kind node.Kind, _ int) (bool, error) {
	if kind == throttledKind {
		<-ctx.Done()
		return false, ctx.Err()
	}
	return kind != refusedKind, nil
}

func (e *endpoint) DeliverConnection(_ node.ID, connected bool) { e.connections <- connected }

func (e *endpoint) DeliverMessage(ctx context.Context, _ node.ID, message node.Message) error {
	destination := e.messages
	if len(message.Payload) > maxControlPayloadBytes {
		destination = e.bulkMessages
	}
	select {
	case destination <- message:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func newTestTransport(t testing.TB, key *signature.PrivateKey, peer Peer, listener net.Listener) *Transport {
	peer.VoteKinds = []node.Kind{voteKind}
	created, err := New(Config{
		NetworkID: testNetworkID, Key: key, Listener: listener,
		Dial: rawsocket.Dial, Logger: slog.New(slog.DiscardHandler), Metrics: metrics.NewRegistry(),
	})
	require.NoError(t, err)
	created.SetPeer(peer)
	return created
}

func startEndpoint(t testing.TB, created *Transport) *endpoint {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	started := &endpoint{created, func() { cancel(); group.Wait() }, make(chan bool, 100), make(chan node.Message), make(chan node.Message)}
	group.Go(func() { created.Run(ctx, started) })
	t.Cleanup(started.stop)
	return started
}

func startAcceptor(t testing.TB) *endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	peer := Peer{ID: dialerID, Identities: []protocol.Member{{Key: dialerKey.PublicKey()}}}
	return startEndpoint(t, newTestTransport(t, acceptorKey, peer, rawsocket.WrapListener(listener)))
}

// Send flushes each message.
func (e *endpoint) Send(to node.ID, message node.Message) {
	e.Transport.Send(to, message)
	e.Flush()
}

func (e *endpoint) getAddress() string { return e.config.Listener.Addr().String() }

func newDialer(t testing.TB, acceptor *endpoint, pinnedKeys ...*signature.PrivateKey) *Transport {
	peer := Peer{ID: acceptorID, Dial: true}
	for _, key := range pinnedKeys {
		peer.Identities = append(peer.Identities, protocol.Member{Key: key.PublicKey(), Address: acceptor.getAddress()})
	}
	return newTestTransport(t, dialerKey, peer, nil)
}

func startConnectedPair(t testing.TB) (acceptor, dialer *endpoint) {
	acceptor = startAcceptor(t)
	dialer = startEndpoint(t, newDialer(t, acceptor, acceptorKey))
	require.True(t, <-acceptor.connections)
	require.True(t, <-dialer.connections)
	return acceptor, dialer
}

// dialRaw connects to acceptor with key and sends data, bypassing Transport.
func dialRaw(t *testing.T, acceptor *endpoint, key *signature.PrivateKey, data ...[]byte) *tls.Conn {
	identity, err := pinnedtls.NewServerConfig(key)
	require.NoError(t, err)
	config := pinnedtls.NewClientConfig(acceptorKey.PublicKey())
	config.Certificates = identity.Certificates
	stream, err := tls.Dial("tcp", acceptor.getAddress(), config)
	require.NoError(t, err)
	t.Cleanup(func() { stream.Close() })
	_, _ = stream.Write(bytes.Join(data, nil)) // The acceptor may already have refused key.
	return stream
}

func TestMessagesArriveInOrderInBothDirections(t *testing.T) {
	acceptor, dialer := startConnectedPair(t)
	var expected []node.Message
	for i, size := range []int{0, 1, tlsRecordBytes - frameHeaderBytes, tlsRecordBytes + 1, maxControlPayloadBytes, 3} {
		expected = append(expected, node.Message{Kind: node.Kind(i + 1), Payload: bytes.Repeat([]byte{byte(i)}, size)})
		dialer.Send(acceptorID, expected[i])
		acceptor.Send(dialerID, expected[i])
	}
	for _, message := range expected {
		require.Equal(t, message, <-acceptor.messages)
		require.Equal(t, message, <-dialer.messages)
	}
}

func TestRefusedFrameIsSkipped(t *testing.T) {
	acceptor, dialer := startConnectedPair(t)
	expected := node.Message{Kind: 1, Payload: []byte("vote")}
	dialer.Send(acceptorID, node.Message{Kind: refusedKind, Payload: make([]byte, 3*tlsRecordBytes)})
	dialer.Send(acceptorID, expected)
	require.Equal(t, expected, <-acceptor.messages)
}

func TestLargestPayloadArrivesAndLargerIsDropped(t *testing.T) {
	acceptor, dialer := startConnectedPair(t)
	payload := make([]byte, node.MaxPayloadBytes+1)
	dialer.Send(acceptorID, node.Message{Kind: 1, Payload: payload})
	dialer.Send(acceptorID, node.Message{Kind: 1, Payload: payload[1:]})
	require.Equal(t, node.MaxPayloadBytes, len((<-acceptor.bulkMessages).Payload))
}

func TestUnreadBulkLaneDelaysNoControlMessage(t *testing.T) {
	acceptor := startAcceptor(t)
	probe := appendFrameHeader(nil, node.Message{Kind: 1})
	control := frameReader{source: dialRaw(t, acceptor, dialerKey, encodeHello(testNetworkID, controlLane), probe)}
	dialRaw(t, acceptor, dialerKey, encodeHello(testNetworkID, bulkLane), probe)
	<-acceptor.messages
	<-acceptor.messages

	bulk := node.Message{Kind: 1, Payload: make([]byte, node.MaxPayloadBytes)}
	for range 10 {
		acceptor.Send(dialerID, bulk)
	}
	expected := node.Message{Kind: 2, Payload: []byte("vote")}
	acceptor.Send(dialerID, expected)

	_, err := readHello(control.source, testNetworkID)
	var actual node.Message
	for err == nil && actual.Kind == heartbeatKind {
		actual, err = control.readFrame()
	}
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestThrottledFrameDelaysNoVote(t *testing.T) {
	acceptor, dialer := startConnectedPair(t)
	for sender, peer := range map[*endpoint]node.ID{acceptor: dialerID, dialer: acceptorID} {
		require.Eventually(t, func() bool { return sender.getLinks()[peer].selectConnection(voteLane).lane == voteLane }, time.Minute, time.Millisecond)
		sender.Send(peer, node.Message{Kind: throttledKind})
		sender.Send(peer, node.Message{Kind: voteKind})
	}
	require.EqualValues(t, voteKind, (<-acceptor.messages).Kind)
	require.EqualValues(t, voteKind, (<-dialer.messages).Kind)
}

func TestPeerOfAnotherReleaseIsRefusedWithItsVersion(t *testing.T) {
	for _, version := range []byte{2, 3, 4, 6} {
		acceptor := startAcceptor(t)
		otherHello := encodeHello(testNetworkID, controlLane)
		otherHello[0], otherHello[helloBytes-1] = version, min(version, 3)
		received, _ := io.ReadAll(dialRaw(t, acceptor, dialerKey, otherHello, appendFrameHeader(nil, node.Message{Kind: 1})))
		require.EqualValues(t, ProtocolVersion, received[helloBytes-1], "an earlier release reads the lowest version there")
		require.ErrorContains(t, acceptor.ListDisconnected()[dialerID], fmt.Sprintf("peer has node protocol %d, expected 5", version))
		require.Empty(t, acceptor.connections)
	}
}

func TestLinkKeepsItsConnectionsWhenTheOtherSideBecomesTheDialer(t *testing.T) {
	var peers [2]Peer
	var listeners [2]net.Listener
	keys, ids := []*signature.PrivateKey{acceptorKey, dialerKey}, []node.ID{acceptorID, dialerID}
	for side := range peers {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners[side] = rawsocket.WrapListener(listener)
		peers[side] = Peer{ID: ids[side], Identities: []protocol.Member{{Key: keys[side].PublicKey(), Address: listener.Addr().String()}}}
	}
	peers[0].Dial = true
	first := startEndpoint(t, newTestTransport(t, acceptorKey, peers[1], listeners[0]))
	second := startEndpoint(t, newTestTransport(t, dialerKey, peers[0], listeners[1]))
	require.True(t, <-first.connections)
	require.True(t, <-second.connections)
	control := first.getLinks()[dialerID].selectConnection(controlLane)

	peers[0].Dial, peers[1].Dial = false, true
	first.SetPeer(peers[1])
	require.False(t, first.getLinks()[dialerID].mayDial(controlLane))
	second.SetPeer(peers[0])
	require.Same(t, control, first.getLinks()[dialerID].selectConnection(controlLane))
	control.socket.Close()
	require.False(t, <-first.connections)
	require.True(t, <-first.connections)
}

func TestFlushDoesNotWaitForAFullSocket(t *testing.T) {
	acceptor := startAcceptor(t)
	control := frameReader{source: dialRaw(t, acceptor, dialerKey, encodeStream(controlLane, node.Message{Kind: 1}))}
	<-acceptor.messages
	var expected []node.Message
	for i := range 1000 {
		expected = append(expected, node.Message{Kind: 1, Payload: bytes.Repeat([]byte{byte(i)}, maxDirectBytes/2-i)})
		acceptor.Send(dialerID, expected[i])
	}

	_, err := readHello(control.source, testNetworkID)
	require.NoError(t, err)
	for len(expected) > 0 {
		actual, err := control.readFrame()
		if require.NoError(t, err); actual.Kind != heartbeatKind {
			require.Equal(t, expected[0].Payload, actual.Payload)
			expected = expected[1:]
		}
	}
}

func TestDialerReconnects(t *testing.T) {
	acceptor, dialer := startConnectedPair(t)
	acceptor.getLinks()[dialerID].selectConnection(controlLane).socket.Close()
	for _, side := range []*endpoint{acceptor, dialer} {
		require.False(t, <-side.connections)
		require.True(t, <-side.connections)
	}
	dialer.Send(acceptorID, node.Message{Kind: 7})
	require.Equal(t, node.Kind(7), (<-acceptor.messages).Kind)

	acceptor.stop()
	require.False(t, <-dialer.connections)
	require.Contains(t, dialer.ListDisconnected(), acceptorID)
}

func TestSilentPeerGetsHeartbeatsAndIsDisconnected(t *testing.T) {
	acceptor := startAcceptor(t)
	received, _ := io.ReadAll(dialRaw(t, acceptor, dialerKey, encodeHello(testNetworkID, controlLane)))
	require.Equal(t, make([]byte, frameHeaderBytes), received[helloBytes:][:frameHeaderBytes])
	require.True(t, <-acceptor.connections)
	require.False(t, <-acceptor.connections)
	require.ErrorIs(t, acceptor.ListDisconnected()[dialerID], os.ErrDeadlineExceeded)
}

func TestAcceptorRefusesUnauthenticatedPeers(t *testing.T) {
	acceptor := startAcceptor(t)
	frame := appendFrameHeader(nil, node.Message{Kind: 1})
	for _, stream := range []*tls.Conn{
		dialRaw(t, acceptor, unknownKey, encodeHello(testNetworkID, controlLane), frame),
		dialRaw(t, acceptor, dialerKey, encodeHello(protocol.Hash{2}, controlLane), frame),
		dialRaw(t, acceptor, dialerKey, encodeHello(testNetworkID, laneCount), frame),
	} {
		_, _ = io.ReadAll(stream) // It returns when the acceptor closes the connection.
	}
	require.Empty(t, acceptor.connections)
}

func TestOversizedFrameClosesTheConnection(t *testing.T) {
	acceptor := startAcceptor(t)
	dialRaw(t, acceptor, dialerKey, encodeHello(testNetworkID, controlLane), []byte{1, 0xff, 0xff, 0xff, 0xff})
	require.True(t, <-acceptor.connections)
	require.False(t, <-acceptor.connections)
	require.ErrorContains(t, acceptor.ListDisconnected()[dialerID], "frame payload length is 4294967295")
}

func TestDialErrorsNameTheMismatch(t *testing.T) {
	acceptor := startAcceptor(t)
	wrongKey := newDialer(t, acceptor, unknownKey)
	require.ErrorContains(t, wrongKey.dialLane(t.Context(), wrongKey.getLinks()[acceptorID], controlLane, 0),
		"server key is "+acceptorKey.PublicKey().String())

	wrongNetwork := newDialer(t, acceptor, acceptorKey)
	wrongNetwork.config.NetworkID = protocol.Hash{2}
	require.ErrorContains(t, wrongNetwork.dialLane(t.Context(), wrongNetwork.getLinks()[acceptorID], controlLane, 0),
		"peer is on network "+testNetworkID.String())
}

func TestKeyReplacement(t *testing.T) {
	acceptor := startAcceptor(t)
	startEndpoint(t, newDialer(t, acceptor, unknownKey, acceptorKey))
	require.True(t, <-acceptor.connections, "the dialer tries each identity")

	acceptor.getLinks()[dialerID].setIdentities([]protocol.Member{{Key: unknownKey.PublicKey()}})
	require.False(t, <-acceptor.connections)
	require.ErrorIs(t, acceptor.ListDisconnected()[dialerID], errKeyRetired)
}

func TestMessageNamesTheEpochOfItsSendersKey(t *testing.T) {
	acceptor := startAcceptor(t)
	acceptor.getLinks()[dialerID].setIdentities([]protocol.Member{{Key: dialerKey.PublicKey(), Epoch: 1}, {Key: unknownKey.PublicKey(), Epoch: 2}})
	dialer := startEndpoint(t, newDialer(t, acceptor, acceptorKey))
	require.True(t, <-dialer.connections)
	dialer.Send(acceptorID, node.Message{Kind: 1, KeyEpoch: 2})
	require.EqualValues(t, 1, (<-acceptor.messages).KeyEpoch)
}

func BenchmarkSend64KiB(b *testing.B) {
	acceptor, dialer := startConnectedPair(b)
	message := node.Message{Kind: 1, Payload: make([]byte, 64<<10)}
	b.SetBytes(int64(len(message.Payload)))
	for b.Loop() {
		dialer.Send(acceptorID, message)
		<-acceptor.messages
	}
}

func TestIdleConnectionsDoNotKeepAPeerOut(t *testing.T) {
	acceptor := startAcceptor(t)
	for range maxPendingHandshakes {
		idle, err := net.Dial("tcp", acceptor.getAddress())
		require.NoError(t, err)
		defer idle.Close()
	}
	require.True(t, dialRaw(t, acceptor, dialerKey).ConnectionState().HandshakeComplete)
}

func TestHandshakesAboveTheBurstWaitForTheRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		serverTLS, startTime := newTestTransport(t, acceptorKey, Peer{ID: dialerID}, nil).serverTLS, time.Now()
		socket, _ := net.Pipe()
		for range handshakeBurst + 1 + handshakesPerSecond {
			_, err := serverTLS.GetConfigForClient(&tls.ClientHelloInfo{Conn: socket})
			require.NoError(t, err)
		}
		require.InDelta(t, time.Second, time.Since(startTime), float64(time.Millisecond))
		time.Sleep(time.Second) // The granting goroutine exits.
	})
}

// Two processes of one peer run at once, the later key first. Each side of the link must prefer the earlier key.
func TestEarlierKeyTakesAndKeepsTheLink(t *testing.T) {
	for _, test := range []struct{ isPeerDialer, isAfterProbe bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		isPeerDialer := test.isPeerDialer
		listeners := map[*signature.PrivateKey]net.Listener{}
		getMember := func(key *signature.PrivateKey, epoch uint32) protocol.Member {
			return protocol.Member{Key: key.PublicKey(), Address: listeners[key].Addr().String(), Epoch: epoch}
		}
		for _, key := range []*signature.PrivateKey{acceptorKey, dialerKey, unknownKey} {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			listeners[key] = rawsocket.WrapListener(listener)
		}
		startProcess := func(key *signature.PrivateKey) *endpoint {
			peer := Peer{ID: acceptorID, Dial: isPeerDialer, Identities: []protocol.Member{getMember(acceptorKey, 0)}}
			return startEndpoint(t, newTestTransport(t, key, peer, listeners[key]))
		}
		bothKeys := []protocol.Member{getMember(dialerKey, 1), getMember(unknownKey, 2)}
		peer := Peer{ID: dialerID, Dial: !isPeerDialer, Identities: bothKeys}
		if test.isAfterProbe {
			peer.Identities = bothKeys[1:]
		}
		own := startEndpoint(t, newTestTransport(t, acceptorKey, peer, listeners[acceptorKey]))
		later := startProcess(unknownKey)
		require.True(t, <-own.connections)
		if test.isAfterProbe {
			// The earlier key is accepted only after the later one has the link.
			time.Sleep(maxRedialDelay / 5)
			own.getLinks()[dialerID].setIdentities(bothKeys)
		}

		earlier := startProcess(dialerKey)
		require.False(t, <-own.connections)
		for control := (*connection)(nil); control == nil || control.peerKey != dialerKey.PublicKey(); {
			<-own.connections
			control = own.getLinks()[dialerID].selectConnection(controlLane)
		}
		for _, selected := range []lane{controlLane, bulkLane, voteLane} {
			require.Equal(t, []protocol.Member{getMember(dialerKey, 1)}, own.getLinks()[dialerID].listAttachable(selected))
		}
		later.stop()
		earlier.stop()
	}
}
