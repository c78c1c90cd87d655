package rest

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// A bridge cannot tell a stopped network from a gateway that lacks the batches which its previous process has seen.
func TestRestartedBridgeReadsOnlyThroughACurrentGateway(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	b.expectReply(`POST /v1/orders {"side":"buy","symbol":"AAA-USD","quantity":"2","price":"1"}`, 200, `"open"`)
	b.pauseMatchers(func() {
		b.restartProcess("trader.key")
		response := b.sendRequest(`GET /v1/orders?timeout=1s`)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode)
	})
	b.expectReply(`GET /v1/orders?timeout=1m`, 200, `"open":"2"`)
}

func TestRestartedBridgeDelaysNeitherChangesNorResumedStreams(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	b.expectReply(`POST /v1/orders {"side":"buy","symbol":"AAA-USD","quantity":"2","price":"1"}`, 200, `"open"`)
	b.pauseMatchers(func() {
		b.restartProcess("trader.key")
		// The SDK either refuses the change or reports an unknown status.
		response := b.sendRequest(`POST /v1/cancel-all?timeout=1s`)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusGatewayTimeout}, response.StatusCode, "%s", body)
		require.NotContains(t, string(body), "after the bridge's start")

		require.NoError(t, b.openStream("/v1/events?after_batch=1").response.Body.Close())
	})
}
