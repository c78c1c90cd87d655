package server

import (
	"crypto/tls"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakesWaitForTheRateLimitOrFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, startedAt := LimitHandshakeRate(&tls.Config{MinVersion: tls.VersionTLS13}, 1), time.Now()
		var clients sync.WaitGroup
		var acceptedCount atomic.Int64
		for range 4000 {
			clients.Go(func() {
				if _, err := config.GetConfigForClient(&tls.ClientHelloInfo{}); err == nil {
					acceptedCount.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		require.InDelta(t, 660, acceptedCount.Load(), 2)
		clients.Wait()
		require.InDelta(t, 1860, acceptedCount.Load(), 64)
		require.Equal(t, maxHandshakeWait, time.Since(startedAt))
	})
}
