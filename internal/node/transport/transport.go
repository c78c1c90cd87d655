// Package transport carries node.Messages between the nodes of a network.
//
// Two peers share a link of two or three TCP connections, called lanes. Messages above
// maxControlPayloadBytes use the bulk lane, other messages of Peer.VoteKinds the vote lane, and the
// rest the control lane. So a vote never waits behind a snapshot, or behind a frame that the Receiver
// does not admit yet. Each lane delivers in order; the lanes are not ordered with respect to each
// other. One side of a link dials every lane, and redials until the transport stops.
//
// A connection starts with a mutual TLS 1.3 handshake, in which each side must prove a pinned key,
// and a hello from each side, in which the network ID and the protocol version must match. Frames follow.
//
// A peer is connected while its control lane is. An idle control or vote lane carries heartbeats, and
// one that receives nothing for readTimeout is closed. The other lanes close with the control lane.
// Sending never blocks: a message is dropped if the peer is disconnected or the lane's queue is full.
package transport

import (
	"context"
	"crypto/tls"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"

	"kiwara.example/kiwara/internal/crypto/signature"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/handshake"
	"kiwara.example/kiwara/internal/platform/pinnedtls"
	"kiwara.example/kiwara/internal/protocol"
)

// Peer is a node with which this one keeps a link.
type Peer struct {
	ID node.ID
	// Dial is set on one side of a link. It may change, and the link keeps its connections then.
	Dial bool
	// Identities lists the keys that the peer may use, each with its address. There is more than
	// one only while a key or an address is being replaced. A later key gets the link only while
	// no earlier one is connected, because each key may belong to another process.
	Identities []protocol.Member
	// VoteKinds are sent on the vote lane. Without any, the link has none.
	VoteKinds []node.Kind
}

// Receiver takes what a Transport receives. Its methods are called from several goroutines.
type Receiver interface {
	// AdmitConnection reports whether from may open another connection now.
	AdmitConnection(from node.ID) bool
	// AdmitFrame is called with each frame's header, and may block until ctx ends. Unless it returns
	// true, the payload is discarded without being allocated. A heartbeat has the kind 0.
	AdmitFrame(ctx context.Context, from node.ID, kind node.Kind, byteCount int) (shouldRead bool, err error)
	// DeliverMessage may block, until ctx ends, to slow the peer down.
	DeliverMessage(ctx context.Context, from node.ID, message node.Message) error
	// DeliverConnection must not block. Calls for one peer alternate, starting with true.
	DeliverConnection(peer node.ID, connected bool)
}

// Config configures a Transport.
type Config struct {
	NetworkID protocol.Hash
	Key       *signature.PrivateKey
	// Listener may be nil if this node dials all of its peers. Run closes it.
	Listener net.Listener
	Dial     func(ctx context.Context, network, address string) (net.Conn, error)
	Logger   *slog.Logger
	Metrics  node.Metrics
}

// Transport is one node's set of links. It is safe for concurrent use, except that calls of Send
// and Flush must not overlap each other.
type Transport struct {
	config    Config
	serverTLS *tls.Config
	// links points to an immutable map.
	links atomic.Pointer[map[node.ID]*link]
	// undialed passes Run the links whose dialers are to be started.
	undialed chan *link
	receiver Receiver // set before Run starts a goroutine
	// unflushed holds the connections that Send has used since the last Flush.
	unflushed         []*connection
	pendingHandshakes handshake.Pending
	// handshakeLog limits the log lines that unauthenticated connections can cause.
	handshakeLog rate.Sometimes
}

// New returns a transport whose peers are all disconnected until Run is called.
func New(config Config) (*Transport, error) {
	serverTLS, err := pinnedtls.NewServerConfig(config.Key)
	if err != nil {
		return nil, err
	}
	t := &Transport{config: config, serverTLS: serverTLS, undialed: make(chan *link, protocol.MaxMatchers+protocol.MaxLedgers)}
	t.links.Store(&map[node.ID]*link{})
	t.handshakeLog.Interval = handshakeLogInterval
	serverTLS.ClientAuth = tls.RequireAnyClientCert
	serverTLS.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := t.findLink(state)
		return err
	}
	handshake.LimitRate(serverTLS, handshakesPerSecond, handshakeBurst)
	return t, nil
}

// Run keeps the links connected until ctx ends, and returns when every connection is closed.
func (t *Transport) Run(ctx context.Context, receiver Receiver) {
	t.receiver = receiver
	var group sync.WaitGroup
	if t.config.Listener != nil {
		group.Go(func() { t.acceptConnections(ctx, &group) })
	}
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case peerLink := <-t.undialed:
			group.Go(func() { t.redialLane(ctx, peerLink, controlLane) })
			group.Go(func() { t.redialLane(ctx, peerLink, bulkLane) })
			if len(peerLink.voteKinds) > 0 {
				group.Go(func() { t.redialLane(ctx, peerLink, voteLane) })
			}
		}
	}
	group.Wait()
}

// Send queues message for a peer until the next Flush, or drops it. It never blocks.
func (t *Transport) Send(to node.ID, message node.Message) {
	peerLink := t.getLinks()[to]
	if peerLink == nil {
		// A core can learn of an added node before SetPeer does.
		t.config.Metrics.AddCounter("transport_disconnected_drops", 1)
		return
	}
	if message.Kind == heartbeatKind || len(message.Payload) > node.MaxPayloadBytes {
		t.config.Logger.Error("dropped a message with an invalid kind or size",
			"peer", to.String(), "kind", message.Kind, "payload_bytes", len(message.Payload))
		return
	}
	traceMessage("send", to, message)
	if selected := peerLink.selectConnection(peerLink.selectLane(message)); selected == nil {
		t.config.Metrics.AddCounter("transport_disconnected_drops", 1)
	} else if !selected.queue.push(message) {
		t.config.Metrics.AddCounter("transport_queue_full_drops", 1)
	} else if !slices.Contains(t.unflushed, selected) {
		t.unflushed = append(t.unflushed, selected)
	}
}

// Flush starts to transmit the messages that Send has queued. It never blocks.
func (t *Transport) Flush() {
	for _, c := range t.unflushed {
		t.flushConnection(c)
	}
	t.unflushed = slices.Delete(t.unflushed, 0, len(t.unflushed))
}

func (t *Transport) getLinks() map[node.ID]*link { return *t.links.Load() }

// SetPeer adds peer, or updates the Identities and Dial of its link, which closes its connections under any other key.
// Calls must not overlap each other.
func (t *Transport) SetPeer(peer Peer) {
	peerLink := t.getLinks()[peer.ID]
	if peerLink == nil {
		peerLink = &link{transport: t, id: peer.ID, voteKinds: peer.VoteKinds}
		links := maps.Clone(t.getLinks())
		links[peer.ID] = peerLink
		t.links.Store(&links)
	}
	peerLink.setIdentities(peer.Identities)
	peerLink.dials.Store(peer.Dial)
	if peer.Dial && !peerLink.hasDialers {
		peerLink.hasDialers = true
		t.undialed <- peerLink
	}
}

// CloseConnections drops every connection with its unread messages, as a restart would.
func (t *Transport) CloseConnections() {
	for _, peerLink := range t.getLinks() {
		peerLink.mutex.Lock()
		peerLink.detachConnection(peerLink.connections[controlLane], net.ErrClosed)
		peerLink.mutex.Unlock()
	}
}

// ListDisconnected returns the peers that are not connected, each with the latest reason.
func (t *Transport) ListDisconnected() map[node.ID]error {
	reasons := map[node.ID]error{}
	for id, peerLink := range t.getLinks() {
		if err := peerLink.getDisconnectReason(); err != nil && len(peerLink.getIdentities()) > 0 {
			reasons[id] = err
		}
	}
	return reasons
}
