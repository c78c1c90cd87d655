package fix

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// delayedHistoryExchange delays each history read by latency, and fails those of unreadableBatch.
type delayedHistoryExchange struct {
	exchange
	latency         time.Duration
	unreadableBatch uint64
}

func (e delayedHistoryExchange) ReadHistory(ctx context.Context, query client.HistoryQuery) iter.Seq2[*client.Settlement, error] {
	return func(yield func(*client.Settlement, error) bool) {
		if query.FirstBatch == e.unreadableBatch {
			yield(nil, errors.New("the batch is unreadable"))
			return
		}
		select {
		case <-time.After(e.latency):
			e.exchange.ReadHistory(ctx, query)(yield)
		case <-ctx.Done():
			yield(nil, ctx.Err())
		}
	}
}

// cancelThrough kills p, and cancels its orders without the journal through delayed.
func (p *process) cancelThrough(delayed delayedHistoryExchange) error {
	owned, err := p.options.readOwnership(p.kill().Root())
	require.NoError(p.t, err)
	return newBridge(p.options, owned).cancelWithoutJournal(environment{dial: func(_ context.Context, config client.Config) (exchange, error) {
		delayed.exchange = p.exchange.Dial(config)
		return delayed, nil
	}})
}

func TestUnusableJournalCancelsOrdersOfManyBatches(t *testing.T) {
	const orderCount = 450
	// With the second latency, even the concurrent search outlasts shutdownCancelTimeout.
	for _, latency := range []time.Duration{80 * time.Millisecond, 2 * time.Second} {
		t.Run(latency.String(), func(t *testing.T) {
			runDefaultModel(t, func(t *testing.T, m *model) {
				p := m.startListening(memoryfs.New())
				for index := range orderCount {
					p.expectReports(fmt.Sprint(modelOrder, index), "150=0")
				}
				require.NoError(t, p.cancelThrough(delayedHistoryExchange{latency: latency}))
				require.Empty(t, m.listOpenPrices())
			})
		})
	}
}

func TestUnreadableBatchLeavesOnlyItsOrdersOpen(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.expectReports(modelOrder+"A 44=0.91", "150=0")
		open, err := m.other.GetOpenOrders(t.Context(), modelTrader)
		require.NoError(t, err)
		p.expectReports(modelOrder+"B 44=0.92", "150=0")
		require.ErrorContains(t, p.cancelThrough(delayedHistoryExchange{unreadableBatch: open.Orders[0].OpenedBatch}), "the search for them is incomplete")
		require.Equal(t, []int64{91}, m.listOpenPrices())
	})
}
