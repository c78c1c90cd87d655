package rest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/lab/modelexchange"
)

const (
	testOrderFields = `"side":"buy","symbol":"AAA-USD","quantity":"2","price":"1"`
	testOrder       = `POST /v1/orders {` + testOrderFields + `}`
	testReplacement = `{"quantity":"3","price":"1"}`
)

func formatOrder(fields string) string {
	return `POST /v1/orders {` + testOrderFields + `,` + fields + `}`
}

// forgetCatalog makes every market unknown to the bridge, as a new one is. The returned function ends the delay of the reloads.
func (b *modelBridge) forgetCatalog() (answerReloads func()) {
	b.server.service = trading.NewService(b.client, modelTrader)
	b.server.cachedService = b.server.service.WithoutQueries()
	gate := make(chan struct{})
	b.client.catalogGate.Store(&gate)
	return func() { close(gate) }
}

func TestReplacePrecedesALaterFilteredCancelAll(t *testing.T) {
	runModel(t, func(t *testing.T, exchange *modelexchange.Exchange, b *modelBridge) {
		b.startRequest(formatOrder(`"id":7`), "").expectReply(200, `"open"`)
		replacement, cancel := b.startRequest("PUT /v1/orders/7 "+testReplacement, ""), b.startRequest(`POST /v1/cancel-all {"account":2}`, "")
		replacement.expectReply(200, `"state":"cancelled"`)
		cancel.expectReply(200, `"ok"`)
		require.Empty(t, exchange.ListOpenOrders(modelTrader))
	})
}

func TestReplacesOfReusedIDsDelayNoLaterOrder(t *testing.T) {
	runModel(t, func(t *testing.T, exchange *modelexchange.Exchange, b *modelBridge) {
		const idCount = 20
		var replacements []*modelCall
		for id := 1; id <= idCount; id++ {
			b.startRequest(formatOrder(fmt.Sprintf(`"id":%d`, id)), "").expectReply(200, `"open"`)
		}
		expectedBatch := b.client.SettledBatch() + 1
		for id := 1; id <= idCount; id++ {
			b.startRequest(fmt.Sprint("DELETE /v1/orders/", id), "")
			b.startRequest(formatOrder(fmt.Sprintf(`"id":%d,"expires_in":"1h"`, id)), "")
			replacements = append(replacements, b.startRequest(fmt.Sprintf("PUT /v1/orders/%d %s", id, testReplacement), ""))
		}
		require.Equal(t, expectedBatch, decodeReply[trading.OrderResult](b.startRequest(testOrder, "")).Batch)
		for index, replacement := range replacements {
			replacement.expectReply(200, `"open":"3"`)
			require.Equal(t, client.GoodTillTime, exchange.ListOpenOrders(modelTrader)[index].TimeInForce)
		}
	})
}

func TestOnlyARepeatedKeyReadsTheHistory(t *testing.T) {
	runModel(t, func(t *testing.T, exchange *modelexchange.Exchange, b *modelBridge) {
		first, simultaneous := b.startRequest(testOrder, "key"), b.startRequest(testOrder, "key")
		reply := first.expectReply(200, `"open"`)
		require.Equal(t, reply, simultaneous.expectReply(200, ``))
		b.startRequest(testOrder, "other key").expectReply(200, `"open"`)
		require.EqualValues(t, 1, b.client.historyQueryCount.Load())

		b.startRequest("POST /v1/cancel-all", "").expectReply(200, `"ok"`)
		time.Sleep(time.Hour - time.Minute)
		require.Equal(t, reply, b.startRequest(testOrder, "key").expectReply(200, ``))
		b.startRequest(formatOrder(`"account":3`), "key").expectReply(422, `idempotency_key_conflict`)
		require.Empty(t, exchange.ListOpenOrders(modelTrader))
		time.Sleep(time.Minute)
		require.NotEqual(t, reply, b.startRequest(testOrder, "key").expectReply(200, `"open"`))
	})
}

func TestKeyedIDsNeverChange(t *testing.T) {
	require.EqualValues(t, uint64(0xac70e12b7a0646f9), computeKeyedID("key"))
}

func TestRequestWaitsUntilEveryEarlierOneIsParsed(t *testing.T) {
	runModel(t, func(t *testing.T, exchange *modelexchange.Exchange, b *modelBridge) {
		parsing := b.server.tickets.takeTicket()
		invalid, order := b.startRequest(`POST /v1/orders {"side":"up"}`, ""), b.startRequest(testOrder, "")
		time.Sleep(time.Second)
		require.Empty(t, exchange.ListOpenOrders(modelTrader))
		parsing.release()
		invalid.expectReply(400, `side is`)
		order.expectReply(200, `"open"`)
	})
}

func TestUploadDelaysNoOtherRequest(t *testing.T) {
	runModel(t, func(t *testing.T, _ *modelexchange.Exchange, b *modelBridge) {
		body, sender := io.Pipe()
		upload := b.serveRequest("the upload", httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/orders", body))
		b.startRequest(`POST /v1/orders {"side":"up"}`, "").expectReply(400, `side is`)
		b.startRequest(testOrder, "").expectReply(200, `"open"`)
		_, err := io.WriteString(sender, `{`+testOrderFields+`}`)
		require.NoError(t, errors.Join(err, sender.Close()))
		upload.expectReply(200, `"open"`)
	})
}

func TestOrderInANewMarketNeitherDelaysNorFollowsALaterRequest(t *testing.T) {
	runModel(t, func(t *testing.T, exchange *modelexchange.Exchange, b *modelBridge) {
		answerReloads := b.forgetCatalog()
		overtaken := b.startRequest(testOrder, "")
		b.startRequest("POST /v1/cancel-all", "").expectReply(200, `"ok"`)
		last := b.startRequest(formatOrder(`"id":7`), "")
		answerReloads()
		overtaken.expectReply(503, `a later request was sent`)
		last.expectReply(200, `"open"`)
		require.Len(t, exchange.ListOpenOrders(modelTrader), 1)
	})
}

func TestReplyThatCannotBeCompletedDoesNotDenyTheEffect(t *testing.T) {
	runModel(t, func(t *testing.T, exchange *modelexchange.Exchange, b *modelBridge) {
		b.startRequest(formatOrder(`"id":7`), "").expectReply(200, `"open"`)
		b.forgetCatalog()
		b.startRequest("PUT /v1/orders/7 "+testReplacement, "").expectReply(504, `"unknown".*order 7 opened in batch`)
		require.EqualValues(t, 3, exchange.ListOpenOrders(modelTrader)[0].Remaining)
	})
}

func TestStatementSendsHeartbeatsWithinItsLines(t *testing.T) {
	runModel(t, func(t *testing.T, _ *modelexchange.Exchange, b *modelBridge) {
		batch := decodeReply[trading.OperationResult](b.startRequest(`POST /v1/transfers {"symbol":"USD","amount":"1","to":4}`, "")).Batch
		const emptyPageCount = 3
		pageCount := 0
		b.client.readPage = func(ctx context.Context, query client.HistoryQuery) (*client.HistoryPage, error) {
			time.Sleep(heartbeatInterval + time.Second)
			pageCount++
			page := &client.HistoryPage{}
			if pageCount <= emptyPageCount {
				page.Next = &query
			}
			if pageCount == 2 {
				for settlement, err := range b.client.Client.ReadHistory(ctx, client.HistoryQuery{Trader: modelTrader, FirstBatch: batch, LastBatch: batch}) {
					require.NoError(t, err)
					page.Settlements = append(page.Settlements, settlement)
				}
			}
			return page, nil
		}
		b.startRequest("GET /v1/statement", "").expectReply(200, `^  ({.*}\n)+{.*}  \n$`)
	})
}

func TestQueriesCountAgainstTheDeliveryTimeout(t *testing.T) {
	for _, line := range []string{testOrder, `POST /v1/orders {"side":"buy","symbol":"AAA-USD","quantity":"2","market":true}`} {
		t.Run(line, func(t *testing.T) {
			runModel(t, func(t *testing.T, _ *modelexchange.Exchange, b *modelBridge) {
				b.forgetCatalog()
				startTime := time.Now()
				b.startRequest(line, "").expectReply(503, `nothing was sent`)
				require.Equal(t, 5*time.Second, time.Since(startTime))
			})
		})
	}
}

// unsentSubmission stays in the SDK's queue until its caller stops waiting.
type unsentSubmission struct{}

func (unsentSubmission) WaitSettled(ctx context.Context) (*client.Result, error) {
	<-ctx.Done()
	return nil, &client.EnvelopeError{Status: client.StatusRefused, Cause: ctx.Err()}
}

type holdingExchange struct{ exchange }

func (holdingExchange) SubmitOperations(client.TraderID, []client.Operation) (submission, error) {
	return unsentSubmission{}, nil
}

func TestSubmissionGetsTheRestOfTheDeliveryTimeout(t *testing.T) {
	runModel(t, func(t *testing.T, _ *modelexchange.Exchange, b *modelBridge) {
		answerReloads := b.forgetCatalog()
		<-b.server.caughtUp
		b.server.exchange = holdingExchange{b.server.exchange}
		startTime := time.Now()
		call := b.startRequest(testOrder, "")
		time.Sleep(4 * time.Second)
		answerReloads()
		call.expectReply(503, `"refused"`)
		require.Equal(t, 5*time.Second, time.Since(startTime))
	})
}

// A proxy repeats a PUT whose connection has failed.
func TestRepeatedReplaceRestoresNoFilledQuantity(t *testing.T) {
	runModel(t, func(t *testing.T, exchange *modelexchange.Exchange, b *modelBridge) {
		b.startRequest(formatOrder(`"id":7`), "").expectReply(200, `"open"`)
		b.startRequest("PUT /v1/orders/7 "+testReplacement, "").expectReply(200, `"open":"3"`)
		b.startRequest(`POST /v1/orders {"side":"sell","symbol":"AAA-USD","account":3,"quantity":"2","price":"1"}`, "").expectReply(200, `"filled"`)
		<-b.startRequest("PUT /v1/orders/7 "+testReplacement, "").done
		openLots := exchange.ListOpenOrders(modelTrader)[0].Remaining
		knownissue.ExpectFailure(t, 1212, func(t testing.TB) { require.EqualValues(t, 1, openLots) })
	})
}
