# Bug 770: a plan omitted the last settled batch, and said that none was missing

**Found by** an independent test of rules 4; release 0.4.0 has it too. Every node was killed just after a transfer had settled, and the ledger nodes and four matchers lost their disks.
`recover plan --lost ledger` ended one batch early and printed "No settled batch is missing". Three matchers cannot resume, so `--lost matchers` followed, and voided the transfer.

**Cause.** A matcher wrote a finalization only with its next vote, a batch interval after it had signed the result. The planner replays only finalized blocks, and took the end of one directory's finalized blocks for the end of the settled batches.

**Fix.** A matcher syncs its vote log before it signs a result. Five matchers thus hold the finalization of every settled batch, and any three directories include one.
The planner no longer infers the end, because directories of 0.4.0 lack that sync and a matcher may lag. It needs three current and complete vote logs without a finalize vote for a later batch, which rules out a quorum for it.
Otherwise five such logs, with any votes, let the matchers settle those batches again, and the report says that instead of the assurance. With neither, the plan fails unless it is `--lost everything`. The log of an abstaining matcher does not count.

**Rejected.** Three finalize votes are no proof: two faulty matchers can also vote to nullify the view, and the plan would certify a block that was never finalized (bug 110).
Five votes from different directories are one, but five directories resume by themselves. Syncing at the finalization would hide the latency, but leaves more directories with a closed batch and no envelope keys.

**Cost.** One more sync of the vote log per batch, between clearing and the result's signature. A matcher whose vote log cannot be synced signs no result.
`--lost ledger` needs three directories under trader reveals too. With three or four, it can refuse a batch that was in flight and has not settled. `--lost everything` then restores the same batches, but closes the open orders, as `--lost matchers` would.

**Tests.** `TestPlanIncludesTheBatchThatHasJustSettled`, `TestTwoMatchersDoNotShowTheLastSettledBatch`, `TestFinalizeVotesWithoutAFinalizationLeaveTheBatchPending` and `TestAbstainingMatcherIsNoWitness` in `internal/operator/recover`.

The refusal of three or four directories could lose a settled batch, and [bug 810](bug-810-lost-ledger-of-0.4.0-loses-settled-batch.md) has removed it.

**A replaced key,** found by reading. The directory of a pending key was suspected to count as a witness. It does not: that process abstains until its key is in force, even with `trust_vote_log`, which `TestDirectoryOfAPendingKeyIsNoWitness` shows on unchanged code.
The real case is the handover, in which both keys vote as one matcher, so that one directory rules out no vote. Within 8 batches plus `max_unsettled_batches` of a key's effective batch, that matcher is no witness.
It still counts as a vote log, so no plan is refused; the report only says that the next batch may have settled. `TestMatcherIsNoWitnessDuringTheHandoverOfItsKey` shows it.
