# A resent FIX order executed twice after a start with a new directory

**Found by** an independent test of faults that users of similar systems report. An order filled, the bridge started with a new directory, and the order's PossResend filled again.

**Cause.** A new journal claimed to know every earlier request: `PrunedUntilMS` was 0.

**Fix.** The first start records its time there, so a resent request from before it, or without a time, gets a BusinessMessageReject that says what to do.
The request's time is moved back by as much as its SendingTime is ahead of the bridge's clock, since 2 minutes of skew are allowed.
The first version recognized a first start by the absence of a batch, which the settlement stream can store earlier. It now uses the absence of a request ID.
Refusing every resend for the first 2 minutes was rejected: it also refuses the requests that a crash in that time loses.

**Cost.** A PossResend with neither OrigSendingTime nor TransactTime is never placed, nor is a request that an engine queued before the first start.

**Two further cases,** found by reading. A renewed TransactTime made a resend look new, so an unknown PossResend is refused for 7 days after the first start (see bug 601).
A directory that is restored from an old copy lacks the later receipts. A starting bridge now takes the opening of an order that it did not request as a sign of that, and refuses resends from before the start.
It cannot tell such an order from another client's, so a trader with several clients gets these refusals after an ordinary restart too. An order that opened only after the restored bridge listened was not noticed (bug 731).

**A regression,** found by an independent test of the fixes. A replace with PossResend now got a BusinessMessageReject, which did not link its ClOrdID to the order.
A cancel that named the replace was then rejected as unknown, and the order traded. A replace or cancel that gets a BusinessMessageReject or a Reject now names its target, as one with an OrderCancelReject does.
A further resend of that replace is therefore rejected as a duplicate, with the order's status.

The same review found that the test initiator's wait for the listener hid the refusal of a queued order. That refusal now has its own test.

**Tests.** `TestCancelMayNameARefusedReplace`, `TestOrderQueuedBeforeTheFirstStartIsRefused`, `TestSession/resend_to_a_new_directory`, `TestOldCopyOfTheDirectoryRefusesResends`, `TestPossResendIsRefusedWhileReceiptsAreIncomplete`, `TestResendIsDatedOnTheBridgesClock`, `TestFirstStartIsRecordedAfterAnEarlySettlement`.
