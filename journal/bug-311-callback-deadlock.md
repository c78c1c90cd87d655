# A Go callback that called the client deadlocked it

- **Found by** an independent test of the SDKs.
- **Symptom.** A broker read a balance in `OnEnvelope` during a burst. 754 of 40,000 envelopes were reported, and then none.
- **Cause.** Above 16,384 queued callbacks the client stopped reading its sockets, and so the reply that the running callback awaited.
- **Fix.** The sockets are always read. A backlog closes only the settlement stream, which later resumes after its last batch. The stream stays open while an operation is pending, because a callback may wait for that too.
  Above 2^20 queued callbacks, new operations are refused, which bounds a client that keeps trading.
- **Rejected.** Reading the socket only while a call waits: each query during a replay would have pulled megabytes more of the replay into memory.
- **Cost.** An operation that is submitted during a long replay waits for the rest of it, which is then queued in memory however slow the callbacks are. TypeScript has no such queue.
- **Tests.** `testCallbackWithBacklog` in `client`, and `TestBacklogPausesTheStreamUnlessAnOperationIsPending`.
