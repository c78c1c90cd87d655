package rest

import (
	"context"
	"encoding/json"
	"iter"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/lab/modelexchange"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const modelTrader = 1

// unmodelledQueries panics in each method that the model lacks.
type unmodelledQueries struct{ trading.Exchange }

// modelClient lets a test count and delay the queries that a change can make.
type modelClient struct {
	*modelexchange.Client
	unmodelledQueries
	historyQueryCount atomic.Int64
	// catalogGate, unless it is nil, delays GetCatalog until it is closed.
	catalogGate atomic.Pointer[chan struct{}]
	// readPage replaces GetHistory.
	readPage func(context.Context, client.HistoryQuery) (*client.HistoryPage, error)
}

func (c *modelClient) SubmitOperations(trader client.TraderID, operations []client.Operation) (submission, error) {
	return c.Submit(trader, operations...)
}

func (c *modelClient) GetCatalog(ctx context.Context) (*client.Catalog, error) {
	gate := c.catalogGate.Load()
	if gate != nil {
		select {
		case <-*gate:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return c.Client.GetCatalog(ctx)
}

func (c *modelClient) ReadHistory(ctx context.Context, query client.HistoryQuery) iter.Seq2[*client.Settlement, error] {
	c.historyQueryCount.Add(1)
	if query.FirstBatch != query.LastBatch {
		panic("a change searched the history")
	}
	return c.Client.ReadHistory(ctx, query)
}

func (c *modelClient) GetHistory(ctx context.Context, query client.HistoryQuery) (*client.HistoryPage, error) {
	return c.readPage(ctx, query)
}

// modelGateway is a client of one gateway, whose history starts within every key's retention.
type modelGateway struct{ *modelexchange.Client }

func (modelGateway) FindBatch(context.Context, time.Time) (uint64, error) { return 1, nil }

// modelBridge is the bridge's handler on a model exchange, in a synctest bubble.
type modelBridge struct {
	t       *testing.T
	client  *modelClient
	server  *server
	handler http.Handler
}

func startModelBridge(t *testing.T, exchange *modelexchange.Exchange) *modelBridge {
	trader, settlements := client.Trader{ID: modelTrader, Key: protocoltest.DeriveKey("trader", modelTrader)}, newSettlementSignal()
	b := &modelBridge{t: t, client: &modelClient{Client: exchange.Dial(client.Config{Traders: []client.Trader{trader}, OnSettlement: settlements.handleSettlement})}}
	t.Cleanup(b.client.Close)
	var err error
	b.server, err = newServer(t.Context(), b.client, trader, settlements)
	require.NoError(t, err)
	b.server.service.DialGateway = func(context.Context, int) (trading.GatewayReader, error) {
		return modelGateway{exchange.Dial(client.Config{Traders: []client.Trader{trader}})}, nil
	}
	b.handler = b.server.newRouter()
	return b
}

// runModel gives run a bridge on an exchange without faults.
func runModel(t *testing.T, run func(*testing.T, *modelexchange.Exchange, *modelBridge)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		exchange := modelexchange.Start(t, protocoltest.NewGenesis(), 1)
		run(t, exchange, startModelBridge(t, exchange))
	})
}

// modelCall is a request. Its other fields are valid once done is closed.
type modelCall struct {
	t    *testing.T
	line string
	done chan struct{}
	*httptest.ResponseRecorder
}

// SetWriteDeadline lets a handler stream to the recorder, whose writes never block.
func (*modelCall) SetWriteDeadline(time.Time) error { return nil }

// startRequest takes the arguments of newRequest. It returns once the request waits or has ended.
func (b *modelBridge) startRequest(line, idempotencyKey string) *modelCall {
	return b.serveRequest(line, newRequest(b.t, "", line, idempotencyKey))
}

func (b *modelBridge) serveRequest(line string, request *http.Request) *modelCall {
	call := &modelCall{b.t, line, make(chan struct{}), httptest.NewRecorder()}
	go func() {
		defer close(call.done)
		b.handler.ServeHTTP(call, request)
	}()
	synctest.Wait()
	return call
}

func (c *modelCall) expectReply(status int, pattern string) string {
	c.t.Helper()
	<-c.done
	require.Equal(c.t, status, c.Code, "%s: %s", c.line, c.Body)
	require.Regexp(c.t, pattern, c.Body.String(), c.line)
	return c.Body.String()
}

func decodeReply[Reply any](c *modelCall) (reply Reply) {
	<-c.done
	require.NoError(c.t, json.Unmarshal(c.Body.Bytes(), &reply), "%s: %s", c.line, c.Body)
	return reply
}
