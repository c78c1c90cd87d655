package fix

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/platform/storage"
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

// blockingDirectory blocks each Open until released is closed, once isBlocked is set.
type blockingDirectory struct {
	storage.FS
	isBlocked atomic.Bool
	released  <-chan struct{}
}

func (d *blockingDirectory) Open(name string) (storage.File, error) {
	if d.isBlocked.Load() {
		<-d.released
	}
	return d.FS.Open(name)
}

// It uses real time, as TestBlockedDiskLeavesNoOrderOpen does.
func TestWatchdogDetectsABlockedResend(t *testing.T) {
	t.Parallel()
	watchdog := &diskWatchdog{timeout: time.Second}
	ctx, cancel := context.WithTimeout(t.Context(), 5*watchdog.timeout)
	defer cancel()
	directory := &blockingDirectory{FS: memoryfs.New().Root(), released: ctx.Done()}
	j, err := openJournal(directory, identity{Version: journalVersion}, watchdog)
	require.NoError(t, err)
	require.NoError(t, j.stageMessage(1, fixsession.NewMessage(enum.MsgType_HEARTBEAT).Encode()))
	require.NoError(t, j.flush())
	go j.reportProgress(ctx)
	directory.isBlocked.Store(true)
	err = watchdog.run(func() error {
		_, err := j.readMessage(1)
		return err
	})
	knownissue.ExpectFailure(t, 3521, func(t testing.TB) { require.ErrorContains(t, err, "has not responded") })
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
