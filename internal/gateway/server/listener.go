package server

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"

	"kiwara.example/kiwara/internal/platform/handshake"
	"kiwara.example/kiwara/internal/platform/wspool"
)

const (
	// handshakesPerCoreSecond takes about a third of a core, and handshakeBurstPerCore a tenth of a second of that.
	handshakesPerCoreSecond = 600
	handshakeBurstPerCore   = handshakesPerCoreSecond / 10
	// downloadsPerSecond is 20 loads of the console's three files, and at most about 20 MB of the largest.
	downloadsPerSecond, downloadBurst = 60, 300
	// backlogAcceptDelay precedes each accept during a backlog.
	backlogAcceptDelay = 5 * time.Millisecond
)

// LimitHandshakeRate makes config delay key exchanges beyond a share of coreCount cores.
// Clients that reconnect together would otherwise stall the established sessions.
func LimitHandshakeRate(config *tls.Config, coreCount int) *tls.Config {
	return handshake.LimitRate(config, handshakesPerCoreSecond*coreCount, handshakeBurstPerCore*coreCount)
}

// LimitDownloadRate bounds the requests for the console's files, which share the link and the cores with the traders' sessions.
func LimitDownloadRate(files http.Handler) http.Handler {
	return handshake.LimitRequestRate(files, downloadsPerSecond, downloadBurst)
}

// TrackConnection is the http.Server.ConnState of h's listeners. When file descriptors or memory
// run short, it closes the oldest connection that has not upgraded, of the source that has the most.
func (h *Handler) TrackConnection(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		h.handshakes.Add(connection)
	case http.StateHijacked, http.StateClosed:
		h.handshakes.Remove(connection)
	default:
	}
	maxSessions := h.core.GetConfig().MaxSessions
	freeCount := max(0, maxSessions-int(h.sockets.ConnectionCount())) + maxSessions/16
	h.handshakes.EvictAbove(min(freeCount, h.limits.handshakeCount))
}

// yieldingListener leaves new connections in the kernel's queue while the established ones have a backlog.
type yieldingListener struct {
	net.Listener
	sockets *wspool.Pool
}

// WrapListener returns a listener that h can serve. A TLS listener goes on top of the result.
func (h *Handler) WrapListener(listener net.Listener) net.Listener {
	return yieldingListener{wspool.WrapListener(listener), h.sockets}
}

func (l yieldingListener) Accept() (net.Conn, error) {
	if l.sockets.HasBacklog() {
		time.Sleep(backlogAcceptDelay)
	}
	return l.Listener.Accept()
}
