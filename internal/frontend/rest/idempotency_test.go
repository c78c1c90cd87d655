package rest

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

// sendUntilDecided repeats a request after each 503 and 504, and returns the body of the last response.
func (b *bridge) sendUntilDecided(line string) string {
	for {
		response := b.sendRequest(line)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != http.StatusServiceUnavailable && response.StatusCode != http.StatusGatewayTimeout {
			return string(body)
		}
	}
}

// placeThroughKills retries a keyed order until it gets 200 or 422. It returns "" if the test ends first.
func placeThroughKills(t *testing.T, url, key string) string {
	const order = `POST /v1/orders {"side":"buy","symbol":"AAA-USD","quantity":"1","price":"0.01","one_batch":true}`
	for ; t.Context().Err() == nil; time.Sleep(20 * time.Millisecond) {
		response, err := http.DefaultClient.Do(newRequest(t, url, order, key))
		if err != nil {
			continue
		}
		body, err := io.ReadAll(response.Body)
		response.Body.Close()
		if err == nil && response.StatusCode < http.StatusInternalServerError {
			return string(body)
		}
	}
	return ""
}

func TestTwoBridgesOpenEachKeyOnceThroughKills(t *testing.T) {
	t.Parallel()
	const workerCount, killCount = 16, 8
	first := startBridge(t)
	second := *first
	second.process, second.url = nil, ""
	second.restartProcess("trader.key")
	t.Cleanup(func() { _ = second.process.Wait() }) // The end of the test has killed it.
	bridges, urls := []*bridge{first, &second}, []string{first.url, second.url}

	// Each worker of one bridge has a twin with the same keys at the other.
	var replies [2][workerCount][]string
	var workers sync.WaitGroup
	var replyCount atomic.Int64
	var isStopping atomic.Bool
	for bridgeIndex, url := range urls {
		for worker := range workerCount {
			workers.Go(func() {
				for own := &replies[bridgeIndex][worker]; !isStopping.Load() && t.Context().Err() == nil; replyCount.Add(1) {
					*own = append(*own, placeThroughKills(t, url, fmt.Sprint(worker, "-", len(*own))))
				}
			})
		}
	}
	for kill := range killCount {
		expectedCount := replyCount.Load() + 4*workerCount
		require.Eventually(t, func() bool { return replyCount.Load() > expectedCount }, 2*time.Minute, 7*time.Millisecond)
		if kill == killCount/2 {
			require.NoError(t, first.cluster.Kill(first.cluster.NodeIDs(node.RoleGateway)[0]))
		}
		bridges[kill%2].restartProcess("trader.key")
	}
	isStopping.Store(true)
	workers.Wait()

	sdk, err := client.Dial(t.Context(), client.Config{Network: first.cluster.Network(), Traders: []client.Trader{{ID: 1, Key: protocoltest.DeriveKey("trader", 1)}}})
	require.NoError(t, err)
	defer sdk.Close()
	require.NoError(t, sdk.WaitForEarlierEnvelopes(t.Context()))
	openingBatches, expectedBatches := map[uint64][]uint64{}, map[uint64][]uint64{}
	for settlement, err := range sdk.ReadHistory(t.Context(), client.HistoryQuery{Trader: 1, Kinds: []client.RecordKind{client.RecordOrderOpened}}) {
		require.NoError(t, err)
		for record := range settlement.Traders[0].All() {
			openingBatches[record.Order.ClientOrderID] = append(openingBatches[record.Order.ClientOrderID], settlement.Batch)
		}
	}
	for worker := range workerCount {
		commonCount := min(len(replies[0][worker]), len(replies[1][worker]))
		require.Equal(t, replies[0][worker][:commonCount], replies[1][worker][:commonCount])
		for _, body := range slices.Concat(replies[0][worker], replies[1][worker]) {
			var reply trading.OrderResult
			require.NoError(t, json.Unmarshal([]byte(body), &reply))
			require.Equal(t, "expired", reply.State, body)
			expectedBatches[reply.Order] = []uint64{reply.Batch}
		}
	}
	require.Equal(t, expectedBatches, openingBatches)
}

func TestKeyedOrdersAndReplacesNeedRules5(t *testing.T) {
	t.Parallel()
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RulesVersion = protocol.Rules4
	b := startBridgeOn(t, genesis)
	const refusal = `needs rules version 5, but the network has version 4`
	b.expectReply(formatOrder(`"id":7`), 200, `"open"`)
	b.expectReply("PUT /v1/orders/7 "+testReplacement, 400, refusal)
	b.shell.RequireFailure(refusal, "order replace 7 3 1 --trader 1 --key trader.key --network %s", b.cluster.NetworkPath())
	b.idempotencyKey = "key"
	b.expectReply(testOrder, 400, refusal)

	effectiveBatch, err := b.cluster.Amend(t.Context(), protocol.SetParameters("rules_version", "5"), 20)
	require.NoError(t, err)
	require.NoError(t, b.cluster.WaitForBatch(t.Context(), effectiveBatch))
	b.expectReply(`PUT /v1/dead-man-switch {"delay":"0"}`, 200, `"ok"`) // The bridge has now seen that batch.
	b.expectReply(testOrder, 200, `"open"`)
}
