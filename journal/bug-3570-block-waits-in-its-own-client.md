# Bug 3570: a block waits behind the orders of its own client (open)

**Found by** reading, during the fix of [bug 3205](bug-3205-block-over-quota.md).

**Symptom.** If one SDK client, such as a REST bridge with a full key, has more operations queued than the quota admits, its own block or revocation waits behind them. It can be refused after 5 s.

**Cause.** The queue keeps the order of a trader's submissions, and does not use the envelope that the cut admits beyond the quota.

**Not tried.** To keep the order, a fix must refuse the queued orders, as the queue does for a cancel that lacks credit, and then seal the operation alone.

**Test.** `TestBlockDoesNotWaitForTheQuotaOfItsOwnClient` is expected to fail.
