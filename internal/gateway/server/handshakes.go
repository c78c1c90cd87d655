package server

import (
	"net"
	"net/http"
	"sync"

	"kiwara.example/kiwara/internal/gateway/session"
	"kiwara.example/kiwara/internal/platform/fairqueue"
)

// handshakeList holds the HTTP connections that have not become WebSockets.
type handshakeList struct {
	mutex       sync.Mutex
	connections fairqueue.Queue[session.Source, net.Conn]
	elements    map[net.Conn]*fairqueue.Item[session.Source, net.Conn]
}

// TrackConnection is the http.Server.ConnState of h's listeners. When file descriptors or memory
// run short, it closes the oldest connection that has not upgraded, of the source that has the most.
func (h *Handler) TrackConnection(connection net.Conn, state http.ConnState) {
	pending := &h.handshakes
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	switch state {
	case http.StateNew:
		pending.elements[connection] = pending.connections.Push(getSource(connection), connection)
	case http.StateHijacked, http.StateClosed:
		pending.removeConnection(connection)
	default:
	}
	maxSessions := h.core.GetConfig().MaxSessions
	freeCount := max(0, maxSessions-int(h.sockets.ConnectionCount())) + maxSessions/16
	if pending.connections.Len() > min(freeCount, h.limits.handshakeCount) {
		oldest := pending.connections.Evict()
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

func getSource(connection net.Conn) session.Source {
	return session.ParseSource(connection.RemoteAddr().String())
}
