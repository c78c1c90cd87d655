# Bug 910: the fix of bug 762 brought bug 722 back with four ledger nodes

**Found by** an independent test of the core.

**Symptom.** The keys of a shard's three replicas were replaced, and their previous processes hung just before that. A fourth node got 10 batches ahead, and nothing settled again.

**Cause.** The matchers took the three for [stuck](bug-762-stuck-process-excludes-replacement.md), and refused their keys. They never received the effective batch, so they never handed over, and no other node had that shard.

**Fix.** A stuck process gives way only while, for each of its shards, a connected host has announced the effective batch. If that host disconnects first, the previous key is accepted again.

**Cost.** None measured. **Test.** `TestStuckLedgerProcessKeepsItsLinkWhileNoOtherHostHasItsShard`.
The reproduction, which had halted in 3 of 6 runs, passes in 8 of 8.
