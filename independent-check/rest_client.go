package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"kiwara.example/kiwara/client"
)

const restWorkerCount = 24

// The values of RESTCall.Kind.
const (
	restPlace    = "place"
	restReplace  = "replace"
	restCancel   = "cancel"
	restTransfer = "transfer"
)

var restClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: restWorkerCount}}

// Fingerprint identifies a REST request's opening or transfer without the bridge's IDs.
type Fingerprint struct {
	Instrument uint32
	Quantity   int64
	Reference  string
}

// RESTReply holds the fields of every reply to a change, and of an error.
type RESTReply struct {
	Order, State, Filled, Open, Result, Code, Handle, Message string
	Batch                                                     uint64
}

// RESTCall is one HTTP request for a change.
type RESTCall struct {
	Kind, Key, Bridge string
	Fingerprint       Fingerprint
	TargetID          string
	Price             int64
	// Status is 0 after a dropped connection.
	Status             int
	Reply, Resolution  RESTReply
	Body               string
	StartedAt, EndedAt time.Duration
}

// RESTEvent is one event of /v1/events.
type RESTEvent struct {
	Batch uint64
	Rows  []struct{ Type, Order string }
}

func isListening(address string) bool {
	connection, err := net.DialTimeout("tcp", address, time.Second)
	if err == nil {
		connection.Close()
	}
	return err == nil
}

func (b *Bridge) sendRequest(ctx context.Context, method, path string, body any, header http.Header) (*http.Response, error) {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body)
	}
	// A reader without GetBody keeps net/http from repeating a request by itself.
	request, err := http.NewRequestWithContext(ctx, method, "http://"+b.address+path, nil)
	abortOnError(err)
	if body != nil {
		request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(encoded)), int64(len(encoded))
	}
	if header != nil {
		request.Header = header
	}
	request.Header.Set("Authorization", "Bearer "+bridgeSecret)
	return restClient.Do(request)
}

// fetchReply returns the status 0 after a dropped connection.
func (b *Bridge) fetchReply(ctx context.Context, method, path string, body any, header http.Header) (status int, encoded []byte, batch uint64) {
	response, err := b.sendRequest(ctx, method, path, body, header)
	if err != nil {
		return 0, nil, 0
	}
	defer response.Body.Close()
	if encoded, err = io.ReadAll(response.Body); err != nil {
		return 0, nil, 0
	}
	batch, _ = strconv.ParseUint(response.Header.Get("Kiwara-Batch"), 10, 64)
	return response.StatusCode, encoded, batch
}

func (b *Bridges) startRESTClients() {
	for index := range uint64(restWorkerCount) {
		b.writers.Go(func() { b.sendRESTChanges(index) })
	}
	for _, bridge := range b.rest {
		b.readers.Go(func() { repeatUntilDone(b.readerContext, 100*time.Millisecond, func() { b.readThroughREST(bridge) }) })
	}
	b.readers.Go(b.followRESTEvents)
}

// callREST sends one change to a random bridge, often with a timeout that ends before the settlement, and resolves a handle.
func (b *Bridges) callREST(call RESTCall, method, path string, fields map[string]any) RESTCall {
	bridge, header := b.rest[rand.IntN(len(b.rest))], http.Header{}
	timeout := []string{"50ms", "200ms", "3s", "8s"}[rand.IntN(4)]
	var body any
	if fields == nil {
		path += "?timeout=" + timeout
	} else {
		withTimeout := map[string]any{"timeout": timeout}
		for name, value := range fields {
			withTimeout[name] = value
		}
		body = withTimeout
	}
	if call.Key != "" {
		header.Set("Idempotency-Key", call.Key)
	}
	ctx, cancel := context.WithTimeout(b.readerContext, []time.Duration{100 * time.Millisecond, time.Minute}[min(1, rand.IntN(10))])
	defer cancel()
	call.Bridge, call.StartedAt = bridge.name, b.getElapsed()
	status, encoded, _ := bridge.fetchReply(ctx, method, path, body, header)
	call.Status, call.Body, call.EndedAt = status, string(encoded), b.getElapsed()
	if status != 0 {
		if err := json.Unmarshal(bytes.Trim(encoded, "[]\n "), &call.Reply); err != nil {
			b.recordViolation("rest_reply", "%s %s has the status %d and the body %q: %v", method, path, status, encoded, err)
		}
	}
	bridge.reportedBatch.raiseValue(call.Reply.Batch)
	if call.Reply.Handle == "" {
		b.updateHistory(func(h *History) { h.RESTCalls = append(h.RESTCalls, call) })
		return call
	}
	b.unresolvedCount.Add(1)
	go func(call RESTCall) {
		defer b.unresolvedCount.Add(-1)
		for ; b.readerContext.Err() == nil; time.Sleep(500 * time.Millisecond) {
			status, encoded, _ := b.rest[rand.IntN(len(b.rest))].fetchReply(b.readerContext, http.MethodGet, "/v1/resolutions/"+call.Reply.Handle, nil, nil)
			if status != 0 && status < http.StatusInternalServerError {
				_ = json.Unmarshal(encoded, &call.Resolution) // checkRESTCalls reports an empty State.
				break
			}
		}
		b.updateHistory(func(h *History) { h.RESTCalls = append(h.RESTCalls, call) })
	}(call)
	return call
}

// retryKeyedChange repeats a keyed change until its status is final, sometimes with an overlapping copy.
func (b *Bridges) retryKeyedChange(call RESTCall, path string, fields map[string]any) (last RESTCall) {
	for ; b.writerContext.Err() == nil; time.Sleep(50 * time.Millisecond) {
		var copies sync.WaitGroup
		if rand.IntN(3) == 0 {
			copies.Go(func() { b.callREST(call, http.MethodPost, path, fields) })
		}
		last = b.callREST(call, http.MethodPost, path, fields)
		if copies.Wait(); last.Status != 0 && last.Status < http.StatusInternalServerError {
			break
		}
	}
	return last
}

func (b *Bridges) sendRESTChanges(worker uint64) {
	random := rand.New(rand.NewPCG(b.seed+6, worker))
	generator := &Generator{trader: restTrader, random: random}
	drawOrder := func(order *client.Order) (RESTCall, map[string]any) {
		instrument := uint32(order.Instrument)
		price, _ := generator.drawTerms(order, time.Now())
		if random.IntN(3) == 0 {
			price += 8 - 16*int64(order.Side)
		}
		fingerprint := Fingerprint{Instrument: instrument, Quantity: b.fingerprints[instrument].Add(1)}
		return RESTCall{Fingerprint: fingerprint, Price: price}, map[string]any{"quantity": formatQuantity(instrument, fingerprint.Quantity), "price": formatPrice(instrument, price)}
	}
	var repetitions []func()
	for sequence := 0; b.writerContext.Err() == nil; sequence++ {
		key, account := fmt.Sprintf("key-%d-%d", worker, sequence), restTrader*accountsPerTrader+random.IntN(2)
		if len(repetitions) > 0 && random.IntN(3) == 0 {
			repetitions[random.IntN(len(repetitions))]()
		}
		if random.IntN(5) == 0 {
			call := RESTCall{Kind: restTransfer, Key: key, Fingerprint: Fingerprint{Reference: key}}
			fields := map[string]any{"symbol": "USD", "amount": "0.07", "from": account, "to": 1 + accountsPerTrader*random.IntN(firstBridgeTrader), "reference": key}
			repetitions = append(repetitions, func() { b.retryKeyedChange(call, "/v1/transfers", fields) })
			repetitions[len(repetitions)-1]()
			continue
		}
		order := client.Order{Instrument: client.InstrumentID(random.IntN(instrumentCount)), Side: client.Side(account % 2)}
		isOneBatch := random.IntN(3) == 0
		preparePlacement := func(key string) func() RESTCall {
			call, fields := drawOrder(&order)
			call.Kind, call.Key = restPlace, key
			fields["symbol"], fields["side"], fields["account"] = fmt.Sprintf("A%d-USD", order.Instrument), []string{"buy", "sell"}[order.Side], account
			if isOneBatch {
				fields["one_batch"] = true
			}
			if key == "" {
				return func() RESTCall { return b.callREST(call, http.MethodPost, "/v1/orders", fields) }
			}
			return func() RESTCall { return b.retryKeyedChange(call, "/v1/orders", fields) }
		}
		if random.IntN(6) == 0 {
			key = ""
		}
		placeOrder := preparePlacement(key)
		var rivals sync.WaitGroup
		if key != "" {
			repetitions = append(repetitions, func() { placeOrder() })
			if draw := random.IntN(8); draw < 2 {
				placeRival := preparePlacement(key)
				if repetitions = append(repetitions, func() { placeRival() }); draw == 0 {
					rivals.Go(func() { placeRival() })
				}
			}
		}
		placed := placeOrder()
		if rivals.Wait(); placed.Status != http.StatusOK || isOneBatch {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		if random.IntN(2) == 0 {
			call, fields := drawOrder(&order)
			call.Kind, call.TargetID = restReplace, placed.Reply.Order
			b.callREST(call, http.MethodPut, "/v1/orders/"+call.TargetID, fields)
		}
		b.callREST(RESTCall{Kind: restCancel, TargetID: placed.Reply.Order}, http.MethodDelete, "/v1/orders/"+placed.Reply.Order, nil)
	}
}

// parseUnits converts a decimal of an asset with the given number of decimals.
func parseUnits(text string, decimals int) int64 {
	whole, fraction, _ := strings.Cut(text, ".")
	units, _ := strconv.ParseInt(whole+(fraction + "00")[:decimals], 10, 64)
	return units
}

func parseInstrument(symbol string) uint32 {
	instrument, _ := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(symbol, "A"), "-USD"))
	return uint32(instrument)
}

// readThroughREST records the balances or the open orders as a Read, which gets the checks of the SDK's reads.
func (b *Bridges) readThroughREST(bridge *Bridge) {
	read := Read{Kind: rand.IntN(readOpenOrders + 1), Trader: restTrader, SeenBatch: bridge.reportedBatch.Load(), StartedAt: b.getElapsed()}
	status, encoded, batch := bridge.fetchReply(b.readerContext, http.MethodGet, []string{"/v1/balances", "/v1/orders"}[read.Kind], nil, nil)
	if status == 0 || status >= http.StatusServiceUnavailable {
		return
	}
	var rows []struct {
		Asset, Balance, Reserved, Order, Symbol, Open string
		Account                                       uint32
		OpenedBatch                                   uint64 `json:"opened_batch"`
	}
	if err := json.Unmarshal(encoded, &rows); err != nil || status != http.StatusOK {
		b.recordViolation("rest_reply", "a read has the status %d and the body %.200q", status, encoded)
		return
	}
	for _, row := range rows {
		if read.Kind == readOpenOrders {
			remaining := parseUnits(row.Open, 0) / getLotUnits(parseInstrument(row.Symbol))
			read.Orders = append(read.Orders, OrderState{OrderID: parseBatch(row.Order), State: stateOpen, Remaining: remaining, StateBatch: row.OpenedBatch})
		} else if row.Asset == "USD" {
			read.Balances = append(read.Balances, Balance{row.Account, quoteAsset, parseUnits(row.Balance, 2), parseUnits(row.Reserved, 2)})
		} else {
			read.Balances = append(read.Balances, Balance{row.Account, getBaseAsset(parseInstrument(row.Asset)), parseUnits(row.Balance, 0), parseUnits(row.Reserved, 0)})
		}
	}
	slices.SortFunc(read.Orders, func(left, right OrderState) int { return cmp.Compare(left.OrderID, right.OrderID) })
	slices.SortFunc(read.Balances, func(left, right Balance) int {
		return cmp.Or(cmp.Compare(left.Account, right.Account), cmp.Compare(left.Asset, right.Asset))
	})
	read.Batch, read.EndedAt = batch, b.getElapsed()
	bridge.reportedBatch.raiseValue(batch)
	b.updateHistory(func(h *History) { h.Reads = append(h.Reads, read) })
}

// followRESTEvents resumes one stream on either bridge whenever it ends.
func (b *Bridges) followRESTEvents() {
	var lastBatch uint64
	repeatUntilDone(b.readerContext, 100*time.Millisecond, func() {
		bridge := b.rest[rand.IntN(len(b.rest))]
		path, header := "/v1/events", http.Header{"Last-Event-Id": {fmt.Sprint(lastBatch)}}
		if rand.IntN(2) == 0 {
			path, header = fmt.Sprint("/v1/events?after_batch=", lastBatch), nil
		}
		ctx, cancel := context.WithTimeout(b.readerContext, time.Duration(1+rand.IntN(8))*time.Second)
		defer cancel()
		response, err := bridge.sendRequest(ctx, http.MethodGet, path, nil, header)
		if err != nil {
			return
		}
		defer response.Body.Close()
		fields := map[string]string{}
		for reader := bufio.NewReader(response.Body); response.StatusCode == http.StatusOK; {
			line, err := reader.ReadString('\n')
			if err != nil {
				return
			}
			if name, value, isField := strings.Cut(line, ":"); isField {
				fields[name] = strings.TrimSpace(value)
				continue
			}
			if fields["id"] != "" && fields["event"] == "" {
				event := RESTEvent{Batch: parseBatch(fields["id"])}
				if err := json.Unmarshal([]byte(cmp.Or(fields["data"], "[]")), &event.Rows); err != nil {
					b.recordViolation("rest_stream", "the event %q: %v", fields, err)
				}
				lastBatch = event.Batch
				bridge.reportedBatch.raiseValue(lastBatch)
				b.updateHistory(func(h *History) { h.RESTEvents = append(h.RESTEvents, event) })
			}
			clear(fields)
		}
	})
}
