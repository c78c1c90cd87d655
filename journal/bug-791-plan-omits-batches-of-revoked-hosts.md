# Bug 791: a plan dropped a batch that revoked hosts had settled

**Found by** an independent test of moving shards.

**Symptom.** Two hosts were replaced and revoked, their successors were late, and the third replica lagged. A plan from every unrevoked ledger node restored batch 71 and said that no settled batch was missing. A transfer had settled in batch 76.

**Cause.** `checkLogsEndAt` ignored a revoked host from the effective batch, but it keeps settling until the move is finished.

**Fix.** A revoked host counts for its placement until a source shows that an added host of a later placement holds its first batch and is no longer [joining](bug-724-restarted-gateway-goes-back-during-move.md).
Logs of 0.4.0, which refuses a revoked host at once, never are joining, and a disaster recovery ends the joining. The fix relies on that of bug 790: before it, an added host stopped joining without the matchers, and the script still failed.

**Cost.** If the revoked majority of a shard is lost before the takeover, only `--lost everything` builds a plan.

**Test.** `TestRevokedHostsCanSettleABatchUntilTheTakeover`.
