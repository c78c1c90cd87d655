package fix

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/platform/storage/memoryfs"
)

func TestResentMarketOrderWithoutASymbolIsRejected(t *testing.T) {
	h := newHarnessAfterReset(t)
	h.journal.state.Orders[1].IsMarket = true
	require.Empty(t, h.receiveMessage("35=D 97=Y 11=A 48=AAA-USD 54=1 40=1 38=10"))
	require.ErrorContains(t, h.rejection, "Required tag missing")
}

// The ClOrdID N is unused, A is that of a closed order, and C that of an open one.
func TestRejectedRequestDoesNotExecuteWhenItIsResent(t *testing.T) {
	rejections := map[string]func(h *harness, request string){
		"answer":          func(h *harness, request string) { require.Empty(h.t, h.receiveMessage(request+" 110=1")) },
		"Reject":          func(h *harness, request string) { require.Empty(h.t, h.receiveMessage(request+" 58=")) },
		"invalid message": rejectInvalidMessage,
	}
	requests := []string{newOrderA + "11=N", newOrderA, newOrderA + "35=G 11=B 41=C", "35=q 11=N 530=7", formatMassQuote("Q", twoSides)}
	for name, reject := range rejections {
		for _, request := range requests {
			for _, flags := range []string{" 97=Y", " 43=Y 122=" + fixsession.FormatTime(testTime.Add(time.Hour))} {
				h := newHarnessAfterReset(t)
				reject(h, request)
				h.takeReports()
				h.resetSessionAt(testTime.Add(time.Hour + time.Second))
				require.Empty(t, h.receiveMessage(request+flags), "%s: %s", name, request+flags)
				require.NotEmpty(t, h.receiveMessage(request), "a new request may reuse the ID")
			}
		}
	}
}

func rejectInvalidMessage(h *harness, request string) {
	translated := translator{state: h.journal.state, catalog: h.catalog, message: parseRequest(request), entry: entry{TimeMS: h.timeMS}}
	translated.recordInvalidMessage()
	h.commit(&translated.entry)
}

func TestOrderRejectedAsADuplicateDoesNotExecuteOnceItsClOrdIDIsFree(t *testing.T) {
	h, laterTime := newHarness(t), testTime.Add(time.Hour)
	h.resetSessionAt(testTime)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1), newFill(1, 10, 0))
	h.timeMS = laterTime.UnixMilli()
	require.Empty(t, h.receiveMessage(newOrderA))
	h.takeReports()
	h.resetSessionAt(laterTime)
	require.Empty(t, h.receiveMessage(newOrderA+"43=Y 122="+fixsession.FormatTime(laterTime)))
	h.expectReports("11=A 150=8 37=NONE")
}

// No request that the copy lacks has a record, so the start equals one after a crash.
func TestOldCopyRefusesTheResendOfARequestWithoutARecord(t *testing.T) {
	runDefaultModel(t, func(t *testing.T, m *model) {
		p := m.startListening(memoryfs.New())
		firstTime := time.Now()
		p.expectReports(modelOrder+"reused 59=3", "150=0", "150=4")
		copied, sentTime := p.disk.Clone(), time.Now()
		require.NoError(t, p.application.ResetSequences())
		p.takeReports()
		m.exchange.SetStopped(true)
		require.Nil(t, p.send(modelOrder+"new"))
		require.Nil(t, p.send(modelOrder+"reused 59=3"))
		time.Sleep(10 * time.Second)
		p.expectReports("", "150=8", "150=8")
		p.kill()
		m.exchange.SetStopped(false)

		p = m.startListening(copied)
		for _, fields := range []string{"new", "reused 59=3"} {
			require.ErrorContains(t, p.send(markResent(modelOrder+fields, sentTime)), "may be a duplicate")
		}
		p.expectReports(markResent(modelOrder+"reused 59=3", firstTime), "150=8 39=4 103=6")
		p.expectReports(markResent(modelOrder+"later", time.Now()), "150=0")
	})
}
