package server

import (
	"crypto/tls"
	"errors"
	"net"
	"time"

	"golang.org/x/time/rate"

	"kiwara.example/kiwara/internal/platform/wspool"
)

const (
	// handshakesPerCoreSecond takes about a third of a core.
	handshakesPerCoreSecond = 600
	// maxHandshakeWait is below the SDKs' handshake timeout, so that no key exchange is for a client that has left.
	maxHandshakeWait = 3 * time.Second
	// backlogAcceptDelay precedes each accept during a backlog.
	backlogAcceptDelay = 5 * time.Millisecond
)

var (
	errTooManyHandshakes = errors.New("too many TLS handshakes are waiting")
	errClientLeft        = errors.New("the client has closed the connection")
)

// LimitHandshakeRate makes config delay key exchanges beyond a share of coreCount cores, and skip those of clients
// that have left. Clients that reconnect together would otherwise stall the established sessions.
func LimitHandshakeRate(config *tls.Config, coreCount int) *tls.Config {
	limiter := rate.NewLimiter(rate.Limit(handshakesPerCoreSecond*coreCount), handshakesPerCoreSecond*coreCount/10)
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if wspool.HasPeerClosed(hello.Conn) {
			return nil, errClientLeft
		}
		reservation := limiter.Reserve()
		if reservation.Delay() > maxHandshakeWait {
			reservation.Cancel()
			time.Sleep(maxHandshakeWait) // An earlier failure would only cause an earlier retry.
			return nil, errTooManyHandshakes
		}
		if time.Sleep(reservation.Delay()); wspool.HasPeerClosed(hello.Conn) {
			return nil, errClientLeft
		}
		return config, nil
	}
	return config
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
