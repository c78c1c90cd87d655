package fix

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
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
	expectOperations(formatMassQuote("Q3 301=0", "55=AAA-USD 132=0.98 134=0"), "cancel 1", "cancel 2")
	h.settleRecords(newFill(1, 10, 0))
	h.settleRecords(newRejection(1, protocol.OperationCancelOrder, client.ResultUnknownOrder), newClosure(2, protocol.CloseCancelled), newOpening(1), newOpening(2))
	h.commit(&entry{FailedIDs: []uint64{8, 9}, Reason: "expired"})
	h.expectReports("35=b 297=5 300=6", "150=F 39=2", "150=4 11=Q2 41=Q1:AAA-USD:offer", "11=Q2:AAA-USD:bid", "11=Q2:AAA-USD:offer", "35=9 11=Q3 39=0", "35=9 11=Q3 39=0")
	expectOperations(formatMassQuote("Q4", "55=AAA-USD"), "cancel 1", "cancel 2")
}

// However many quotes are pending, and whichever of them are lost, one cancel for each side closes the open one.
func TestMassQuoteClosesItsPredecessorInItsOwnEnvelope(t *testing.T) {
	h := newHarness(t)
	sendBid := func(quoteID string) []client.Operation {
		return h.receiveMessage(formatMassQuote(quoteID+" 301=0", "55=AAA-USD 132=1 134=1"))
	}
	sendBid("open")
	h.settleRecords(newOpening(1))
	for _, quoteID := range []string{"lost1", "lost2", "lost3", "last"} {
		operations := sendBid(quoteID)
		require.Equal(t, []string{"cancel 1", "buy 1 at 100"}, summarizeOperations(operations))
		require.EqualValues(t, 1, operations[1].Order.ClientOrderID)
	}
	h.unsettled = h.unsettled[3:]
	h.settleRecords(newClosure(1, client.CloseCancelled), newOpening(1), newFill(1, 1, 0))
	h.commit(&entry{FailedIDs: []uint64{2, 3, 4, 5, 6, 7}, Reason: "expired"})
	reports := h.takeReports()
	require.Subset(t, reports[1], []string{"150=4", "11=last", "41=open:AAA-USD:bid", "37=1"})
	require.Subset(t, reports[2], []string{"150=0", "11=last:AAA-USD:bid", "37=9", "198=1"})
	require.Subset(t, reports[3], []string{"150=F", "11=last:AAA-USD:bid", "39=2"})
	require.Empty(t, h.journal.state.listActiveOrders(orderScope{}))
}

func TestQuoteWhoseIDIsTakenIsNeitherCancelledNorReplaced(t *testing.T) {
	const cancel, replace = "35=F 11=C 41=Q1:AAA-USD:bid", newOrderA + "35=G 11=R 41=Q1:AAA-USD:bid"
	h := newHarness(t)
	h.receiveMessage(formatMassQuote("Q1 301=0", "55=AAA-USD 132=1 134=1"))
	h.settleRecords(newOpening(1))
	h.receiveMessage(formatMassQuote("Q2 301=0", "55=AAA-USD 132=1 134=1"))
	require.Empty(t, h.receiveMessage(cancel))
	require.Empty(t, h.receiveMessage(replace))
	h.expectReports("150=0", "35=9 11=C 102=3 39=0", "35=9 11=R 102=3 39=0")

	h.commit(&entry{FailedIDs: []uint64{2, 3}, Reason: "expired"})
	h.expectReports("35=9 11=Q2 41=Q1:AAA-USD:bid 39=0", "11=Q2:AAA-USD:bid 150=8")
	require.Equal(t, []string{"cancel 1"}, summarizeOperations(h.receiveMessage(cancel)))
}

func TestPendingQuoteWithAReusedIDIsNotReplaced(t *testing.T) {
	const replace = newOrderA + "35=G 41=Q2:AAA-USD:bid 11="
	h := newHarness(t)
	h.receiveMessage(formatMassQuote("Q1 301=0", "55=AAA-USD 132=1 134=1"))
	h.settleRecords(newOpening(1))
	h.receiveMessage(formatMassQuote("Q2 301=0", "55=AAA-USD 132=1 134=1"))
	require.Empty(t, h.receiveMessage(replace+"early"))
	h.expectReports("150=0", "35=9 11=early 102=3 39=A")
	h.settleRecords(newClosure(1, client.CloseCancelled), newOpening(1))
	require.Len(t, h.receiveMessage(replace+"later"), 1)
}

func TestMassQuoteCancelsThePendingReplacementOfAQuoteWhoseIDIsTaken(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(formatMassQuote("Q1", "55=AAA-USD 132=1 134=1"))
	h.receiveMessage(newOrderA + "35=G 11=R 41=Q1:AAA-USD:bid")
	require.Equal(t, []string{"cancel 1", "cancel 2", "buy 1 at 100"}, summarizeOperations(h.receiveMessage(formatMassQuote("Q2", "55=AAA-USD 132=1 134=1"))))
	require.Equal(t, []string{"cancel 2", "cancel 1"}, summarizeOperations(h.receiveMessage(formatMassQuote("Q3", "55=AAA-USD"))))
}

func TestFailedMassQuoteNamesTheOpenQuoteAfterItsTargetHasFailed(t *testing.T) {
	h := newHarness(t)
	h.receiveMessage(formatMassQuote("Q1 301=0", "55=AAA-USD 132=1 134=1"))
	h.settleRecords(newOpening(1))
	h.receiveMessage(formatMassQuote("Q2 301=0", "55=AAA-USD 132=1 134=1"))
	h.receiveMessage(formatMassQuote("Q3 301=0", "55=AAA-USD"))
	h.commit(&entry{FailedIDs: []uint64{2, 3, 4}, Reason: "expired"})
	h.expectReports("150=0", "35=9 11=Q2", "150=8", "35=9 11=Q3 41=Q1:AAA-USD:bid 39=0")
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
	h.receiveMessage(formatMassQuote("Q2", entries))
	require.Len(t, h.bundles, 2)
	require.Equal(t, []int{1022, 4}, []int{h.bundles[0].operations[0].GuardedCount, h.bundles[1].operations[0].GuardedCount})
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
