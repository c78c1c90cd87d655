package server

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDownloadsOfOneSourceAreBoundedAndDelayNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 1000
		handler := LimitDownloadRate(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		getStatus := func(address string) int {
			request, recorder := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil), httptest.NewRecorder()
			request.RemoteAddr = address
			handler.ServeHTTP(recorder, request)
			return recorder.Code
		}
		var clients sync.WaitGroup
		var refusedCount atomic.Int64
		for range requestCount {
			clients.Go(func() {
				if getStatus("192.0.2.1:1") == http.StatusTooManyRequests {
					refusedCount.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		startedAt := time.Now()
		require.Equal(t, http.StatusOK, getStatus("192.0.2.2:1"))
		require.Less(t, time.Since(startedAt), 3*time.Second/downloadsPerSecond)
		clients.Wait()
		require.InDelta(t, requestCount-downloadBurst-3*downloadsPerSecond, refusedCount.Load(), 3)
		time.Sleep(time.Second) // The granting goroutine exits.
	})
}
