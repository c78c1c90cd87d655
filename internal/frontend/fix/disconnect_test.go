package fix

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// newAbandoningBridge has the open order 1, whose cancel a restart has lost, and the pending order 2.
func newAbandoningBridge(t *testing.T) (h *harness, b *bridge, sendCancels func(settledBatch uint64) []string) {
	h = newHarness(t)
	h.receiveMessage(newOrderA)
	h.receiveMessage(newOrderA + "11=B")
	h.settleRecords(newOpening(1))
	h.receiveMessage("35=F 11=C 41=A")
	h.commit(&entry{BarrierID: 4})
	h.receiveMessage(newOrderA + "11=later")
	h.takeReports()
	b = &bridge{Options: Options{Logger: slog.New(slog.DiscardHandler)}, journal: h.journal}
	b.abandoned.lastID = 4
	return h, b, func(settledBatch uint64) (summaries []string) {
		b.abandoned.sendCancels(b.journal, settledBatch, func(_ int64, operations []client.Operation) error {
			summaries = append(summaries, summarizeOperations(operations)...)
			return nil
		})
		return summaries
	}
}

func TestAbandonedOrdersAreCancelledUntilTheyClose(t *testing.T) {
	h, b, sendCancels := newAbandoningBridge(t)
	require.Equal(t, []string{"cancel 1", "cancel 2"}, sendCancels(1))
	require.Empty(t, sendCancels(firstRepeatBatches))
	require.Equal(t, []string{"cancel 1", "cancel 2"}, sendCancels(1+firstRepeatBatches), "no outcome has arrived")
	const secondRepeatBatch = 1 + firstRepeatBatches + cancelRepeatBatches
	require.Empty(t, sendCancels(secondRepeatBatch-1))
	require.Equal(t, []string{"cancel 1", "cancel 2"}, sendCancels(secondRepeatBatch))

	b.handleEnvelope(&client.Envelope{Status: client.StatusRefused, Tags: []int64{-1}})
	require.Equal(t, []string{"cancel 1"}, sendCancels(secondRepeatBatch))
	require.Zero(t, b.journal.stagedCount, "a failed cancel adds no entry and no report")

	opening := encodeRecords(h.newRequestRecord(h.unsettled[0].operations[0]), newOpening(2))
	b.commitOutcome(func(*state) *entry { return &entry{Batch: new(uint64(2)), Records: opening} })
	require.Equal(t, []string{"cancel 2"}, sendCancels(secondRepeatBatch), "the cancel has overtaken the order")
}

func TestStartSparesAnOrderThatAnotherClientHasReplaced(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		m.options.CancelOnDisconnect = true
		p := m.startListening(memoryfs.New())
		p.expectReports(modelOrder+"A", "150=0")
		replacement := m.exchange.ListOpenOrders(modelTrader)[0].Order
		p.expectReports(modelOrder+"B", "150=0")
		disk := p.kill()
		replacement.Price = 85
		_, err := m.other.Execute(t.Context(), modelTrader, client.NewReplaceOrder(replacement.ClientOrderID, replacement))
		require.NoError(t, err)

		m.limits.settlementDelay.Store(int64(2 * settlementTime))
		p = m.startProcess(disk)
		time.Sleep(settlementTime)
		m.limits.settlementDelay.Store(0)
		openPrices := m.listOpenPrices()
		<-p.listening
		require.Equal(t, []int64{85}, openPrices, "the other order does not wait for the replay")
		time.Sleep(settlementTime)
		require.Equal(t, []int64{85}, m.listOpenPrices())
	})
}
