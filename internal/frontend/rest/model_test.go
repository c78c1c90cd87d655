package rest

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/lab/modelexchange"
	"kiwara.example/kiwara/internal/protocol/protocoltest"
)

var modelSeedCount = flag.Uint64("model-seeds", 10, "the number of seeds of TestBridgesKeepTheirContractUnderFaults")

// modelRequest has a quantity that no other request has, except one with the same key. That identifies its opening.
type modelRequest struct {
	*modelCall
	bridge *modelBridge
	// quantity is 0 for a cancel.
	quantity int64
	key      string
}

// opening is an order as the exchange's records describe its first batch.
type opening struct {
	index                int
	id, batch            uint64
	filledLots, openLots int64
}

// faultRun sends random requests to two bridges of one trader, and kills them.
type faultRun struct {
	t        *testing.T
	random   *rand.Rand
	exchange *modelexchange.Exchange
	bridges  [2]*modelBridge
	requests []modelRequest
	// keyed has the first request of each key.
	keyed []modelRequest
}

func (r *faultRun) sendRandomRequest() {
	const plainIDCount = 6
	request := modelRequest{bridge: r.bridges[r.random.IntN(len(r.bridges))], quantity: int64(len(r.requests) + 1)}
	id, price := 1+r.random.Uint64N(plainIDCount), 1+r.random.IntN(3)
	if len(r.keyed) > 0 && r.random.IntN(3) == 0 {
		id = computeKeyedID(r.keyed[r.random.IntN(len(r.keyed))].key)
	}
	side := []string{`"side":"buy","account":2`, `"side":"sell","account":3`}[r.random.IntN(2)]
	fields := fmt.Sprintf(`"quantity":%d,"price":"0.0%d","timeout":%q`, request.quantity, price, []string{"300ms", "30s"}[r.random.IntN(2)])
	var line string
	switch choice := r.random.IntN(20); {
	case choice < 4:
		request.key, line = fmt.Sprint(request.quantity), fmt.Sprintf(`POST /v1/orders {"symbol":"AAA-USD",%s,%s}`, side, fields)
	case choice < 10 && len(r.keyed) > 0:
		const recentKeyCount = 4
		first := r.keyed[len(r.keyed)-1-r.random.IntN(min(recentKeyCount, len(r.keyed)))]
		request.key, request.quantity, line = first.key, first.quantity, first.line
	case choice < 13:
		line = fmt.Sprintf(`POST /v1/orders {"symbol":"AAA-USD","id":%d,%s,%s}`, 1+id%plainIDCount, side, fields)
	case choice < 17:
		line = fmt.Sprintf(`PUT /v1/orders/%d {%s}`, id, fields)
	case choice < 19:
		request.quantity, line = 0, fmt.Sprint("DELETE /v1/orders/", id)
	default:
		request.quantity, line = 0, `POST /v1/cancel-all {"account":2}`
	}
	request.modelCall = request.bridge.startRequest(line, request.key)
	r.requests = append(r.requests, request)
	if request.key == fmt.Sprint(len(r.requests)) {
		r.keyed = append(r.keyed, request)
	}
}

// readOpenings indexes the openings by quantity, and fails if a request or a key has two.
func (r *faultRun) readOpenings() map[int64]*opening {
	openings, latestByID := map[int64]*opening{}, map[uint64]*opening{}
	for _, settlement := range r.exchange.ListSettlements(modelTrader) {
		clear(latestByID)
		for record := range settlement.Traders[0].All() {
			switch order := record.Order; {
			case record.Kind == client.RecordOrderOpened:
				require.NotContains(r.t, openings, order.Quantity, "the request with that quantity opened a second order in batch %d", settlement.Batch)
				openings[order.Quantity] = &opening{index: len(openings), id: order.ClientOrderID, batch: settlement.Batch, openLots: order.Quantity}
				latestByID[order.ClientOrderID] = openings[order.Quantity]
			case record.Kind == client.RecordFill && latestByID[record.Fill.ClientOrderID] != nil:
				opened := latestByID[record.Fill.ClientOrderID]
				opened.filledLots, opened.openLots = record.Fill.Quantity, record.Fill.Remaining
			case record.Kind == client.RecordOrderClosed && latestByID[record.Closure.ClientOrderID] != nil:
				latestByID[record.Closure.ClientOrderID].openLots = 0
			}
		}
	}
	return openings
}

// checkReply returns whether request succeeded, by its reply or else by its handle.
func (r *faultRun) checkReply(request modelRequest, opened *opening) (isSuccess bool) {
	switch request.Code {
	case http.StatusOK:
		require.NotNil(r.t, opened, "%s got %s", request.line, request.Body)
		reply := decodeReply[trading.OrderResult](request.modelCall)
		require.Equal(r.t, fmt.Sprint(opened.id, opened.batch, opened.filledLots, opened.openLots), fmt.Sprintf("%d %d %s %s", reply.Order, reply.Batch, reply.Filled, reply.Open), request.line)
		return true
	case http.StatusGatewayTimeout:
		handle := decodeReply[errorReply](request.modelCall).Handle
		if handle == "" { // Only the read of a repetition failed.
			require.NotEmpty(r.t, request.key, "%s got %s", request.line, request.Body)
			return true
		}
		return decodeReply[trading.Resolution](r.bridges[0].startRequest("GET /v1/resolutions/"+string(handle), "")).State == string(client.ResolvedApplied)
	default:
		require.Contains(r.t, []int{http.StatusServiceUnavailable, http.StatusUnprocessableEntity}, request.Code, "%s got %s", request.line, request.Body)
		require.NotContains(r.t, request.Body.String(), "idempotency_key_conflict")
		return false
	}
}

func (r *faultRun) checkContract() {
	statusCounts := map[int]int{}
	openings, hasSucceeded, lastIndexes, requestCounts := r.readOpenings(), map[int64]bool{}, map[*modelBridge]int{}, map[int64]int{}
	for _, request := range r.requests {
		requestCounts[request.quantity]++
	}
	for _, request := range slices.DeleteFunc(r.requests, func(request modelRequest) bool { return request.quantity == 0 }) {
		statusCounts[request.Code]++
		opened := openings[request.quantity]
		if r.checkReply(request, opened) {
			hasSucceeded[request.quantity] = true
		}
		// Any of a key's requests may have opened its order.
		if opened != nil && requestCounts[request.quantity] == 1 {
			require.GreaterOrEqual(r.t, opened.index, lastIndexes[request.bridge], "%s took effect before an earlier request of its bridge", request.line)
			lastIndexes[request.bridge] = opened.index
		}
	}
	for quantity := range requestCounts {
		require.Equal(r.t, openings[quantity] != nil, hasSucceeded[quantity], "whether the request with quantity %d took effect", quantity)
	}
	require.Len(r.t, statusCounts, 4, "the load must cause each of 200, 422, 503 and 504")
}

func TestBridgesKeepTheirContractUnderFaults(t *testing.T) {
	t.Parallel()
	const requestCount, killPercent = 400, 2
	for seed := range *modelSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				genesis := protocoltest.NewGenesis()
				r := &faultRun{t: t, random: rand.New(rand.NewPCG(seed, 1)), exchange: modelexchange.Start(t, genesis, seed)}
				r.bridges = [...]*modelBridge{startModelBridge(t, r.exchange), startModelBridge(t, r.exchange)}
				r.exchange.SetFaults(modelexchange.Faults{RefusalPercent: 8, LossPercent: 8, DelayPercent: 15, UnknownPercent: 40, FailoverPercent: 3, RestartPercent: 1})
				interval := genesis.Parameters.BatchInterval()
				for range requestCount {
					r.sendRandomRequest()
					if r.random.IntN(100) < killPercent {
						index := r.random.IntN(len(r.bridges))
						r.bridges[index].client.Kill()
						r.bridges[index] = startModelBridge(t, r.exchange)
					}
					if r.random.IntN(3) == 0 {
						time.Sleep(time.Duration(r.random.Int64N(int64(2 * interval))))
					}
				}
				r.exchange.SetFaults(modelexchange.Faults{})
				for _, request := range r.requests {
					<-request.done
				}
				require.NoError(t, r.bridges[0].client.WaitForEarlierEnvelopes(t.Context()))
				r.checkContract()
			})
		})
	}
}
