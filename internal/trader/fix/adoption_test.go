package fix

import (
	"testing"
	"time"

	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
)

// settleAfterStart passes records to a bridge that is not current yet.
func (h *harness) settleAfterStart(records ...protocol.Record) {
	var encoded []byte
	for _, record := range records {
		encoded = record.Append(encoded)
	}
	h.batch++
	b := &bridge{journal: h.journal, startMS: testTime.UnixMilli()}
	b.handleSettlement(&client.Settlement{Batch: h.batch, Traders: []client.TraderRecords{{Encoded: encoded}}})
	h.crashAndRecover()
}

func newBidOpening(id uint64, price, quantity int64) protocol.Record {
	return protocol.Record{Kind: client.RecordOrderOpened, Order: protocol.Order{
		ClientOrderID: id, Side: client.Buy, TimeInForce: client.GoodTillCancelled, Price: price, Quantity: quantity,
	}}
}

// newRestoredHarness has the order A with 3 filled lots, which two requests that the directory lacks have replaced with 901.
func newRestoredHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1), newFill(1, 3, 7))
	h.takeReports()
	h.settleAfterStart(newClosure(1, protocol.CloseReplaced), newBidOpening(900, 101, 7), newClosure(900, protocol.CloseReplaced), newBidOpening(901, 102, 9))
	h.expectReports("150=D 17=2-2 11=A 37=1 198=900 39=1 44=1.01 38=10", "150=D 17=2-4 11=A 37=1 198=901 39=1 44=1.02 38=12 14=3 151=9 58=replaced")
	return h
}

func TestOldCopyOfTheDirectoryFollowsAReplaceThatItLacks(t *testing.T) {
	h := newRestoredHarness(t)
	h.settleRecords(newFill(901, 2, 7))
	h.expectReports("150=F 11=A 37=1 14=5 151=7")
	require.NoError(t, h.journal.resetSession())
	h.crashAndRecover()
	for _, request := range []string{"35=F 11=C 41=A", "35=F 11=D 41=lacking 37=1", "35=q 11=E 530=7"} {
		require.Equal(t, []string{"cancel 901"}, summarizeOperations(h.receiveMessage(request)), request)
	}
	h.takeReports()
	require.Empty(t, h.receiveMessage("35=F 11=F 41=lacking"))
	require.Contains(t, h.journal.state.Outbox[0].buildMessage(h.catalog).GetValue(tag.Text), "old copy")
}

func TestAdoptedVersionIsReplacedByALowerID(t *testing.T) {
	h := newRestoredHarness(t)
	require.Equal(t, uint64(901), h.receiveMessage(newOrderA + "35=G 11=B 41=A")[0].TargetOrderID)
	h.receiveMessage(newOrderA + "35=G 11=C 41=A")
	require.NoError(t, h.journal.resetSession())
	h.crashAndRecover()
	require.Equal(t, uint64(901), h.journal.state.findChain("B").ClientOrderID)
	h.settleRecords(newClosure(901, protocol.CloseReplaced), newOpening(2))
	require.NoError(t, h.journal.resetSession())
	h.crashAndRecover()
	require.Equal(t, uint64(2), h.journal.state.findChain("B").ClientOrderID)
}

func TestAdoptionKeepsTheReceiptOfItsOrder(t *testing.T) {
	h := newRestoredHarness(t)
	h.settleRecords(newFill(901, 9, 0))
	h.takeReports()
	h.resetSessionAt(testTime.Add(time.Minute))
	require.Empty(t, h.receiveMessage(newOrderA+"97=Y"))
	require.ErrorContains(t, h.rejection, "old copy of its directory")
	h.journal.state.MayLackOrdersBeforeMS = 0 // The receipt alone then decides the answer.
	require.Empty(t, h.receiveMessage(newOrderA+"97=Y"))
	h.expectReports("150=8 103=6 37=1 39=2")
}

func TestCancelClaimsAnOrderThatTheDirectoryLacksByItsOrderID(t *testing.T) {
	h := newHarness(t)
	h.settleAfterStart(newBidOpening(900, 100, 10), newFill(900, 3, 7), newBidOpening(800, 100, 1), newBidOpening(700, 100, 1), newBidOpening(600, 100, 1))
	h.settleAfterStart(newClosure(900, protocol.CloseReplaced), newBidOpening(901, 101, 9))
	h.settleRecords(newFill(901, 1, 8), newFill(800, 1, 0), newClosure(700, protocol.CloseCancelled), newBidOpening(500, 100, 1))
	require.Empty(t, h.receiveMessage("35=q 11=M 530=7"), "they may be another client's")
	h.expectReports("35=r 533=0")
	require.NoError(t, h.journal.resetSession())
	for _, fields := range []string{"37=800", "37=700", "37=500", "37=900 54=2"} {
		require.Empty(t, h.receiveMessage("35=F 11=B 41=A "+fields), fields)
		h.expectReports("35=9 11=B")
	}

	require.Equal(t, []string{"cancel 901"}, summarizeOperations(h.receiveMessage("35=F 11=C 41=A 37=900 54=1")))
	h.receiveMessage(newOrderA + "11=later")
	require.Equal(t, []uint64{2, 900}, h.journal.state.activeIDs)
	require.NoError(t, h.journal.resetSession())
	h.settleRecords(newClosure(901, protocol.CloseCancelled))
	h.expectReports("150=4 11=C 41=A 37=900 38=12 14=4 151=0")
	require.Len(t, h.journal.state.UnclaimedOrders, 1)
}

func TestClaimedOrderMayHaveTheClOrdIDOfAClosedOne(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.settleAfterStart(newOpening(1), newFill(1, 10, 0), newBidOpening(900, 100, 5))
	h.takeReports()
	require.Equal(t, []string{"cancel 900"}, summarizeOperations(h.receiveMessage("35=F 11=B 41=A 37=900")))
	h.settleRecords(newClosure(900, protocol.CloseCancelled))
	h.expectReports("150=4 11=B 41=A 37=900 14=0")
}

func TestOldCopyOfTheDirectoryCancelsAnOrderThatItLacks(t *testing.T) {
	h := newHarness(t)
	h.settleAfterStart(newBidOpening(1, 100, 10))
	operations := h.receiveMessage("35=F 11=B 41=A")
	knownissue.ExpectFailure(t, 737, func(t testing.TB) { require.Equal(t, []string{"cancel 1"}, summarizeOperations(operations)) })
}

// describeRequest returns the operations of request, and the type and OrderID of each report.
func (h *harness) describeRequest(request string) []string {
	summaries := summarizeOperations(h.receiveMessage(request))
	for _, r := range h.journal.state.Outbox {
		summaries = append(summaries, string(r.Type)+" "+r.buildMessage(h.catalog).GetValue(tag.OrderID))
	}
	h.takeReports()
	return summaries
}

func TestWrongOrderIDDoesNotOverrideAKnownClOrdID(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA + "11=earlier")
	h.receiveMessage(newOrderA + "11=open")
	h.settleAfterStart(newOpening(1), newFill(1, 10, 0), newOpening(2), newBidOpening(900, 100, 5))
	h.timeMS = testTime.UnixMilli() + 1
	h.receiveMessage(newOrderA)
	h.receiveMessage(newOrderA + "11=B")
	h.settleRecords(newOpening(3), newFill(3, 10, 0), newOpening(4))
	h.takeReports()
	for fields, expected := range map[string]string{
		"41=A 37=4": "9 3", "41=A 37=2": "9 3", "41=A 37=900": "9 3", "41=A 37=77": "9 3",
		"41=earlier 37=2": "9 1", "41=earlier 37=4": "9 1", "41=earlier 37=77": "9 1", "41=unknown 37=4": "9 NONE",
	} {
		require.Equal(t, []string{expected}, h.describeRequest("35=F 11=C "+fields), fields)
	}
	require.Empty(t, h.describeRequest("35=H 11=A 37=77 55=AAA-USD 54=1"))
	require.ErrorContains(t, h.rejection, "expected 3")
}

func TestReplaceThatKeepsTheIDEndsTheChainAlsoAfterAStart(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1))
	h.takeReports()
	h.settleAfterStart(newClosure(1, protocol.CloseReplaced), newBidOpening(1, 101, 10), newFill(1, 3, 7))
	h.expectReports("150=4 11=A 37=1 14=0 58=replaced")
}

func TestClaimedOrderIsAbandonedAfterItsCancelFails(t *testing.T) {
	h := newHarness(t)
	h.settleAfterStart(newBidOpening(900, 100, 10))
	h.receiveMessage("35=F 11=B 41=A 37=900")
	h.commit(&entry{FailedIDs: []uint64{1}})
	require.NoError(t, h.journal.resetSession())
	h.crashAndRecover()
	var abandoned abandonedOrders
	require.Empty(t, abandoned.listOrders(h.journal.state), "the connection of the claim has not ended")
	abandoned.lastID.Store(1)
	require.Len(t, abandoned.listOrders(h.journal.state), 1)
	h.settleRecords(newClosure(900, protocol.CloseCancelled))
	require.Empty(t, abandoned.listOrders(h.journal.state))
}

// newRestoredHarnessWithReusedClOrdID has the filled order A from before a sequence reset, and lacks the open order 900.
func newRestoredHarnessWithReusedClOrdID(t *testing.T) *harness {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1), newFill(1, 10, 0))
	h.takeReports()
	h.resetSessionAt(testTime)
	h.settleAfterStart(newBidOpening(900, 100, 7))
	h.timeMS = testTime.UnixMilli() + 5000
	return h
}

func TestResentOrderThatTheDirectoryMayLackIsNotRejectedFromAnOldReceipt(t *testing.T) {
	for _, flags := range []string{"43=Y 122=20300102-12:00:00", "97=Y 60=20300102-12:00:04"} {
		h := newRestoredHarnessWithReusedClOrdID(t)
		require.Empty(t, h.receiveMessage(newOrderA+"38=7 "+flags))
		require.NotNil(t, h.rejection, flags)
		require.True(t, h.rejection.IsBusinessReject())
		require.Empty(t, h.journal.state.Outbox)
	}
}

func TestRefusedReplaceDoesNotBlockACancelByOrderID(t *testing.T) {
	h := newRestoredHarnessWithReusedClOrdID(t)
	require.Empty(t, h.receiveMessage(newOrderA+"35=G 11=A2 41=A 43=Y 122=20300102-12:00:00"))
	h.takeReports()
	require.Equal(t, []string{"cancel 900"}, summarizeOperations(h.receiveMessage("35=F 11=C 41=A2 37=900")))
}

func TestResendThatTheDirectoryMayLackDoesNotGetAnOlderOrdersStatus(t *testing.T) {
	for name, test := range map[string]struct{ hasReset, isUnverified bool }{
		"the copy follows the reset": {true, false}, "the copy precedes the reset": {false, false}, "the network is stopped": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.resetSessionAt(testTime)
			for _, request := range []string{newOrderA, newOrderA + "11=B", formatMassQuote("Q", twoSides), newOrderA + "11=pending"} {
				h.receiveMessage(request)
			}
			h.settleRecords(newOpening(1), newOpening(2), newFill(1, 10, 0))
			h.takeReports()
			if test.hasReset {
				h.resetSessionAt(testTime)
			}
			start := testTime.Add(10 * time.Second)
			b := &bridge{journal: h.journal, startMS: start.UnixMilli()}
			if test.isUnverified {
				require.NoError(t, (&application{bridge: b}).refuseUnverifiedResend(parseRequest(newOrderA+"97=Y"), start))
			} else {
				b.handleSettlement(&client.Settlement{Batch: 2, Traders: []client.TraderRecords{{Encoded: new(newOpening(900)).Append(nil)}}})
			}
			h.timeMS = start.Add(time.Second).UnixMilli()
			for _, flags := range []string{"43=Y 122=20300102-12:00:05 ", "97=Y "} {
				for _, request := range []string{newOrderA + flags, newOrderA + flags + "38=7", formatMassQuote("Q", twoSides) + " " + flags, newOrderA + flags + "11=pending"} {
					require.Empty(t, h.receiveMessage(request))
					require.ErrorContains(t, h.rejection, "old copy of its directory", request)
					require.Empty(t, h.journal.state.Outbox)
				}
				require.Empty(t, h.receiveMessage(newOrderA+flags+"11=B"))
				h.expectReports("11=B 37=2 39=0 103=6") // No request can reuse the ClOrdID of an open order.
			}
		})
	}
}

// The bridge's own IDs can be below that of a claimed order.
func TestClaimedOrderFollowsAReplaceWithALowerIDThatTheDirectoryLacks(t *testing.T) {
	h := newHarness(t)
	h.settleAfterStart(newBidOpening(900, 100, 10))
	h.receiveMessage("35=F 11=B 41=A 37=900")
	h.commit(&entry{FailedIDs: []uint64{1}})
	h.takeReports()
	h.settleAfterStart(newClosure(900, protocol.CloseReplaced), newBidOpening(2, 101, 10), newFill(2, 3, 7))
	h.expectReports("150=D 11=A 37=900 198=2", "150=F 11=A 37=900 14=3")
}
