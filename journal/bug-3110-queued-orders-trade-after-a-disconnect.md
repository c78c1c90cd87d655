# Bug 3110: orders that waited for quota traded after a FIX disconnect

- **Found by** an independent tester of 0.6.0.
- **Symptom.** With `quota_slots` 32 and `--cancel-on-disconnect`, queued buys filled up to 26 batches after the disconnect. The cancel of a resting order waited as long.
- **Cause.** The SDKs' queues let a cancel displace orders only for lack of credit. The bridge only appended cancels, and withdrew nothing.
- **Fix.** When a queue lacks quota, both SDKs keep of the orders before a cancel only those that fit one batch together with the cancels. The session reports a Logout or the end of its input at once. The bridge then withdraws the unsent orders from the SDK, whatever they wait for, and submits none of those that it has yet to handle or sync.
- **Rejected.** Refusing every order before a cancel would fail the orders of a sender whose window is full for a moment. The hold timeout of credit would delay each cancel by five batches. Overtaking would break the order of submission.
- **Cost.** A burst above the quota that has cancels in it loses orders that were spread over batches before. With `--cancel-on-disconnect`, an order that is sent together with a Logout may be rejected. Orders without credit still delay a cancel by their hold timeout, except at a disconnect.
- **Tests.** `TestCancelDoesNotWaitBehindOrdersWithoutQuota` and its twin in `quota-queue.test.ts`, `TestWithdrawOrdersRefusesOnlyUnsentOrdersUpToItsTag` and `TestUnsentOrderDoesNotLeaveAfterADisconnect`.
