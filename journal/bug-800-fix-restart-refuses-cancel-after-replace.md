# A resent FIX cancel was refused after its refused replace

**Found by** an independent test of the bridges. After a restart, the engine resent a replace and the cancel that named it. Both were refused, and the order traded.

**Cause.** The refusal linked the replace's ClOrdID to the order at the time of the resend. The check of bug 734 took that time for the order's arrival, so the cancel seemed older than its order.

**Fix.** If OrigClOrdID is only such a link, the check uses the arrival of the order's current version, if that is earlier.

**Cost.** A resent cancel whose receipt was pruned closes an order older than itself, if a rejected request for that order has since reused its OrigClOrdID.

**Test.** `TestResentCancelMayNameARefusedResentReplace`.

## A pruned cancel closed the target of a later rejected request

**Fix.** A link records when its request was first sent. A resent cancel that is over 2 minutes older than that, and whose receipt may be pruned, is refused. The margin covers the engine's clock and timestamps.

**Test.** `TestPrunedCancelDoesNotCloseTheTargetOfALaterRejectedRequest`, whose last check is expected to fail.

## Why no fix is possible for the rest

The cost above remains within those 2 minutes, or if the rejected request had PossResend or was resent without a time. Nothing then shows that the request was first sent after the cancel.
The same messages arrive when the cancel follows that request and is meant for its order, which is the case at the top, and refusing them let that order trade.

## Attempt that failed

The margin of 2 minutes was set to 0. A resent cancel from 30 s before the rejected replace was then refused, as it should be. So was that replace's own cancel, with a TransactTime 3 s before the replace's arrival, and its order stayed open.
TransactTime may come from another clock than the session's, or be copied from the order, so no margin separates the two. OrigSendingTime would be comparable, but does not help:
a session resends in sequence order, so a cancel with PossDupFlag arrives before every later request. Only a resend by the application, with its TransactTime, can arrive after one.

## A stated limit

Both histories give the bridge the same bytes in the same order, so no record at the exchange separates them. The manual states the limit, and no further rule is added. `TestPrunedCancelNeedsAnOrderIDOnceARejectedResendHasReusedItsTarget` replaces the expected failure.
