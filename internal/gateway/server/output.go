package server

import (
	"fmt"
	"sync/atomic"
	"time"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/wspool"
)

// maxForegroundConnections of one owner are served first. The others cannot saturate the gateway, and so cannot make it refuse a trader.
const maxForegroundConnections = 32

// output applies the limits on unread frames to a socket.
type output struct {
	handler *Handler
	socket  *wspool.Connection
	// owner is nil until the session is open. source is nil unless the session is open and anonymous.
	owner  atomic.Pointer[session.Owner]
	source atomic.Pointer[sourceOutput]
	// isCheckDue is set while a timer will call checkBacklog.
	isCheckDue atomic.Bool
	// foregroundOwner, unless it is nil, counts the connection in its ForegroundCount. It belongs to the session loop.
	foregroundOwner *session.Owner
}

// updatePriority follows each frame after the login, on the session loop. Until then the connection is in the foreground.
func (o *output) updatePriority(party session.Party) {
	if o.foregroundOwner != nil {
		return
	}
	if !party.IsAnonymous {
		o.foregroundOwner = party.Owner
		if party.Owner.ForegroundCount.Add(1) > maxForegroundConnections {
			o.releasePriority()
		}
	}
	o.socket.SetBackground(o.foregroundOwner == nil)
}

// releasePriority runs on the session loop.
func (o *output) releasePriority() {
	if o.foregroundOwner != nil {
		o.foregroundOwner.ForegroundCount.Add(-1)
		o.foregroundOwner = nil
	}
}

// setParty runs on the session loop.
func (o *output) setParty(party session.Party) {
	if o.owner.Load() == party.Owner {
		return
	}
	o.owner.Store(party.Owner)
	if !party.IsAnonymous {
		o.releaseSource()
		o.socket.SetQueueCounters(&party.Owner.UnreadBytes, nil)
		return
	}
	source := o.handler.socketSources.addConnection(party.Source)
	o.source.Store(source)
	o.socket.SetQueueCounters(&party.Owner.UnreadBytes, &source.unreadBytes)
}

func (o *output) releaseSource() {
	if source := o.source.Swap(nil); source != nil {
		o.handler.socketSources.removeConnection(source)
	}
}

// exceedsLimit reports whether the owner has more than limitBytes unread or, if it is anonymous, the source more than its part of that.
func (o *output) exceedsLimit(limitBytes int64) bool {
	owner := o.owner.Load()
	if owner == nil {
		return false
	}
	unreadBytes := owner.UnreadBytes.Load()
	if source := o.source.Load(); source != nil {
		unreadBytes, limitBytes = source.unreadBytes.Load(), o.handler.socketSources.getSourceLimit(limitBytes, unreadBytes)
	}
	return unreadBytes > max(limitBytes, wspool.SmallMessageBytes)
}

// exceedsShare is exceedsLimit for an owner's limit, or what is left of the total.
func (o *output) exceedsShare() bool {
	limits := &o.handler.limits
	return o.exceedsLimit(min(limits.ownerOutputBytes, limits.outputBytes-o.handler.sockets.QueuedBytes()))
}

// scheduleCheck repeats checkBacklog while the socket has a large backlog, because nothing more may be sent to it.
func (o *output) scheduleCheck() {
	if o.isCheckDue.Swap(true) {
		return
	}
	time.AfterFunc(o.handler.limits.congestedWriteTimeout, func() {
		o.isCheckDue.Store(false)
		if queuedBytes, isOpen := o.checkBacklog(); isOpen && queuedBytes > wspool.SmallMessageBytes {
			o.scheduleCheck()
		}
	})
}

// checkBacklog ends a connection that holds memory and does not read, and returns its unread bytes otherwise.
func (o *output) checkBacklog() (queuedBytes int, isOpen bool) {
	limits := &o.handler.limits
	queuedBytes, waitingSince := o.socket.Backlog()
	if queuedBytes == 0 || !o.exceedsShare() {
		return queuedBytes, true
	}
	if time.Since(waitingSince) > limits.congestedWriteTimeout || o.exceedsLimit(limits.maxOwnerOutputBytes) && queuedBytes > wspool.SmallMessageBytes {
		o.socket.Abort(fmt.Errorf("the client has left %d bytes unread", queuedBytes))
		return queuedBytes, false
	}
	return queuedBytes, true
}

// Send implements session.Connection.
func (o *output) Send(frame []byte) {
	queuedBytes, isOpen := o.checkBacklog()
	if !isOpen {
		return
	}
	o.socket.Send(frame)
	if queuedBytes+len(frame) > wspool.SmallMessageBytes {
		o.scheduleCheck()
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
