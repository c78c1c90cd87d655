package fix

import (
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

func TestRejectedCancelLeavesAnotherClientsReplacementOpen(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.expectReports(modelOrder+"A", "150=0")
		replacement := m.exchange.ListOpenOrders(modelTrader)[0].Order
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

func TestMassCancelThatWasQueuedDuringARestartClosesEarlierOrders(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.expectReports(modelOrder+"A", "150=0")
		disk, queuedTime := p.kill(), time.Now()
		time.Sleep(time.Second)
		rejection := m.startListening(disk).send(markResent("35=q 11=M 530=7", queuedTime))
		time.Sleep(time.Second)
		knownissue.ExpectFailure(t, 3617, func(t testing.TB) {
			require.Empty(t, m.exchange.ListOpenOrders(modelTrader), "rejection: %v", rejection)
		})
	})
}
