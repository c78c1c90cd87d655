# Bug 1420: a saturated ledger answers nobody, and streams stay behind

- **Found by** an independent promise check, which puts three ledger nodes and three gateways on one core, with 130 clients that keep reading. On a loaded host, some streams stopped at the start of a flood, and had not resumed 45 s after the load. 0.5.0 fails too.
- **Reproduction.** On a quiet host the check passes. With six busy loops on that core, one stream was still at batch 44 when the others had passed 400. The ledger nodes spent 69% of their time on reads.

## Causes

1. **Hedges tripled the load.** A query went to the second replica after 50 ms and to the third after 150 ms. Once reads waited that long, every replica read every query.
2. **Replicas answered abandoned queries.** A gateway gives up after 3.2 s. With a longer queue, every answer was too late, and each client asked again.
3. **A stream was one client among all.** The ledger divides its time equally between clients, so a replay got 1/170 of a gateway's share, also if hundreds of streams shared it. That is less than following the present takes.

## Changes

| Name | Change |
|---|---|
| Hedges | While the first replica has answered any query within 150 ms, or since the previous attempt, a copy is marked, and a replica drops it if another read waits |
| Timeouts | A query states how long it may wait, which is 7/8 of its remaining time, and is dropped after that |
| Queues | Reads for traders' own settlements have their own queues |
| Repeats (earlier) | A replay repeats the same query for 32 s more, instead of sending a new one behind it |

## Measured

Four ledger nodes in virtual time, where a read takes 20 ms and each client repeats its read at once. The capacity is 952 answers in 5 s.

| Build | Answers to 200 clients | To 1,600 | Three pages of a stream, beside 400 clients |
|---|---|---|---|
| Without hedges and timeouts | 0 | | |
| Without hedges | 425 | | |
| Without timeouts | 952 | 124 | |
| Without queues | 952 | 953 | 228 ms |
| All | 952 | 953 | Under 120 ms |

On real processes with six busy loops, the drain timed out before the changes, in one run. After them every stream was current at the last expiry, about 4 s after the load, with and without the flood.
With twelve busy loops and a loaded host, each ledger node had under 5% of a core. Batches kept settling and the slowest stream was 11 s behind, but the check timed out earlier, waiting for a moment at which no ledger node lacked a batch.

Without busy loops and with escrow, the check passed three times with the flood, and two times of four without. In the other two the matchers stalled, once beside builds on their cores, and the old controller refused envelopes.
With the paced window, at 8665809c, both passed three times of three.
With trader reveals no stream lagged either, but 8% and 4% of the envelopes missed their reveal window, with and without the flood. Nobody paid a fee, and the code before these changes fails that check too.

## Wrong guesses and options that lost

- **Proofs** were blamed, because most lagging streams requested them. Those streams merely read every batch from the ledger, so they fell behind first.
- **Repeats alone** left 3 of 130 streams behind instead of 35. **Dropping abandoned queries alone** showed no gain: the stream still had its 1/170.
- **A timeout of all the remaining time** gave 1,600 clients 70% of the capacity. A long queue starts each read just before its timeout, so many ended just after it.
- **Canceling the other copies** on an answer was not built. Replicas with equal queues reach a query together, before any can cancel it.
- **Marking every copy** makes a read fail if its first replica is paused and the others are busy.

## Also

A page of archived history verified a batch's certificate once for each shard, up to 1,024 times a page. It now verifies equal certificates once, so a page of 32 shards has 32 verifications.

## Tests

`TestSaturatedLedgerSpendsItsTimeOnAwaitedAnswers`, `TestSettlementReadDoesNotWaitBehindQueries`, `TestBusyReplicasAnswerForOneThatHasGoneSilent`, `TestOnlyOwnSettlementsAreReadWithPriority`,
`TestBackgroundReadOutlastsSlowReplicas` and `TestPageVerifiesEachCertificateOnceForAllShards`.
