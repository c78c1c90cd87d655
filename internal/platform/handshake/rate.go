package handshake

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"kiwara.example/kiwara/internal/platform/fairqueue"
	"kiwara.example/kiwara/internal/platform/wspool"
)

// maxWait is below the SDKs' handshake timeout, so that no key exchange is for a client that has left.
const maxWait = 3 * time.Second

var (
	errTooManyHandshakes = errors.New("too many TLS handshakes are waiting")
	errClientLeft        = errors.New("the client has closed the connection")
)

// handshakeGate grants key exchanges at a fixed rate, to the waiting sources in turn.
type handshakeGate struct {
	limiter *rate.Limiter

	// mutex guards the fields below.
	mutex   sync.Mutex
	waiting fairqueue.Queue[Source, *waitingHandshake]
	// isGranting is set while a goroutine runs grantHandshakes.
	isGranting bool
}

type waitingHandshake struct {
	connection net.Conn
	// result gets nil or errClientLeft when the handshake's turn comes.
	result chan error
}

// LimitRate makes config delay the key exchanges beyond perSecond and burst, and skip those of clients that have left.
func LimitRate(config *tls.Config, perSecond, burst int) *tls.Config {
	gate := &handshakeGate{limiter: rate.NewLimiter(rate.Limit(perSecond), burst)}
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if err := gate.waitForTurn(getSource(hello.Conn), hello.Conn); err != nil {
			return nil, err
		}
		return config, nil
	}
	return config
}

// LimitRequestRate delays the requests to next beyond perSecond and burst in the same way, and answers 429 after maxWait.
func LimitRequestRate(next http.Handler, perSecond, burst int) http.Handler {
	gate := &handshakeGate{limiter: rate.NewLimiter(rate.Limit(perSecond), burst)}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if gate.waitForTurn(ParseSource(request.RemoteAddr), nil) != nil {
			writer.Header().Set("Retry-After", "1")
			http.Error(writer, fmt.Sprintf("downloads exceed %d a second, and this one has waited for %s; retry later", perSecond, maxWait), http.StatusTooManyRequests)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

// waitForTurn checks whether the client has left only if connection is not nil.
func (g *handshakeGate) waitForTurn(source Source, connection net.Conn) error {
	handshake := &waitingHandshake{connection, make(chan error, 1)}
	g.mutex.Lock()
	item := g.waiting.Push(source, handshake)
	if !g.isGranting {
		g.isGranting = true
		go g.grantHandshakes()
	}
	g.mutex.Unlock()
	select {
	case err := <-handshake.result:
		return err
	case <-time.After(maxWait):
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.waiting.Remove(item)
		return errTooManyHandshakes
	}
}

func (g *handshakeGate) grantHandshakes() {
	for next := g.takeNext(); next != nil; next = g.takeNext() {
		if next.connection != nil && wspool.HasPeerClosed(next.connection) {
			next.result <- errClientLeft
			continue
		}
		next.result <- nil
		time.Sleep(g.limiter.Reserve().Delay())
	}
}

// takeNext returns nil if no handshake waits. The calling goroutine must then exit.
func (g *handshakeGate) takeNext() *waitingHandshake {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isGranting = g.waiting.Len() > 0
	if !g.isGranting {
		return nil
	}
	return g.waiting.Pop()
}
