# After a stall, MassQuotes left an earlier quote open

**Found by** an independent test of the clients. A MassQuote was sent while two ledger nodes were paused. Two later ones opened, and the bid from before the stall traded.
The case depends on timing: on 0.4.0 it showed with the MassQuote 4 s and 6 s into the stall, and not with 3 s or 5 s.

**Cause.** A MassQuote omitted the cancel of a quote that had a pending one. That cancel was in a refused envelope, which stays pending until it expires.

**The first fix** repeated the cancels of all open quotes and of the oldest pending ones in every MassQuote. An independent test found two regressions.
A fast quoter needed twice the quota, so its quotes were seconds late or rejected. And 400 orders with their cancels no longer fitted one envelope, so they opened in two batches.

**Fix.** A MassQuote repeats only an overdue cancel: one that a later quote has overtaken, or that is 6 cuts past the batch that had settled when it was sent. A cancel from a long stall is therefore overdue at once.
A repetition restarts that count, so that a backlog in the quota does not feed itself. Of the pending quotes, only the oldest two for each placed side get one.
If a MassQuote exceeds an envelope, its repetitions go into an earlier one.

**Still open.** A MassQuote relies on a cancel that is not yet overdue, and on those of further pending quotes. If that is lost, the quote stays open until a later MassQuote, and an OrderCancelReject says so at the expiry.
The first fix covered a recent cancel too, but harmed plain use, while this case needs a lost envelope. The bridge does not see a refusal before the envelope is final, which would show the loss without a repetition.

**Cost.** While outcomes take 6 batches or more, each repetition is a failed cancel that uses the quota.

**Tests.** `TestMassQuoteCancelsEarlierQuotesInItsOwnEnvelope`, `TestFastQuotingRepeatsOnlyOverdueCancels`, `TestMassQuoteRepeatsAnOvertakenCancel` and `TestRepeatedCancelsDoNotDivideAMassQuote`.
The expected failures are `TestMassQuoteCancelsManyPendingQuotesInItsOwnEnvelope` and `TestMassQuoteDoesNotRelyOnARecentCancel`.

## The bridge repeats a lost cancel by itself

**Fix.** The bridge notes each quote on whose pending cancel a MassQuote has relied. Once that cancel fails, or a later request is applied before it, the bridge cancels the quote, and again until it closes.
These are the cancels of `--cancel-on-disconnect`, which need no journal entry. Before, the quote stayed open until another MassQuote came. Without a loss, nothing more is sent.

**Still open.** The quote is open from the later MassQuote's batch until the new cancel's. The two expected failures remain, since they demand the same batch.

**Tests.** `superseded_quotes_test.go`.

## The notes did not survive a restart

**Fix.** They are part of the MassQuote's journal entry and of the checkpoint. A start cancels each noted quote that is open, without waiting for the outcome of a cancel from before it.

**Cost.** A start can repeat a cancel that is still in flight.

**Test.** `TestSupersededQuoteIsCancelledAfterARestart`.

## Attempt that failed

Any unacknowledged envelope can be lost, so to close the remaining gap a MassQuote must either cancel every unacknowledged quote or wait for the acknowledgments.
The first was the first fix above. It doubled the use of the quota, so that a fast quoter's quotes and cancels were seconds late without any fault, and it was withdrawn.
The second was not tried: it would delay each quote, and every request behind it, by up to a batch. Nor was an operation that cancels a session's quotes and no other order, or an envelope that depends on another. Both need new rules.

## Fixed by reusing the order ID

Every attempt above gave each quote its own client order ID, so that a MassQuote had to name each predecessor. A quote now takes the ID of the one that it supersedes, after a cancel of that ID in the same envelope. One cancel closes whichever predecessor is open, at the cost of one cancel per quote. It needs no new rule. The overdue cancels and the notes of superseded quotes are deleted.

A shared ID makes two other requests ambiguous, and both get CxlRejReason 3:

- A cancel or replace of a quote whose ID a later one has taken would reach the later one. The design foresaw that.
- A replace of a pending quote changes its predecessor if the quote is lost and the quantities are equal. The design missed that, and the model test found it in at least 3 of 100 seeds: the bridge kept the predecessor open. Quantities in the model now have two values instead of twenty.

A cancel of a pending quote is still sent. If that quote is lost, it closes the predecessor, which the MassQuote had asked for.

**Tests.** `TestMassQuoteClosesItsPredecessorInItsOwnEnvelope`, `TestPendingQuoteWithAReusedIDIsNotReplaced`. The model tests check that no quote is open beside its successor.
