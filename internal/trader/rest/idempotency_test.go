package rest

import (
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/listener"
	"kiwara.example/kiwara/internal/trader/witness/witnesstest"
)

func TestOneGatewayCannotCauseADuplicateOrder(t *testing.T) {
	const order = `POST /v1/orders {"side":"buy","symbol":"AAA-USD","quantity":"2","price":"1"`
	b := startBridge(t)
	b.expectReply(`POST /v1/orders {"side":"sell","symbol":"AAA-USD","quantity":"9","price":"1","account":3}`, 200, `"open"`)
	b.idempotencyKey = "key"
	reply := b.expectReply(order+`}`, 200, `"state":"filled"`)

	var isSecondGatewayReachable atomic.Bool
	address := clustertest.FindFreeAddress(t)
	endpoint, err := listener.NewEndpoint(address, testToken, "", "")
	require.NoError(t, err)
	result := make(chan error)
	go func() {
		result <- Run(witnesstest.WithEditedMessages(t.Context(), &isSecondGatewayReachable, witnesstest.RemoveHistory), Options{
			Network: b.cluster.Network(), Trader: client.Trader{ID: 1, Key: protocoltest.DeriveKey("trader", 1)},
			Endpoint: endpoint, Token: testToken, Logger: slog.New(slog.DiscardHandler),
		})
	}()
	t.Cleanup(func() { require.NoError(t, <-result) })
	b.url = "http://" + address
	require.Eventually(t, func() bool {
		response, err := http.Get(b.url + "/v1/orders")
		return err == nil && response.Body.Close() == nil
	}, time.Minute, 50*time.Millisecond)

	b.expectReply(order+`,"timeout":"10s"}`, 503, `"unavailable"`)
	isSecondGatewayReachable.Store(true)
	require.Equal(t, reply, b.expectReply(order+`,"timeout":"2m"}`, 200, ``))
	b.expectReply(`GET /v1/orders`, 200, `"quantity":"9","open":"7"`)
}
