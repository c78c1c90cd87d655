# Moving shards between ledger nodes

The placement was a formula of the node count, and a node has one log record per batch for all of its shards.

| Question | Options | Choice |
|---|---|---|
| How a running node gains a shard | Rewrite its log; one log per shard, which needs three times the syncs; a second log for the gained shards | A second log. It is the recovery of a wiped node, unchanged. The cost is one more sync per batch for each amendment that gave the node a shard; logs are never merged |
| How others learn who counts | Switch at the effective batch; let each announcement list its shards | The list. Ledger nodes and gateways may get an amendment late |
| When the old host stops | At the effective batch; at a second amendment; when all new hosts report that they are complete | The last. The first has fewer copies for the whole backfill, and the second depends on an operator's check |

During a move, two of up to six copies settle a batch, so two such pairs need not intersect. Replicas never vote, so only a starting gateway
or matcher could care, and both already distrust a bare majority because a replica may have been restored from a backup. That argument was wrong: see [bug 107](bug-107-restored-matchers-fork.md).

The first version did not record that a log had handed over its last shard. A restart reopened it, gateways subscribed to it, and
one batch waited for a fetch. The file `handed-over` prevents that.

One run on real processes, with escrow, the `peak` population at 15,000 operations/s and a load average of about 60: a fifth node was added to
four, and 12 s later the first was removed. The longest settlement gap was 235 ms, no operation or read failed, and the checker found no violation.
