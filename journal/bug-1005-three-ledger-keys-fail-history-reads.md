# Bug 1005: history is unreadable while every replica of a shard copies it

**Found by** an independent test of the core. Release 0.4.0 passes its reproduction. It is open.

**Symptom.** The keys of a shard's three replicas were replaced in consecutive batches. `statement` failed for 13 s, a thirtieth of the network's age, while the previous processes still ran. Nothing was lost.

**Cause.** A gateway has one link per ledger node, and gives it to the new key from the effective batch. A new process [copies nothing before that batch](bug-202-replacement-takes-links.md).

**Not attempted.** Three fixes were considered, and none was built.

- A gateway that keeps one previous process has only two replicas that announce new batches, so one more fault would stop its reads of all of them.
- A new process that forwards queries to its siblings' previous processes needs a new message between ledger nodes.
- A minimum distance between such amendments would delay the replacement of compromised keys by a day for each month of history.

**Test.** `TestGatewayReachesTheHistoryDuringTheBackfillOfEveryReplica` is expected to fail.
