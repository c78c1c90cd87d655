# Bug 684: TypeScript refused orders during a long replay

- **Found by** an independent test of the SDKs. The fix of bug 320 introduced it.
- **Symptom.** A client that resumed with `afterBatch` and `verifySettlements` over 900,000 fills refused 10 to 15 of 15 orders on a healthy network.
- **Cause.** A replay leaves the known cut stale, so a bundle waits for a probe. The primary's reply is handled after the replayed batches, which took longer than the queue's 5 s.
- **Fix.** If the primary delivers other frames but leaves the probe unanswered for 500 ms, the queue probes the standby too. In two runs, all 15 orders were applied.
- **Cost.** An order during a replay can wait those 500 ms, and the standby's answer can make it the primary. Results still follow the replay, by up to 19 s in the first run.
- **Still open.** A client without a standby is still refused. The status is true, and a retry is safe.
- **Go** has the same rule and no such probe. It replayed that history in 3 s and all 15 orders were applied (one run). A longer replay was not tried.
- **Tests.** `sdk/typescript/test/queue.test.ts`.

## Without a standby

- **Fix.** Under escrow, the queue opens a second connection for its probe, to the same gateway if there is no other, and keeps it for 3 s. The cost is a handshake each 3 s while orders meet a replay.
- **Left as it is.** With trader reveals, the acknowledgment would wait behind the replay too, so the order would end `unrevealed`, at a fee. The refusal is the better result, and a test now demands it.
- **Measured.** With `disableStandby`, all 15 orders during the replay of 900,000 fills were applied (one run).
- **Closed.** That refusal is intended, true and documented in docs/sdk.md, so the README no longer lists it as a bug.
