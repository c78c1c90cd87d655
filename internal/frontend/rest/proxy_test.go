package rest

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/clientconn/clientconntest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// nginxTemplate takes the listen address, the bridge's address and further directives. It runs one process, which writes only under its prefix.
// The read timeout is a third of the default, which shortens the tests and is stricter.
const nginxTemplate = `daemon off; master_process off; pid nginx.pid; error_log error.log;
events {}
http {
	access_log off; gzip on;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	upstream bridge { server %[2]s; keepalive 16; }
	server { listen %[1]s; location / { proxy_pass http://bridge; proxy_read_timeout 20s; %[3]s } }
}`

// startNginx returns a view of b whose requests pass through nginx.
func (b *bridge) startNginx(t *testing.T, directives string) *bridge {
	directory, address := t.TempDir(), clustertest.FindFreeAddress(t)
	configPath := filepath.Join(directory, "nginx.conf")
	require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, nginxTemplate, address, strings.TrimPrefix(b.url, "http://"), directives), 0o600))
	command := exec.CommandContext(t.Context(), os.Getenv("KIWARA_NGINX"), "-p", directory, "-c", configPath)
	command.Stderr = os.Stderr
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	proxied := &bridge{t: t, url: "http://" + address, cluster: b.cluster, openAPI: b.openAPI}
	proxied.waitUntilListening()
	return proxied
}

// expectChunkedReply sends the body of line in chunks, even if it is empty.
func (b *bridge) expectChunkedReply(line string, status int) {
	request := newRequest(b.t, b.url, line, "")
	request.Body, request.ContentLength, request.TransferEncoding = io.NopCloser(bufio.NewReader(request.Body)), -1, []string{"chunked"}
	response, err := http.DefaultClient.Do(request)
	require.NoError(b.t, err)
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	require.Equal(b.t, status, response.StatusCode, "%s: %s", line, body)
}

// checkHTTPVariants leaves no open order or stream.
func (b *bridge) checkHTTPVariants() {
	const marketPath = "/v1/markets/AAA-USD/events"
	events := b.openStream("/v1/events")
	b.expectChunkedReply(formatOrder(`"id":1`), 200)
	events.waitForEvent(`"order_opened"`)
	b.expectChunkedReply(`DELETE /v1/orders/1`, 200)
	b.expectChunkedReply(`POST /v1/cancel-all`, 200)
	b.expectChunkedReply(`POST /v1/orders`, 400)
	b.idempotencyKey = b.t.Name()
	require.Equal(b.t, b.expectReply(formatOrder(`"one_batch":true`), 200, `"expired"`), b.expectReply(formatOrder(`"one_batch":true`), 200, ``))
	b.idempotencyKey = ""
	cancels := strings.Repeat(`,{"operation":"cancel_order","id":"9"}`+strings.Repeat(" ", 200), protocol.MaxBodyOperations)
	b.expectChunkedReply(`POST /v1/operations {"operations":[`+cancels[1:]+`]}`, 200)
	b.expectReply("GET /v1/statement", 200, ``)

	// A HEAD that did not end would block the next request on the only connection.
	oneConnection := &http.Client{Transport: &http.Transport{MaxConnsPerHost: 1}, Timeout: time.Minute}
	defer oneConnection.CloseIdleConnections()
	for _, path := range []string{"/v1/events", marketPath, "/v1/statement", "/v1/openapi.json", "/v1/orders"} {
		response, err := oneConnection.Do(newRequest(b.t, b.url, "HEAD "+path, ""))
		require.NoError(b.t, err)
		require.NoError(b.t, response.Body.Close())
		require.Equal(b.t, http.StatusOK, response.StatusCode, path)
	}

	streams := []*eventStream{events}
	tryOpenStream := func() bool {
		response := b.sendRequest("GET " + marketPath)
		if response.StatusCode != http.StatusOK {
			return response.Body.Close() != nil
		}
		streams = append(streams, &eventStream{bridge: b, response: response, lines: bufio.NewScanner(response.Body)})
		return true
	}
	for range maxMarketStreams {
		require.Eventually(b.t, tryOpenStream, time.Minute, time.Millisecond, "the streams that earlier clients left must be free")
	}
	b.expectReply("GET "+marketPath, 503, `"unavailable".*63 streams`)
	require.NoError(b.t, streams[1].response.Body.Close())
	require.Eventually(b.t, tryOpenStream, time.Minute, time.Millisecond)
	b.expectReply(testOrder, 200, `"open"`)
	for _, stream := range streams[2:] {
		stream.waitForEvent(`"bid":"1.00"`)
	}
	for _, stream := range streams {
		require.NoError(b.t, stream.response.Body.Close())
	}
	b.expectReply("POST /v1/cancel-all", 200, `"ok"`)
}

func TestHTTPVariants(t *testing.T) {
	t.Parallel()
	startBridge(t).checkHTTPVariants()
}

func TestBehindNginx(t *testing.T) {
	if os.Getenv("KIWARA_NGINX") == "" {
		t.Skip("KIWARA_NGINX does not name an nginx executable")
	}
	b := startBridge(t)
	const http10, http11 = `proxy_http_version 1.0;`, `proxy_http_version 1.1; proxy_set_header Connection ""; proxy_request_buffering off;`
	idle := b.startNginx(t, http10).openStream("/v1/markets/AAA-USD/events")
	b.expectReply(testOrder, 200, `"open"`)
	idle.waitForEvent(`"bid":"1.00"`)
	for range 2 { // Together these outlast the read timeout.
		idle.expectEvent(`^\[\]$`)
	}
	require.NoError(t, idle.response.Body.Close())
	b.expectReply("POST /v1/cancel-all", 200, `"ok"`)

	// These make the statement longer than the bridge's buffer.
	const transfer = `,{"operation":"transfer","symbol":"USD","amount":"0.01","to":3}`
	for range 4 {
		b.expectReply(`POST /v1/operations {"operations":[`+strings.Repeat(transfer, 64)[1:]+`]}`, 200, `"ok"`)
	}
	for name, directives := range map[string]string{"HTTP 1.0": http10, "HTTP 1.1": http11} {
		t.Run(name, func(t *testing.T) {
			b.startNginx(t, directives).checkHTTPVariants()
			response := b.runIntercepted(withEndlessHistory(t.Context()), t).startNginx(t, directives).sendRequest("GET /v1/statement?timeout=2s")
			defer response.Body.Close()
			require.Equal(t, http.StatusOK, response.StatusCode)
			_, err := io.ReadAll(response.Body)
			require.Error(t, err, "a statement that failed must not look complete")
		})
	}

	// These fills make a statement of 20 MB, which exceeds the buffers of both connections.
	const pair = `,{"operation":"place_order","symbol":"AAA-USD","side":"buy","quantity":1,"price":"0.01","one_batch":true}` +
		`,{"operation":"place_order","symbol":"AAA-USD","side":"sell","quantity":1,"price":"0.01","one_batch":true,"account":3}`
	for range 64 {
		require.Equal(t, http.StatusOK, <-b.startRequest(`POST /v1/operations {"operations":[`+strings.Repeat(pair, protocol.MaxBodyOperations/2)[1:]+`]}`, ""))
	}
	proxied := b.startNginx(t, http10)
	for _, isKilled := range []bool{false, true} {
		response := proxied.sendRequest("GET /v1/statement")
		require.Equal(t, http.StatusOK, response.StatusCode)
		if isKilled {
			require.NoError(t, b.process.Process.Kill())
		}
		byteCount, err := io.Copy(io.Discard, response.Body)
		require.NoError(t, response.Body.Close())
		require.Equal(t, isKilled, err != nil, "a statement ended after %d bytes with the error %v", byteCount, err)
	}
}

// withEndlessHistory makes the first page of a history name a next one, whose query gets no answer.
func withEndlessHistory(ctx context.Context) context.Context {
	var hasPage atomic.Bool
	ctx = clientconntest.WithEditedMessages(ctx, &atomic.Bool{}, func(message *kiwarav1.ServerMessage) {
		history := message.GetHistory()
		if history != nil {
			history.NextBatch = history.Batches[len(history.Batches)-1].Batch
			hasPage.Store(true)
		}
	})
	return withFilteredRequests(ctx, func(message *kiwarav1.ClientMessage, _ func(), _ func(*kiwarav1.ServerMessage)) bool {
		return message.GetGetHistory() != nil && hasPage.Load()
	})
}
