package rest

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/clientconn"
	"kiwara.example/kiwara/internal/trader/trading"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const (
	testOrderFields = `"side":"buy","symbol":"AAA-USD","quantity":"2","price":"1","account":2`
	testReplacement = `{"quantity":"3","price":"1"}`
	// unansweredOrderID is the order whose status queries never reach the gateway.
	unansweredOrderID = 999
)

// localBridge serves the bridge's router over HTTP in the test's process, so that the test can observe the sequencer.
type localBridge struct {
	*server
	address                    string
	handlerCount, droppedCount atomic.Int64
}

func startLocalBridge(t *testing.T) *localBridge {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode = protocol.RevealEscrow
	started := clustertest.Start(t, cluster.Options{Genesis: genesis, LedgerCount: 3, GatewayCount: 1})
	b := &localBridge{server: &server{lifetime: t.Context(), caughtUp: make(chan struct{})}}
	config := client.Config{Network: started.Network(), Traders: []client.Trader{{ID: 1, Key: protocoltest.DeriveKey("trader", 1)}}}
	sdk, err := client.Dial(clientconn.WithInterceptor(t.Context(), b.dropStatusQueries), config)
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	b.service = trading.NewService(sdk, 1)
	b.service.MarkCaughtUp()
	close(b.caughtUp)
	router := b.newRouter()
	httpServer := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		b.handlerCount.Add(1)
		router.ServeHTTP(response, request)
	}))
	t.Cleanup(httpServer.Close)
	b.address = httpServer.Listener.Addr().String()
	return b
}

func (b *localBridge) dropStatusQueries(_ int, send, deliver func([]byte)) (onSend, onReceive func([]byte)) {
	return func(encoded []byte) {
		var frame kiwarav1.ClientFrame
		_ = frame.UnmarshalVT(encoded) // The SDK encoded it.
		messageCount := len(frame.Messages)
		frame.Messages = slices.DeleteFunc(frame.Messages, func(m *kiwarav1.ClientMessage) bool {
			return m.GetGetOrderStatus().GetClientOrderId() == unansweredOrderID
		})
		b.droppedCount.Add(int64(messageCount - len(frame.Messages)))
		if encoded, _ = frame.MarshalVT(); len(frame.Messages) > 0 {
			send(encoded)
		}
	}, deliver
}

type pendingCall struct {
	t          *testing.T
	connection net.Conn
}

func (b *localBridge) sendHeader(t *testing.T, target string, bodyBytes int) pendingCall {
	connection, err := (&net.Dialer{}).DialContext(t.Context(), "tcp", b.address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	call := pendingCall{t, connection}
	call.writeText(fmt.Sprintf("%s HTTP/1.1\r\nHost: bridge\r\nContent-Length: %d\r\n\r\n", target, bodyBytes))
	return call
}

// waitForSequencer returns once action has drawn one sequence number.
func (b *localBridge) waitForSequencer(t *testing.T, action func()) {
	getCount := func() uint64 {
		b.sequencer.mutex.Lock()
		defer b.sequencer.mutex.Unlock()
		return b.sequencer.requestCount
	}
	previous := getCount()
	action()
	require.Eventually(t, func() bool { return getCount() > previous }, 20*time.Second, time.Millisecond)
}

func (b *localBridge) startUpload(t *testing.T, target, body string) (call pendingCall) {
	b.waitForSequencer(t, func() { call = b.sendHeader(t, target, len(body)) })
	return call
}

// sendChange returns once the request has arrived.
func (b *localBridge) sendChange(t *testing.T, target, body string) pendingCall {
	call := b.startUpload(t, target, body)
	b.waitForSequencer(t, func() { call.writeText(body) })
	return call
}

func (c pendingCall) writeText(text string) {
	_, err := io.WriteString(c.connection, text)
	require.NoError(c.t, err)
}

func (c pendingCall) expectReply(status int, pattern string) {
	c.t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(c.connection), nil)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, status, response.StatusCode, "%s", body)
	require.Regexp(c.t, pattern, string(body))
}

func (b *localBridge) expectExpiry(t *testing.T, id uint64, hasExpiry bool) {
	t.Helper()
	status, err := b.service.Client.GetOrderStatus(t.Context(), 1, id)
	require.NoError(t, err)
	require.EqualValues(t, 3, status.Remaining, "order %d", id)
	require.Equal(t, hasExpiry, status.Order.ExpiryMs != 0, "order %d", id)
}

func TestServerKeepsTheArrivalOrder(t *testing.T) {
	t.Parallel()
	b := startLocalBridge(t)
	formatPlacement := func(id int, fields string) string {
		return fmt.Sprintf(`{"operation":"place_order",%s,"id":%d%s}`, testOrderFields, id, fields)
	}
	const expiry = `,"expires_in":"1h"`

	t.Run("a cancel-all refuses an unsent order and an upload, which delays nothing", func(t *testing.T) {
		body := `{"operations":[` + formatPlacement(1, "") + `]}`
		upload, blocker := b.startUpload(t, "POST /v1/operations", body), b.sequencer.addRequest(false)
		defer blocker.finishRequest()
		unsent := b.sendChange(t, "POST /v1/orders", `{`+testOrderFields+`}`)
		b.sendChange(t, "POST /v1/cancel-all", `{}`).expectReply(200, `"ok"`)
		blocker.finishRequest()
		unsent.expectReply(503, "a later request was sent first")
		b.sendChange(t, "POST /v1/operations", `{"operations":[`+formatPlacement(2, "")+`,`+formatPlacement(3, "")+`]}`).expectReply(200, `"open".*"open"`)
		upload.writeText(body)
		upload.expectReply(503, "a later request was sent first")
	})

	t.Run("a cancel marks only the keyed orders that arrived before it", func(t *testing.T) {
		// These orders wait before their search, because the bridge never closes earlierExpired.
		getKeyedID := func(key string) uint64 {
			return *(&call{request: &http.Request{Header: http.Header{idempotencyHeader: {key}}}}).getIdempotentID()
		}
		sendKeyedOrder := func(key string) *keyedRequest {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/orders?timeout=1h", strings.NewReader(`{`+testOrderFields+`}`))
			request.Header.Set(idempotencyHeader, key)
			go b.newRouter().ServeHTTP(httptest.NewRecorder(), request)
			var pending any
			require.Eventually(t, func() (isPending bool) {
				pending, isPending = b.keyedOrders.pendingIDs.Load(getKeyedID(key))
				return isPending
			}, time.Minute, time.Millisecond)
			return pending.(*keyedRequest)
		}
		earlier, blocker := sendKeyedOrder("earlier"), b.sequencer.addRequest(false)
		defer blocker.finishRequest()
		bundle := b.sendChange(t, "POST /v1/operations", fmt.Sprintf(`{"operations":[{"operation":"cancel_order","id":"%d"},{"operation":"cancel_order","id":"%d"},`+
			`{"operation":"replace_order","id":3,"quantity":"2","price":"1"}]}`, getKeyedID("earlier"), getKeyedID("later")))
		later := sendKeyedOrder("later")
		blocker.finishRequest()
		bundle.expectReply(200, `"open"`)
		require.True(t, earlier.isCancelled.Load())
		require.False(t, later.isCancelled.Load())
	})

	t.Run("a replace finds the order that earlier requests leave", func(t *testing.T) {
		blocker := b.sequencer.addRequest(false)
		defer blocker.finishRequest()
		earlier := b.sendChange(t, "POST /v1/operations",
			`{"operations":[{"operation":"cancel_order","id":2},`+formatPlacement(2, expiry)+`,`+formatPlacement(3, expiry)+`,`+formatPlacement(4, expiry)+`]}`)
		replacements := []pendingCall{
			b.sendChange(t, "PUT /v1/orders/4", testReplacement),
			b.sendChange(t, "POST /v1/operations", `{"operations":[{"operation":"replace_order","id":2,"quantity":"3","price":"1"}]}`),
			b.sendChange(t, "PUT /v1/orders/3", testReplacement),
		}
		blocker.finishRequest()
		earlier.expectReply(200, `"duplicate_order_id"`)
		for _, replacement := range replacements {
			replacement.expectReply(200, `"open":"3"`)
		}
		b.expectExpiry(t, 2, true)
		b.expectExpiry(t, 3, false)
		b.expectExpiry(t, 4, true)
	})

	t.Run("orders wait neither for reads nor for the history of a closed target", func(t *testing.T) {
		// Its query is never answered, so only the loss of its connection ends this replace.
		b.sendChange(t, fmt.Sprintf("PUT /v1/orders/%d?timeout=1h", unansweredOrderID), testReplacement)
		require.Eventually(t, func() bool { return b.droppedCount.Load() > 0 }, time.Minute, time.Millisecond)
		expectedCount := b.handlerCount.Load() + kiwarav1.MaxConnectionQueries
		for range kiwarav1.MaxConnectionQueries {
			b.sendHeader(t, fmt.Sprintf("GET /v1/orders/%d?timeout=1h", unansweredOrderID), 0)
		}
		require.Eventually(t, func() bool { return b.handlerCount.Load() == expectedCount }, time.Minute, time.Millisecond)
		replacement := b.sendChange(t, "PUT /v1/orders/4", testReplacement)
		b.sendChange(t, "POST /v1/orders", `{`+testOrderFields+`}`).expectReply(200, `"open"`)
		replacement.expectReply(200, `"open":"3"`)
	})
}

func TestReplaceWaitsOnlyForAPlacementWithOtherTerms(t *testing.T) {
	s, envelopeDone := &sequencer{}, make(chan struct{})
	placing := s.addRequest(false)
	require.NoError(t, placing.submitInOrder(t.Context(), []protocol.Operation{firstOrder}, func() (<-chan struct{}, error) { return envelopeDone, nil }))
	placing.finishRequest() // It has timed out, and its envelope is pending.
	replacing, placed := s.addRequest(false), trading.TargetTerms{Account: firstOrder.Order.Account}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	resolveTarget := func(ctx context.Context, settled map[uint64]trading.TargetTerms) (trading.Targets, error) {
		return replacing.ResolveTargets(ctx, []uint64{1}, func() (trading.Targets, error) { return trading.Targets{Terms: settled}, nil })
	}
	for _, settled := range []map[uint64]trading.TargetTerms{{}, {1: placed}} {
		targets, err := resolveTarget(ended, settled)
		require.NoError(t, err)
		require.Equal(t, placed, targets.Terms[1])
	}
	_, err := resolveTarget(ended, map[uint64]trading.TargetTerms{1: {ExpiryMS: 1}})
	require.ErrorIs(t, err, context.Canceled)

	close(envelopeDone)
	_, err = resolveTarget(t.Context(), map[uint64]trading.TargetTerms{1: {ExpiryMS: 1}})
	require.NoError(t, err)
	require.Empty(t, s.placements)
}

func TestReplaceIsRefusedIfItsReadMayIncludeALaterCancel(t *testing.T) {
	for _, test := range []struct {
		targetID  uint64
		cancel    protocol.Operation
		isRefused bool
	}{{1, firstCancel, true}, {1, cancelAll, true}, {2, firstCancel, false}} {
		for _, cancelledReadCount := range []int{1, 2} {
			s, readCount := &sequencer{}, 0
			earlierCancel, placing, replacing := s.addRequest(false), s.addRequest(false), s.addRequest(false)
			attemptSubmission(earlierCancel, cancelAll)
			if cancelledReadCount == 2 { // A placement with other terms causes the second read.
				attemptSubmission(placing, protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{ClientOrderID: test.targetID}})
			} else {
				placing.finishRequest()
			}
			_, err := replacing.ResolveTargets(t.Context(), []uint64{test.targetID}, func() (trading.Targets, error) {
				placing.finishRequest()
				if readCount++; readCount < cancelledReadCount {
					return trading.Targets{Terms: map[uint64]trading.TargetTerms{test.targetID: {ExpiryMS: 1}}}, nil
				}
				require.Equal(t, "submitted", attemptSubmission(s.addRequest(false), test.cancel))
				return trading.Targets{}, nil
			})
			require.Equal(t, cancelledReadCount, readCount)
			require.Equal(t, test.isRefused, err != nil, "%+v", test)
		}
	}
}

func TestFilteredCancelAllRefusesNoReplaceOfAClosedOrder(t *testing.T) {
	resolveMissingTarget := func(account protocol.AccountID) error {
		s := &sequencer{}
		_, err := s.addRequest(false).ResolveTargets(t.Context(), []uint64{1}, func() (trading.Targets, error) {
			cancel := protocol.Operation{Kind: protocol.OperationCancelAll, FilterByAccount: true, Account: account}
			require.Equal(t, "submitted", attemptSubmission(s.addRequest(false), cancel))
			return trading.Targets{}, nil
		})
		return err
	}
	require.NoError(t, resolveMissingTarget(firstOrder.Order.Account+1))
	err := resolveMissingTarget(firstOrder.Order.Account)
	knownissue.ExpectFailure(t, 1088, func(t testing.TB) { require.Error(t, err, "the cancel-all may have closed the order") })
}

func TestUnrelatedOrderDoesNotWaitForTheSettlementThatAReplaceNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &sequencer{}
		require.Equal(t, "submitted", attemptSubmission(s.addRequest(false), firstOrder))
		replacing := s.addRequest(false)
		go func() {
			_, _ = replacing.ResolveTargets(t.Context(), []uint64{1}, func() (trading.Targets, error) {
				return trading.Targets{Terms: map[uint64]trading.TargetTerms{1: {Account: firstOrder.Order.Account, ExpiryMS: 1}}}, nil
			})
		}()
		synctest.Wait()
		unrelated := protocol.Operation{Kind: protocol.OperationPlaceOrder, Order: protocol.Order{ClientOrderID: 2, Account: 3, Instrument: 1}}
		outcome := attemptSubmission(s.addRequest(false), unrelated)
		knownissue.ExpectFailure(t, 1089, func(t testing.TB) { require.Equal(t, "submitted", outcome) })
	})
}
