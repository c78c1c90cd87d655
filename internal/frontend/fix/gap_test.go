package fix

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
)

// gatewaylessExchange has only revoked and pending gateways.
type gatewaylessExchange struct{ exchange }

func (gatewaylessExchange) ListServingGateways() []int { return nil }
func (gatewaylessExchange) Err() error                 { return nil }

func TestNoGatewayDeniesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		b := &bridge{client: gatewaylessExchange{}}
		b.Logger = slog.New(slog.DiscardHandler)
		_, err := b.findRecordedRequestsTwice(ctx, environment{}, client.HistoryQuery{}, []uint64{1})
		require.Error(t, err)
	})
}
