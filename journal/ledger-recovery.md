# Rebuilding and repairing a ledger node

## Replay or state transfer

The first version rebuilt an empty node only by fetching and verifying every batch (5f96b65). That passes every short
test, but its time is linear in the history. Time until the hot account's node was ready again, at 100,000 operations/s
(`workloads/faults/hot_ledger_wiped.json` with the fault at the given time; one run each on a shared 32-core Zen 5 VM):

| Method | History | Log | Ready after |
|---|---|---|---|
| Replay | 30 s | 30 MiB | 1.5 s |
| Replay | 125 s | 118 MiB | 2.7 s |
| State transfer, then backfill | 150 s | 143 MiB | 1.4 s |

At peak that node needs 10 to 16 ms to apply a batch, so we estimate that a minute of replay covers about a quarter of
an hour of history, and that a day's history takes over an hour. One more failure in that time would stall settlement.

A node that is far behind now downloads the state and backfills the history afterwards. Siblings take snapshots at
different batches, and the node needs all of its shards at one, so a sibling derives the requested version from its
undo logs. This departs from "verified against certificates before it counts": the state has no certificate. It is
within the fault model, since ledger nodes do not lie, and later postings are checked against it. A state root per shard
would close the gap, but would put hashing into every matcher's clear. A node that is only a little behind still
verifies every batch, and the replay continues during the download in case that fails.

## Verifying a downloaded state

[Certified shard state](certified-state.md) has since replaced this.

"Does not lie" is not "is never wrong": damage that passes a CRC, or a flipped bit in memory, would have spread to the
new node, and stayed wherever no later posting touched it. The options:

| Option | Outcome |
|---|---|
| A state root per shard in the result header | Rejected. It changes the result bytes of existing networks |
| A checksum that each node accumulates from the slices | Not built. It is still the sibling's word, and a closure lacks the fields of the order that it removes |
| Require two siblings to agree | Kept, because both were asked anyway. It cannot be mandatory: with one sibling dead, the shard would stall for the whole replay |
| Replay the backfilled history into a second state, and compare | Kept. It is the only check against certificates |

The comparison is with the live state, not a digest of the download, so the node can adopt the replayed state, and a
second installation needs no bookkeeping. The replay gains 7 batches per interval, so a day's history takes about
3.5 hours. Until then reads rest on the siblings' agreement.

## Truncating at a damaged record lost settled batches

The first version treated damage found at start like a torn write: truncate there and fetch the rest again. The reasoning
was that this is no worse than losing the disk, which the fault model allows. That was wrong, because the model allows
it for one replica, while bit flips accumulate on all of them. An independent check flipped one bit per replica, in
different records, and restarted the cluster. Each replica discarded its tail, and 39 settled batches disappeared,
although every one of them had at least two intact copies. Our own tests and the simulator had damaged only one node.

Since 62bcffc the archive discards no intact record:

- The log resynchronizes on the segment's salt after damage, and recovers the salt from a record if the header is damaged.
- A node serves every stored batch, also above the one that it has applied. Otherwise three replicas would wait for each other.
- The replay stops at a hole and continues after its repair.
- A damaged index is rebuilt from the log. Fetching its 256 batches, as at first, fails if every replica has that index damaged.

`TestReplicasDamagedInDifferentRecordsRepairEachOther` is the regression test.
