# Bug 722: a partition during a rotation of all ledger keys halted the network

**Found by** an independent test of the core. The fix of bug 202, which keeps pending processes from taking links early, had exposed it.

**Symptom.** The keys of a shard's three replicas were replaced in consecutive batches, and the three previous processes were cut off for 6 s just before. Nothing settled after the partition.

**Cause.** A matcher refused a replaced ledger key once it had cleared the effective batch, which can be `max_unsettled_batches` above the watermark. The previous processes never received that batch, so they kept their links to each other, and the new processes got no history.

**Fix.** A matcher accepts a ledger node's previous key until the effective batch has settled, as it does for a revocation.

**Cost.** A replaced ledger key stays usable at the matchers for a few more batches, and for the length of a stall.

**Test.** `TestMatcherAcceptsAReplacedLedgerKeyUntilTheEffectiveBatchHasSettled`. The reproduction passes in 2 of 2 runs.
