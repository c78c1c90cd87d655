package fix

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"testing"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// delayedHistoryExchange delays each history read by latency.
type delayedHistoryExchange struct {
	exchange
	latency time.Duration
}

func (e delayedHistoryExchange) ReadHistory(ctx context.Context, query client.HistoryQuery) iter.Seq2[*client.Settlement, error] {
	return func(yield func(*client.Settlement, error) bool) {
		select {
		case <-time.After(e.latency):
			e.exchange.ReadHistory(ctx, query)(yield)
		case <-ctx.Done():
			yield(nil, ctx.Err())
		}
	}
}

func TestUnusableJournalCancelsOrdersOfManyBatches(t *testing.T) {
	const orderCount, historyLatency = 450, 80 * time.Millisecond
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		for index := range orderCount {
			p.expectReports(fmt.Sprint(modelOrder, index), "150=0")
		}
		owned, err := m.options.readOwnership(p.kill().Root())
		require.NoError(t, err)
		err = newBridge(m.options, owned).cancelWithoutJournal(environment{dial: func(_ context.Context, config client.Config) (exchange, error) {
			return delayedHistoryExchange{m.exchange.Dial(config), historyLatency}, nil
		}})
		knownissue.ExpectFailure(t, 3520, func(t testing.TB) {
			require.Zero(t, len(m.listOpenPrices()), "open orders remain after the error %v", err)
		})
	})
}

func TestRejectedCancelLeavesAnotherClientsReplacementOpen(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.expectReports(modelOrder+"A", "150=0")
		replacement := client.Order(m.exchange.ListOpenOrders(modelTrader)[0].Order)
		replacement.Price--
		require.NoError(t, m.other.Enqueue(modelTrader, 0, client.NewReplaceOrder(replacement.ClientOrderID, replacement)))
		require.Nil(t, p.send("35=F 11=B 41=A"))
		time.Sleep(settlementTime)
		isRejected := slices.ContainsFunc(p.takeReports(), func(report fixsession.Message) bool { return report.GetType() == enum.MsgType_ORDER_CANCEL_REJECT })
		knownissue.ExpectFailure(t, 3524, func(t testing.TB) {
			require.False(t, isRejected && len(m.listOpenPrices()) == 0, "the cancel was rejected, and has closed the replacement")
		})
	})
}
