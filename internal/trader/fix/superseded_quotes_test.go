package fix

import (
	"testing"

	"github.com/stretchr/testify/require"

	"kiwara.example/kiwara/client"
)

// newSupersedingHarness has the open quote 1. Q2 is its cancel 2 and the quote 3, and Q3 is the cancel 4 of that and the quote 5.
func newSupersedingHarness(t *testing.T) *harness {
	h := newHarness(t)
	h.receiveMessage(formatMassQuote("Q1", "55=AAA-USD 132=1 134=1"))
	h.settleRecords(newOpening(1))
	h.receiveMessage(formatMassQuote("Q2", "55=AAA-USD 132=1 134=1"))
	require.Equal(t, []string{"cancel 3", "buy 1 at 100"}, summarizeOperations(h.receiveMessage(formatMassQuote("Q3", "55=AAA-USD 132=1 134=1"))))
	return h
}

func (h *harness) cancelSupersededQuotes(appliedID uint64) (summaries []string) {
	h.superseded.sendCancels(h.journal, appliedID, h.batch, func(_ int64, operations []client.Operation) error {
		summaries = append(summaries, summarizeOperations(operations)...)
		return nil
	})
	return summaries
}

func TestQuoteIsCancelledOnceALaterMassQuoteOvertakesItsCancel(t *testing.T) {
	h := newSupersedingHarness(t)
	require.Empty(t, h.cancelSupersededQuotes(1))
	h.settleRecords(newOpening(5))
	require.Equal(t, []string{"cancel 1"}, h.cancelSupersededQuotes(5))
	require.Empty(t, h.cancelSupersededQuotes(5))
	h.superseded.handleEnvelope(&client.Envelope{Status: client.StatusRefused, Tags: []int64{-1}})
	require.Equal(t, []string{"cancel 1"}, h.cancelSupersededQuotes(0))

	h.takeReports()
	h.settleRecords(newClosure(1, client.CloseCancelled))
	h.expectReports("150=4 41=Q1:AAA-USD:bid")
	require.Empty(t, h.cancelSupersededQuotes(5))
	require.Empty(t, h.journal.state.SupersededIDs)
}

func TestQuoteIsCancelledOnceTheCancelOnWhichAMassQuoteReliedFails(t *testing.T) {
	h := newSupersedingHarness(t)
	h.commit(&entry{FailedIDs: []uint64{2, 3}, Reason: "refused"})
	require.Equal(t, []string{"cancel 1"}, h.cancelSupersededQuotes(0))
}

func TestFastQuotingWithoutALossAddsNoCancel(t *testing.T) {
	h := newSupersedingHarness(t)
	h.receiveMessage(formatMassQuote("Q4", "55=AAA-USD 132=1 134=1"))
	h.settleRecords(newClosure(1, client.CloseCancelled), newOpening(3))
	require.Empty(t, h.cancelSupersededQuotes(3))
}

func TestSupersededQuoteIsCancelledAfterARestart(t *testing.T) {
	h := newSupersedingHarness(t)
	h.commit(&entry{BarrierID: 6})
	require.NoError(t, h.journal.resetSession())
	h.crashAndRecover()
	h.superseded = supersededQuotes{}
	require.Equal(t, []string{"cancel 1"}, h.cancelSupersededQuotes(0))
}
