package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

func TestMarketOrderDoesNotWaitOutAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		getMarket := func(ctx context.Context, _ InstrumentID) (*kiwarav1.Market, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		startTime := time.Now()
		_, err := buildMarketOrder(ctx, getMarket, MarketOrder{Quantity: 1})
		var failure *EnvelopeError
		require.ErrorAs(t, err, &failure)
		require.Equal(t, StatusRefused, failure.Status)
		require.Equal(t, 5*time.Second, time.Since(startTime))
	})
}
