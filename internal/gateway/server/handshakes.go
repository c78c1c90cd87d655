package server

import (
	"container/list"
	"net"
	"net/http"
	"sync"
)

// handshakeList holds the HTTP connections that have not become WebSockets, oldest first.
type handshakeList struct {
	mutex       sync.Mutex
	connections list.List
	elements    map[net.Conn]*list.Element
}

// TrackConnection is the http.Server.ConnState of h's listeners. When file descriptors or memory
// run short, it closes the oldest connection that has not upgraded, so that idle ones keep nobody out.
func (h *Handler) TrackConnection(connection net.Conn, state http.ConnState) {
	pending := &h.handshakes
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	switch state {
	case http.StateNew:
		pending.elements[connection] = pending.connections.PushBack(connection)
	case http.StateHijacked, http.StateClosed:
		pending.removeConnection(connection)
	default:
	}
	maxSessions := h.core.GetConfig().MaxSessions
	freeCount := max(0, maxSessions-int(h.sockets.ConnectionCount())) + maxSessions/16
	if pending.connections.Len() > min(freeCount, h.limits.handshakeCount) {
		oldest := pending.connections.Front().Value.(net.Conn)
		pending.removeConnection(oldest)
		go oldest.Close() // A TLS connection may block while it sends its alert.
	}
}

func (l *handshakeList) removeConnection(connection net.Conn) {
	if element := l.elements[connection]; element != nil {
		l.connections.Remove(element)
		delete(l.elements, connection)
	}
}
