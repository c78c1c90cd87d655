package handshake

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// addressedConnection has only a remote address.
type addressedConnection struct {
	net.Conn
	host string
}

func (c addressedConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.host)} }

func newHello(host string) *tls.ClientHelloInfo {
	return &tls.ClientHelloInfo{Conn: addressedConnection{host: host}}
}

func TestHandshakesWaitForTheRateLimitOrFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, startedAt := LimitRate(&tls.Config{MinVersion: tls.VersionTLS13}, 600, 60), time.Now()
		var clients sync.WaitGroup
		var acceptedCount atomic.Int64
		for range 4000 {
			clients.Go(func() {
				if _, err := config.GetConfigForClient(newHello("192.0.2.1")); err == nil {
					acceptedCount.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		require.InDelta(t, 660, acceptedCount.Load(), 2)
		_, err := config.GetConfigForClient(newHello("192.0.2.2"))
		require.NoError(t, err)
		require.Less(t, time.Since(startedAt), time.Second+10*time.Millisecond, "another source waits for one turn")
		clients.Wait()
		require.InDelta(t, 1860, acceptedCount.Load(), 64)
		require.Equal(t, maxWait, time.Since(startedAt))
		time.Sleep(time.Second) // The granting goroutine exits.
	})
}
