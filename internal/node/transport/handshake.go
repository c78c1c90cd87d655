package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"kiwara.example/kiwara/internal/platform/backoff"
	"kiwara.example/kiwara/internal/platform/pinnedtls"
	"kiwara.example/kiwara/internal/protocol"
)

const (
	dialTimeout      = time.Second
	handshakeTimeout = 3 * time.Second
	maxRedialDelay   = 250 * time.Millisecond
	// maxPendingHandshakes bounds the memory that unauthenticated connections can hold.
	maxPendingHandshakes = 256
	// handshakesPerSecond takes about a twentieth of a core. The burst lets every peer connect at once.
	handshakesPerSecond  = 100
	handshakeBurst       = 2 * maxPendingHandshakes
	handshakeLogInterval = 5 * time.Second
)

var redialBackoff = backoff.Policy{Initial: 10 * time.Millisecond, Max: maxRedialDelay}

// redialLane keeps one lane of a link connected until ctx ends.
func (t *Transport) redialLane(ctx context.Context, peerLink *link, selected lane) {
	retryCount := 0
	for attempt := 0; ctx.Err() == nil; attempt++ {
		for !peerLink.mayDial(selected) && ctx.Err() == nil {
			waitForDelay(ctx, maxRedialDelay)
		}
		startTime := time.Now()
		if err := t.dialLane(ctx, peerLink, selected, attempt); err != nil {
			peerLink.recordError(err)
		}
		if time.Since(startTime) > maxRedialDelay {
			retryCount = 0
		}
		waitForDelay(ctx, redialBackoff.DrawDelay(retryCount, backoff.SystemRandom{}))
		retryCount++
	}
}

// dialLane connects to one of the peer's identities, and serves the connection until it ends.
func (t *Transport) dialLane(ctx context.Context, peerLink *link, selected lane, attempt int) error {
	identities := peerLink.listAttachable(selected)
	if len(identities) == 0 {
		return errKeyRetired
	}
	c, err := t.openConnection(ctx, identities[attempt%len(identities)], selected)
	for c != nil {
		c = t.serveDialed(ctx, peerLink, c)
	}
	return err
}

func (t *Transport) openConnection(ctx context.Context, identity protocol.Member, selected lane) (*connection, error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	socket, err := t.config.Dial(dialContext, "tcp", identity.Address)
	cancel()
	if err != nil {
		return nil, err
	}
	clientTLS := pinnedtls.NewClientConfig(identity.Key)
	clientTLS.Certificates = t.serverTLS.Certificates
	c := newConnection(socket, tls.Client, clientTLS)
	c.lane = selected
	if _, err := t.performHandshake(ctx, c); err != nil {
		socket.Close()
		return nil, err
	}
	return c, nil
}

// serveDialed serves c until it ends and returns nil, or until it can return a control lane to an earlier key of the peer.
func (t *Transport) serveDialed(ctx context.Context, peerLink *link, c *connection) (earlier *connection) {
	defer c.socket.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	if c.lane == controlLane {
		group.Go(func() {
			earlier = t.dialEarlierKey(ctx, peerLink, c.peerKey)
			if earlier != nil {
				cancel(errOtherKey)
			}
		})
	}
	peerLink.serveConnection(ctx, c)
	cancel(nil)
	group.Wait()
	return earlier
}

// dialEarlierKey returns nil once ctx ends. It outlasts a period in which no identity precedes key, because SetPeer can restore one.
func (t *Transport) dialEarlierKey(ctx context.Context, peerLink *link, key protocol.PublicKey) *connection {
	for attempt := 0; ctx.Err() == nil; attempt++ {
		if identities := peerLink.listEarlier(key); len(identities) > 0 {
			if c, err := t.openConnection(ctx, identities[attempt%len(identities)], controlLane); err == nil {
				return c
			}
		}
		waitForDelay(ctx, maxRedialDelay)
	}
	return nil
}

func (t *Transport) acceptConnections(ctx context.Context, group *sync.WaitGroup) {
	listener := t.config.Listener
	defer listener.Close()
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	for ctx.Err() == nil {
		socket, err := listener.Accept()
		if err != nil {
			t.reportHandshakeFailure(ctx, listener.Addr(), err)
			waitForDelay(ctx, maxRedialDelay)
			continue
		}
		t.pendingHandshakes.Add(socket)
		t.pendingHandshakes.EvictAbove(maxPendingHandshakes)
		group.Go(func() { t.acceptLane(ctx, socket) })
	}
}

func (t *Transport) acceptLane(ctx context.Context, socket net.Conn) {
	defer socket.Close()
	c := newConnection(socket, tls.Server, t.serverTLS)
	selected, handshakeErr := t.performHandshake(ctx, c)
	t.pendingHandshakes.Remove(socket)
	if !c.stream.ConnectionState().HandshakeComplete {
		return
	}
	switch peerLink, err := t.findLink(c.stream.ConnectionState()); {
	case err != nil:
	case handshakeErr != nil:
		peerLink.recordError(handshakeErr)
	default:
		c.lane = selected
		peerLink.serveConnection(ctx, c)
	}
}

// findLink returns the link of the peer that dialed a connection.
func (t *Transport) findLink(state tls.ConnectionState) (*link, error) {
	key, err := pinnedtls.GetPeerKey(state)
	if err != nil {
		return nil, err
	}
	for _, peerLink := range t.getLinks() {
		if !hasKey(peerLink.getIdentities(), key) {
			continue
		}
		// This refusal precedes Receiver.AdmitConnection, whose limit the earlier key needs.
		if !hasKey(peerLink.listAttachable(controlLane), key) {
			return nil, fmt.Errorf("key %s follows the key with which %s is connected", key, peerLink.id)
		}
		return peerLink, nil
	}
	return nil, fmt.Errorf("key %s belongs to no peer of this node on network %s", key, t.config.NetworkID)
}

// performHandshake authenticates c, exchanges hellos, and returns the lane that the peer named.
func (t *Transport) performHandshake(ctx context.Context, c *connection) (lane, error) {
	handshakeContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stopClose := context.AfterFunc(handshakeContext, func() { c.socket.Close() })
	peerLane, err := t.exchangeHellos(c)
	if !stopClose() {
		err = handshakeContext.Err()
	}
	if err != nil {
		t.reportHandshakeFailure(ctx, c.socket.RemoteAddr(), err)
		return 0, fmt.Errorf("handshake with %s: %w", c.socket.RemoteAddr(), err)
	}
	return peerLane, nil
}

func (t *Transport) exchangeHellos(c *connection) (peerLane lane, err error) {
	own := hello{t.config.NetworkID, c.lane}
	// The first write performs the TLS handshake.
	if _, err = c.stream.Write(own.encode()); err != nil {
		return 0, err
	}
	if c.peerKey, err = pinnedtls.GetPeerKey(c.stream.ConnectionState()); err != nil {
		return 0, err
	}
	return own.readPeerHello(c.stream)
}

func (t *Transport) reportHandshakeFailure(ctx context.Context, address net.Addr, err error) {
	if ctx.Err() == nil {
		t.config.Metrics.AddCounter("transport_handshake_failures", 1)
		t.handshakeLog.Do(func() { t.config.Logger.Warn("peer handshake failed", "address", address.String(), "error", err) })
	}
}

func waitForDelay(ctx context.Context, delay time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
}
