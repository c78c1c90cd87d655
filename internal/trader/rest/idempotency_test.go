package rest

import (
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
	"kiwara.example/kiwara/internal/trader/listener"
	"kiwara.example/kiwara/internal/trader/witness/witnesstest"
)

func TestOneGatewayCannotCauseADuplicateOrder(t *testing.T) {
	t.Parallel()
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

func TestTwoBridgesPlaceAKeyedOrderOnce(t *testing.T) {
	t.Parallel()
	const keyCount, order = 12, `POST /v1/orders {"side":"buy","symbol":"AAA-USD","quantity":"1","price":"1","timeout":"2m"}`
	first := startBridge(t)
	first.expectReply(`POST /v1/orders {"side":"sell","symbol":"AAA-USD","quantity":"99","price":"1","account":3}`, 200, `"open"`)
	second := *first
	second.process = nil
	second.restartProcess("trader.key")
	t.Cleanup(func() { _ = second.process.Wait() }) // The end of the test has killed it.
	for index := range keyCount {
		first.idempotencyKey, second.idempotencyKey = fmt.Sprint(index), fmt.Sprint(index)
		var replies [2]string
		var requests sync.WaitGroup
		for i, b := range []*bridge{first, &second} {
			requests.Go(func() {
				// The second request follows by up to a batch interval, and so may reach the next batch.
				time.Sleep(time.Duration(i*index) * b.cluster.Network().Parameters.BatchInterval() / keyCount)
				replies[i] = b.sendUntilDecided(order)
			})
		}
		requests.Wait()
		require.Contains(t, replies[0], `"state":"filled"`)
		require.Equal(t, replies[0], replies[1])
	}
	first.idempotencyKey = ""
	first.expectReply(`POST /v1/cancel-all {"account":2}`, 200, `"ok"`) // This makes the next read current.
	first.expectReply(`GET /v1/orders`, 200, fmt.Sprintf(`"quantity":"99","open":"%d"`, 99-keyCount))
}

// sendUntilDecided repeats a request after each 503, and returns the body of the last response.
func (b *bridge) sendUntilDecided(line string) string {
	for {
		response := b.sendRequest(line)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable {
			return string(body)
		}
	}
}

func TestKeyOutlivesALongerBatchInterval(t *testing.T) {
	t.Parallel()
	const order, intervalMS = `POST /v1/orders {"side":"buy","symbol":"AAA-USD","quantity":"1","price":"1","one_batch":true,"timeout":"2m"}`, 15_000
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.BatchIntervalMS = 50
	b := startBridgeOn(t, genesis)
	b.idempotencyKey = "key"
	reply := b.sendUntilDecided(order)
	require.Contains(t, reply, `"state":"expired"`)
	effectiveBatch, err := b.cluster.Amend(t.Context(), protocol.SetParameters("batch_interval_ms", fmt.Sprint(intervalMS)), uint64(orderKeyLifetime.Milliseconds()/intervalMS))
	require.NoError(t, err)
	require.NoError(t, b.cluster.WaitForBatch(t.Context(), effectiveBatch))
	b.expectReply(`GET /v1/orders`, 200, ``)
	b.expectReply(order, 200, regexp.QuoteMeta(reply))
}

func TestCancelMarksOnlyTheKeyedOrdersThatItSelects(t *testing.T) {
	const cancelOne, cancelAll = protocol.OperationCancelOrder, protocol.OperationCancelAll
	for _, test := range []struct {
		operation   protocol.Operation
		isCancelled bool
	}{
		{protocol.Operation{Kind: cancelOne, TargetOrderID: 7}, true}, {protocol.Operation{Kind: cancelOne, TargetOrderID: 8}, false}, {protocol.Operation{Kind: cancelAll}, true},
		{protocol.Operation{Kind: cancelAll, FilterByAccount: true, Account: 2, FilterByInstrument: true, Instrument: 1}, true},
		{protocol.Operation{Kind: cancelAll, FilterByAccount: true, Account: 3}, false},
		{protocol.Operation{Kind: cancelAll, FilterByInstrument: true}, false},
	} {
		orders, pending := &keyedOrders{}, &keyedRequest{sequence: 5, order: protocol.Order{ClientOrderID: 7, Account: 2, Instrument: 1}}
		orders.pendingIDs.Store(uint64(7), pending)
		orders.observeCancels([]protocol.Operation{test.operation}, 4)
		require.False(t, pending.isCancelled.Load(), "an earlier request has %+v", test.operation)
		orders.observeCancels([]protocol.Operation{test.operation}, 6)
		require.Equal(t, test.isCancelled, pending.isCancelled.Load(), "%+v", test.operation)
	}
}
