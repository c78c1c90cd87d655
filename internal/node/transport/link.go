package transport

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
)

const maxControlPayloadBytes = 256 << 10

var (
	errNeverConnected = errors.New("the peer has not connected")
	errConnectionRate = errors.New("the peer reconnects too often")
)

// link is the state shared by the lanes to one peer.
type link struct {
	transport *Transport
	id        node.ID
	voteKinds []node.Kind
	dials     atomic.Bool
	// hasDialers belongs to Transport.SetPeer.
	hasDialers bool

	// mutex guards the fields below. It is held across Receiver.DeliverConnection to order the calls.
	mutex       sync.Mutex
	identities  []protocol.Member
	connections [laneCount]*connection
	lastError   error
}

// serveConnection makes an authenticated connection the link's lane until it ends.
func (l *link) serveConnection(ctx context.Context, c *connection) {
	if !l.transport.receiver.AdmitConnection(l.id) {
		l.recordError(errConnectionRate)
		return
	}
	ctx, c.cancel = context.WithCancelCause(ctx)
	defer c.cancel(nil)
	c.socket.isEstablished, c.socket.hasReadTimeout = true, c.lane.hasHeartbeats()
	if l.attachConnection(c) {
		err := l.transport.exchangeFrames(ctx, l.id, c)
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.detachConnection(c, err)
	}
}

// attachConnection replaces the connection of c's lane, unless c's key was retired or another key has the link.
func (l *link) attachConnection(c *connection) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.mayAttach(c.peerKey, c.lane) {
		return false
	}
	for _, other := range l.connections {
		if c.lane == controlLane && other != nil && other.peerKey != c.peerKey {
			l.detachConnection(other, errOtherKey)
		}
	}
	for _, member := range l.identities {
		if member.Key == c.peerKey {
			c.peerKeyEpoch = member.Epoch
		}
	}
	l.detachConnection(l.connections[c.lane], errReplaced)
	l.connections[c.lane] = c
	if c.lane == controlLane {
		l.transport.config.Logger.Debug("peer connected", "peer", l.id.String())
		l.transport.receiver.DeliverConnection(l.id, true)
	}
	return true
}

// mayAttach reports whether key may have a lane now. Only a control lane takes the link from a later key. It requires l.mutex.
func (l *link) mayAttach(key protocol.PublicKey, selected lane) bool {
	index, control := findKey(l.identities, key), l.connections[controlLane]
	if index < 0 || control == nil || control.peerKey == key {
		return index >= 0
	}
	return selected == controlLane && index < findKey(l.identities, control.peerKey)
}

// listAttachable returns the identities that may have a lane now.
func (l *link) listAttachable(selected lane) []protocol.Member {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(l.identities), func(member protocol.Member) bool { return !l.mayAttach(member.Key, selected) })
}

// listEarlier returns the identities that precede the first one with key.
func (l *link) listEarlier(key protocol.PublicKey) []protocol.Member {
	identities := l.getIdentities()
	return identities[:max(0, findKey(identities, key))]
}

// detachConnection closes c if it is attached. It requires l.mutex.
func (l *link) detachConnection(c *connection, cause error) {
	if c == nil || l.connections[c.lane] != c {
		return
	}
	c.cancel(cause)
	l.connections[c.lane] = nil
	if c.lane != controlLane {
		return
	}
	// The bulk lane has no heartbeats, and after an outage it could stay in TCP backoff for minutes.
	l.detachConnection(l.connections[bulkLane], errControlClosed)
	l.detachConnection(l.connections[voteLane], errControlClosed)
	l.lastError = cause
	if !errors.Is(cause, context.Canceled) {
		l.transport.config.Logger.Info("peer disconnected", "peer", l.id.String(), "error", cause)
	}
	l.transport.config.Metrics.AddCounter("transport_disconnects", 1)
	l.transport.receiver.DeliverConnection(l.id, false)
}

// selectLane returns the lane that message belongs on.
func (l *link) selectLane(message node.Message) lane {
	switch {
	case len(message.Payload) > maxControlPayloadBytes:
		return bulkLane
	case slices.Contains(l.voteKinds, message.Kind):
		return voteLane
	}
	return controlLane
}

// selectConnection returns the connection of a lane, or nil if the peer is disconnected. The control
// lane stands in for another while that is connecting.
func (l *link) selectConnection(selected lane) *connection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return cmp.Or(l.connections[selected], l.connections[controlLane])
}

// mayDial is false for a connected lane, which the peer has dialed.
func (l *link) mayDial(selected lane) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.dials.Load() && l.connections[selected] == nil
}

func (l *link) getIdentities() []protocol.Member {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.identities
}

func (l *link) setIdentities(identities []protocol.Member) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.identities = identities
	for _, c := range l.connections {
		if c != nil && !hasKey(identities, c.peerKey) {
			l.detachConnection(c, errKeyRetired)
		}
	}
}

func findKey(identities []protocol.Member, key protocol.PublicKey) int {
	return slices.IndexFunc(identities, func(member protocol.Member) bool { return member.Key == key })
}

func hasKey(identities []protocol.Member, key protocol.PublicKey) bool {
	return findKey(identities, key) >= 0
}

func (l *link) recordError(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastError = err
}

// getDisconnectReason returns nil if the peer is connected.
func (l *link) getDisconnectReason() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connections[controlLane] != nil {
		return nil
	}
	return cmp.Or(l.lastError, errNeverConnected)
}
