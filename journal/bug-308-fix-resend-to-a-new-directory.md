# A resent FIX order executed twice after a start with a new directory

**Found by** an independent test of faults that users of similar systems report. An order filled, the bridge started with a new directory, and the order's PossResend filled again.

**Cause.** A new journal claimed to know every earlier request: `PrunedUntilMS` was 0.

**Fix.** The first start records its time there, so a resent request from before it, or without a time, gets a BusinessMessageReject that says what to do.
The request's time is moved back by as much as its SendingTime is ahead of the bridge's clock, since 2 minutes of skew are allowed.
The first version recognized a first start by the absence of a batch, which the settlement stream can store earlier. It now uses the absence of a request ID.
Refusing every resend for the first 2 minutes was rejected: it also refuses the requests that a crash in that time loses.

**Cost.** A PossResend with neither OrigSendingTime nor TransactTime is never placed, nor is a request that an engine queued before the first start. One whose TransactTime was renewed cannot be told from a new order in a new directory.

**Tests.** `TestSession/resend_to_a_new_directory`, `TestResendIsDatedOnTheBridgesClock`, `TestFirstStartIsRecordedAfterAnEarlySettlement`.
