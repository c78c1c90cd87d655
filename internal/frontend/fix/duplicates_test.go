package fix

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/protocol"
)

// newHarnessAfterReset leaves the free ClOrdIDs A, of a filled order, and B, of the first version of the open order C.
func newHarnessAfterReset(t *testing.T) *harness {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	for _, request := range []string{newOrderA, newOrderA + "11=B", newOrderA + "35=G 11=C 41=B"} {
		h.receiveMessage(request)
	}
	h.settleRecords(newOpening(1), newOpening(2), newClosure(2, protocol.CloseReplaced), newOpening(3), newFill(1, 10, 0))
	h.takeReports()
	h.resetSessionAt(testTime.Add(time.Hour))
	return h
}

func TestRejectedRequestDoesNotNameAnEarlierOrder(t *testing.T) {
	for _, request := range []string{
		newOrderA + "44=1.001", newOrderA + "54=Z", newOrderA + "18=G", newOrderA + "38=7 97=Y",
		newOrderA + "35=G 41=unknown", newOrderA + "35=G 41=unknown 97=Y", "35=F 41=unknown",
	} {
		t.Run(request, func(t *testing.T) {
			h := newHarnessAfterReset(t)
			require.Empty(t, h.receiveMessage(request+" 11=A"))
			require.Empty(t, h.receiveMessage(request+" 11=B"))
			h.takeReports()
			h.resetSessionAt(testTime.Add(time.Hour))
			h.receiveMessage("35=H 11=A")
			require.Empty(t, h.receiveMessage("35=F 11=D 41=B"))
			require.Empty(t, h.receiveMessage(newOrderA+"97=Y"), "the earlier order is still a duplicate")
			h.expectReports("150=I 37=NONE 39=8 14=0", "35=9 37=NONE", "103=6 37=1 39=2 14=10")
			require.Equal(t, []client.Operation{client.NewCancelOrder(3)}, h.receiveMessage("35=F 11=E 41=C"))
		})
	}
}

func TestResentOrderDoesNotGetAnotherOrdersStatus(t *testing.T) {
	for _, difference := range []string{"54=2", "55=LOT3 38=30", "38=7", "44=2", "1=9", "59=3"} {
		h := newHarnessAfterReset(t)
		require.Empty(t, h.receiveMessage(newOrderA+"97=Y "+difference))
		h.expectReports("150=8 37=NONE 39=8 14=0 103=6")
	}
	h := newHarnessAfterReset(t)
	h.receiveMessage("35=F 11=D 41=C")
	require.Empty(t, h.receiveMessage(newOrderA+"11=D 97=Y"))
	require.Empty(t, h.receiveMessage(newOrderA+"11=B 97=Y"))
	h.expectReports("11=D 37=NONE 39=8", "11=B 37=2 39=0 103=6")

	for _, request := range []string{"60=20300102-13:00:00", "38=7 60=20300102-11:00:00"} {
		require.Empty(t, h.receiveMessage(newOrderA+"97=Y "+request))
		require.NotNil(t, h.rejection, "%s may or may not be a duplicate", request)
		require.True(t, h.rejection.IsBusinessReject())
	}
}

func TestResendIsDatedOnTheBridgesClock(t *testing.T) {
	h := newHarness(t)
	h.journal.state.PrunedUntilMS = testTime.UnixMilli()
	h.resetSessionAt(testTime.Add(time.Second))
	require.Empty(t, h.receiveMessage(newOrderA+"97=Y 52=20300102-12:01:01 60=20300102-12:00:59"))
	require.True(t, h.rejection.IsBusinessReject())
	require.Empty(t, h.receiveMessage(newOrderA+"11=B 43=Y 52=20300102-12:01:01 122=20300102-12:00:59"))
	require.Len(t, h.receiveMessage(newOrderA+"11=C 43=Y 52=20300102-12:01:01 122=20300102-12:01:01"), 1)
}

func TestPossResendIsRefusedWhileReceiptsAreIncomplete(t *testing.T) {
	for _, request := range []string{newOrderA, "35=q 11=A 530=7 ", formatMassQuote("Q", twoSides)} {
		// The second has a clock that is 2 s ahead, and a delay that hides it.
		for _, times := range []string{"60=20300102-12:00:10", "52=20300102-12:00:10 60=20300102-12:00:02"} {
			h := newHarness(t)
			h.journal.state.PrunedUntilMS = testTime.UnixMilli()
			h.resetSessionAt(testTime.Add(10 * time.Second))
			require.Empty(t, h.receiveMessage(request+"97=Y "+times))
			require.ErrorContains(t, h.rejection, "may lack requests from before 2030-01-02T12:00:00Z")
		}
	}
}

func TestInvalidMessageDoesNotNameAnEarlierOrder(t *testing.T) {
	h := newHarnessAfterReset(t)
	a := &application{bridge: &bridge{journal: h.journal}}
	for _, request := range []string{newOrderA, "35=F 11=B 41=", newOrderA + "11=C"} {
		require.NoError(t, a.HandleInvalidMessage(parseRequest(request)))
	}
	h.receiveMessage("35=H 11=A")
	require.Empty(t, h.receiveMessage("35=F 11=D 41=B"))
	h.receiveMessage("35=H 11=C")
	h.expectReports("150=I 37=NONE 14=0", "35=9 37=NONE", "150=I 37=2 39=0")
}

func TestRejectedMassQuoteDoesNotNameEarlierQuotes(t *testing.T) {
	for suffix, expected := range map[string]string{"299=F 55=ZZZ": "37=NONE 14=0", "62=": "37=NONE 14=0", "97=Y": "39=2"} {
		h := newHarness(t)
		h.resetSessionAt(testTime)
		h.receiveMessage(formatMassQuote("Q", twoSides))
		h.settleRecords(newOpening(1), newOpening(2), newFill(1, 10, 0), newFill(2, 20, 0))
		h.resetSessionAt(testTime)
		require.Empty(t, h.receiveMessage(formatMassQuote("Q", twoSides+suffix)))
		h.takeReports()
		h.receiveMessage("35=H 11=Q:AAA-USD:bid")
		h.receiveMessage("35=H 11=Q:AAA-USD:offer")
		h.expectReports(expected, expected)
	}
}

func newApplication(h *harness) *application {
	a := &application{bridge: &bridge{journal: h.journal}}
	a.catalog.Store(h.catalog)
	return a
}

func TestCancelMayNameARefusedReplace(t *testing.T) {
	const replace = newOrderA + "35=G 11=B 41=A 97=Y"
	for name, refuseReplace := range map[string]func(*harness){
		"BusinessMessageReject": func(h *harness) {
			require.Empty(t, h.receiveMessage(replace))
			require.True(t, h.rejection.IsBusinessReject())
		},
		"Reject": func(h *harness) { require.NoError(t, newApplication(h).HandleInvalidMessage(parseRequest(replace))) },
	} {
		h := newHarness(t)
		h.journal.state.PrunedUntilMS = testTime.UnixMilli()
		h.resetSessionAt(testTime)
		h.receiveMessage(newOrderA)
		h.settleRecords(newOpening(1))
		refuseReplace(h)
		require.Equal(t, []client.Operation{client.NewCancelOrder(1)}, h.receiveMessage("35=F 11=C 41=B"), name)
	}
}

func TestRejectedResendKeepsItsOrder(t *testing.T) {
	for request, expected := range map[string]string{
		newOrderA + "43=Y": "39=2 14=10", newOrderA + "97=Y": "39=2 14=10", newOrderA + "43=Y 60=20300102-12:00:00": "39=2 14=10",
		newOrderA + "43=Y 38=7": "37=NONE", newOrderA + "43=Y 54=": "37=NONE", newOrderA + "43=Y 60=20300102-13:00:00": "37=NONE",
	} {
		h := newHarnessAfterReset(t)
		require.NoError(t, newApplication(h).HandleInvalidMessage(parseRequest(request)))
		h.receiveMessage("35=H 11=A")
		h.expectReports(expected)
	}
}

func TestRejectedResendKeepsItsQuotes(t *testing.T) {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	h.receiveMessage(formatMassQuote("Q", twoSides))
	h.settleRecords(newOpening(1), newOpening(2), newFill(1, 10, 0))
	h.takeReports()
	h.resetSessionAt(testTime)
	require.NoError(t, newApplication(h).HandleInvalidMessage(parseRequest(formatMassQuote("Q", twoSides)+" 43=Y")))
	h.receiveMessage("35=H 11=Q:AAA-USD:bid")
	h.expectReports("39=2 14=10")
}

func TestRefusedResendDoesNotNameAnEarlierOrder(t *testing.T) {
	for _, fields := range []string{"44=1.001 122=20300102-12:00:01", "122=20300102-12:30:00"} {
		h := newHarnessAfterReset(t)
		h.journal.state.PrunedUntilMS = h.timeMS
		require.Empty(t, h.receiveMessage(newOrderA+"11=B 43=Y "+fields))
		require.Empty(t, h.receiveMessage("35=F 11=D 41=B"), fields)
	}
}

func TestReceiptWithoutTermsIsComparedWithItsChain(t *testing.T) {
	// An empty report stands for a BusinessMessageReject.
	for fields, expected := range map[string]string{
		"11=A": "37=1 39=2 14=10", "38=25": "37=NONE 14=0", "44=1.01": "37=NONE 14=0", "11=B 54=2": "37=NONE", "11=B 38=25": "",
	} {
		h := newHarnessAfterReset(t)
		for clOrdID, r := range h.journal.state.Receipts {
			r.Terms = 0
			h.journal.state.Receipts[clOrdID] = r
		}
		require.Empty(t, h.receiveMessage(newOrderA+"97=Y "+fields))
		if expected == "" {
			require.ErrorContains(t, h.rejection, "may be a duplicate")
		} else {
			h.expectReports(expected)
		}
	}
}

func TestResentCancelDoesNotCloseALaterOrder(t *testing.T) {
	const cancel = "35=F 11=B 41=A "
	for _, flags := range []string{"97=Y", "43=Y 122=" + fixsession.FormatTime(testTime)} {
		h := newHarness(t)
		h.resetSessionAt(testTime)
		h.receiveMessage(newOrderA)
		h.receiveMessage(cancel)
		require.Equal(t, []client.Operation{client.NewCancelOrder(1)}, h.receiveMessage(cancel+flags), "the order is the same")
		h.settleRecords(newOpening(1), newClosure(1, protocol.CloseCancelled))
		h.takeReports()
		h.resetSessionAt(testTime.Add(time.Hour))
		h.receiveMessage(newOrderA)
		for range 2 {
			require.Empty(t, h.receiveMessage(cancel+flags))
			h.expectReports("35=9 11=B 102=6 39=A")
		}
		require.Len(t, h.receiveMessage(cancel+"43=Y 122="+fixsession.FormatTime(testTime.Add(time.Hour))), 1, "the time shows a new cancel")
	}
}

// newHarnessWithReusedClOrdID has the pending order A, which arrived an hour after the cancel B of an earlier order A.
func newHarnessWithReusedClOrdID(t *testing.T, isPruned bool) *harness {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	h.receiveMessage(newOrderA)
	h.receiveMessage("35=F 11=B 41=A")
	h.settleRecords(newOpening(1), newClosure(1, protocol.CloseCancelled))
	h.takeReports()
	if isPruned {
		clear(h.journal.state.Receipts)
		h.journal.state.PrunedUntilMS = testTime.UnixMilli()
	}
	h.resetSessionAt(testTime.Add(time.Hour))
	require.Len(t, h.receiveMessage(newOrderA), 1)
	return h
}

func TestResentCancelIsRefusedAfterItsClOrdIDIsReused(t *testing.T) {
	for _, flag := range []string{"43=Y 122=", "97=Y 60="} {
		h := newHarnessWithReusedClOrdID(t, false)
		h.receiveMessage("35=F 11=B 41=A")
		require.Empty(t, h.receiveMessage("35=F 11=B 41=A "+flag+fixsession.FormatTime(testTime)))
		h.expectReports("35=9 11=B 102=6")
		require.Len(t, h.receiveMessage("35=F 11=B 41=A "+flag+fixsession.FormatTime(testTime.Add(time.Hour))), 1)
	}
}

func TestResentCancelIsRefusedAfterItsReceiptIsPruned(t *testing.T) {
	for _, flags := range []string{"43=Y 122=" + fixsession.FormatTime(testTime), "97=Y 60=" + fixsession.FormatTime(testTime), "97=Y"} {
		h := newHarnessWithReusedClOrdID(t, true)
		for range 2 {
			require.Empty(t, h.receiveMessage("35=F 11=B 41=A "+flags))
			h.expectReports("35=9 11=B 39=A")
		}
		require.Len(t, h.receiveMessage("35=F 11=C 41=A 43=Y 122="+fixsession.FormatTime(testTime.Add(time.Minute))), 1,
			"after a crash, the order arrives after the first transmission of its cancel")
		h.commit(&entry{PrunedUntilMS: testTime.Add(2 * time.Hour).UnixMilli()})
		require.Len(t, h.receiveMessage("35=F 11=D 41=A 43=Y 122="+fixsession.FormatTime(testTime.Add(time.Hour))), 1, "the cancel follows the order")
	}
}

func TestResentCancelMayNameARefusedResentReplace(t *testing.T) {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1))
	h.commit(&entry{PrunedUntilMS: testTime.Add(10 * time.Second).UnixMilli()})
	h.timeMS = testTime.Add(20 * time.Second).UnixMilli()
	flags := "43=Y 122=" + fixsession.FormatTime(testTime.Add(5*time.Second))
	require.Empty(t, h.receiveMessage(newOrderA+"35=G 11=B 41=A "+flags))
	require.Equal(t, []client.Operation{client.NewCancelOrder(1)}, h.receiveMessage("35=F 11=C 41=B "+flags))
}

func TestPrunedCancelDoesNotCloseTheTargetOfALaterRejectedRequest(t *testing.T) {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1))
	// The order B and its cancel C are from an hour later, and their receipts are pruned.
	cancelTime := testTime.Add(time.Hour)
	h.commit(&entry{PrunedUntilMS: cancelTime.UnixMilli()})
	h.resetSessionAt(cancelTime.Add(time.Hour))
	require.Empty(t, h.receiveMessage(newOrderA+"35=G 11=B 41=A 38=-1"))
	require.Empty(t, h.receiveMessage("35=F 11=C 41=B 43=Y 122="+fixsession.FormatTime(cancelTime)))
	require.Len(t, h.receiveMessage("35=F 11=D 41=B 43=Y 122="+fixsession.FormatTime(cancelTime.Add(time.Hour))), 1)
}

func TestResendIsDatedByItsArrival(t *testing.T) {
	const clockOffset = 3 * time.Second
	h, start := newHarness(t), time.Now().Add(-10*time.Second)
	h.commit(&entry{PrunedUntilMS: start.UnixMilli()})
	resend := newOrderA + "43=Y 52=" + fixsession.FormatTime(start.Add(clockOffset)) + " 122=" + fixsession.FormatTime(start.Add(clockOffset-time.Second))
	rejection, err := newApplication(h).HandleRequest(parseRequest(resend), start)
	require.NoError(t, err)
	require.ErrorContains(t, rejection, "may be a duplicate")
}
