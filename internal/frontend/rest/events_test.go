package rest

import (
	"fmt"
	"testing"

	"kiwara.example/kiwara/internal/frontend/trading"
	"kiwara.example/kiwara/internal/lab/modelexchange"
)

func TestErrorEventEndsAStream(t *testing.T) {
	runModel(t, func(_ *testing.T, _ *modelexchange.Exchange, b *modelBridge) {
		batch := decodeReply[trading.OrderResult](b.startRequest(testOrder, "")).Batch
		stream := b.startRequest(fmt.Sprint("GET /v1/events?after_batch=", batch), "")
		b.client.Close()
		stream.expectReply(200, fmt.Sprintf(`^id: %d\ndata: \[\]\n\nevent: error\ndata: {"code":"unavailable","message":"[^"]+"}\n\n$`, batch))
	})
}
