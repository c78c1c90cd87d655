package fix

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/fixture"
	"kiwara.example/kiwara/internal/protocol"
)

func TestInvalidRequestsAreRejectedWithTheirField(t *testing.T) {
	for request, expected := range map[string]string{
		newOrderA + "40=3":       "OrdType (40)",
		newOrderA + "54=5":       "Side (54)",
		newOrderA + "1=main":     "Account (1)",
		newOrderA + "55=ZZZ":     `"ZZZ" is not listed`,
		newOrderA + "44=1.001":   "not a multiple of 0.01",
		newOrderA + "38=-1":      `quantity is "-1"`,
		newOrderA + "15=EUR":     "Currency (15)",
		newOrderA + "59=4":       "TimeInForce (59)",
		newOrderA + "59=6":       "ExpireTime (126)",
		"35=F 11=B 41=A":         "OrigClOrdID (41)",
		"35=q 11=B 530=2":        "MassCancelRequestType (530)",
		"35=q 11=B 530=1 55=ZZZ": `"ZZZ" is not listed`,
	} {
		h := newHarness(t)
		require.Empty(t, h.receiveMessage(request))
		require.Contains(t, strings.Join(h.takeReports()[0], " "), expected)
	}
}

func TestDuplicateClOrdIDPlacesNoOrder(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1), newFill(1, 10, 0))
	require.Empty(t, h.receiveMessage(newOrderA))
	h.expectReports("150=0", "150=F", "11=A 150=8 39=2 103=6")
}

func TestReplaceAndCancelThatLoseToFills(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1), newFill(1, 3, 7))
	replace := h.receiveMessage(newOrderA + "35=G 11=B 41=A 38=8")[0]
	require.Equal(t, []int64{5, 7}, []int64{replace.Order.Quantity, replace.TargetQuantity})
	h.settleRecords(newFill(1, 6, 1))
	h.receiveMessage("35=F 11=C 41=A")
	h.settleRecords(newRejection(2, protocol.OperationReplaceOrder, client.ResultReplaceMismatch), newFill(1, 1, 0))
	h.settleRecords(newRejection(1, protocol.OperationCancelOrder, client.ResultUnknownOrder), newRejection(2, protocol.OperationCancelOrder, client.ResultUnknownOrder))
	h.expectReports("17=1-2 150=0", "17=1-3 14=3", "17=2-1 14=9", "35=9 11=B 41=A 39=1 434=2", "39=2 14=10 6=0.99", "35=9 11=C 39=2 434=1 102=0")

	h.receiveMessage(newOrderA + "11=D")
	h.journal.state.resetSession(time.Unix(0, 0).UTC())
	require.NoError(t, json.NewEncoder(&h.transcript).Encode(entry{Checkpoint: h.journal.state}))
	fixture.CheckText(t, "journal.jsonl", h.transcript.String())
}

func TestUnsolicitedClosures(t *testing.T) {
	for reason, expected := range map[protocol.CloseReason]string{
		protocol.CloseExpired: "150=C 39=C", protocol.CloseDeadManSwitch: "150=4 58=dead_man_switch",
		protocol.CloseCancelled: "150=4 58=cancelled", protocol.CloseReplaced: "150=4 58=replaced",
	} {
		h := newHarness(t)
		h.receiveMessage(newOrderA)
		h.settleRecords(newOpening(1), newClosure(1, reason), newOpening(77), newFill(77, 1, 0))
		h.expectReports("150=0", "11=A 151=0 "+expected)
	}
}

func TestBarrierOfAnEarlierReleaseFailsOnlyEarlierUnresolvedRequests(t *testing.T) {
	h := newHarnessWithoutSession(t)
	h.receiveMessage(newOrderA)
	h.receiveMessage(newOrderA + "11=B")
	h.receiveMessage("35=F 11=C 41=A")
	h.commit(&entry{BarrierID: 4})
	h.receiveMessage(newOrderA + "11=D")
	require.NoError(t, h.journal.resetSession())
	h.settleRecords(newOpening(1))
	h.expectReports("11=A 150=0")
	h.settleRecords(newRejection(4, protocol.OperationCancelOrder, client.ResultUnknownOrder))
	h.expectReports("11=B 150=8", "35=9 11=C 39=0")
	h.commit(&entry{FailedIDs: []uint64{5}, Reason: "overloaded"})
	h.expectReports("11=D 150=8 58=overloaded")
}

func TestEveryCancelOfAClosedOrderIsAnswered(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.receiveMessage("35=F 11=B 41=A")
	h.receiveMessage("35=F 11=C 41=A")
	h.settleRecords(newOpening(1), newClosure(1, protocol.CloseCancelled))
	h.commit(&entry{FailedIDs: []uint64{2}, Reason: "expired"})
	h.expectReports("150=0", "11=B 150=4", "35=9 11=C 102=0")
}

func TestJournalRefusesAnotherIdentity(t *testing.T) {
	_, err := openJournal(newHarness(t).disk.Root(), identity{Version: journalVersion, Trader: 2}, &diskWatchdog{})
	require.ErrorContains(t, err, "Trader:1")
}

func TestFullDiskStopsTheJournalWithoutStoringTheEntry(t *testing.T) {
	h := newHarness(t)
	h.disk.SetCapacity(h.disk.UsedBytes())
	require.Error(t, h.journal.commit(&entry{NextTargetSequence: 9, Reason: strings.Repeat("x", journalSegmentBytes)}))
	<-h.journal.failed
	require.Error(t, h.journal.commit(&entry{NextTargetSequence: 10}))
	require.NotEqual(t, 10, h.journal.state.NextTargetSequence)
	h.disk.SetCapacity(1 << 30)
	require.Error(t, h.journal.flush(), "no message may leave the process")
	h.crashAndRecover()
	require.Equal(t, 1, h.journal.state.NextTargetSequence)
}

func FuzzEveryRequestCanBeReported(f *testing.F) {
	f.Add(newOrderA + "35=G 11=B 41=A 59=6 126=20300101-00:00:00")
	f.Add("35=q 11=B 530=1 55=AAA-USD 54=1")
	f.Fuzz(func(t *testing.T, text string) {
		h := newHarness(t)
		h.receiveMessage(newOrderA)
		requestCount := 1 + len(h.receiveMessage(text))
		h.commit(&entry{FailedIDs: []uint64{1, 2}, Reason: "refused"})
		require.GreaterOrEqual(t, len(h.takeReports()), requestCount)
	})
}

func TestCancelThatAReplaceOvertakesNamesThatCause(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.receiveMessage("35=F 11=B 41=A")
	h.receiveMessage(newOrderA + "35=G 11=C 41=A")
	h.settleRecords(newOpening(1), newClosure(1, protocol.CloseReplaced), newOpening(3))
	require.Subset(t, h.takeReports()[1], []string{"35=9", "11=B", "39=0", "58=" + reasonOvertaken})
}
