# Bug 952: a repeated REST order opened after a later cancel-all

**Found by** an independent test of the SDKs and bridges.

**Symptom.** Orders that were sent during a stall of the ledger opened after a later cancel-all had returned 200, in 4 of 6 rounds.

**Cause.** The bridge submits a request again for 5 s after an overload, as a new operation. The SDK and the matchers order submissions, and nothing recorded the order of the requests.
So an old cancel-all could also close a newer order, and any request could be overtaken during the queries that build its operation.

**Fix.** The bridge numbers its requests on arrival, and every submission passes one sequencer. A request waits for the earlier unsent ones, and is refused rather than sent after a later one.
Cancels must pass an overload, and one keyed order's search of the history must not block the bridge. So those two cases overtake, and the earlier request gets 503 only if the later one conflicts with it.
A keyed order has a low nonce, so it also waits for the reply to an earlier conflicting request, such as a cancel-all that could share its batch.

**Limits.** A keyed order can open after a later, unrelated order. It no longer waits for an earlier request that has ended with 504, which can still take effect.

**Other programs, by reading.** The FIX bridge cancels only by ID, and repeats no order that a cancel has named. It can repeat an order after a later, unrelated one. The command line repeats a submission before it makes the next.

**Cost.** A request that a gateway refuses after a later one was submitted gets 503 instead of a retry. Requests other than cancels wait for the queries of an earlier replacement.

**Tests.** `TestLocallyRefusedRequestKeepsItsPosition`, `TestRequestIsNotSubmittedAgainAfterALaterOne` and `TestKeyedOrderWaitsForTheReplyToAConflictingRequest`.
