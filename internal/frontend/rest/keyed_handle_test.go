package rest

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/lab/modelexchange"
)

const testTransfer = `POST /v1/transfers {"symbol":"USD","amount":"1","to":3}`

// obtainResolutionRequest sends line with a key and a timeout that precedes the next batch, and returns the request that resolves its handle.
func (b *modelBridge) obtainResolutionRequest(line, key string) string {
	call := b.startRequest(strings.Replace(line, "{", `{"timeout":"1ms",`, 1), key)
	call.expectReply(504, `send it again with its Idempotency-Key`)
	return "GET /v1/resolutions/" + string(decodeReply[errorReply](call).Handle)
}

func TestKeyedHandleResolvesToTheEffectOfAnEqualRequest(t *testing.T) {
	for name, line := range map[string]string{"order": testOrder, "transfer": testTransfer} {
		t.Run(name, func(t *testing.T) {
			runModel(t, func(_ *testing.T, exchange *modelexchange.Exchange, b *modelBridge) {
				exchange.SetFaults(modelexchange.Faults{LossPercent: 100})
				equal := b.obtainResolutionRequest(line, "key")
				different := b.obtainResolutionRequest(strings.Replace(line, `"1"`, `"2"`, 1), "key")
				exchange.SetFaults(modelexchange.Faults{})
				b.startRequest(equal, "").expectReply(200, `"state":"expired"`)
				b.startRequest(line, "key").expectReply(200, ``)
				b.startRequest(equal, "").expectReply(200, `"state":"applied"`)
				b.startRequest(different, "").expectReply(200, `"state":"expired"`)
				b.startRequest(equal[:len(equal)-2], "").expectReply(400, `is mistyped`)
			})
		})
	}
}

func TestHandleOfAConflictingOrderResolvesToRejected(t *testing.T) {
	runModel(t, func(_ *testing.T, _ *modelexchange.Exchange, b *modelBridge) {
		b.startRequest(testOrder, "key").expectReply(200, `"open"`)
		b.startRequest(b.obtainResolutionRequest(testOrder, "key"), "").expectReply(200, `"state":"applied"`)
		conflicting := b.obtainResolutionRequest(strings.Replace(testOrder, `"2"`, `"3"`, 1), "key")
		b.startRequest(conflicting, "").expectReply(200, `"state":"rejected","result":"idempotency_key_conflict"`)
	})
}

func TestOneOfTwoGatewaysCannotDenyTheUseOfAKey(t *testing.T) {
	runModel(t, func(t *testing.T, exchange *modelexchange.Exchange, b *modelBridge) {
		require.Len(t, b.client.ListServingGateways(), 2)
		dialGateway := b.server.service.DialGateway
		b.server.service.DialGateway = func(ctx context.Context, gateway int) (trading.GatewayReader, error) {
			if gateway == 1 {
				return nil, errors.New("connection refused")
			}
			return dialGateway(ctx, gateway)
		}
		exchange.SetFaults(modelexchange.Faults{LossPercent: 100})
		b.startRequest(b.obtainResolutionRequest(testTransfer, "key"), "").expectReply(503, `still unknown.*connection refused`)
	})
}

// Bug 3586.
func TestKeyedHandleWaitsForAPendingRetry(t *testing.T) {
	for name, line := range map[string]string{"order": testOrder, "transfer": testTransfer} {
		t.Run(name, func(t *testing.T) {
			runModel(t, func(_ *testing.T, exchange *modelexchange.Exchange, b *modelBridge) {
				exchange.SetFaults(modelexchange.Faults{LossPercent: 100})
				resolution := b.obtainResolutionRequest(line, "key")
				b.startRequest(resolution, "").expectReply(200, `"state":"expired"`)
				exchange.SetFaults(modelexchange.Faults{})
				b.obtainResolutionRequest(line, "key")
				exchange.SetStopped(true)
				b.startRequest(resolution+"?timeout=1s", "").expectReply(503, `still unknown`)
				pending := b.startRequest(resolution, "")
				exchange.SetStopped(false)
				pending.expectReply(200, `"state":"applied"`)
			})
		})
	}
}
