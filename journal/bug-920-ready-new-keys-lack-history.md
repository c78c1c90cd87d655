# Bug 920: a rotation of all ledger keys lost settled history

**Found by** two independent tests, of the operator's tools and of the core. The fix of bug 202 had exposed it: since then a new process copies nothing before its effective batch.

**Symptom.** The keys of a shard's three replicas were replaced, without an archive. A restart during the backfill left the previous processes without a sibling for 2 s, so they exited.
Their message and the manual say to keep the data until the new process is ready. The new ones were ready, and the deletion lost about 400 of 630 batches.

**Cause.** Readiness ignored the batches that a snapshot's installation skips.

**Fix.** A process whose key has replaced another is not ready while it lacks a batch up to its effective one. Its status names the batch, and says to start the previous process if that does not advance.
It settles batches meanwhile. Shards that it gains later, and keys that precede a disaster recovery, are exempt.

**Not changed.** The previous process still exits after 2 s without a sibling, because it cannot tell a partition from siblings that have retired it. The old history is unreadable until it starts again.

**Cost.** The new process is unready for its whole backfill, also if its siblings are complete, and again after a wipe. `KiwaraNodeNotReady` fires for that time.
By reading, it never becomes ready if an earlier recovery has left a segment of its shards lost.

**Test.** `TestProcessWithAReplacementKeyIsReadyOnlyWithItsHistory`. Both reproductions wait for readiness before their restart, which now skips the fault.
Adapted copies restart during the backfill, and follow the status. They read the transfer afterwards.

**Follow-up.** A review found that the monitor of read errors took such an unready process for stalled, and would restart it during its backfill. An advancing backfill now counts as progress.
`TestSuccessorIsNotStalledWhileItsBackfillAdvances` shows it. It was not reproduced on processes.
