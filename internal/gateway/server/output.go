package server

import (
	"fmt"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/wspool"
)

// output applies the limits on unread frames to a socket.
type output struct {
	handler *Handler
	socket  *wspool.Connection
	// owner is nil until the session is open.
	owner atomic.Pointer[session.Owner]
}

func (o *output) setOwner(owner *session.Owner) {
	if o.owner.Load() != owner {
		o.owner.Store(owner)
		o.socket.SetQueueCounter(&owner.UnreadBytes)
	}
}

func (o *output) getOwnerBytes() int64 {
	if owner := o.owner.Load(); owner != nil {
		return owner.UnreadBytes.Load()
	}
	return 0
}

// exceedsShare reports whether the owner has more unread than its limit, or than is left of the total.
func (o *output) exceedsShare() bool {
	limits := &o.handler.limits
	return o.getOwnerBytes() > max(min(limits.ownerOutputBytes, limits.outputBytes-o.handler.sockets.QueuedBytes()), wspool.SmallMessageBytes)
}

// checkBacklog ends a connection that holds memory and does not read, and returns its unread bytes otherwise.
func (o *output) checkBacklog() (queuedBytes int, isOpen bool) {
	limits := &o.handler.limits
	queuedBytes, waitingSince := o.socket.Backlog()
	if queuedBytes == 0 || !o.exceedsShare() {
		return queuedBytes, true
	}
	if time.Since(waitingSince) > limits.congestedWriteTimeout || o.getOwnerBytes() > limits.maxOwnerOutputBytes && queuedBytes > wspool.SmallMessageBytes {
		o.socket.Abort(fmt.Errorf("the client has left %d bytes unread", queuedBytes))
		return queuedBytes, false
	}
	return queuedBytes, true
}

// Send implements session.Connection.
func (o *output) Send(frame []byte) {
	if _, isOpen := o.checkBacklog(); isOpen {
		o.socket.Send(frame)
	}
}

// IsWritable implements session.Connection.
func (o *output) IsWritable() bool {
	// While all connections together are within the limits of one, its own state need not be loaded.
	if limits := &o.handler.limits; o.handler.sockets.QueuedBytes() < min(int64(limits.connectionOutputBytes), limits.ownerOutputBytes, limits.outputBytes/2) {
		return true
	}
	queuedBytes, isOpen := o.checkBacklog()
	return isOpen && queuedBytes < o.handler.limits.connectionOutputBytes && !o.exceedsShare()
}

// Prefetch implements session.Prefetcher.
func (o *output) Prefetch() { o.socket.Prefetch() }

// Flush implements session.Connection.
func (o *output) Flush(done func()) { o.socket.Flush(done) }

// Close implements session.Connection.
func (o *output) Close() { o.socket.Close() }
