# Bug 1005: history is unreadable while every replica of a shard copies it

**Found by** an independent test of the core. Release 0.4.0 passes its reproduction. It is fixed, as the last section describes.

**Symptom.** The keys of a shard's three replicas were replaced in consecutive batches. `statement` failed for 13 s, a thirtieth of the network's age, while the previous processes still ran. Nothing was lost.

**Cause.** A gateway has one link per ledger node, and gives it to the new key from the effective batch. A new process [copies nothing before that batch](bug-202-replacement-takes-links.md).

**Not attempted.** Three fixes were considered, and none was built.

- A gateway that keeps one previous process has only two replicas that announce new batches, so one more fault would stop its reads of all of them.
- A new process that forwards queries to its siblings' previous processes needs a new message between ledger nodes.
- A minimum distance between such amendments would delay the replacement of compromised keys by a day for each month of history.

**Test.** `TestGatewayReachesTheHistoryDuringTheBackfillOfEveryReplica` is expected to fail.

## Fixed by certified voters

A configuration is promoted only if one of each shard's replicas is [complete](ledger-inventories.md), so the last previous process keeps voting and serving until a successor has the history.

**Wrong guess.** The design called a replica complete if a majority of the voters shared its gaps. Once two successors were voters, they were that majority, and the third key was promoted without any history.
A gap now counts unless every other connected sibling lacks it too.

`TestHistoryStaysReadableWhileEveryKeyOfAShardIsReplaced` holds the backfill back, and fails with the first rule. `TestThreeLedgerKeysRotateWhileTheHistoryStaysReadable` runs on processes.
