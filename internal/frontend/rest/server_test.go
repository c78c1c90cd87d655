package rest

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const (
	testToken   = "0123456789abcdef"
	openAPIPath = "../../../docs/openapi.json"
)

var updateOpenAPI = flag.Bool("update-openapi", false, "rewrite docs/openapi.json")

func TestOpenAPIFileIsCurrent(t *testing.T) {
	if *updateOpenAPI {
		require.NoError(t, jsonfile.Write(openAPIPath, buildOpenAPI()))
	}
	expected, err := json.Marshal(buildOpenAPI())
	require.NoError(t, err)
	actual, err := os.ReadFile(openAPIPath)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual), "run this test with -update-openapi")
}

func TestEveryRouteRepliesAsOpenAPIDescribes(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	events, market := b.openStream("/v1/events"), b.openStream("/v1/markets/AAA-USD/events")
	market.expectEvent(`^\[{"batch":\d+,"price":null,"volume":"0",.*"bids":\[\],"asks":\[\]}\]$`)
	b.expectReply(`POST /v1/orders {"side":"sell","symbol":"AAA-USD","quantity":4,"price":100,"account":3}`, 200, `"open"`)
	market.expectEvent(`"ask":"100.00","bids":\[\],"asks":\[{"price":"100.00","quantity":"4"}\]`)
	resumedPath := "/v1/markets/AAA-USD/events?after_batch=" + market.lastID
	b.expectReply(`POST /v1/orders {"side":"buy","symbol":"BBB-USD","quantity":10,"price":1,"id":0}`, 400, `id is 0`)
	b.expectReply(`POST /v1/orders {"side":"buy","symbol":"BBB-USD","quantity":10,"price":1,"one_batch":false,"expires_in":"1h"}`, 200, `"open"`)
	var unknown errorReply
	b.pauseLedger(func() {
		body := b.expectReply(`POST /v1/transfers {"symbol":"USD","amount":"1","from":2,"to":3,"id":5,"timeout":"1s"}`, 504, `"unknown"`)
		require.NoError(t, json.Unmarshal([]byte(body), &unknown))
	})
	replacementKey := protocoltest.DeriveKey("replacement", 1).PublicKey().String()
	_, err := b.cluster.Amend(t.Context(), protocol.ReplaceTraderKey("1", replacementKey), 20)
	require.NoError(t, err)
	events.waitForEvent(`"type":"status_changed".*"replacement_key":"` + replacementKey)
	b.expectReply("GET /v1/status", 200, `"suspended":false,"replacement_key":"`+replacementKey+`","replacement_time":"\d`)

	replacer := strings.NewReplacer("{symbol}/trades", "AAA-USD/trades", "{id}", "18446744073709551615", "{symbol}", "BBB-USD", "{account}", "3", "{handle}", string(unknown.Handle))
	cases := map[string]struct{ body, pattern string }{
		"POST /v1/orders":              {`{"side":"buy","symbol":"AAA-USD","quantity":"10","price":"100","id":18446744073709551615}`, `"filled":"4"`},
		"PUT /v1/orders/{id}":          {`{"quantity":"5","price":"99","expected_open":"6"}`, `"open":"5"`},
		"POST /v1/cancel-all":          {`{"symbol":"AAA-USD"}`, `"ok"`},
		"PUT /v1/dead-man-switch":      {`{"delay":"1h"}`, `"ok"`},
		"POST /v1/transfers":           {`{"symbol":"USD","amount":"1","to":3,"id":5}`, `"already_applied"`},
		"POST /v1/operations":          {`{"operations":[{"operation":"cancel_order","id":"9"}]}`, `"unknown_order"`},
		"GET /v1/status":               {``, `"replacement_key":null`},
		"GET /v1/orders/{id}":          {``, `"state":"cancelled".*"filled":"4"`},
		"GET /v1/resolutions/{handle}": {``, `"applied"`},
	}
	for _, r := range routes {
		if r.name == "listAccountStatuses" {
			b.expectReply("PUT /v1/accounts/3/block", 200, `"ok"`)
			b.expectReply(`POST /v1/orders {"side":"buy","symbol":"BBB-USD","quantity":10,"price":1,"account":3}`, 422, `trader_suspended`)
			b.expectReply("GET "+r.path, 200, `^\[{"account":3,"blocked":true,"frozen":false,"allowed_assets":null,[^{]*$`)
		}
		if test := cases[r.method+" "+r.path]; r.format != formatEvents {
			require.Contains(t, b.expectReply(r.method+" "+replacer.Replace(r.path)+" "+test.body, 200, test.pattern), "{", r.path)
		}
	}
	require.NotEmpty(t, b.sendRequest("GET /v1/orders").Header.Get(batchHeader))
	require.NotEmpty(t, b.sendRequest("GET /v1/statement?to=2999-01-01").Header.Get(nextBatchHeader))
	for _, pattern := range []string{`"order_opened".*"type":"fill"`, `"reason":"cancelled"`, `"order_rejected"`, `"status_changed".*"replacement_key":null`} {
		events.waitForEvent(pattern)
	}
	resumed := b.openStream(resumedPath)
	resumed.expectEvent(`^\[\]$`)
	for _, stream := range []*eventStream{market, resumed} {
		stream.expectEvent(`"price":"100.00","volume":"4","imbalance":"6","bid":"100.00","ask":null`)
		stream.expectEvent(`"bid":"99.00"`)
	}
}

func TestOperationsShareABatch(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	sendOperations := func(operations ...string) (rows []trading.BundleResult, summaries []string) {
		require.NoError(t, json.Unmarshal([]byte(b.expectReply(`POST /v1/operations {"operations":[`+strings.Join(operations, ",")+`]}`, 200, ``)), &rows))
		for _, row := range rows {
			summaries = append(summaries, strings.Join(strings.Fields(fmt.Sprint(row.Result, " ", row.State, " ", row.Filled, " ", row.Open)), " "))
		}
		return rows, summaries
	}
	const place = `{"operation":"place_order","symbol":"AAA-USD","id":%d,"side":%q,"quantity":%d,"price":%d,"account":%d}`
	const replace = `{"operation":"replace_order","id":%d,"quantity":%d,"price":%d,"expected_open":%d}`
	rows, summaries := sendOperations(fmt.Sprintf(place, 1, "buy", 10, 99, 2), fmt.Sprintf(place, 2, "sell", 10, 101, 2),
		fmt.Sprintf(place, 3, "buy", 1, 999999999, 3), fmt.Sprintf(place, 4, "sell", 4, 99, 3), `{"operation":"set_dead_man_switch","delay":"1h"}`)
	require.Equal(t, []string{"ok open 4 6", "ok open 0 10", "insufficient_funds", "ok filled 4 0", "ok"}, summaries)
	for _, row := range rows {
		require.Equal(t, rows[0].Batch, row.Batch)
	}
	_, summaries = sendOperations(fmt.Sprintf(replace, 1, 10, 98, 10), fmt.Sprintf(replace, 4, 1, 98, 1), fmt.Sprintf(replace, 2, 7, 102, 10))
	require.Equal(t, []string{"replace_mismatch", "unknown_order", "ok open 0 7"}, summaries)
	var timedOut errorReply
	b.pauseMatchers(func() {
		request := fmt.Sprintf(`POST /v1/operations {"timeout":"2s","operations":[`+replace+`,{"operation":"set_dead_man_switch","delay":"1h"}]}`, 4, 1, 98, 1)
		require.NoError(t, json.Unmarshal([]byte(b.expectReply(request, 504, `"unknown"`)), &timedOut))
	})
	b.expectReply("GET /v1/resolutions/"+string(timedOut.Handle), 200, `"result":"unknown_order ok"`)
	b.expectReply(`PUT /v1/orders/4 {"quantity":"1","price":"1"}`, 422, `"code":"unknown_order"`)
	b.expectReply(`GET /v1/orders/4`, 200, `"state":"filled"`)
	b.expectReply(`PUT /v1/orders/1 {"quantity":"1","price":"1.001"}`, 422, `"code":"invalid_price"`)
	b.expectReply(`PUT /v1/orders/1 {"quantity":"1","price":"1","expected_open":"10"}`, 422, `"code":"replace_mismatch"`)

	var placements, replacements []string
	for id := 100; id < 100+protocol.MaxBodyOperations; id++ {
		placements, replacements = append(placements, fmt.Sprintf(place, id, "buy", 1, 50, 2)), append(replacements, fmt.Sprintf(replace, id+1, 2, 51, 1))
	}
	_, summaries = sendOperations(placements...)
	require.Equal(t, slices.Repeat([]string{"ok open 0 1"}, protocol.MaxBodyOperations), summaries)
	_, summaries = sendOperations(replacements...)
	require.Equal(t, append(slices.Repeat([]string{"ok open 0 2"}, protocol.MaxBodyOperations-1), "unknown_order"), summaries)
}

func TestIdempotencyKeyOutlivesTheBridge(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	const transfer, order = `POST /v1/transfers {"symbol":"USD","amount":"1","to":3}`, `POST /v1/orders {"side":"buy","symbol":"AAA-USD","quantity":"2","price":"1"`
	b.expectReply(`POST /v1/orders {"side":"sell","symbol":"AAA-USD","quantity":"9","price":"1","account":3}`, 200, `"open"`)
	b.idempotencyKey = "first"
	b.expectReply(transfer, 200, `"ok"`)
	reply := b.expectReply(order+`}`, 200, `"state":"filled"`)
	b.restartProcess("trader.key")
	b.expectReply(transfer, 200, `"already_applied"`)
	require.Equal(t, reply, b.expectReply(order+`}`, 200, ``))
	b.expectReply(strings.Replace(transfer, `"1"`, `"2"`, 1), 422, `movement_id_conflict`)
	b.expectReply(order+`,"one_batch":true}`, 422, `idempotency_key_conflict`)
	b.expectReply(strings.Replace(transfer, `}`, `,"id":1}`, 1), 400, `cannot be used with the header`)
	b.expectReply(order+`,"id":1}`, 400, `cannot be used with the header`)
	b.expectReply(`PUT /v1/orders/1 {"quantity":"1","price":"1"}`, 400, `does not support the header`)

	b.idempotencyKey = "second"
	b.pauseMatchers(func() {
		for range 2 {
			response := b.sendRequest(order + `,"timeout":"1s"}`)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			b.checkSchema(response, string(body))
			require.Regexp(t, `^(504 {"code":"unknown"|503 {"code":"(unavailable|refused)")`, fmt.Sprintf("%d %s", response.StatusCode, body))
		}
	})
	require.Contains(t, b.sendUntilDecided(order+`}`), `"state":"filled"`)
	b.expectReply(`GET /v1/orders`, 200, `"quantity":"9","open":"5"`)
}

func TestReadOnlyKeyIsForbiddenToSend(t *testing.T) {
	t.Parallel()
	b, key := startBridge(t), protocoltest.DeriveKey("reader", 1)
	require.NoError(t, client.WriteKey(filepath.Join(b.shell.Directory, "reader.key"), key))
	b.shell.RequireSuccess("trader add-key --read-only %s --trader 1 --key trader.key --network %s", key.PublicKey(), b.cluster.NetworkPath())
	b.restartProcess("reader.key")
	b.expectReply(`POST /v1/cancel-all`, 403, `"permission_denied".*read-only`)
	b.expectReply(`GET /v1/balances`, 200, `"USD"`)
	b.expectReply(`GET /v1/balances?account=4`, 403, `"permission_denied"`)
	b.shell.RequireFailure("read-only", "fix --directory fix --password secret --listen %s --trader 1 --key reader.key --network %s",
		clustertest.FindFreeAddress(t), b.cluster.NetworkPath())
}

func TestScopedKeyServesOnlyItsAccount(t *testing.T) {
	t.Parallel()
	b, key := startBridge(t), protocoltest.DeriveKey("desk", 1)
	require.NoError(t, client.WriteKey(filepath.Join(b.shell.Directory, "desk.key"), key))
	b.shell.RequireSuccess("trader add-key --trade-only --accounts 3 %s --trader 1 --key trader.key --network %s", key.PublicKey(), b.cluster.NetworkPath())
	b.restartProcess("desk.key")
	const order = `POST /v1/orders {"symbol":"AAA-USD","side":"buy","quantity":"1","price":"1"`
	b.expectReply(order+`}`, 200, `"state":"open"`)
	b.expectReply(order+`,"account":2}`, 422, `"not_authorized"`)
	b.expectReply(`GET /v1/orders`, 200, `"account":3`)
	b.expectReply(`GET /v1/balances?account=2`, 403, `"permission_denied".*accounts 3 to 3`)
	b.shell.RequireFailure("limited to some accounts", "fix --directory fix --password secret --listen %s --trader 1 --key desk.key --network %s",
		clustertest.FindFreeAddress(t), b.cluster.NetworkPath())
}

func TestInvalidRequestsPlaceNothing(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	const order = `POST /v1/orders {"symbol":"AAA-USD","quantity":"1",`
	const placement = `{"operation":"place_order","symbol":"AAA-USD","quantity":"1","side":"buy","price":"1","id":1}`
	for line, pattern := range map[string]string{
		order + `"side":"buy"}`:                                                                                              `price.* is required`,
		order + `"side":"cancel-all","price":"1"}`:                                                                           `side is .*expected one of`,
		order + `"side":"buy","price":"1","reduce_only":true}`:                                                               `reduce_only.* is unknown`,
		order + `"side":"buy","price":"1","save_acknowledgment":"saved"}`:                                                    `save_acknowledgment.* is unknown`,
		order + `"side":"buy","price":"1","price":"2"}`:                                                                      `price.* is repeated`,
		order + `"side":"buy","price":"1","account":null}`:                                                                   `account.* is null`,
		order + `"side":"buy","price":"1","account":"0x2"}`:                                                                  `account.*0x2`,
		order + `"side":"buy","price":1e2}`:                                                                                  `price is .*1e2`,
		order + `"side":"buy","price":"--one-batch"}`:                                                                        `price is .*--one-batch`,
		order + strings.Repeat(" ", maxBodyBytes):                                                                            `exceeds the limit`,
		order + `"side":"buy","price":"1","expires_in":60}`:                                                                  `"expires_in: got`,
		`POST /v1/transfers {"symbol":"USD","amount":"1"}`:                                                                   `to.* is required`,
		`POST /v1/operations {"operations":[]}`:                                                                              `length of operations is 0`,
		`POST /v1/operations {"operations":[{"id":1}]}`:                                                                      `operations\[0\].*expected one of`,
		`POST /v1/operations {"operations":[` + placement + `,{"operation":"cancel_order"}]}`:                                `operations\[1\].*id.* is required`,
		`POST /v1/operations {"operations":[{"operation":"cancel_order","id":1,"id":2}]}`:                                    `id.* is repeated`,
		`POST /v1/operations {"operations":[` + placement + `,` + placement + `]}`:                                           `operations\[1\].*also opens order 1`,
		`POST /v1/operations {"operations":[` + placement + `,{"operation":"replace_order","id":1,"quantity":1,"price":1}]}`: `operations\[1\].*also opens order 1`,
		`GET /v1/events?after_batch=20300131`:                                                                                `expected at most the settled batch`,
		`GET /v1/statement?from=20300131`:                                                                                    `expected at most the settled batch`,
		`PUT /v1/orders/1 {"quantity":"-1","price":"1"}`:                                                                     `quantity .*-1.* is not a positive decimal`,
		`PUT /v1/orders/1 {"quantity":"1","price":"1","expected_open":"0"}`:                                                  `expected_open is invalid`,
		`GET /v1/orders/first`:                                                                                               `"id: got`,
		`GET /v1/events?after_batch=1;`:                                                                                      `semicolon`,
		`GET /v1/events?after_batch=-1`:                                                                                      `after_batch`,
	} {
		b.expectReply(line, 400, pattern)
	}
	b.expectReply(order+`"side":"buy","price":"999999999"}`, 422, `"code":"insufficient_funds"`)
	b.expectReply(`DELETE /v1/orders/7`, 422, `"code":"unknown_order"`)
	b.expectReply(`PUT /v1/orders/7 {"quantity":"2","price":"1.5"}`, 422, `amend_order id=7 quantity=2 price=1.5`)
	b.expectReply(`GET /v1/orders/8`, 404, `"code":"not_found"`)
	b.expectReply(`POST /v1/order`, 404, `"code":"not_found"`)
	b.expectReply(`GET /v1/orders`, 200, `^\[\]`)
}

func TestListingsAfterTheStartAreServed(t *testing.T) {
	t.Parallel()
	b := startBridge(t)
	sdk, err := client.Dial(t.Context(), client.Config{Network: b.cluster.Network(), Traders: []client.Trader{
		{ID: 0, Key: protocoltest.DeriveKey("trader", 0)}, {ID: 1, Key: protocoltest.DeriveKey("trader", 1)},
	}})
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	executeOperation := func(trader client.TraderID, operation client.Operation) {
		_, err := sdk.Execute(t.Context(), trader, operation)
		for ; client.IsOverloaded(err); _, err = sdk.Execute(t.Context(), trader, operation) {
			time.Sleep(100 * time.Millisecond)
		}
		require.NoError(t, err)
		b.expectReply(`PUT /v1/dead-man-switch {"delay":"0"}`, 200, `"ok"`) // The bridge has now seen that batch.
	}
	for index, path := range []string{"orders", "orders/2", "markets/NEW2/depth"} {
		executeOperation(0, client.NewListInstrument(client.InstrumentDefinition{Symbol: fmt.Sprint("NEW", index), Base: 1, LotUnits: 7, TickUnits: 7}))
		executeOperation(1, client.NewPlaceOrder(client.Order{ClientOrderID: uint64(1 + index), Account: 2, Instrument: client.InstrumentID(2 + index), TimeInForce: client.GoodTillCancelled, Quantity: 1, Price: 1}))
		b.expectReply("GET /v1/"+path, 200, `"7"`)
	}
	for index, path := range []string{"balances", "statement"} {
		executeOperation(0, client.NewRegisterAsset(client.AssetDefinition{Symbol: fmt.Sprint("NEW", index)}))
		executeOperation(0, client.NewIssue(2, client.AssetID(3+index), 1))
		b.expectReply("GET /v1/"+path, 200, fmt.Sprint(`"asset":"NEW`, index))
	}
}

func TestPythonExample(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("python3"); err != nil && os.Getenv("CI") == "" {
		t.Skip("python3 is not installed")
	}
	command := exec.CommandContext(t.Context(), "python3", "../../../examples/python/trade.py", startBridge(t).url, "AAA-USD", "10", "99.50")
	command.Env = append(os.Environ(), "KIWARA_REST_TOKEN="+testToken, "no_proxy=*")
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Regexp(t, `(?s)is open .*order_opened.*order_closed`, string(output))
}
