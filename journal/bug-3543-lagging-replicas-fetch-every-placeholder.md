# Bug 3543: replicas that are a few batches behind a plan fetch every skipped batch

- **Found by** an independent tester, on real processes of 0.6.0. **Priority** 3: a longer outage, which ends by itself.
- **Promise.** docs/known-issues.md, row 132, gives 12.5 s for a recovery after 23 hours.
- **Symptom.** If two replicas of a shard lack the plan's last batches, settlement resumed 43 and 39 s after the start, for an outage of only 6 hours, on loopback with busy CPUs. With equal logs it took 9 s.
  Meanwhile the matchers report `the ledger nodes have announced batch 94736 to this matcher, and at least batch 109490 to others: check its links to them`, although every link works.

## Steps

1. On a default network with 4 shards, kill ledger0 and ledger1, and one second later every other node. Delete the matchers' data.
2. Recover with `--lost matchers` and a `--stopped-at` of 6 hours later. `install` prints `ledger:0 must fetch batch 7 from another ledger node`.
3. Start every node, and wait for the resume batch.

**Runs.** 3 of 3. **Control:** if the matchers are killed first, all logs end at one batch.

## Cause

`extendLog` in `internal/operator/recover/ledger.go` stops at the first batch that is neither in the plan nor archived, so it writes no placeholder. The plan omits that batch, because one resuming replica has it (`isInstallable`).
The node then fetches each placeholder from its sibling, at most `assembly.WindowBatches` (24) at a time, although it could build them. By that bound, 23 hours take at least 23 minutes between sites with a round trip of 80 ms (not measured).

## Suggested fix

Let the assembler take `ledgerrpc.FindPlaceholder` in place of a fetch. Or put the results into the plan that some given replica lacks, up to a few `max_unsettled_batches`.

**Script:** `bug-3543-lagging-replicas-fetch-every-placeholder` (about 1 minute). Its limit of 15 s depends on the machine, so compare it with the control.
