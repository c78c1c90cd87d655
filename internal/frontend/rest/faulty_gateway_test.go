package rest

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/listener"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/clientconn/clientconntest"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

// runIntercepted returns a second bridge on the cluster of b. It runs in the test's process, under the interceptors of ctx.
func (b *bridge) runIntercepted(ctx context.Context, t *testing.T) *bridge {
	address := clustertest.FindFreeAddress(t)
	endpoint, err := listener.NewEndpoint(address, testToken, "", "")
	require.NoError(t, err)
	seenCuts := &SeenCutStore{directory: t.TempDir(), fileName: "bridge", logger: slog.Default()}
	result := make(chan error)
	go func() {
		result <- Run(ctx, Options{
			Network: b.cluster.Network(), Trader: client.Trader{ID: 1, Key: protocoltest.DeriveKey("trader", 1)},
			Endpoint: endpoint, SeenCuts: seenCuts, Token: testToken, Logger: slog.New(slog.DiscardHandler),
		})
	}()
	t.Cleanup(func() { require.NoError(t, <-result) })
	intercepted := &bridge{t: t, url: "http://" + address, cluster: b.cluster, openAPI: b.openAPI}
	intercepted.waitUntilListening()
	return intercepted
}

// startRequest returns a channel that gets the reply's status, or 0 without a reply.
func (b *bridge) startRequest(line, idempotencyKey string) <-chan int {
	request, status := newRequest(b.t, b.url, line, idempotencyKey), make(chan int, 1)
	go func() {
		defer close(status)
		response, err := http.DefaultClient.Do(request)
		if err == nil && response.Body.Close() == nil {
			status <- response.StatusCode
		}
	}()
	return status
}

// withFilteredRequests drops each message to a gateway for which isDropped, which may also answer or forward it later, returns true.
func withFilteredRequests(ctx context.Context, isDropped func(message *kiwarav1.ClientMessage, forward func(), answer func(*kiwarav1.ServerMessage)) bool) context.Context {
	return clientconn.WithInterceptor(ctx, func(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
		var deliveries sync.Mutex
		onReceive = func(encoded []byte) {
			deliveries.Lock()
			defer deliveries.Unlock()
			deliver(encoded)
		}
		answer := func(message *kiwarav1.ServerMessage) {
			encoded, _ := (&kiwarav1.ServerFrame{Messages: []*kiwarav1.ServerMessage{message}}).MarshalVT()
			go onReceive(encoded)
		}
		return func(encoded []byte) {
			var frame kiwarav1.ClientFrame
			_ = frame.UnmarshalVT(slices.Clone(encoded)) // The SDK encoded it.
			for _, message := range frame.Messages {
				single, _ := (&kiwarav1.ClientFrame{Messages: []*kiwarav1.ClientMessage{message}}).MarshalVT()
				forward := func() { send(single) }
				if !isDropped(message, forward, answer) {
					forward()
				}
			}
		}, onReceive
	})
}

func TestFaultyGateways(t *testing.T) {
	t.Parallel()
	b := startBridge(t)

	t.Run("a refused keyed order that is forwarded after its cancel stays closed", func(t *testing.T) {
		var forwardOrder atomic.Pointer[func()]
		faulty := b.runIntercepted(withFilteredRequests(t.Context(), func(message *kiwarav1.ClientMessage, forward func(), answer func(*kiwarav1.ServerMessage)) bool {
			envelope, err := protocol.DecodeEnvelope(message.GetSubmit().GetEnvelopes())
			if err != nil || envelope.CancelOnly {
				return false
			}
			id := envelope.ID(b.cluster.Network())
			refusal := &kiwarav1.Refusal{EnvelopeIds: id[:], Error: &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED, RetryAfterMs: 200}}
			answer(&kiwarav1.ServerMessage{Body: &kiwarav1.ServerMessage_Refusal{Refusal: refusal}})
			forwardOrder.CompareAndSwap(nil, &forward)
			return true
		}), t)
		orderStatus := faulty.startRequest(testOrder, "refused")
		require.Eventually(t, func() bool { return forwardOrder.Load() != nil }, time.Minute, time.Millisecond)
		require.Contains(t, faulty.sendUntilDecided("POST /v1/cancel-all"), `"ok"`)
		(*forwardOrder.Load())()
		require.Equal(t, http.StatusServiceUnavailable, <-orderStatus)
		faulty.expectReply("GET /v1/orders", 200, `^\[\]`)
	})

	t.Run("no change waits for a query", func(t *testing.T) {
		faulty := b.runIntercepted(withFilteredRequests(t.Context(), func(message *kiwarav1.ClientMessage, _ func(), _ func(*kiwarav1.ServerMessage)) bool {
			return message.GetGetHistory() != nil || message.GetFindBatch() != nil || message.GetGetOpenOrders() != nil || message.GetGetOrderStatus() != nil
		}), t)
		faulty.expectReply(formatOrder(`"id":7`), 200, `"open"`)
		t.Run("replace", func(t *testing.T) {
			replacing := *faulty
			replacing.t = t
			replacing.expectReply("PUT /v1/orders/7 "+testReplacement, 200, `"open":"3"`)
			replacing.expectReply("PUT /v1/orders/8 "+testReplacement, 422, `"unknown_order"`)
		})
		faulty.idempotencyKey = "new"
		faulty.expectReply(testOrder, 200, `"open"`)
	})

	t.Run("an order waits for credit", func(t *testing.T) {
		var hasCredit atomic.Bool
		faulty := b.runIntercepted(clientconntest.WithEditedMessages(t.Context(), &atomic.Bool{}, func(message *kiwarav1.ServerMessage) {
			credit := &kiwarav1.Credit{CancelUnits: 100, ValidMs: 60_000}
			if hasCredit.Load() {
				credit.OrderUnits = 100
			}
			if progress := cmp.Or(message.GetProgress(), message.GetHello().GetProgress()); progress != nil {
				progress.Credit = credit
			}
			if verdicts := message.GetAcknowledgments(); verdicts != nil {
				verdicts.Credit = credit
			}
		}), t)
		faulty.expectReply("POST /v1/cancel-all", 200, `"ok"`)
		orderStatus := faulty.startRequest(testOrder, "")
		select {
		case status := <-orderStatus:
			require.Fail(t, "the order did not wait", "its status is %d", status)
		case <-time.After(time.Second):
		}
		hasCredit.Store(true)
		require.Equal(t, http.StatusOK, <-orderStatus)
	})

	t.Run("an omitted history opens no second order", func(t *testing.T) {
		b.idempotencyKey = "omitted"
		b.expectReply("POST /v1/cancel-all", 200, `"ok"`)
		b.expectReply(formatOrder(`"one_batch":true`), 200, `"expired"`)
		faulty := b.runIntercepted(clientconntest.WithEditedMessages(t.Context(), &atomic.Bool{}, clientconntest.RemoveHistory), t)
		faulty.idempotencyKey = b.idempotencyKey
		faulty.expectReply(testOrder, 504, `opened in batch \d+, but .* omitted`)
		faulty.expectReply("GET /v1/orders", 200, `^\[\]`)
	})
}
