package fix

import (
	"bytes"
	"fmt"
	"math/big"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/quickfixgo/enum"
	"github.com/quickfixgo/quickfix"
	"github.com/quickfixgo/tag"
	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/frontend/fix/fixtest"
	"kiwara.example/kiwara/internal/frontend/fixsession"
	"kiwara.example/kiwara/internal/protocol"
)

var testTime = time.Date(2030, 1, 2, 12, 0, 0, 0, time.UTC)

// parseRequest converts fields such as "35=D 11=A". The last value of a tag wins, except in a MassQuote.
func parseRequest(text string) (message fixsession.Message) {
	for field := range strings.FieldsSeq(text) {
		name, value, _ := strings.Cut(field, "=")
		number, _ := strconv.Atoi(name)
		if message.GetType() != enum.MsgType_MASS_QUOTE {
			message = slices.DeleteFunc(message, func(other fixsession.Field) bool { return other.Tag == quickfix.Tag(number) })
		}
		index := len(message)
		if quickfix.Tag(number).IsHeader() {
			index = 0
		}
		message = slices.Insert(message, index, fixsession.Field{Tag: quickfix.Tag(number), Value: value})
	}
	return message
}

// validateReport adds a session's header to message, checks it against the dictionary, and returns its fields as "35=8".
func validateReport(t *testing.T, message fixsession.Message) []string {
	t.Helper()
	encoded := slices.Concat(message[:1], parseRequest("49=KIWARA 56=BROKER 34=1 52=20300102-12:00:00"), message[1:]).Encode()
	fixtest.ValidateMessage(t, encoded)
	return strings.Split(string(encoded), "\x01")
}

func (h *harness) resetSessionAt(now time.Time) {
	h.timeMS = now.UnixMilli()
	h.journal.state.resetSession(now)
	h.commit(&entry{Checkpoint: h.journal.state})
}

func TestUnsupportedInstructionsAreRejected(t *testing.T) {
	for request, rejection := range map[string]string{
		newOrderA + "11=B": "35=8 150=8 39=8", newOrderA + "35=G 11=B 41=A": "35=9 39=A", "35=F 11=B 41=A": "35=9 39=A", "35=q 11=B 530=7": "35=r 531=0",
	} {
		for field := range strings.FieldsSeq(
			"18=G 18=6,G 110=5 111=5 168=20300101-00:00:00 99=1 432=20300101 126=20300101-00:00:00 21=3 15=EUR 9001=Y 128=OTHER " +
				"38=20/2|44=1 44=1/2 44=1e0 44=0x1 44=1_0 44=+1 1=0x0 1=+0 1=0_0") {
			h := newHarness(t)
			h.receiveMessage(newOrderA)
			require.Empty(t, h.receiveMessage(request+" "+strings.ReplaceAll(field, "|", " ")), "%s %s", request, field)
			h.expectReports(rejection)
		}
	}
}

func TestDescriptiveTagsAreIgnoredButSelectNoOrders(t *testing.T) {
	const description = " 22=4 48=US0378331005 100=XKIW 528=A 207=XKIW 167=CS"
	h := newHarness(t)
	require.Len(t, h.receiveMessage(newOrderA+description), 1)
	require.Empty(t, h.receiveMessage("35=q 11=B 530=7"+description))
	h.expectReports("35=r 531=0")
	require.Len(t, h.receiveMessage("35=q 11=C 530=1 55=AAA-USD"+description), 1)
}

func TestValuesThatNoReportCanRepeatGetASessionReject(t *testing.T) {
	for request, field := range map[string]quickfix.Tag{
		newOrderA + "54=Z": tag.Side, newOrderA + "54=12": tag.Side, newOrderA + "1=": tag.Account, "35=q 11=B 530=9": tag.MassCancelRequestType,
	} {
		h := newHarness(t)
		require.Empty(t, h.receiveMessage(request))
		require.Equal(t, field, *h.rejection.RefTagID())
	}
}

func TestCancelMustDescribeItsOrder(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA + "21=1 60=20300102-12:00:00 58=note")
	for field := range strings.FieldsSeq("1=5 55=LOT3 54=2 37=9") {
		require.Empty(t, h.receiveMessage("35=F 11=B 41=A "+field))
		h.expectReports("35=9 39=A")
	}
	require.Len(t, h.receiveMessage("35=F 11=B 41=A 1=0 55=AAA-USD 54=1 37=1 38=10"), 1)
}

func TestMassCancelHonoursAccount(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA + "1=8")
	h.receiveMessage(newOrderA + "11=B 1=10")
	require.Empty(t, h.receiveMessage("35=q 11=C 530=7 55=LOT3"))
	require.Equal(t, []client.Operation{client.NewCancelOrder(2)}, h.receiveMessage("35=q 11=C 530=7 1=010"))
	h.expectReports("531=0", "531=7 533=1")
}

func TestCancelOfARejectedReplacementClosesTheChain(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.receiveMessage(newOrderA + "35=G 11=B 41=A")
	require.Equal(t, []client.Operation{client.NewCancelOrder(1), client.NewCancelOrder(2)}, h.receiveMessage("35=F 11=C 41=B"))
	h.settleRecords(newOpening(1), newRejection(2, protocol.OperationReplaceOrder, client.ResultInsufficientFunds),
		newClosure(1, protocol.CloseCancelled), newRejection(2, protocol.OperationCancelOrder, client.ResultUnknownOrder))
	h.expectReports("150=0", "35=9 11=B 41=A 39=0", "11=C 41=A 150=4 39=4")
}

func TestResentRequestsAreRecognizedAfterASequenceReset(t *testing.T) {
	const replaceB, massCancel = newOrderA + "35=G 11=B 41=A ", "35=q 11=A 530=7 "
	h := newHarness(t)
	h.resetSessionAt(testTime)
	for _, request := range []string{massCancel, newOrderA, replaceB} {
		h.receiveMessage(request)
	}
	h.settleRecords(newOpening(1), newClosure(1, protocol.CloseReplaced), newOpening(2), newFill(2, 10, 0))
	h.takeReports()
	h.resetSessionAt(testTime)
	h.resetSessionAt(testTime.Add(receiptRetention))
	for _, flag := range []string{"97=Y", "43=Y 122=20300102-12:00:00"} {
		for _, request := range []string{newOrderA, replaceB, massCancel} {
			require.Empty(t, h.receiveMessage(request+flag))
		}
		h.expectReports("11=A 37=1 39=2 14=10 103=6", "35=9 11=B 39=2 102=6", "531=0")
	}
	require.Len(t, h.receiveMessage(newOrderA+"11=B"), 1, "a request that is not resent may reuse a ClOrdID")
	h.timeMS += time.Hour.Milliseconds()
	require.Len(t, h.receiveMessage(massCancel+"43=Y 122=20300109-13:00:00"), 1, "so may one that was first sent later")

	h.resetSessionAt(testTime.Add(receiptRetention + time.Second))
	require.Len(t, h.journal.state.Orders, 1)
	require.Empty(t, h.receiveMessage(newOrderA+"97=Y"))
	require.True(t, h.rejection.IsBusinessReject())
	require.Len(t, h.receiveMessage(newOrderA+"11=C 97=Y 60=20300109-12:00:00"), 1)
}

func TestSequenceResetBoundsTheReceipts(t *testing.T) {
	h := newHarness(t)
	s := h.journal.state
	for id := uint64(1); id <= maxReceipts+1; id++ {
		s.addRequest(&request{ID: id, ClOrdID: fmt.Sprint(id), Order: &order{OrderID: id}}, testTime.UnixMilli()+int64(id))
		s.takeRequest(id)
	}
	h.resetSessionAt(testTime)
	require.Len(t, h.journal.state.Orders, maxReceipts)
	require.Empty(t, h.receiveMessage(newOrderA+"11=1 97=Y 60=20300102-12:00:00"))
	require.True(t, h.rejection.IsBusinessReject())
}

func TestStaleResentOrderIsRejected(t *testing.T) {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	for _, header := range []string{"43=Y 122=20300101-10:00:00", "43=Y 122=20300102-11:57:59.999", "97=Y 60=20300101-10:00:00"} {
		require.Empty(t, h.receiveMessage(newOrderA+header))
		h.expectReports("11=A 150=8 39=8")
	}
	require.Len(t, h.receiveMessage(newOrderA+"11=C 43=Y 122=20300102-11:58:00"), 1)
	require.Len(t, h.receiveMessage("35=F 11=B 41=C 43=Y 122=20300101-10:00:00"), 1)
}

func TestFillWithoutAFiniteDecimalPrice(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA + "55=LOT3 38=6 44=1.01")
	fill := newFill(1, 2, 0)
	fill.Fill.Instrument, fill.Fill.Price = 1, 301
	h.settleRecords(newOpening(1), fill)
	h.expectReports("150=0 6=0", "32=6 31=1.00333333 6=1.00333333333333 381=6.02")
}

func TestJournalsOfEarlierReleasesOpen(t *testing.T) {
	for _, release := range []string{"0.2.0", "0.3.0", "0.4.0", "0.5.0"} {
		t.Run(release, func(t *testing.T) { checkJournalOpens(t, "testdata/journal-"+release+".jsonl") })
	}
}

func checkJournalOpens(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	h, records := newHarnessWithoutSession(t), bytes.Split(bytes.TrimSpace(content), []byte("\n"))
	replayRecords := func(records [][]byte) {
		for _, record := range records {
			h.journal.log.Append(record)
		}
		require.NoError(t, h.journal.log.Sync())
		h.crashAndRecover()
	}
	replayRecords(records[:7])
	require.Len(t, h.journal.state.Outbox, 6, "each of the next six records dequeues one report")
	replayRecords(records[7:])
	require.Empty(t, h.receiveMessage(newOrderA+"11=D 97=Y"))
	h.receiveMessage("35=F 11=E 41=D")
	h.settleRecords(newOpening(4), newClosure(4, protocol.CloseCancelled))
	h.expectReports("11=D 39=A 103=6", "11=D 150=0", "11=E 41=D 150=4")
}

func TestCancelOfAMalformedReplacementClosesTheChain(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	require.Empty(t, h.receiveMessage(newOrderA+"35=G 11=B 41=A 54=Z"))
	h.expectReports("35=9 11=B 41=A 39=A")
	require.Equal(t, []client.Operation{client.NewCancelOrder(1)}, h.receiveMessage("35=F 11=C 41=B"))
}

func TestStatusRequestMayNameTheCancel(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA)
	h.settleRecords(newOpening(1), newFill(1, 4, 6))
	h.receiveMessage("35=F 11=C 41=A")
	h.settleRecords(newClosure(1, client.CloseCancelled))
	h.takeReports()
	h.receiveMessage("35=H 11=C")
	h.expectReports("150=I 37=1 39=4 14=4")
}

func TestReportsRepeatTheRequestAndNameTheExchangeIDs(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(newOrderA + "50=anne 57=venue 15=USD 453=1 448=firm 447=D 452=1")
	h.receiveMessage(newOrderA + "35=G 11=B 41=A 50=bert 59=6 126=20300101-00:00:00")
	h.settleRecords(newOpening(1), newClosure(1, protocol.CloseReplaced), newOpening(2), newFill(2, 4, 6))
	h.receiveMessage("35=F 11=C 41=B 50=carl")
	h.receiveMessage("35=F 11=D 41=B 50=dora")
	h.settleRecords(newClosure(2, protocol.CloseCancelled))
	h.receiveMessage(newOrderA + "11=E 50=emil 59=4")
	h.expectReports("11=A 57=anne 50=venue 59=0 198=1", "11=B 57=bert 59=6 126=20300101-00:00:00.000", "150=F 57=bert 37=1 198=2 527=1-1-2",
		"11=C 150=4 57=carl", "35=9 11=D 57=dora", "11=E 150=8 57=emil 59=4")
}

func TestFilledAmountBeyond64Bits(t *testing.T) {
	h := newHarness(t)
	o := &order{FilledLots: 1 << 32, FilledValue: new(big.Int).Lsh(big.NewInt(1), 64)}
	require.Equal(t, "184467440737095516.16", formatFilledAmount(o, h.catalog))
	require.Equal(t, "42949672.96", formatAveragePrice(o, h.catalog))
}

func TestDayOrderEndsWithTheDayOfItsFirstTransmission(t *testing.T) {
	midnight := time.Date(2030, 1, 3, 0, 0, 0, 0, time.UTC)
	for fields, expected := range map[string]time.Time{
		"43=Y 122=20300102-23:59:58": midnight, "97=Y 60=20300102-23:59:58": midnight,
		"43=Y 122=20300103-00:00:01": midnight.AddDate(0, 0, 1), "60=20300102-23:59:58": midnight.AddDate(0, 0, 1),
		"43=Y 122=20300103-00:00:03 60=20300102-23:59:58": midnight.AddDate(0, 0, 1),
		"43=Y 122=20300102-23:59:57 52=20300103-00:00:04": midnight.AddDate(0, 0, 1), // The initiator's clock is 6 s behind.
		"43=Y 122=20300103-00:00:04 52=20300103-00:00:16": midnight,                  // It is 6 s ahead.
	} {
		h := newHarness(t)
		h.timeMS = midnight.Add(10 * time.Second).UnixMilli()
		require.Equal(t, expected.UnixMilli(), h.receiveMessage(newOrderA + fields)[0].Order.ExpiryMS, fields)
	}
	delayed := translator{arrivalMS: midnight.UnixMilli() - 1, entry: entry{TimeMS: midnight.UnixMilli() + 1}}
	require.Equal(t, midnight.UnixMilli(), delayed.getDayEndMS())
}

func TestPossResendIsDatedByItsEarlierTime(t *testing.T) {
	const beforeMidnight, afterMidnight = "20300102-23:59:58", "20300103-00:00:05"
	midnight := time.Date(2030, 1, 3, 0, 0, 0, 0, time.UTC)
	for _, request := range []string{newOrderA + "11=B ", newOrderA + "35=G 11=B 41=A ", formatMassQuote("Q", twoSides)} {
		for times, expected := range map[string]time.Time{
			"122=" + beforeMidnight:                               midnight,
			"43=Y 122=" + beforeMidnight:                          midnight,
			"122=" + beforeMidnight + " 60=" + afterMidnight:      midnight,
			"43=Y 122=" + afterMidnight + " 60=" + beforeMidnight: midnight,
			"122=" + afterMidnight:                                midnight.AddDate(0, 0, 1),
		} {
			h := newHarness(t)
			h.timeMS = midnight.Add(10 * time.Second).UnixMilli()
			h.receiveMessage(newOrderA)
			require.Equal(t, expected.UnixMilli(), h.receiveMessage(request + "97=Y " + times)[0].Order.ExpiryMS, request+times)
		}
	}
}
