package fix

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
	"kiwara.example/kiwara/internal/lab/knownissue"
	"kiwara.example/kiwara/internal/protocol"
	kiwarav1 "kiwara.example/kiwara/proto/kiwara/v1"
)

const twoSides = " 55=AAA-USD 132=0.99 133=1.01 134=10 135=20 "

func formatMassQuote(id, entries string) string {
	return "35=i 117=" + id + " 296=1 302=S 304=1 295=1 299=E " + entries
}

func summarizeOperations(operations []client.Operation) (summaries []string) {
	for _, operation := range operations {
		if order := operation.Order; operation.Kind == protocol.OperationPlaceOrder {
			summaries = append(summaries, fmt.Sprint(order.Side, " ", order.Quantity, " at ", order.Price))
		} else {
			summaries = append(summaries, fmt.Sprint("cancel ", operation.TargetOrderID))
		}
	}
	return summaries
}

func TestMassQuoteReplacesTheEarlierQuotes(t *testing.T) {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	expectOperations := func(request string, expected ...string) {
		t.Helper()
		require.Equal(t, expected, summarizeOperations(h.receiveMessage(request)))
	}
	expectOperations(formatMassQuote("Q1", twoSides+"299=F 55=LOT3 132=1 134=3"), "buy 10 at 99", "sell 20 at 101", "buy 1 at 300")
	h.settleRecords(newOpening(1), newOpening(2), newOpening(3))
	h.expectReports("35=b 117=Q1 297=0", "11=Q1:AAA-USD:bid 526=E 150=0 59=0", "11=Q1:AAA-USD:offer", "11=Q1:LOT3:bid 526=F")

	h.resetSessionAt(testTime)
	expectOperations(formatMassQuote("Q1", twoSides) + " 97=Y")
	expectOperations(formatMassQuote("Q2 301=1", twoSides), "cancel 1", "cancel 2", "buy 10 at 99", "sell 20 at 101")
	expectOperations(formatMassQuote("Q3 301=0", "55=AAA-USD 132=0.98 134=0"), "cancel 6", "cancel 7")
	h.settleRecords(newFill(1, 10, 0))
	h.settleRecords(newRejection(1, protocol.OperationCancelOrder, client.ResultUnknownOrder), newClosure(2, protocol.CloseCancelled), newOpening(6), newOpening(7))
	h.commit(&entry{FailedIDs: []uint64{8, 9}, Reason: "expired"})
	h.expectReports("35=b 297=5 300=6", "150=F 39=2", "150=4 11=Q2 41=Q1:AAA-USD:offer", "11=Q2:AAA-USD:bid", "11=Q2:AAA-USD:offer", "35=9 11=Q3 39=0", "35=9 11=Q3 39=0")
	expectOperations(formatMassQuote("Q4", "55=AAA-USD"), "cancel 6", "cancel 7")
}

// Q3 does not repeat the pending cancels of Q2, so these must be retried although Q3 has superseded the orders of Q2.
func TestOverloadedMassQuoteStillCancelsTheEarlierQuotes(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(formatMassQuote("Q1 301=0", twoSides))
	h.settleRecords(newOpening(1), newOpening(2))
	h.takeReports()
	h.receiveMessage(formatMassQuote("Q2 301=0", twoSides+"299=F 55=LOT3 132=1 134=3"))
	require.Equal(t, []string{"cancel 5", "cancel 6"}, summarizeOperations(h.receiveMessage(formatMassQuote("Q3 301=0", "55=AAA-USD"))))
	overload := &client.EnvelopeError{Status: client.StatusRefused, Cause: &client.Error{Code: kiwarav1.ErrorCode_ERROR_CODE_OVERLOADED}}
	retried := (&bridge{journal: h.journal}).failUnlessRetriable(overload, []bundle{{3, 4, 5, 6, 7}}, time.UnixMilli(h.timeMS))
	require.Equal(t, []bundle{{3, 4, 7}}, retried)
	h.expectReports("11=Q2:AAA-USD:bid 150=8", "11=Q2:AAA-USD:offer 150=8")
}

func TestInvalidMassQuoteHasNoEffect(t *testing.T) {
	for request, expected := range map[string]string{
		formatMassQuote("Q 537=0", twoSides):                       "QuoteType (537)",
		formatMassQuote("Q 293=5", twoSides):                       "tag 293",
		formatMassQuote("Q 62=20300101-00:00:00", twoSides):        "tag 62 is outside",
		formatMassQuote("Q", twoSides+"299=F"+twoSides):            "two quote entries",
		formatMassQuote("Q", twoSides+"299=F 55=ZZZ"):              `"ZZZ" is not listed`,
		formatMassQuote("Q", twoSides+"299=F 55=LOT3 15=EUR"):      "Currency (15)",
		formatMassQuote("Q", twoSides+"62=today"):                  "ValidUntilTime (62)",
		formatMassQuote("Q", "55=AAA-USD 134=1"):                   `bid: price is ""`,
		formatMassQuote("Q", "55=AAA-USD 132=1 133=1 134=1 135=1"): "expected more than BidPx",
		formatMassQuote("Q", "55=AAA-USD 132=1 134=."):             "bid: quantity",
		formatMassQuote("Q", "55=AAA-USD 132=1 134=0.0.0"):         "bid: quantity",
		formatMassQuote("first", twoSides):                         "already in use",
		"35=i 117=Q 296=0":                                         "no QuoteEntryID",
	} {
		h := newHarness(t)
		h.receiveMessage(formatMassQuote("first 301=0", twoSides))
		require.Empty(t, h.receiveMessage(request), request)
		rejection := h.takeReports()[0]
		require.Contains(t, rejection, "297=5")
		require.Contains(t, fmt.Sprint(rejection), expected)
	}
}

func TestMassQuoteRepeatsACancelThatMayBeLost(t *testing.T) {
	for name, e := range map[string]*entry{"restart": {BarrierID: 4}, "expiry": {Batch: new(uint64(1 + cancelRepeatBatches))}} {
		h := newHarness(t)
		h.receiveMessage(formatMassQuote("Q1", "55=AAA-USD 132=1 134=1"))
		h.settleRecords()
		h.receiveMessage(formatMassQuote("Q2", "55=AAA-USD"))
		require.Empty(t, h.receiveMessage(formatMassQuote("Q3", "55=AAA-USD")), name)
		h.commit(e)
		require.Equal(t, []string{"cancel 1"}, summarizeOperations(h.receiveMessage(formatMassQuote("Q4", "55=AAA-USD"))), name)
	}
}

// expectRequoteCancelsAll sends quoteCount MassQuotes, of which the first openCount open, and checks that the next one
// relies on none of their envelopes.
func expectRequoteCancelsAll(t testing.TB, h *harness, quoteCount, openCount int) {
	var expected []string
	var openings []protocol.Record
	for index := range quoteCount {
		operations := h.receiveMessage(formatMassQuote(fmt.Sprint(index), "55=AAA-USD 132=1 134=1"))
		id := operations[len(operations)-1].Order.ClientOrderID
		expected, openings = append(expected, fmt.Sprint("cancel ", id)), append(openings, newOpening(id))
	}
	h.settleRecords(openings[:openCount]...)
	require.Equal(t, append(expected, "buy 1 at 90"), summarizeOperations(h.receiveMessage(formatMassQuote("last", "55=AAA-USD 132=0.9 134=1"))))
}

func TestMassQuoteCancelsEarlierQuotesInItsOwnEnvelope(t *testing.T) {
	expectRequoteCancelsAll(t, newStalledHarness(t), 2, 1)
	expectRequoteCancelsAll(t, newStalledHarness(t), 6, 5)
	expectRequoteCancelsAll(t, newStalledHarness(t), 3, 0)
}

func newStalledHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.unsettledBatchCount = overdueCancelBatches
	return h
}

func TestFastQuotingRepeatsOnlyOverdueCancels(t *testing.T) {
	h := newHarness(t)
	sendBid := func(quoteID string) []string {
		return summarizeOperations(h.receiveMessage(formatMassQuote(quoteID, "55=AAA-USD 132=1 134=1")))
	}
	sendBid("Q1")
	h.settleRecords(newOpening(1))
	h.unsettledBatchCount = overdueCancelBatches - 1
	require.Equal(t, []string{"cancel 1", "buy 1 at 100"}, sendBid("Q2"))
	require.Equal(t, []string{"cancel 3", "buy 1 at 100"}, sendBid("Q3"))
	require.Equal(t, []string{"cancel 5", "buy 1 at 100"}, sendBid("Q4"))
	h.settleRecords()
	require.Equal(t, []string{"cancel 1", "cancel 3", "cancel 7", "buy 1 at 100"}, sendBid("Q5"))
	require.Equal(t, []string{"cancel 11", "buy 1 at 100"}, sendBid("Q6"), "the repetitions are not overdue")
}

func TestMassQuoteRepeatsAnOvertakenCancel(t *testing.T) {
	h := newHarness(t)
	for index := range 3 {
		h.receiveMessage(formatMassQuote(fmt.Sprint(index), "55=AAA-USD 132=1 134=1"))
	}
	h.settleRecords(newOpening(1), newOpening(5))
	require.Equal(t, []string{"cancel 1", "cancel 5"}, summarizeOperations(h.receiveMessage(formatMassQuote("last", "55=AAA-USD"))))
}

func TestMassQuoteDoesNotRelyOnARecentCancel(t *testing.T) {
	h := newHarness(t)
	knownissue.ExpectFailure(t, 604, func(t testing.TB) { expectRequoteCancelsAll(t, h, 2, 1) })
}

func TestMassQuoteCancelsManyPendingQuotesInItsOwnEnvelope(t *testing.T) {
	h := newStalledHarness(t)
	knownissue.ExpectFailure(t, 604, func(t testing.TB) { expectRequoteCancelsAll(t, h, 4, 0) })
}

// newHarnessWithSymbols lists the symbols from S0 on, of which only S1 is quoted in AAA.
func newHarnessWithSymbols(t *testing.T, symbolCount int) *harness {
	h, catalog := newHarness(t), &kiwarav1.Catalog{Assets: []*kiwarav1.Asset{{Symbol: "USD"}, {Symbol: "AAA"}}}
	for index := range symbolCount {
		catalog.Instruments = append(catalog.Instruments, &kiwarav1.Instrument{Symbol: fmt.Sprint("S", index), Base: 1, LotUnits: 1, TickUnits: 1})
	}
	catalog.Instruments[1].Base, catalog.Instruments[1].Quote = 0, 1
	var err error
	h.catalog, err = client.NewCatalog(catalog)
	require.NoError(t, err)
	return h
}

func TestMassQuoteEntryMayOmitASizeOrItsCurrency(t *testing.T) {
	h := newHarnessWithSymbols(t, 2)
	require.Equal(t, []string{"sell 5 at 2"}, summarizeOperations(h.receiveMessage(formatMassQuote("Q1", "55=S0 132=1 133=2 135=5"))))
	require.Equal(t, []string{"cancel 1", "buy 3 at 1"}, summarizeOperations(h.receiveMessage(formatMassQuote("Q2", "55=S0 299=F 55=S1 15=AAA 132=1 134=3"))))
}

func TestMassQuoteBeyondOneEnvelopeIsDividedBetweenEntries(t *testing.T) {
	const symbolCount = 257
	h, entries := newHarnessWithSymbols(t, symbolCount), "55=S0 132=1 134=1"
	for index := 1; index < symbolCount; index++ {
		entries += fmt.Sprintf(" 299=E 55=S%d 132=1 133=2 134=1 135=1", index)
	}
	h.receiveMessage(formatMassQuote("Q1", entries))
	update := translator{state: h.journal.state, catalog: h.catalog, message: parseRequest(formatMassQuote("Q2", entries)), nextID: h.journal.state.LastID + 1}
	require.Nil(t, update.translate())
	bundles := update.listBundles()
	require.Len(t, bundles, 2)
	require.Equal(t, []int{1022, 4}, []int{len(bundles[0]), len(bundles[1])})
}

func TestRepeatedCancelsDoNotDivideAMassQuote(t *testing.T) {
	const symbolCount = 200
	h, entries := newHarnessWithSymbols(t, symbolCount), "55=S0 132=1 133=2 134=1 135=1"
	for index := 1; index < symbolCount; index++ {
		entries += fmt.Sprintf(" 299=E 55=S%d 132=1 133=2 134=1 135=1", index)
	}
	h.receiveMessage(formatMassQuote("Q1", entries))
	h.receiveMessage(formatMassQuote("Q2", entries))
	update := translator{
		state: h.journal.state, catalog: h.catalog, message: parseRequest(formatMassQuote("Q3", entries)),
		nextID: h.journal.state.LastID + 1, cutBatch: overdueCancelBatches,
	}
	require.Nil(t, update.translate())
	bundles := update.listBundles()
	require.Len(t, bundles, 2)
	require.Equal(t, []int{2 * symbolCount, 4 * symbolCount}, []int{len(bundles[0]), len(bundles[1])})
}

func TestExpiredMassQuoteLeavesTheEarlierQuotes(t *testing.T) {
	h := newHarness(t)
	h.resetSessionAt(testTime)
	h.receiveMessage(formatMassQuote("Q1", twoSides))
	h.takeReports()
	require.Empty(t, h.receiveMessage(formatMassQuote("Q2", twoSides+"62=20300102-11:59:59")))
	h.expectReports("35=b 117=Q2 297=5")
	require.Len(t, h.receiveMessage(formatMassQuote("Q3", "55=AAA-USD 62=20300102-11:59:59")), 2, "a withdrawal needs no validity")
}
