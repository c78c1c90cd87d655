package fix

import (
	"fmt"
	"testing"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

// The exchange has recorded the rejected cancel B, so a restored bridge is expected to refuse its resend, as the original does.
func TestResentCancelSparesALaterOrderAfterARestore(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		const cancel = "35=F 11=B 41=A"
		formatResend := func() string { return cancel + " 97=Y 60=" + fixsession.FormatTime(time.Now()) }
		p := m.startListening(memoryfs.New())
		copied := p.disk.Clone()
		p.expectReports(modelOrder+"A", "150=0")
		p.sdk.Load().SuspendConnection(settlementTime / 2)
		m.trade(0, client.Sell, 90, 10)
		p.expectReports(cancel, "150=F 39=2", "35=9 11=B")
		require.NoError(t, p.application.ResetSequences())
		p.takeReports()
		p.expectReports(modelOrder+"A 44=0.85", "150=0")
		p.expectReports(formatResend(), "35=9 11=B 102=6")
		p.kill()

		p = m.startListening(copied)
		require.Equal(t, []int64{85}, m.listOpenPrices())
		require.Nil(t, p.send(formatResend()))
		time.Sleep(settlementTime)
		knownissue.ExpectFailure(t, 734, func(t testing.TB) {
			require.Equal(t, []int64{85}, m.listOpenPrices(), "the resent cancel has closed the later order A")
		})
	})
}

// SendingTime shows that the initiator's clock is behind, so the resend is expected not to pass for a copy of the older order.
func TestResentOrderDoesNotGetAnOlderOrdersStatusAfterARestore(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		const order, clockLag = modelOrder + "A 59=3", 30 * time.Second
		formatInitiatorTime := func() string { return fixsession.FormatTime(time.Now().Add(-clockLag)) }
		p := m.startListening(memoryfs.New())
		require.Nil(t, p.send(order+" 52="+formatInitiatorTime()))
		time.Sleep(settlementTime)
		olderOrderID := p.takeReports()[0].GetValue(tag.OrderID)
		copied, sendingTime := p.disk.Clone(), formatInitiatorTime()
		require.NoError(t, p.application.ResetSequences())
		p.takeReports()
		m.exchange.SetStopped(true)
		require.Nil(t, p.send(order+" 52="+sendingTime))
		time.Sleep(10 * time.Second)
		p.expectReports("", "150=8 39=8")
		p.kill()
		m.exchange.SetStopped(false)

		p = m.startListening(copied)
		p.takeReports()
		_ = p.send(fmt.Sprintf("%s 43=Y 52=%s 122=%s", order, formatInitiatorTime(), sendingTime)) // A BusinessMessageReject is correct.
		time.Sleep(settlementTime)
		reports := p.takeReports()
		knownissue.ExpectFailure(t, 800, func(t testing.TB) {
			for _, report := range reports {
				require.NotEqual(t, olderOrderID, report.GetValue(tag.OrderID), "the rejected order got OrdStatus %s", report.GetValue(tag.OrdStatus))
			}
		})
	})
}

// Every gateway has the record at the next start, so the order is expected to be New by then.
func TestOrderWithAnOmittedRecordLeavesPendingNew(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		p.sdk.Load().OmitRecords()
		require.Nil(t, p.send(modelOrder+"A"))
		time.Sleep(time.Minute)
		p = m.startListening(p.kill())
		time.Sleep(time.Minute)
		require.Equal(t, []int64{90}, m.listOpenPrices())
		p.takeReports()
		require.Nil(t, p.send("35=H 11=A"))
		reports := p.takeReports()
		require.Len(t, reports, 1)
		knownissue.ExpectFailure(t, 1520, func(t testing.TB) {
			require.Equal(t, string(enum.OrdStatus_NEW), reports[0].GetValue(tag.OrdStatus))
		})
	})
}

// The replace settles before the cancel leaves the bridge, so the replacement is expected to stay open.
func TestCancelOnDisconnectSparesAReplacementFromAnOutage(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		const outageDuration = 3 * time.Second
		m.options.CancelOnDisconnect = true
		p := m.startListening(memoryfs.New())
		p.expectReports(modelOrder+"A", "150=0")
		replacement := m.exchange.ListOpenOrders(modelTrader)[0].Order
		replacement.Price = 85
		p.sdk.Load().SuspendConnection(outageDuration)
		p.application.HandleDisconnect()
		_, err := m.other.Execute(t.Context(), modelTrader, client.NewReplaceOrder(replacement.ClientOrderID, replacement))
		require.NoError(t, err)
		require.Equal(t, []int64{85}, m.listOpenPrices())
		time.Sleep(outageDuration + settlementTime)
		knownissue.ExpectFailure(t, 3641, func(t testing.TB) {
			require.Equal(t, []int64{85}, m.listOpenPrices(), "the bridge has cancelled another client's order")
		})
	})
}

// The cancels of a process that has not seen its fence yet are expected to have no effect.
func TestPausedFencedProcessSparesItsSuccessorsQuote(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		m.options.CancelOnDisconnect = true
		fenced := m.startListening(memoryfs.New())
		fenced.expectReports(formatMassQuote("Q1 301=0", "55=AAA-USD 132=0.91 134=1"), "150=0")
		fenced.sdk.Load().SuspendConnection(time.Hour)
		m.options.CancelOnDisconnect = false
		successor := m.startListening(fenced.disk.Clone())
		successor.expectReports(formatMassQuote("Q2 301=0", "55=AAA-USD 132=0.92 134=1"), "150=4", "150=0")
		require.Equal(t, []int64{92}, m.listOpenPrices())

		fenced.sdk.Load().SuspendConnection(settlementTime) // This ends the suspension early.
		fenced.application.HandleDisconnect()
		require.ErrorIs(t, fenced.waitForExit(), errFenced)
		time.Sleep(settlementTime)
		knownissue.ExpectFailure(t, 3115, func(t testing.TB) {
			require.Equal(t, []int64{92}, m.listOpenPrices(), "the fenced process has cancelled its successor's quote")
		})
	})
}
