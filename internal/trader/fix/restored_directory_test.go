package fix

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	"kiwara.example/kiwara/internal/trader/fixsession"
)

func TestStartsFromOneStateUseDifferentIDs(t *testing.T) {
	const lastID = 1<<52 + 1<<51 + 1 // It is above every first result of NewOrderID.
	startBridge := func() uint64 {
		h := newHarness(t)
		h.commit(&entry{BarrierID: lastID})
		require.NoError(t, (&bridge{journal: h.journal, client: &client.Client{}}).recordStart(1))
		require.Greater(t, h.journal.state.LastID, uint64(lastID))
		return h.journal.state.LastID
	}
	require.NotEqual(t, startBridge(), startBridge())

	id := uint64(lastID)
	for range 5000 {
		id = chooseBarrierID(id)
	}
	require.Less(t, id, uint64(1<<53), "an ID is exact as a JavaScript number")
	require.Greater(t, chooseBarrierID(1<<53+1), uint64(1<<53+1))
}

// waitForDeferral polls as the session does, and then runs the first step of HandleRequest.
func waitForDeferral(t *testing.T, a *application, request string) {
	message, arrivalTime := parseRequest(request), time.Now()
	for a.ShouldDeferRequest(message, arrivalTime) {
		time.Sleep(retryInterval)
	}
	require.NoError(t, a.refuseUnverifiedResend(message, arrivalTime))
}

func TestResendDeadlineCoversTheEarlierEnvelopes(t *testing.T) {
	checkDeadline := func(t testing.TB, batchInterval time.Duration) {
		expectedCurrentTime := time.Now().Add(35 * batchInterval)
		require.True(t, chooseResendDeadline(expectedCurrentTime).After(expectedCurrentTime), batchInterval)
	}
	for _, batchInterval := range []time.Duration{200 * time.Millisecond, time.Second, 2800 * time.Millisecond} {
		checkDeadline(t, batchInterval)
	}
	knownissue.ExpectFailure(t, 804, func(t testing.TB) { checkDeadline(t, 5*time.Second) })
}

func TestDeferredResendIsDatedByItsArrival(t *testing.T) {
	const clockOffset = 3 * time.Second
	h, start := newHarness(t), time.Now().Add(-10*time.Second)
	a := newApplication(h)
	a.client, a.startMS = &client.Client{}, start.UnixMilli()
	h.commit(&entry{PrunedUntilMS: a.startMS})
	resend := newOrderA + "43=Y 52=" + fixsession.FormatTime(start.Add(clockOffset)) + " 122=" + fixsession.FormatTime(start.Add(clockOffset-time.Second))
	rejection, err := a.HandleRequest(parseRequest(resend), start)
	require.NoError(t, err)
	require.ErrorContains(t, rejection, "may be a duplicate")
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

func TestResendWaitsForTheEnvelopesFromBeforeTheStart(t *testing.T) {
	for name, test := range map[string]struct {
		endWait   func(*bridge)
		isRefused bool
	}{
		"an unknown order opens": {func(b *bridge) {
			b.handleSettlement(&client.Settlement{Batch: 1, Traders: []client.TraderRecords{{Encoded: new(newOpening(7)).Append(nil)}}})
		}, true},
		"the envelopes expire":   {func(b *bridge) { b.isCurrent.Store(true) }, false},
		"the network is stopped": {func(*bridge) {}, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			h, start := newHarness(t), time.Now()
			a := &application{bridge: &bridge{journal: h.journal, client: &client.Client{}, startMS: start.UnixMilli()}}
			resend := newOrderA + "43=Y 122=" + fixsession.FormatTime(start.Add(-time.Second))
			time.Sleep(time.Second)
			for _, request := range []string{newOrderA, newOrderA + "43=Y 122=" + fixsession.FormatTime(time.Now()), resend + " 35=F 41=A"} {
				waitForDeferral(t, a, request)
			}
			require.Equal(t, time.Second, time.Since(start), "no other request waits")

			time.AfterFunc(5*time.Second, func() { test.endWait(a.bridge) })
			waitForDeferral(t, a, resend)
			require.GreaterOrEqual(t, time.Since(start), 6*time.Second)
			h.timeMS = time.Now().UnixMilli()
			require.Equal(t, test.isRefused, len(h.receiveMessage(resend)) == 0, name)
		})
	}
}

func TestResendIsRefusedAtOnceIfItWouldBeStaleAfterTheWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, start := newHarness(t), time.Now()
		a := &application{bridge: &bridge{journal: h.journal, startMS: start.UnixMilli(), expectedCurrentTime: start.Add(35 * 5 * time.Second)}}
		resend := newOrderA + "43=Y 122=" + fixsession.FormatTime(start.Add(-time.Second))
		waitForDeferral(t, a, resend)
		require.Zero(t, time.Since(start))
		h.timeMS = start.UnixMilli()
		require.Empty(t, h.receiveMessage(resend))
		require.ErrorContains(t, h.rejection, "may be a duplicate")
	})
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

	// This replace may have been sent before the cancel, which would then be its own.
	require.Empty(t, h.receiveMessage(newOrderA+"35=G 11=E 41=A 97=Y"))
	operations := h.receiveMessage("35=F 11=F 41=E 43=Y 122=" + fixsession.FormatTime(cancelTime))
	knownissue.ExpectFailure(t, 800, func(t testing.TB) { require.Empty(t, operations) })
}

func TestResendIsRefusedIfTheDirectoryLacksARejectedOrder(t *testing.T) {
	start := testTime.Add(10 * time.Second)
	resendAfterRecords := func(records []byte) []client.Operation {
		h := newHarness(t)
		h.resetSessionAt(testTime)
		h.receiveMessage(newOrderA + "11=B") // It is pending, with the ID 1.
		b := &bridge{journal: h.journal, startMS: start.UnixMilli()}
		b.handleSettlement(&client.Settlement{Batch: 1, Traders: []client.TraderRecords{{Encoded: records}}})
		h.timeMS = start.Add(time.Second).UnixMilli()
		return h.receiveMessage(newOrderA + "43=Y 122=" + fixsession.FormatTime(start.Add(-time.Second)))
	}
	for _, test := range []struct {
		id        uint64
		operation protocol.OperationKind
		isRefused bool
	}{
		{900, protocol.OperationPlaceOrder, true}, {900, protocol.OperationReplaceOrder, true},
		{900, protocol.OperationCancelOrder, false}, {1, protocol.OperationPlaceOrder, false},
	} {
		rejection := protocol.OrderRejection{ClientOrderID: test.id, Operation: test.operation, Code: protocol.ResultUnknownOrder}
		operations := resendAfterRecords((&protocol.Record{Kind: protocol.RecordOrderRejected, Rejection: rejection}).Append(nil))
		require.Equal(t, test.isRefused, len(operations) == 0, "%+v", test)
	}
	// A request that the bridge rejected before it reached a batch has no record.
	operations := resendAfterRecords(nil)
	knownissue.ExpectFailure(t, 1020, func(t testing.TB) { require.Empty(t, operations) })
}

func TestResendOfAReusedClOrdIDWithoutARecordDoesNotGetAnOlderOrdersStatus(t *testing.T) {
	h, start := newHarness(t), testTime.Add(10*time.Second)
	h.resetSessionAt(testTime)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1), newFill(1, 10, 0))
	h.takeReports()
	h.resetSessionAt(testTime)
	// The directory is copied here. Its successor rejects another order A before that reaches a batch.
	(&bridge{journal: h.journal, startMS: start.UnixMilli()}).handleSettlement(&client.Settlement{Batch: 2})
	h.timeMS = start.Add(time.Second).UnixMilli()
	require.Empty(t, h.receiveMessage(newOrderA+"43=Y 122="+fixsession.FormatTime(start.Add(-time.Second))))
	knownissue.ExpectFailure(t, 990, func(t testing.TB) { require.Empty(t, h.journal.state.Outbox) })
}
