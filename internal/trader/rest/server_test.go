package rest

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/localnet/cluster"
	"kiwara.example/kiwara/internal/localnet/cluster/clustertest"
	"kiwara.example/kiwara/internal/node"
	"kiwara.example/kiwara/internal/platform/jsonfile"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

const testToken = "0123456789abcdef"

var updateOpenAPI = flag.Bool("update-openapi", false, "rewrite docs/openapi.json")

func TestOpenAPIFileIsCurrent(t *testing.T) {
	const path = "../../../docs/openapi.json"
	if *updateOpenAPI {
		require.NoError(t, jsonfile.Write(path, buildOpenAPI()))
	}
	expected, err := json.Marshal(buildOpenAPI())
	require.NoError(t, err)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(actual), "run this test with -update-openapi")
}

type bridge struct {
	t       testing.TB
	url     string
	cluster *cluster.Cluster
}

func startBridge(t testing.TB) *bridge {
	genesis := protocoltest.NewGenesis()
	genesis.Parameters.RevealMode = protocol.RevealEscrow
	shell, address := clustertest.NewShell(t, clustertest.BuildExecutable(t)), clustertest.FindFreeAddress(t)
	b := &bridge{t, "http://" + address, clustertest.Start(t, cluster.Options{Genesis: genesis, Executable: shell.Executable, LedgerCount: 3})}
	require.NoError(t, client.WriteKey(filepath.Join(shell.Directory, "trader.key"), protocoltest.DeriveKey("trader", 1)))
	command := "rest --trader 1 --key trader.key --network " + b.cluster.NetworkPath()
	shell.RequireFailure("expected at least 16", "%s --token short", command)
	process, _ := shell.StartCommand("%s --token %s --listen %s", command, testToken, address)
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test has killed it.
	require.Eventually(t, func() bool {
		response, err := http.Get(b.url + "/v1/orders")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusUnauthorized
	}, time.Minute, 50*time.Millisecond)
	return b
}

// sendRequest takes the method, the path and any body, separated by spaces.
func (b *bridge) sendRequest(line string) *http.Response {
	parts := append(strings.SplitN(line, " ", 3), "")
	request, err := http.NewRequestWithContext(b.t.Context(), parts[0], b.url+parts[1], strings.NewReader(parts[2]))
	require.NoError(b.t, err)
	request.Header.Set("Authorization", "bearer "+testToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(b.t, err)
	return response
}

func (b *bridge) expectReply(line string, status int, pattern string) string {
	b.t.Helper()
	response := b.sendRequest(line)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(b.t, err)
	require.Equal(b.t, status, response.StatusCode, "%s: %s", line, body)
	require.Regexp(b.t, pattern, string(body), line)
	return string(body)
}

func TestEveryRouteRepliesWithItsDocumentedColumns(t *testing.T) {
	b := startBridge(t)
	events := bufio.NewScanner(b.sendRequest("GET /v1/events").Body)
	b.expectReply(`POST /v1/orders {"side":"sell","symbol":"AAA-USD","quantity":4,"price":100,"account":3}`, 200, `"open"`)
	b.expectReply(`POST /v1/orders {"side":"buy","symbol":"BBB-USD","quantity":10,"price":1,"id":0}`, 400, `id is 0`)
	b.expectReply(`POST /v1/orders {"side":"buy","symbol":"BBB-USD","quantity":10,"price":1,"one_batch":false,"expires_in":"1h"}`, 200, `"open"`)
	for _, ledger := range []node.ID{node.Ledger(0), node.Ledger(1)} {
		require.NoError(t, b.cluster.Pause(ledger))
	}
	var unknown errorReply
	require.NoError(t, json.Unmarshal([]byte(b.expectReply(`POST /v1/transfers {"symbol":"USD","amount":"1","from":2,"to":3,"id":5,"timeout":"1s"}`, 504, `"unknown"`)), &unknown))
	for _, ledger := range []node.ID{node.Ledger(0), node.Ledger(1)} {
		require.NoError(t, b.cluster.Resume(ledger))
	}
	replacer := strings.NewReplacer("{symbol}/trades", "AAA-USD/trades", "{id}", "18446744073709551615", "{symbol}", "BBB-USD", "{handle}", string(unknown.Handle))
	cases := map[string]struct{ body, pattern string }{
		"POST /v1/orders":              {`{"side":"buy","symbol":"AAA-USD","quantity":"10","price":"100","id":18446744073709551615}`, `"filled":"4"`},
		"PUT /v1/orders/{id}":          {`{"quantity":"5","price":"99"}`, `"open":"5"`},
		"POST /v1/cancel-all":          {`{"symbol":"AAA-USD"}`, `"ok"`},
		"PUT /v1/dead-man-switch":      {`{"delay":"1h"}`, `"ok"`},
		"POST /v1/transfers":           {`{"symbol":"USD","amount":"1","to":3,"id":5}`, `"already_applied"`},
		"GET /v1/orders/{id}":          {``, `"filled":"4".*"state":"cancelled"`},
		"GET /v1/resolutions/{handle}": {``, `"applied"`},
	}
	for _, r := range routes {
		test := cases[r.method+" "+r.path]
		body := b.expectReply(r.method+" "+replacer.Replace(r.path)+" "+test.body, 200, test.pattern)
		require.Equal(t, r.reply == replyArray, body[0] == '[', r.path)
		var first map[string]any
		require.NoError(t, json.NewDecoder(strings.NewReader(strings.TrimPrefix(body, "["))).Decode(&first), r.path)
		for column := range strings.FieldsSeq(r.columns) {
			if require.Contains(t, first, column, r.path); first[column] != nil {
				require.IsType(t, map[string]any{"string": "", "integer": 0.0, "boolean": false}[getFieldType(column)], first[column], "%s %s", r.path, column)
			}
		}
	}
	require.NotEmpty(t, b.sendRequest("GET /v1/orders").Header.Get(batchHeader))
	for !strings.Contains(events.Text(), `"reason":"cancelled"`) {
		require.True(t, events.Scan())
	}
}

func TestInvalidRequestsPlaceNothing(t *testing.T) {
	b := startBridge(t)
	const order = `POST /v1/orders {"symbol":"AAA-USD","quantity":"1",`
	for line, pattern := range map[string]string{
		order + `"side":"buy"}`:                                           `price.* is required`,
		order + `"side":"cancel-all","price":"1"}`:                        `expected buy or sell`,
		order + `"side":"buy","price":"1","post_only":true}`:              `post_only.* is unknown`,
		order + `"side":"buy","price":"1","save_acknowledgment":"saved"}`: `save_acknowledgment.* is unknown`,
		order + `"side":"buy","price":"1","price":"2"}`:                   `price.* is repeated`,
		order + `"side":"buy","price":"1","account":null}`:                `account.* is null`,
		order + `"side":"buy","price":"1","account":"0x2"}`:               `account.*0x2`,
		order + `"side":"buy","price":1e2}`:                               `price is .*1e2`,
		order + `"side":"buy","price":"--one-batch"}`:                     `price is .*--one-batch`,
		order + strings.Repeat(" ", maxBodyBytes):                         `exceeds the limit`,
		order + `"side":"buy","price":"1","expires_in":60}`:               `"expires_in: expected duration`,
		`POST /v1/transfers {"symbol":"USD","amount":"1"}`:                `to.* is required`,
		`GET /v1/orders/first`:                                            `"id: got`,
		`GET /v1/events?after_batch=1;`:                                   `semicolon`,
		`GET /v1/events?after_batch=-1`:                                   `after_batch`,
	} {
		b.expectReply(line, 400, pattern)
	}
	b.expectReply(order+`"side":"buy","price":"999999999"}`, 422, `"code":"insufficient_funds"`)
	b.expectReply(`DELETE /v1/orders/7`, 422, `"code":"unknown_order"`)
	b.expectReply(`GET /v1/orders/8`, 404, `"code":"not_found"`)
	b.expectReply(`POST /v1/order`, 404, `"code":"not_found"`)
	b.expectReply(`GET /v1/orders`, 200, `^\[\]`)
}

func TestListingsAfterTheStartAreServed(t *testing.T) {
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
	if _, err := exec.LookPath("python3"); err != nil && os.Getenv("CI") == "" {
		t.Skip("python3 is not installed")
	}
	command := exec.CommandContext(t.Context(), "python3", "../../../examples/python/trade.py", startBridge(t).url, "AAA-USD", "10", "99.50")
	command.Env = append(os.Environ(), "KIWARA_REST_TOKEN="+testToken, "no_proxy=*")
	output, err := command.CombinedOutput()
	require.NoError(t, err, string(output))
	require.Regexp(t, `(?s)is open .*order_opened.*order_closed`, string(output))
}

// BenchmarkOrders keeps about 1,000 orders in flight.
func BenchmarkOrders(b *testing.B) {
	started := startBridge(b)
	http.DefaultTransport.(*http.Transport).MaxIdleConns, http.DefaultTransport.(*http.Transport).MaxIdleConnsPerHost = 0, maxConcurrentRequests
	b.SetParallelism(1000/runtime.GOMAXPROCS(0) + 1)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			started.expectReply(`POST /v1/orders {"side":"buy","symbol":"AAA-USD","quantity":"1","price":"1","one_batch":true}`, 200, `"expired"`)
		}
	})
}
