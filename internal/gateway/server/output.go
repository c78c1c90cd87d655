package server

import (
	"fmt"
	"time"

	"kiwara.example/kiwara/internal/platform/wspool"
)

// output applies the limits on unwritten frames to a socket. It implements gateway.Connection.
type output struct {
	handler *Handler
	socket  *wspool.Connection
}

// Send implements gateway.Connection.
func (o *output) Send(frame []byte) {
	limits := &o.handler.limits
	queuedBytes, waitingSince := o.socket.Backlog()
	isCongested := queuedBytes > 0 && o.handler.sockets.QueuedBytes() > limits.outputBytes && time.Since(waitingSince) > limits.congestedWriteTimeout
	if isCongested || queuedBytes > limits.connectionOutputBytes {
		o.socket.Abort(fmt.Errorf("the client has left %d bytes unread", queuedBytes))
		return
	}
	o.socket.Send(frame)
}

// QueuedBytes implements gateway.Connection.
func (o *output) QueuedBytes() int {
	queuedBytes, _ := o.socket.Backlog()
	return queuedBytes
}

// Close implements gateway.Connection.
func (o *output) Close() { o.socket.Close() }
